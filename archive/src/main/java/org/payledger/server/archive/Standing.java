package org.payledger.server.archive;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.server.archive.ArchiveSettings.Days;
import org.payledger.server.volumes.VolumeFiles.Name;

/**
 * What a restore must know of a shard at the end of a chunk, without replaying it. The time and the slots may be from a little
 * earlier, and the rest from a little later.
 *
 * @param timeMicros no later than the first write that its leader had yet to see confirmed
 * @param position of its journal's last record
 * @param floor up to which its records have left the nodes
 * @param growth the counts of shards that it has known, the latest last
 * @param founded how many shards slots might have been on their way to
 * @param forcings the forced quorums that it has heard of
 * @param forcedMicros its time at each of its own
 * @param restores how often the ledger has been restored, which only shard 0 knows
 * @param slots as the cluster map had them. Only shard 0 says
 * @param days the same
 * @param lastVolume the one that ends at the floor. Null if there is none, or before cluster version 9
 */
public record Standing(long timeMicros, long position, long floor, List<Growth> growth, int founded,
        List<Forcing> forcings, List<Long> forcedMicros, int restores, @Nullable SlotMap slots,
        @Since(Days.FIRST_VERSION) @Nullable Days days, @Since(9) @Nullable Name lastVolume) {
    private static final int MAX_GROWTHS = 16;

    /** That a shard knew of so many shards, at the earliest from a time on. */
    public record Growth(int shards, long fromMicros) {}

    public Standing {
        if (growth.isEmpty()) throw new IllegalArgumentException("a shard knows at least of itself");
    }

    public Standing(long timeMicros, long position, long floor, List<Growth> growth, int founded,
            List<Forcing> forcings,
            List<Long> forcedMicros, int restores, @Nullable SlotMap slots, @Nullable Days days) {
        this(timeMicros, position, floor, growth, founded, forcings, forcedMicros, restores, slots, days, null);
    }

    public int shardsKnown() {
        return growth.getLast().shards();
    }

    /** This standing, for a chunk that follows another, and ends at a time or at this one if that is earlier. */
    public Standing following(Standing before, long endMicros) {
        List<Growth> all = new ArrayList<>(before.growth);
        if (shardsKnown() > before.shardsKnown()) all.add(new Growth(shardsKnown(), before.timeMicros));
        if (all.size() > MAX_GROWTHS) {
            all.removeFirst();
            all.set(0, new Growth(all.getFirst().shards(), 0));
        }
        return new Standing(Math.max(before.timeMicros, Math.min(endMicros, timeMicros)), position, floor, all, founded,
                forcings,
                forcedMicros, restores, before.slots, days, lastVolume);
    }

    public Standing withSlots(@Nullable SlotMap later) {
        return new Standing(timeMicros, position, floor, growth, founded, forcings, forcedMicros, restores, later, days,
                lastVolume);
    }
}
