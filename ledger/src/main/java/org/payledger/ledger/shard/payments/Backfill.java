package org.payledger.ledger.shard.payments;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.RecordHead;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.BackfillPlace;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.UntracedKeys;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.keys.KeyUses;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.PageEnds;
import org.payledger.ledger.shard.state.Registers;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * A walk over what a shard did before cluster version 5, for what that version's rules would have kept. It finds the uses
 * of keys, the notices that now mean more, and the failed charges. A janitor carries each page where it belongs before the walk
 * goes on, and all of that may be repeated. The reservations come first, since they expire, and are all that is left of a key
 * before 0.4.0.
 */
public final class Backfill {
    private static final int ROWS_PER_PAGE = 2000;
    private static final int NOTICES_PER_PAGE = 100;

    /**
     * @param since the shard's time before its first entry of version 5
     * @param lastPosition the journal's at that time
     * @param stepped when the walk last went on
     */
    private record Stored(long since, long lastPosition, BackfillPlace place, long stepped) {
        boolean isDone() {
            return place.reservations() == null && place.position() >= lastPosition;
        }
    }

    private final Rows<Stored> rows;
    private final Registers registers;
    private final long keyLifeMicros;
    private final Header header;
    private final Journal journal;
    private final KeyBook keys;
    private final KeyUses uses;
    private final Payments payments;
    private final WaitedFailures waited;
    /** Null on a shard that began at version 5, or has not reached it. */
    private @Nullable Stored state;

    public Backfill(Store store, LedgerRules rules, Header header, Journal journal, KeyBook keys, KeyUses uses,
            Payments payments) {
        registers = new Registers(store);
        keyLifeMicros = rules.keyLifeMicros();
        rows = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.header = header;
        this.journal = journal;
        this.keys = keys;
        this.uses = uses;
        this.payments = payments;
        waited = new WaitedFailures(store);
        state = rows.get(RowKeys.BACKFILL);
    }

    /** Whether a record is from before version 5, on a shard that has reached it. */
    static boolean covers(Store store, long position) {
        Stored walk = new Rows<>(store, Table.REGISTERS, Stored.class).get(RowKeys.BACKFILL);
        return walk != null && position <= walk.lastPosition;
    }

    /** Call it before the header takes up a log entry's rules. */
    public void enter(RuleVersion version) {
        if (version.atLeast(RuleVersion.V0_5) && !header.follows(RuleVersion.V0_5) && header.clock > 0) {
            save(new Stored(header.clock, journal.lastPosition(), BackfillPlace.first(0), 0));
        }
    }

    /** Whether the shard has run before version 5. */
    public boolean hasBegun() {
        return state != null;
    }

    /** Null unless the walk is under way. */
    public @Nullable Long recordsLeft() {
        return state == null || state.isDone() ? null : state.lastPosition - state.place.position();
    }

    /** The walk starts again if another shard may have lost some of what it was given. */
    public void allowFor(Doubt doubt) {
        Stored old = state;
        if (old != null && (!old.isDone() || old.stepped > doubt.after())) {
            save(new Stored(old.since, old.lastPosition, BackfillPlace.first(old.place.round() + 1), old.stepped));
        }
    }

    public Reply page() {
        Stored walk = state;
        if (walk != null && walk.isDone() && header.follows(RuleVersion.V0_7) && uses.areKept()
                && registers.get(UntracedKeys.REGISTER).version() == 0) {
            return new Reply.KeysUnsearched(walk.stepped - keyLifeMicros);
        }
        if (walk == null || walk.isDone()) return waited.page();
        byte[] cursor = walk.place.reservations();
        return cursor == null ? records(walk) : reservations(walk, cursor);
    }

    public Reply step(Command.StepBackfill command) {
        if (command.to().isAmongWaited()) return waited.forgetUpTo(command.to().position());
        Stored old = state;
        BackfillPlace from = command.from();
        if (old == null || old.place.round() != from.round() || old.place.position() != from.position()
                || !Arrays.equals(old.place.reservations(), from.reservations())) {
            return Reply.ABSENT;
        }
        save(new Stored(old.since, old.lastPosition, command.to(), header.clock));
        return Reply.OK;
    }

    private Reply reservations(Stored walk, byte[] cursor) {
        Rows.Page<ReservationRow> page = keys.live.page(cursor, _ -> uses.areKept());
        List<Parcel.OfUse> found = page.rows().stream()
                .filter(row -> row.value().reservation().time() <= walk.since
                        && !row.value().equals(ReservationRow.VOID))
                .map(row -> uses.old(RowKeys.keyOf(row.key()).prefix(), row.value().reservation().time())).toList();
        return new Reply.Backfill(found, List.of(), List.of(), walk.place,
                new BackfillPlace(walk.place.round(), page.isLast() ? null : page.next(), 0));
    }

    private Reply records(Stored walk) {
        List<Parcel.OfUse> found = new ArrayList<>();
        List<Command.Deliver> notices = new ArrayList<>();
        List<Charge> failed = new ArrayList<>();
        PageEnds.Limit effort = journal.effort();
        long position = walk.place.position();
        long end = Math.min(walk.lastPosition, position + ROWS_PER_PAGE);
        while (position < end && notices.size() + failed.size() < NOTICES_PER_PAGE && !effort.isSpent()) {
            RecordHead head = journal.head(++position);
            if (head.isPayment && head.keyPrefix != KeyHash.NO_PREFIX && uses.areKept()) {
                found.add(uses.old(head.keyPrefix, head.time));
            } else if (head.isReported) {
                Recorded recorded = journal.read(position);
                Cause.Reported reported = (Cause.Reported) recorded.cause();
                TransactionId payment = recorded.resolve(reported.payment());
                if (payments.meansMoreAtVersion5(payment.position(), reported.notice())) {
                    notices.add(new Command.Deliver(payment, reported.notice(), List.of()));
                } else if (reported.notice() instanceof Notice.Failed(Charge charge, _) && !charge.id().isEmpty()) {
                    failed.add(charge);
                }
            }
        }
        return new Reply.Backfill(found, notices, failed, walk.place,
                new BackfillPlace(walk.place.round(), null, position));
    }

    private void save(Stored next) {
        state = next;
        rows.put(RowKeys.BACKFILL, next);
    }
}
