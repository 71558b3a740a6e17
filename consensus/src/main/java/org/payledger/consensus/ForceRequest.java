package org.payledger.consensus;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.consensus.log.DiskFreshnessMarker;

/**
 * An operator's request that one replica go on as its group's only member.
 *
 * @param gone the nodes that are known to be stopped, or that the operator vouches for. Every other node that may
 *        hold the group has to agree, and so has one of these that is still heard
 * @param unused whether the group is not known to have been given any data, so that it may begin from nothing
 * @param watchedMillis for how long the giver has seen all that are gone stay so. From {@link #WATCH} on, the replica decides
 *        as soon as it has heard from the others
 * @param map the cluster as the operator last knew it, for {@link Roster#learn}. A replica that was down or cut off cannot know
 *        what it has missed, so without this it obeys only if its peers can be {@linkplain Roster#confirmPeers confirmed}
 * @param terms what else the operator has said, for {@link Arbiter#guard}
 */
public record ForceRequest(List<Integer> gone, boolean unused,
        @Since(value = 5, ignorable = true) @Nullable Long watchedMillis,
        @Since(value = 5, ignorable = true) @Nullable String map,
        @Since(value = 7, ignorable = true) @Nullable String terms) {
    /** A node that was stopped before this time began, and starts after it, is too late to be sure. */
    public static final Duration WATCH = Duration.of(DiskFreshnessMarker.MAX_AGE_MICROS * 21 / 20, ChronoUnit.MICROS);

    /** How a replica's problem begins once it has declined a force request, and while it waits for other groups. */
    public static final String DECLINED = "it declined to force a quorum: ";
    public static final String WAITS = "its request to force a quorum waits: ";
    /**
     * The answer to a force request that was never weighed, so that a new one may fare better.
     * It is stored, and the command line of any release compares it, so its words must not change.
     */
    public static final String VOID = DECLINED + "the order was given before it started";

    public ForceRequest {
        gone = List.copyOf(gone);
    }

    public ForceRequest(List<Integer> gone, boolean unused, @Nullable Long watchedMillis, @Nullable String map) {
        this(gone, unused, watchedMillis, map, null);
    }

    public boolean isWatched() {
        return watchedMillis != null && watchedMillis >= WATCH.toMillis();
    }
}
