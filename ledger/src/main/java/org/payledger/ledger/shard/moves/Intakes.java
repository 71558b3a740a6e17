package org.payledger.ledger.shard.moves;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Fixed;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.protocol.Consignment;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.keys.KeyBook;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.payments.Bundles;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * What a target has taken in of the moves that are under way, from cluster version 6. It first discards the reservations and bundles that it
 * has in their slots, which may be from entries that their source has since lost. Then it counts each driver's pages, since a
 * deposed leader may log the last step without them. A new password may follow a loss, so all of that then starts again.
 */
public final class Intakes {
    private static final int RESERVATIONS_PER_STEP = 1000;
    /** The driver of an attempt that more than so many have followed must start again. */
    private static final int MOST_ATTEMPTS = 16;

    /** @param pages the bits of the pages that have come */
    private record Attempt(@Fixed long id, byte[] pages) {}

    /** @param discardFrom the next reservation to discard, or empty once there is none */
    private record Intake(Move move, byte[] discardFrom, List<Attempt> attempts) {}

    private record Stored(@Nullable Long password, List<Intake> all) {}

    private final Rows<Stored> rows;
    private final OwnedSlots ownedSlots;
    private final KeyBook keys;
    private final Bundles bundles;
    private final MoveRecovery recovery;
    private final MilestoneBook milestones;

    Intakes(Store store, OwnedSlots ownedSlots, KeyBook keys, Bundles bundles, MoveRecovery recovery,
            MilestoneBook milestones) {
        rows = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.ownedSlots = ownedSlots;
        this.keys = keys;
        this.bundles = bundles;
        this.recovery = recovery;
        this.milestones = milestones;
    }

    /** Replicas may differ in their expired rows, so only a read may count those, and a log entry is told where to stop. */
    public Reply nextToDiscard(Move move) {
        byte[] from = of(move).discardFrom;
        byte[] next = from.length == 0 ? from : keys.live.page(from, move::covers).next();
        return new Reply.More(next.length == 0 ? RowKeys.slot(move.to()) : next);
    }

    Reply expect(Move move, byte[] upTo) {
        Intake intake = of(move);
        byte[] next = intake.discardFrom.length == 0 || bundles.discardSome(move)
                ? intake.discardFrom
                : discardSome(move, intake.discardFrom, upTo);
        if (next.length > 0) {
            save(move, new Intake(move, next, List.of()));
            return new Reply.More(next);
        }
        List<Attempt> attempts = new ArrayList<>(intake.attempts);
        long id = Hashes.mix(milestones.entry() + (attempts.isEmpty() ? 0 : attempts.getLast().id));
        attempts.add(new Attempt(id, new byte[0]));
        if (attempts.size() > MOST_ATTEMPTS) attempts.removeFirst();
        save(move, new Intake(move, next, attempts));
        return new Reply.Expected(id);
    }

    /** Counts a page, or returns false if its attempt is void. */
    boolean count(Move move, Consignment page) {
        Intake intake = of(move);
        BitSet pages = pagesOf(intake, page);
        if (pages == null) return false;
        pages.set(page.number());
        save(move, new Intake(move, intake.discardFrom, intake.attempts.stream()
                .map(each -> each.id == page.attempt() ? new Attempt(each.id, pages.toByteArray()) : each).toList()));
        return true;
    }

    boolean holdsAllBefore(Move move, Consignment last) {
        BitSet pages = pagesOf(of(move), last);
        return pages != null && pages.nextClearBit(0) >= last.number();
    }

    void end(Move move) {
        save(move, null);
    }

    private static @Nullable BitSet pagesOf(Intake intake, Consignment consignment) {
        return intake.attempts.stream().filter(attempt -> attempt.id == consignment.attempt()).findAny()
                .map(attempt -> BitSet.valueOf(attempt.pages)).orElse(null);
    }

    /**
     * A reservation that has a result here is true whatever was lost, and stays. Each store drops expired rows in its own time, so
     * those do not count towards the step.
     */
    private byte[] discardSome(Move move, byte[] from, byte[] upTo) {
        if (Arrays.compareUnsigned(upTo, from) <= 0) return from;
        int live = 0;
        for (byte[] next = from; next.length > 0;) {
            Rows.Page<ReservationRow> page = keys.reservations.page(next,
                    key -> move.covers(RowKeys.slotOf(key)) && Arrays.compareUnsigned(key, upTo) < 0,
                    RESERVATIONS_PER_STEP);
            for (Rows.Row<ReservationRow> row : page.rows()) {
                KeyReservation reservation = row.value().reservation();
                if (keys.forgotten(reservation.time())) continue;
                if (live++ == RESERVATIONS_PER_STEP) return row.key();
                boolean stays = ownedSlots.owns(RowKeys.slotOf(row.key())) || (reservation.shard() == ownedSlots.shard
                        && keys.result(RowKeys.keyOf(row.key()), reservation.time()) != null);
                if (!stays) keys.reservations.put(row.key(), ReservationRow.VOID);
            }
            next = page.next();
        }
        return Arrays.compareUnsigned(upTo, RowKeys.slot(move.to())) < 0 ? upTo : RowKeys.FIRST;
    }

    private Intake of(Move move) {
        return valid().stream().filter(intake -> intake.move.equals(move)).findAny()
                .orElseGet(() -> new Intake(move, RowKeys.slot(move.from()), List.of()));
    }

    private List<Intake> valid() {
        Stored stored = rows.get(RowKeys.INTAKES);
        return stored != null && Objects.equals(stored.password, recovery.password()) ? stored.all : List.of();
    }

    /** Any other intake of the same slots becomes void, since its reservations may have been discarded. */
    private void save(Move move, @Nullable Intake intake) {
        rows.put(RowKeys.INTAKES, new Stored(recovery.password(), Stream
                .concat(valid().stream().filter(other -> !other.move.overlaps(move)), Stream.ofNullable(intake))
                .toList()));
    }
}
