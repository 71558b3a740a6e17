package org.payledger.ledger.shard.operations;

import java.security.MessageDigest;
import java.util.List;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Parked;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.payments.EarlyNotices;
import org.payledger.ledger.shard.payments.KeyReuse;
import org.payledger.ledger.shard.payments.OldParkedFacts;
import org.payledger.ledger.shard.payments.Payments;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;

/** Finds the payment of a notice that names its key. */
public final class KeyedNotices {
    private final Header header;
    private final Journal journal;
    private final KeyedOperations keyed;
    private final Payments payments;
    private final EarlyNotices early;
    private final Cases cases;
    private final OldParkedFacts oldParked;
    private final KeyReuse reuse;
    private final MessageDigest sha256 = Hashes.sha256();

    public KeyedNotices(Header header, Journal journal, KeyedOperations keyed, Payments payments, EarlyNotices early,
            Cases cases,
            OldParkedFacts oldParked, KeyReuse reuse) {
        this.header = header;
        this.journal = journal;
        this.keyed = keyed;
        this.payments = payments;
        this.early = early;
        this.cases = cases;
        this.oldParked = oldParked;
        this.reuse = reuse;
    }

    public Reply deliver(Command.DeliverByKey command) {
        if (command.more() == null) return deliverOne(command);
        KeyHash key = KeyHash.of(sha256, command.key());
        Recorded sale = tracked(keyed.find(key, command.reservationTime())) instanceof Reply.Found(Tracked found)
                ? found.recorded()
                : null;
        Reply reply = payments.groups.apply(sale, command.notices(), command.evidence(), notice -> deliverOne(
                new Command.DeliverByKey(command.key(), command.reservationTime(), notice, command.listed(),
                        command.evidence())));
        boolean lacks = reply instanceof Reply.Unopened || reply instanceof Reply.Lacking
                || reply instanceof Reply.Later;
        return sale != null && lacks && command.reservationTime() == 0 ? keyed.reserved(key) : reply;
    }

    private Reply tracked(Reply known) {
        return known instanceof Reply.Located(long position, _)
                ? new Reply.Found(journal.track(journal.read(position)))
                : known;
    }

    private Reply deliverOne(Command.DeliverByKey command) {
        if (payments.departures.refuses(command.notice())) return new Reply.PlannedBeforeUpgrade();
        KeyHash key = KeyHash.of(sha256, command.key());
        Reply known = keyed.find(key, command.reservationTime());
        Reply uses = command.reservationTime() == 0 && isOwners(known) ? reuse.screen(key, command.notice()) : Reply.OK;
        if (uses instanceof Reply.MayBeUsed) return uses;
        if (uses instanceof Reply.Absent) return cases.unmatched(key.slot(), command.key(), command.notice());
        return switch (tracked(known)) {
            case Reply.Found(Tracked found) when Payments.takesNotices(found.recorded())
                    && !reuse.isSuspect(command.notice(), command.listed(), found.recorded()) -> {
                Reply reply = payments.departures.screen(found.recorded(), command.notice(), false,
                        () -> payments.apply(found, command.notice(), command.evidence()));
                // Aids are for the executing shard alone, so they come only with the reservation's time.
                yield Payments.isDone(reply) || command.reservationTime() != 0 ? reply : keyed.reserved(key);
            }
            case Reply.Found _,Reply.Refused _ -> cases.unmatched(key.slot(), command.key(), command.notice());
            case Reply.Absent _ -> park(key, command);
            case Reply elsewhere -> elsewhere;
        };
    }

    public Reply settle(Command.SettleKey command) {
        Reply known = keyed.find(command.key(), 0);
        if (!isOwners(known)) return known;
        return reuse.search(command);
    }

    /** Whether a look-up was answered by a shard that can speak for the key. */
    private static boolean isOwners(Reply known) {
        return !(known instanceof Reply.Moved || known instanceof Reply.Doubting);
    }

    private Reply park(KeyHash key, Command.DeliverByKey command) {
        if (reuse.isTooOldToWait(command.listed()))
            return cases.unmatched(key.slot(), command.key(), command.notice());
        if (header.follows(RuleVersion.V0_4) || !(command.notice() instanceof Notice.Plain(Fact fact, _))) {
            return early.park(key, command);
        }
        oldParked.park(RowKeys.key(key), new Parked(command.key(), header.clock, List.of(fact)));
        return new Reply.Kept();
    }
}
