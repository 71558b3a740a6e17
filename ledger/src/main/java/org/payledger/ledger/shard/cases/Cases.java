package org.payledger.ledger.shard.cases;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.payledger.ledger.model.Case;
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
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Lists and closes matters for an operator. One about a payment is listed on the payment's shard. Any other is listed
 * on the shard that had its subject's slot when the ledger was made, which no move changes, so that it is listed once.
 * A shard that meets another's matter keeps a {@link Referral} until a gateway has carried it there.
 */
public final class Cases {
    private static final int REFERRALS_PER_PAGE = 500;
    private static final byte[] REFERRED = {'r'};

    private final Rows<Case> rows;
    private final Rows<Rows.Present> lists;
    private final Rows<Referral> referrals;
    private final int shard;
    private final SlotMap genesis;
    private final Ids ids;
    private final Header header;

    public Cases(int shard, SlotMap genesis, Store store, LedgerRules rules, Header header) {
        rows = new Rows<>(store, Table.EXCEPTIONS, Case.class);
        lists = new Rows<>(store, Table.EXCEPTIONS, Rows.Present.class);
        referrals = new Rows<>(store, Table.EXCEPTIONS, Referral.class);
        this.shard = shard;
        this.genesis = genesis;
        ids = new Ids(rules);
        this.header = header;
    }

    public void raise(Recorded payment, PaymentCase matter) {
        raise(flagOf(payment, matter));
    }

    /** Lists or withdraws a matter. */
    public void state(Recorded payment, PaymentCase matter, boolean holds) {
        if (holds) raise(payment, matter);
        else
            withdraw(flagOf(payment, matter));
    }

    public boolean isListed(Recorded payment, PaymentCase matter) {
        return rows.get(RowKeys.raised(digest(flagOf(payment, matter)))) != null;
    }

    public boolean isClosed(Recorded payment, PaymentCase matter) {
        Case raised = rows.get(RowKeys.raised(digest(flagOf(payment, matter))));
        return raised != null && raised.note() != null;
    }

    public void close(Recorded payment, PaymentCase matter, String note) {
        close(digest(flagOf(payment, matter)), note);
    }

    /**
     * Keeps a payment's open cases a function of its facts: those that no longer hold are withdrawn, as they would
     * never have been listed in another order.
     */
    public void restate(Recorded payment, List<PaymentCase> before, List<PaymentCase> after) {
        if (before.isEmpty() && after.isEmpty()) return;
        Set<PaymentCase> held = Set.copyOf(before);
        Set<PaymentCase> holding = Set.copyOf(after);
        for (PaymentCase matter : before) {
            if (holding.contains(matter)) continue;
            withdraw(flagOf(payment, matter));
            if (!matter.bare().equals(matter)) withdraw(flagOf(payment, matter.bare()));
            if (matter.kind() == Case.Kind.EXCESS) withdraw(flagOf(payment, PaymentCase.OLD_EXCESS));
        }
        for (PaymentCase matter : after) {
            if (!held.contains(matter)) raise(payment, matter);
        }
    }

    public void misfit(Recorded payment, String reported) {
        PaymentTerms terms = PaymentTerms.of(payment);
        raise(payment, new PaymentCase(Case.Kind.CONTRADICTION, "the processor reports " + reported
                + ", but the payment is for " + terms.amount() + " " + terms.currency()));
    }

    /** An id names its shard, so the matter has a fixed place already. */
    public Reply unknownPayment(TransactionId id, Notice notice) {
        raise(new Command.Flag(Case.Kind.UNKNOWN_PAYMENT, ids.format(Ids.PAYMENT, id), notice.describe()));
        return Reply.ABSENT;
    }

    /** For a notice that names a hold on a customer's funds, which no processor knows of. */
    public Reply unknownPayment(Recorded hold, Notice notice) {
        raise(new Command.Flag(Case.Kind.UNKNOWN_PAYMENT, ids.format(hold), notice.describe()));
        return Reply.ABSENT;
    }

    public Reply unmatched(int slot, String key, Notice notice) {
        if (notice.isSilent()) return Reply.ABSENT;
        return flag(slot, new Command.Flag(Case.Kind.UNMATCHED, key,
                header.follows(RuleVersion.V0_7) ? notice.describeFully() : notice.describe()));
    }

    public Reply flag(Command.Flag flag) {
        return flag(SlotMap.slotOf(flag.subject()), flag);
    }

