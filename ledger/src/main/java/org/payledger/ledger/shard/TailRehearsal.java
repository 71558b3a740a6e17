package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Deed;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Tail;
import org.payledger.ledger.store.StoreReader;
/** Tries a shard's next log entries on a copy of it, to find what a forced quorum would commit. */
public final class TailRehearsal {
    /** @param begin starts the entry on a shard */
    public record Entry(Consumer<Shard> begin, List<Decoder> frames) {}

    /** A command that may give a key a result. With claim time 0, that is under whatever claim the shard has. */
    private record Attempt(KeyHash key, long claimTime) {}

    private final Shard copy;
    private final Set<Deed> deeds = new LinkedHashSet<>();
    private final List<Tail.Lapse> lapses = new ArrayList<>();

    private TailRehearsal(Shard copy) {
        this.copy = copy;
    }

    /**
     * Any thread may apply the result, to a view of the shard's store as it is now.
     *
     * @param orders the ids under which the copy has answered other orders, and last that of the present one
     */
    public static Function<StoreReader, Tail> of(Shard shard, List<Entry> entries, List<Long> orders) {
        return shard.copies().andThen(copy -> new TailRehearsal(copy).run(entries, orders));
    }

    /** The same for a frame of queries, which is answered from what came before the tail. */
    public static Function<StoreReader, byte[]> read(Shard shard, byte[] frame) {
        return shard.copies().andThen(copy -> copy.read(frame));
    }

    private Tail run(List<Entry> entries, List<Long> orders) {
        long after = copy.clock();
        Milestones committed = copy.milestones();
        List<Milestones> milestones = new ArrayList<>(List.of(copy.milestonesAsCopy(committed, orders)));
        for (int number = 0; number < entries.size(); number++) {
            apply(number, entries.get(number));
            milestones.add(copy.milestonesAsCopy(committed, orders));
        }
        return new Tail(orders.getLast(), after, List.copyOf(deeds), lapses, milestones);
    }

    private void apply(int number, Entry entry) {
        long before = copy.clock();
        List<Attempt> undecided = attemptsOf(entry).stream().filter(attempt -> decidedClaim(attempt) == 0).toList();
        entry.begin.accept(copy);
        entry.frames.forEach(frame -> copy.apply(frame.restart(), false, Resends.NO_ID));
        copy.end();
        for (Attempt attempt : undecided) {
            long time = decidedClaim(attempt);
            if (time != 0) deeds.add(new Deed(number, attempt.key, time, attempt.claimTime == 0 && time > before));
        }
    }

    /** It notes the entry's lapses on the way. */
    private List<Attempt> attemptsOf(Entry entry) {
        List<Attempt> attempts = new ArrayList<>();
        for (Decoder frame : entry.frames) {
            Decoder in = frame.restart();
            Frames.open(in);
            while (in.hasMore()) {
                switch (Frames.COMMANDS.read(in)) {
                    case Command.ClaimKey claim -> attempts.add(new Attempt(claim.key(), 0));
                    case Command.Execute execute -> attempts.add(new Attempt(execute.key(), execute.claimTime()));
                    case Command.Renew(var claim, long old) -> attempts.add(replacing(claim.key(), old));
                    case Command.Redirect(var claim, long old) -> attempts.add(replacing(claim.key(), old));
                    default -> {
                    }
                }
            }
        }
        return attempts;
    }

    private Attempt replacing(KeyHash key, long claimTime) {
        lapses.add(new Tail.Lapse(key, claimTime));
        return new Attempt(key, 0);
    }

    /** The time of the attempt's claim if that has a result here, and otherwise 0. */
    private long decidedClaim(Attempt attempt) {
        if (attempt.claimTime == 0) return RivalResults.decidedClaim(copy.keys, attempt.key);
        return copy.keys.result(attempt.key, attempt.claimTime) == null ? 0 : attempt.claimTime;
    }
}
