package org.payledger.consensus.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Since when no leader has heard each member. Followers hear only their leader, so it tells them with its heartbeats. Otherwise each
 * election would begin a dead voter's silence anew, and put off its deactivation.
 */
final class Silences {
    private final Map<Integer, Long> heardAt = new HashMap<>();

    /** @param isNews false if the time is only that of the leader's election */
    void note(int node, long time, boolean isNews) {
        if (isNews) heardAt.put(node, time);
        else
            heardAt.putIfAbsent(node, time);
    }

    void learn(@Nullable List<Message.Silent> told, long now) {
        heardAt.clear();
        if (told != null) told.forEach(silent -> heardAt.put(silent.node(), now - silent.nanos()));
    }

    long nanosOf(int node, long now) {
        return now - heardAt.getOrDefault(node, now);
    }

    /** Those that have lasted some time, or null if none has. */
    @Nullable
    List<Message.Silent> over(long nanos, Membership members, long now) {
        List<Message.Silent> silent = members.voters().stream().filter(node -> nanosOf(node, now) > nanos)
                .map(node -> new Message.Silent(node, nanosOf(node, now))).toList();
        return silent.isEmpty() ? null : silent;
    }
}
