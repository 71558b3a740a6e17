package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Referral;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Lists and closes matters for an operator. One about a payment is listed on the payment's shard. Any other is listed
 * on the shard that had its subject's slot when the ledger was made, which no move changes, so that it is listed once.
 * A shard that meets another's matter keeps a {@link Referral} until a gateway has carried it there.
 */
final class Anomalies {
    private static final int REFERRALS_PER_PAGE = 500;
    private static final byte[] REFERRED = {'r'};

    private final Rows<Anomaly> rows;
    private final Rows<Rows.Present> lists;
    private final Rows<Referral> referrals;
    private final int shard;
    private final SlotMap genesis;
    private final Ids ids;
    private final Header header;

    Anomalies(int shard, SlotMap genesis, Store store, LedgerRules rules, Header header) {
        rows = new Rows<>(store, Table.EXCEPTIONS, Anomaly.class);
        lists = new Rows<>(store, Table.EXCEPTIONS, Rows.Present.class);
        referrals = new Rows<>(store, Table.EXCEPTIONS, Referral.class);
        this.shard = shard;
        this.genesis = genesis;
        ids = new Ids(rules);
        this.header = header;
    }

    void raise(Recorded payment, Matter matter) {
        raise(flagOf(payment, matter));
    }

    /** Lists or withdraws a matter. */
    void state(Recorded payment, Matter matter, boolean holds) {
        if (holds) raise(payment, matter);
        else
            withdraw(flagOf(payment, matter));
    }

    boolean isListed(Recorded payment, Matter matter) {
        return rows.get(RowKeys.anomaly(digest(flagOf(payment, matter)))) != null;
    }

    void close(Recorded payment, Matter matter, String note) {
        close(digest(flagOf(payment, matter)), note);
    }

    /**
     * Keeps a payment's open anomalies a function of its facts: those that no longer hold are withdrawn, as they would
     * never have been listed in another order.
     */
    void restate(Recorded payment, List<Matter> before, List<Matter> after) {
        for (Matter matter : before) {
            if (after.contains(matter)) continue;
            withdraw(flagOf(payment, matter));
            if (!matter.bare().equals(matter)) withdraw(flagOf(payment, matter.bare()));
            if (matter.kind() == Anomaly.Kind.EXCESS) withdraw(flagOf(payment, Matter.OLD_EXCESS));
        }
        for (Matter matter : after) {
            if (!before.contains(matter)) raise(payment, matter);
        }
    }

    void misfit(Recorded payment, String reported) {
        PaymentTerms terms = PaymentTerms.of(payment);
        raise(payment, new Matter(Anomaly.Kind.CONTRADICTION, "the processor reports " + reported
                + ", but the payment is for " + terms.amount() + " " + terms.currency()));
    }

    /** An id names its shard, so the matter has a fixed place already. */
    Reply unknownPayment(TransactionId id, Notice notice) {
        raise(new Command.Flag(Anomaly.Kind.UNKNOWN_PAYMENT, ids.format(Ids.PAYMENT, id), notice.describe()));
        return Reply.ABSENT;
    }

    Reply unmatched(int slot, String key, Notice notice) {
        return flag(slot, new Command.Flag(Anomaly.Kind.UNMATCHED, key, notice.describe()));
    }

    Reply flag(Command.Flag flag) {
        return flag(SlotMap.slotOf(flag.subject()), flag);
    }

    /** Replies with the shard to ask next, if the matter is not this one's. */
    Reply unflag(Command.Withdraw command) {
        Command.Flag flag = command.flag();
        withdraw(flag);
        referrals.delete(referralKey(flag));
        int home = genesis.shardOf(Objects.requireNonNullElse(command.keySlot(), SlotMap.slotOf(flag.subject())));
        return home == shard ? Reply.OK : new Reply.Moved(home);
    }

    Reply referrals() {
        return new Reply.Referred(shard,
                referrals.page(REFERRED, key -> key[0] == REFERRED[0], REFERRALS_PER_PAGE).map(Rows.Row::value));
    }