    /** Replies with the shard to ask next, if the matter is not this one's. From version 8, one that is closed is kept. */
    public Reply unflag(Command.Withdraw command) {
        Command.Flag flag = command.flag();
        withdraw(flag);
        referrals.delete(referralKey(flag));
        int home = genesis.shardOf(Objects.requireNonNullElse(command.keySlot(), SlotMap.slotOf(flag.subject())));
        if (home != shard) return new Reply.Moved(home);
        return header.follows(RuleVersion.V0_8) && rows.get(RowKeys.raised(digest(flag))) != null
                ? new Reply.Kept()
                : Reply.OK;
    }

    public Reply referrals() {
        return new Reply.Referred(shard,
                referrals.page(REFERRED, key -> key[0] == REFERRED[0], REFERRALS_PER_PAGE).map(Rows.Row::value));
    }

    public Reply accept(Referral referral) {
        raise(referral.flag());
        return Reply.OK;
    }

    public Reply forget(Referral referral) {
        referrals.delete(referralKey(referral.flag()));
        return Reply.OK;
    }

    public boolean isOpen(Digest digest) {
        Case raised = rows.get(RowKeys.raised(digest));
        return raised != null && raised.note() == null;
    }

    /** The first note stands. */
    public Reply close(Digest digest, String note) {
        Case raised = rows.get(RowKeys.raised(digest));
        if (raised == null) return new Reply.Cases(List.of());
        if (raised.note() == null) {
            unlist(digest, raised);
            put(digest, new Case(raised.kind(), raised.subject(), raised.detail(), raised.created(), note));
        }
        return new Reply.Cases(List.of(listed(digest)));
    }

    public Reply list(Query.Cases query) {
        byte[] start = RowKeys.ranked(query.open(), query.after());
        List<Case.Listed> page = new ArrayList<>();
        int characters = 0;
        for (Rows.Row<Rows.Present> row : lists
                .page(RowKeys.concat(start, new byte[1]), key -> key[0] == start[0], query.limit()).rows()) {
            if (characters >= Frames.FULL_PAGE_BYTES) return new Reply.CasePage(page, true);
            page.add(listed(RowKeys.digestOf(row.key())));
            characters += page.getLast().raised().characters();
        }
        return new Reply.CasePage(page, page.size() == query.limit());
    }

    /** Earlier releases listed a matter wherever they met it, so one that is here already stays here. */
    private Reply flag(int slot, Command.Flag flag) {
        int home = genesis.shardOf(slot);
        if (home == shard || !header.follows(RuleVersion.V0_4) || rows.get(RowKeys.raised(digest(flag))) != null) {
            raise(flag);
            return Reply.ABSENT;
        }
        Referral referral = new Referral(home, flag);
        referrals.put(referralKey(flag), referral);
        return new Reply.Referred(shard, List.of(referral));
    }

    private void raise(Command.Flag flag) {
        Digest digest = digest(flag);
        if (rows.get(RowKeys.raised(digest)) != null) return;
        put(digest, new Case(flag.kind(), flag.subject(), flag.detail(), header.clock, null));
        header.countCase(flag.kind(), 1);
    }

    /** What an operator has closed stays on record. */
    private void withdraw(Command.Flag flag) {
        Digest digest = digest(flag);
        Case raised = rows.get(RowKeys.raised(digest));
        if (raised == null || raised.note() != null) return;
        unlist(digest, raised);
        rows.delete(RowKeys.raised(digest));
    }

    private void unlist(Digest digest, Case open) {
        lists.delete(RowKeys.ranked(true, new Case.Rank(open.created(), digest)));
        header.countCase(open.kind(), -1);
    }

    private Case.Listed listed(Digest digest) {
        return new Case.Listed(shard, digest, Objects.requireNonNull(rows.get(RowKeys.raised(digest))));
    }

    private void put(Digest digest, Case raised) {
        rows.put(RowKeys.raised(digest), raised);
        lists.put(RowKeys.ranked(raised.note() == null, new Case.Rank(raised.created(), digest)),
                new Rows.Present());
    }

    private Command.Flag flagOf(Recorded payment, PaymentCase matter) {
        return new Command.Flag(matter.kind(), ids.format(payment), matter.detail());
    }

    private byte[] referralKey(Command.Flag flag) {
        return RowKeys.concat(REFERRED, RowKeys.raised(digest(flag)));
    }

    private Digest digest(Command.Flag flag) {
        return Digest.of(Hashes.sha256(),
                rows.codec().encode(new Case(flag.kind(), flag.subject(), flag.detail(), 0, null)));
    }
}
