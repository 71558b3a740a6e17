package org.payledger.consensus.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work that a replica has to do. The messages may leave at once: those that promise something appear here only
 * after the write that they depend on.
 *
 * @param write to be synced, and then reported by {@link Raft#written}. No other comes until then
 */
public record Ready(List<Send> messages, @Nullable Write write, List<Load> loads) {
    static final Ready NOTHING = new Ready(List.of(), null, List.of());

    public record Send(int to, Message message) {}

    /** The entries replace any that the log has from the first one's index on. */
    public record Write(HardState state, long commit, List<Entry> entries) {}

    /**
     * Asks for entries that are no longer in memory, to be given to {@link Raft#loaded}.
     *
     * @param old whether the range ends at the log's base. Any number of its first entries will do, and none means that they have gone
     */
    public record Load(int forNode, long from, long to, boolean old) {}
}
