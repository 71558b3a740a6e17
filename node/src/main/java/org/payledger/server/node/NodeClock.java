package org.payledger.server.node;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.MedianClock;
import org.payledger.server.host.time.EntryClock;

/** The time by which this node's replicas write their log entries. */
record NodeClock(MedianClock clock, Maps maps, FirstTime firstTime) implements EntryClock {
    @Override
    public Optional<EntryDate> dateFor(int shard, List<Integer> voters, boolean forced, boolean first) {
        ClusterMap map = maps.current();
        OptionalLong date = clock.microsFor(map, shard, voters, forced);
        // A shard that is added later ignores the date by itself, until another shard's time reaches it.
        boolean startsFromFirstShard = first && shard > 0 && shard < map.genesis().shards();
        if (date.isPresent() && startsFromFirstShard) date = firstTime.limit(date.getAsLong());
        return date.isEmpty()
                ? Optional.empty()
                : Optional
                        .of(new EntryDate(date.getAsLong(), clock.doubtedMicros(voters, date.getAsLong())));
    }

    @Override
    public long paceCorrectionMicros() {
        return clock.paceCorrectionMicros();
    }
}
