package org.payledger.tools.chaos.fault;

import java.util.Locale;

/** The kinds of fault. Each ends by itself, and none takes more than one node's data at a time. */
public enum Fault {
    KILL,
    KILL_ALL,
    /** A kill that also drops the writes of the last seconds that were not synced. */
    POWER_LOSS,
    POWER_LOSS_ALL,
    /** SIGTERM, as in a rolling upgrade. */
    RESTART,
    PAUSE,
    /** Longer than a node may trust what it remembers. */
    LONG_PAUSE,
    /** A node is dead for as long, and the rest must serve meanwhile. */
    LONG_OUTAGE,
    /** One node cannot reach the others, nor they it. Clients still reach every node. */
    PARTITION,
    /** A partition of a node that gets only reads, so that no stuck write holds back a stale one. */
    PARTITION_READS,
    /** One node is deaf or mute to the others. */
    ONE_WAY,
    /** Two nodes cannot reach each other, but the rest reach both. */
    BRIDGE,
    /** Connections from clients and between nodes end in the middle of messages. */
    CUT_REQUESTS,
    SLOW_DISK,
    STUCK_DISK,
    FAILING_DISK,
    FULL_DISK,
    /** No file or directory can be created, though open files can still be written. */
    UNWRITABLE_DISK,
    UNREADABLE_DISK,
    /** One node's clock is a year ahead or behind. */
    CLOCK_JUMP,
    EMPTY_DISK,
    OLD_DISK,
    /** A file of a dead node has a bit flipped, or is cut short or deleted. */
    DAMAGED_DISK,
    /** A bit flips in a file of a running node. */
    BIT_ROT,
    /** A node comes back with an empty disk, and it or another is killed again and again while it catches up. */
    KILLS_DURING_REPAIR,
    /** A node comes back with an empty disk while the only other running node is behind. */
    EMPTY_DISK_BEHIND,
    /** Likewise, with an older copy of its disk. */
    OLD_DISK_BEHIND,
    /** A shard is added, and a node is killed while slots move to it. */
    ADD_SHARD,
    /** A shard is added for each node, while one node's clock is a year ahead. */
    ADD_SHARDS_CLOCK_AHEAD,
    /** A node is added and then drained, and another is killed while replicas move each way. */
    ADD_NODE,
    /** The archive fails every request, until the status has said so. */
    ARCHIVE_DOWN,
    /** It is down through {@link #ADD_SHARD}. */
    ARCHIVE_DOWN_IN_GROWTH,
    /** It is down while each node is restarted in turn, as in an upgrade. */
    ARCHIVE_DOWN_IN_RESTARTS,
    /** Its latest objects are damaged or missing while every node is killed and comes back. */
    ARCHIVE_DAMAGE,
    /** Over a thousand other callers ask for more than they read, or never finish asking. */
    GREEDY_READERS,
    /** Clients are cut off for 30 s, and then retry everything at once. Not among the defaults. */
    RETRY_STORM,
    /** Every clock jumps past the keys' retention and back, around a kill. */
    CLOCK_JUMP_ALL;

    /** Whether payments must go on through it with no more than a short wait. */
    public boolean mustNotStarvePayments() {
        return this == LONG_OUTAGE || this == GREEDY_READERS || this == ARCHIVE_DOWN;
    }

    boolean needsMachine() {
        return switch (this) {
            case POWER_LOSS, POWER_LOSS_ALL, SLOW_DISK, STUCK_DISK, FAILING_DISK, FULL_DISK, UNWRITABLE_DISK,
                    UNREADABLE_DISK, CLOCK_JUMP,
                    ADD_SHARDS_CLOCK_AHEAD, CLOCK_JUMP_ALL ->
                true;
            default -> false;
        };
    }

    boolean needsProxies() {
        return switch (this) {
            case PARTITION, PARTITION_READS, ONE_WAY, BRIDGE, CUT_REQUESTS, EMPTY_DISK_BEHIND, OLD_DISK_BEHIND -> true;
            default -> false;
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
