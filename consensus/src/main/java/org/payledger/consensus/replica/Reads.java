package org.payledger.consensus.replica;

import java.util.ArrayDeque;
import org.payledger.runtime.Loop;

/** The reads that wait for a quorum round, and for the entries that were in the log when they arrived. */
final class Reads {
    private record Read(long round, long index, Runnable task, Runnable refused) {}

    private final Loop loop;
    private final ArrayDeque<Read> confirming = new ArrayDeque<>();
    private final ArrayDeque<Read> local = new ArrayDeque<>();

    Reads(Loop loop) {
        this.loop = loop;
    }

    void add(long round, long index, Runnable task, Runnable refused) {
        confirming.add(new Read(round, index, task, refused));
    }

    void addLocal(Runnable task, Runnable refused) {
        local.add(new Read(0, 0, task, refused));
    }

    boolean hasWork(long confirmedRound, long applied) {
        return !local.isEmpty() || isDue(confirming, confirmedRound, applied);
    }

    void serveSome(long confirmedRound, long applied) {
        serveSome(confirming, confirmedRound, applied);
        serveSome(local, confirmedRound, applied);
    }

    /** Refuses the reads of a leadership that is over. */
    void refuseConfirming() {
        refuse(confirming);
    }

    void refuseAll() {
        refuse(confirming);
        refuse(local);
    }

    /** Reads that a task adds wait for the next turn. */
    private void serveSome(ArrayDeque<Read> reads, long confirmedRound, long applied) {
        long start = loop.nanoTime();
        for (int left = reads.size(); left > 0 && isDue(reads, confirmedRound, applied); left--) {
            try {
                reads.removeFirst().task.run();
            } catch (RuntimeException e) {
                throw Halt.ofStateMachine(e);
            }
            if (loop.nanoTime() - start > Applier.TURN_NANOS) return;
        }
    }

    private static boolean isDue(ArrayDeque<Read> reads, long confirmedRound, long applied) {
        Read first = reads.peek();
        return first != null && first.round <= confirmedRound && first.index <= applied;
    }

    private static void refuse(ArrayDeque<Read> reads) {
        for (int left = reads.size(); left > 0 && !reads.isEmpty(); left--)
            reads.removeFirst().refused.run();
    }
}
