package org.payledger.tools.simulation;

/** What can strike a run. {@link Nemesis} says what each one does. */
enum Fault {
    KILL, QUICK_RESTART, GENTLE_STOP, POWER_LOSS, CRASH_IN_A_WRITE,
    /** It comes at moments that {@link Windows} chooses. */
    KILL_BEFORE_A_SYNC,
    BLACKOUT, PAUSE,
    ISOLATION, PARTITION, ONE_WAY_CUT, RESET_CONNECTIONS, LOST_MESSAGES, SLOW_NETWORK, SLOW_LOOPS,
    SLOW_DISK, HUNG_DISK, FULL_DISK, FAILING_DISK,
    EMPTY_DISK, OLD_DISK, RESTORED_MACHINE, CLONED_DISK, SWAPPED_DISKS, COPY_ELSEWHERE, ROT,
    CLOCK_JUMP, ALL_CLOCKS_JUMP,
    ADD_NODE, DRAIN_NODE, ADD_SHARDS, BACKUP, UPGRADE, LITTLE_ROOM, AUDIT, NEEDLESS_FORCE_REQUEST, FORCED_QUORUM,
    FAILING_READS,
    /** It takes a run out of the model's sight, so it comes last and only in its turn. */
    FORCED_QUORUM_WITH_LOSS
}
