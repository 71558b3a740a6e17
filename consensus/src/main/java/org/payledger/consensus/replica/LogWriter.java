package org.payledger.consensus.replica;

import java.util.concurrent.TimeUnit;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.Ready;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.log.Log;
import org.payledger.runtime.Loop;

/** Carries out a run's writes, one at a time, and notices one that does not return. */
final class LogWriter {
    /** In election timeouts: when a leader hands over, and when any replica halts. */
    private static final int SLOW_TIMEOUTS = 10;
    private static final int HUNG_TIMEOUTS = 100;
    private static final long IDLE = -1;
    /** The quickest write is that of so many at least, over so long. */
    private static final int TIMED_WRITES = 3;
    private static final long TIMED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Site site;
    private final Jobs jobs;
    private final Raft raft;
    private final Log log;
    private long startedAt = IDLE;
    private long endedAt;
    private long writtenCommit;
    private boolean sealed = true;
    private long quickestNanos;
    private long quickestSoFar;
    private long timingSince;
    private int timed;

    LogWriter(Site site, Jobs jobs, Raft raft, Log log) {
        this.site = site;
        this.jobs = jobs;
        this.raft = raft;
        this.log = log;
        writtenCommit = raft.log().commit();
    }

    void write(Ready.Write write, long now, long wallMicros, Runnable then) {
        boolean sure = raft.trust() == Trust.SURE;
        int generation = site.freshnessMarker().generation();
        long begunNanos = site.loop().nanoTime();
        startedAt = now;
        sealed = write.entries().isEmpty() && write.state().equals(log.state());
        writtenCommit = write.commit();
        jobs.perform(Loop.Workers.URGENT, () -> {
            log.write(write.state(), write.commit(), write.entries());
            if (sure) site.freshnessMarker().vouch(log, generation, wallMicros);
        }, () -> {
            endedAt = startedAt;
            startedAt = IDLE;
            long endedNanos = site.loop().nanoTime();
            time(begunNanos, endedNanos);
            site.written().add(write.entries(), endedNanos - begunNanos);
            then.run();
        });
    }

    /** See {@link org.payledger.consensus.Replica#writeNanos}. */
    long quickestNanos() {
        return quickestNanos;
    }

    private void time(long begunNanos, long endedNanos) {
        if (timed == 0) timingSince = begunNanos;
        quickestSoFar = timed++ == 0 ? endedNanos - begunNanos : Math.min(quickestSoFar, endedNanos - begunNanos);
        if (timed < TIMED_WRITES || endedNanos - timingSince < TIMED_NANOS) return;
        quickestNanos = quickestSoFar;
        timed = 0;
    }

    /**
     * Whether the log has gone quiet and needs one more write. That records the commit index, and lets damage to the
     * last entries be told from a torn write even without a freshness marker.
     */
    boolean needsSeal(long now) {
        return startedAt == IDLE && (!sealed || writtenCommit < raft.log().commit())
                && now - endedAt > site.timing().timeout();
    }

    /** Says whether the present write is so slow that a leader should hand over, and halts if it has hung. */
    boolean isSlow(long now) {
        long timeouts = startedAt == IDLE ? 0 : (now - startedAt) / site.timing().timeout();
        if (timeouts >= HUNG_TIMEOUTS) throw new Halt(Halt.Remedy.REOPEN, "an fsync of its log has hung");
        return timeouts >= SLOW_TIMEOUTS;
    }
}
