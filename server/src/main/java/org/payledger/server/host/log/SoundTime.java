package org.payledger.server.host.log;

import java.util.function.Supplier;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.ledger.shard.Shard;

/**
 * The latest ledger time that this replica knows to have been committed while its shard was {@linkplain Shard#isSound
 * sound}. A forced quorum commits whatever the survivor's log ends with, so that end says nothing of where its history
 * parts from that of the lost replicas. They had everything up to this time.
 */
public final class SoundTime {
    private final Supplier<ReplicaStatus> status;
    private volatile long micros;
    private long index;
    private long clock;
    private int forcedQuorums;
    private volatile boolean sound;

    public SoundTime(Supplier<ReplicaStatus> status) {
        this.status = status;
    }

    /** Any thread may ask. It is 0 if no such time is known. */
    public long micros() {
        return micros;
    }

    public boolean isSound() {
        return sound;
    }

    /** A state that is older than the last may be of another lineage, so only what it holds counts. */
    public synchronized void restored(long checkpointIndex, Shard shard) {
        confirm();
        micros = Math.min(micros, shard.clock());
        remember(checkpointIndex, shard);
    }

    /** An entry's leader had applied, and so committed, everything up to the time of its digest. */
    public synchronized void applied(long entryIndex, Batch batch, Shard shard) {
        confirm();
        remember(entryIndex, shard);
        if (sound) micros = Math.max(micros, batch.digestTime());
    }

    /** What was applied before any further quorum was forced had been committed by a majority. */
    private void confirm() {
        if (!sound) return;
        ReplicaStatus shown = status.get();
        if (shown.forcedQuorums() == forcedQuorums && shown.appliedIndex() >= index) micros = Math.max(micros, clock);
    }

    private void remember(long appliedIndex, Shard shard) {
        index = appliedIndex;
        clock = shard.clock();
        forcedQuorums = shard.forcedQuorums();
        sound = shard.isSound();
    }
}
