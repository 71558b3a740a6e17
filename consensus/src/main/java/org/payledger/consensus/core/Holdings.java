package org.payledger.consensus.core;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How much of the committed log each member is known to have synced. A replica that is sure never has less again, unless
 * its machine was put back with its memory, which leaves no trace on that machine. So the members remember it for each
 * other: a leader tells them with its heartbeats, and they repeat it in elections.
 */
final class Holdings {
    private final Map<Integer, Long> indexes = new TreeMap<>();

    void note(int node, long index) {
        indexes.merge(node, index, Math::max);
    }

    void learn(@Nullable List<Message.Held> told) {
        if (told != null) told.forEach(held -> note(held.node(), held.index()));
    }

    long of(int node) {
        return indexes.getOrDefault(node, 0L);
    }

    List<Message.Held> of(Membership members) {
        return members.all().stream().map(node -> new Message.Held(node, of(node))).toList();
    }
}