    Reply accept(Referral referral) {
        raise(referral.flag());
        return Reply.OK;
    }

    Reply forget(Referral referral) {
        referrals.delete(referralKey(referral.flag()));
        return Reply.OK;
    }

    /** The first note stands. */
    Reply close(Digest digest, String note) {
        Anomaly anomaly = rows.get(RowKeys.anomaly(digest));
        if (anomaly == null) return new Reply.Anomalies(List.of());
        if (anomaly.note() == null) {
            unlist(digest, anomaly);
            put(digest, new Anomaly(anomaly.kind(), anomaly.subject(), anomaly.detail(), anomaly.created(), note));
        }
        return new Reply.Anomalies(List.of(listed(digest)));
    }

    Reply list(Query.Anomalies query) {
        byte[] start = RowKeys.ranked(query.open(), query.after());
        List<Anomaly.Listed> page = new ArrayList<>();
        int characters = 0;
        for (Rows.Row<Rows.Present> row : lists
                .page(RowKeys.concat(start, new byte[1]), key -> key[0] == start[0], query.limit()).rows()) {
            if (characters >= Frames.FULL_PAGE_BYTES) return new Reply.AnomalyPage(page, true);
            page.add(listed(RowKeys.digestOf(row.key())));
            characters += page.getLast().anomaly().characters();
        }
        return new Reply.AnomalyPage(page, page.size() == query.limit());
    }

    /** Earlier releases listed a matter wherever they met it, so one that is here already stays here. */
    private Reply flag(int slot, Command.Flag flag) {
        int home = genesis.shardOf(slot);
        if (home == shard || !header.follows(RuleVersion.V0_4) || rows.get(RowKeys.anomaly(digest(flag))) != null) {
            raise(flag);
            return Reply.ABSENT;
        }
        Referral referral = new Referral(home, flag);
        referrals.put(referralKey(flag), referral);
        return new Reply.Referred(shard, List.of(referral));
    }

    private void raise(Command.Flag flag) {
        Digest digest = digest(flag);
        if (rows.get(RowKeys.anomaly(digest)) != null) return;
        put(digest, new Anomaly(flag.kind(), flag.subject(), flag.detail(), header.clock, null));
        header.countAnomaly(flag.kind(), 1);
    }

    /** What an operator has closed stays on record. */
    private void withdraw(Command.Flag flag) {
        Digest digest = digest(flag);
        Anomaly anomaly = rows.get(RowKeys.anomaly(digest));
        if (anomaly == null || anomaly.note() != null) return;
        unlist(digest, anomaly);
        rows.delete(RowKeys.anomaly(digest));
    }

    private void unlist(Digest digest, Anomaly open) {
        lists.delete(RowKeys.ranked(true, new Anomaly.Rank(open.created(), digest)));
        header.countAnomaly(open.kind(), -1);
    }

    private Anomaly.Listed listed(Digest digest) {
        return new Anomaly.Listed(shard, digest, Objects.requireNonNull(rows.get(RowKeys.anomaly(digest))));
    }

    private void put(Digest digest, Anomaly anomaly) {
        rows.put(RowKeys.anomaly(digest), anomaly);
        lists.put(RowKeys.ranked(anomaly.note() == null, new Anomaly.Rank(anomaly.created(), digest)),
                new Rows.Present());
    }

    private Command.Flag flagOf(Recorded payment, Matter matter) {
        return new Command.Flag(matter.kind(), ids.format(payment), matter.detail());
    }

    private byte[] referralKey(Command.Flag flag) {
        return RowKeys.concat(REFERRED, RowKeys.anomaly(digest(flag)));
    }

    private Digest digest(Command.Flag flag) {
        return Digest.of(Hashes.sha256(),
                rows.codec().encode(new Anomaly(flag.kind(), flag.subject(), flag.detail(), 0, null)));
    }
}
