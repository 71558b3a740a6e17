package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.payledger.codec.Decoder;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Deed;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.NewRow;
import org.payledger.ledger.protocol.Tail;
import org.payledger.ledger.protocol.flat.KeyedCommand;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.keys.Resends;
import org.payledger.ledger.shard.recovery.RivalResults;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.StoreReader;
/** Tries a shard's next log entries on a copy of it, to find what a forced quorum would commit. */
public final class TailRehearsal {
    /** @param begin starts the entry on a shard */
    public record Entry(Consumer<Shard> begin, List<Decoder> frames) {}

    /** A command that may give a key a result. With reservation time 0, that is under whatever reservation the shard has. */
    private record Attempt(KeyHash key, long reservationTime) {}

    private final Shard copy;
    private final Set<Deed> deeds = new LinkedHashSet<>();
    private final List<Tail.Lapse> lapses = new ArrayList<>();
    private final List<NewRow> rows = new ArrayList<>();
    private int lastForcing;

    private TailRehearsal(Shard copy) {
        this.copy = copy;
    }

    /**
     * Any thread may apply the result, to a view of the shard's store as it is now.
     *
     * @param forceRequests the ids under which the copy has answered other force requests, and last that of the present one
     */
    public static Function<StoreReader, Tail> of(Shard shard, List<Entry> entries, List<Long> forceRequests) {
        return shard.copies().andThen(copy -> new TailRehearsal(copy).run(entries, forceRequests));
    }

    /** The same for a frame of queries, which is answered from what came before the tail. */
    public static Function<StoreReader, byte[]> read(Shard shard, byte[] frame) {
        return shard.copies().andThen(copy -> copy.read(frame));
    }

    /** The same for the milestones that the shard would have after the entries. */
    public static Function<StoreReader, Milestones> milestonesAfter(Shard shard, List<Entry> entries) {
        return shard.copies().andThen(copy -> {
            var rehearsal = new TailRehearsal(copy);
            for (int number = 0; number < entries.size(); number++)
                rehearsal.apply(number, entries.get(number));
            return copy.milestones();
        });
    }

    private Tail run(List<Entry> entries, List<Long> forceRequests) {
        long after = copy.clock();
        Milestones committed = copy.milestones();
        List<Milestones> milestones = new ArrayList<>(
                List.of(copy.milestonesAsCopy(committed, committed, forceRequests)));
        Milestones unupgraded = committed;
        for (int number = 0; number < entries.size(); number++) {
            if (!apply(number, entries.get(number))) break;
            if (!copy.rulesFor(RuleVersion.V0_5).atLeast(RuleVersion.V0_6)) unupgraded = copy.milestones();
            milestones.add(copy.milestonesAsCopy(committed, unupgraded, forceRequests));
        }
        return new Tail(forceRequests.getLast(), after, deeds.stream().map(this::withForcing).toList(), lapses,
                rows.stream().filter(row -> row.entry() < milestones.size() - 1).toList(), milestones);
    }

    private Deed withForcing(Deed deed) {
        return new Deed(deed.entry(), deed.key(), deed.time(), deed.withReservation(), deed.entry() < lastForcing);
    }

    /** Returns false if the entry shows by itself that it was never committed. */
    private boolean apply(int number, Entry entry) {
        long before = copy.clock();
        SlotMap slotsBefore = copy.slots();
        List<Attempt> undecided = attemptsOf(entry).stream().filter(attempt -> decidedReservation(attempt) == 0)
                .toList();
        copy.state.book.watcher = (id, kind, currency, isHome) -> rows
                .add(new NewRow(number, id, kind, currency, isHome));
        int forcedQuorums = copy.forcedQuorums();
        entry.begin.accept(copy);
        if (copy.forcedQuorums() > forcedQuorums) lastForcing = number;
        entry.frames.forEach(frame -> copy.apply(frame.restart(), false, Resends.NO_ID));
        copy.end();
        List<Deed> made = new ArrayList<>();
        for (Attempt attempt : undecided) {
            long time = decidedReservation(attempt);
            if (time != 0)
                made.add(new Deed(number, attempt.key, time, attempt.reservationTime == 0 && time > before, false));
        }
        if (made.stream().anyMatch(deed -> lacksItsReservation(deed, slotsBefore))) return false;
        deeds.addAll(made);
        return true;
    }

    /** A deposed leader may be sent the second step of a reservation that its successor made. */
    private boolean lacksItsReservation(Deed deed, SlotMap slotsBefore) {
        int slot = deed.key().slot();
        KeyReservation reservation = copy.state.keys.reservation(RowKeys.key(deed.key()));
        boolean isOwnKey = copy.state.ownedSlots.owns(slot) || slotsBefore.shardOf(slot) == copy.state.ownedSlots.shard;
        return isOwnKey && (reservation == null || reservation.time() != deed.time());
    }

    /** It notes the entry's lapses on the way. */
    private List<Attempt> attemptsOf(Entry entry) {
        List<Attempt> attempts = new ArrayList<>();
        for (Decoder frame : entry.frames) {
            Decoder in = frame.restart();
            Frames.open(in);
            while (in.hasMore()) {
                KeyedCommand.skipBrief(in);
                switch (Frames.COMMANDS.read(in)) {
                    case Command.ReserveKey reservation -> attempts.add(new Attempt(reservation.key(), 0));
                    case Command.Execute execute -> attempts.add(new Attempt(execute.key(), execute.reservationTime()));
                    case Command.Renew(var reservation, long old) -> attempts.add(replacing(reservation.key(), old));
                    case Command.Redirect(var reservation, long old) -> attempts.add(replacing(reservation.key(), old));
                    default -> {
                    }
                }
            }
        }
        return attempts;
    }

    private Attempt replacing(KeyHash key, long reservationTime) {
        lapses.add(new Tail.Lapse(key, reservationTime));
        return new Attempt(key, 0);
    }

    /** The time of the attempt's reservation if that has a result here which will always decide its key, and otherwise 0. */
    private long decidedReservation(Attempt attempt) {
        if (attempt.reservationTime == 0) return RivalResults.decidedReservation(copy.state.keys, attempt.key);
        KeyResult result = copy.state.keys.result(attempt.key, attempt.reservationTime);
        boolean decides = result != null && (RivalResults.impliesItsReservation(result)
                || RivalResults.decidedReservation(copy.state.keys, attempt.key) == attempt.reservationTime);
        return decides ? attempt.reservationTime : 0;
    }
}
