package org.payledger.tools.simulation;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.shard.Shard;
import org.payledger.tools.chaos.history.HomeClock;

/** Tells the model which leaps each account's home had taken at each ledger time. */
final class HomeClocks {
    private record State(int shard, SlotMap slots, List<Gap> leaps) {}

    /** The first and last time at which each was seen. */
    private final Map<State, Gap> seen = new LinkedHashMap<>();
    private long mostAheadMicros;

    void look(int number, Shard shard, long trueMicros) {
        mostAheadMicros = Math.max(mostAheadMicros, shard.clock() - trueMicros);
        seen.merge(new State(number, shard.slots(), shard.leaps()), new Gap(shard.clock(), shard.clock()),
                (old, now) -> new Gap(Math.min(old.from(), now.from()), Math.max(old.to(), now.to())));
    }

    /** The most by which any shard's clock has been ahead of the true time. */
    long mostAheadMicros() {
        return mostAheadMicros;
    }

    /** The most that any shard has leapt in all since a time. */
    long leaptSince(long time) {
        return seen.keySet().stream().mapToLong(state -> Gap.lengthAfter(state.leaps, time)).max().orElse(0);
    }

    /** The latest time that any shard has reached, less its leaps. */
    long latestWithoutLeaps() {
        return seen.entrySet().stream().filter(each -> hasSlots(each.getKey()))
                .mapToLong(each -> each.getValue().to() - Gap.lengthAfter(each.getKey().leaps, 0)).max().orElse(0);
    }

    List<HomeClock> all() {
        if (leaptSince(0) == 0) return List.of(HomeClock.STEADY);
        return seen.entrySet().stream().map(each -> clockOf(each.getKey(), each.getValue())).toList();
    }

    private static boolean hasSlots(State state) {
        return state.slots.ranges().stream().anyMatch(range -> range.shard() == state.shard);
    }

    private static HomeClock clockOf(State state, Gap times) {
        return new HomeClock(account -> state.slots.shardOf(SlotMap.slotOf(account)) == state.shard, times.from(),
                times.to(), state.leaps.stream().map(leap -> new HomeClock.Leap(leap.from(), leap.to())).toList());
    }
}
