package org.payledger.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps a loop's turns apart by its load. Waking, polling and each packet cost the same however little a turn finds, so a
 * busy loop lets work gather, and makes fewer and fuller packets. The gap grows with the fifth power of the share of the time for
 * which the loop wants a core, so a quiet loop waits for nothing. A rest spares only cores and packets, so a loop with no peers on other
 * machines takes it only as far as it has lately had to wait for a core. Only its loop may use it.
 */
final class Pace {
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(20);
    private static final double SMOOTHING_NANOS = (double) MILLISECONDS.toNanos(50);
    /** Waits for a core come in bursts, so they are averaged for longer. */
    private static final double CROWDING_NANOS = (double) MILLISECONDS.toNanos(250);
    /** The turns that a loop may save up, so that long ones pay for the short ones between them. */
    private static final int SAVED_TURNS = 2;
    /** A loop that waits for a core for this share of the time is on a full machine. */
    private static final double CROWDED = 0.05;
    private static final double SPARE_LOAD = 0.7;
    /** Linux counts each waking as a wait, which comes to as much as 8% on a half-idle machine. */
    private static final double SPARE_WAITING = 0.12;

    /** What a loop runs, and so how many packets' time its turns keep apart when it is full. */
    enum Work {
        /** A step waits for several of its turns, so a long rest pays only where packets go to other machines. */
        EVERYTHING(1, 8),
        /** Its turns must be short, since a payment waits for many of them. */
        REPLICAS(1, 6),
        /** Longer turns make larger frames, which spares the replicas' loops too. */
        CALLERS(24, 24);

        private final int packets;
        private final int packetsIfRemote;

        Work(int packets, int packetsIfRemote) {
            this.packets = packets;
            this.packetsIfRemote = packetsIfRemote;
        }
    }

    private final long packetNanos;
    private final Work work;
    private final LongSupplier busyNanos;
    private final LongSupplier waitedNanos;
    private long sampledNanos;
    private long sampledBusyNanos;
    private long sampledWaitedNanos;
    private double load;
    private double waiting;
    private long nanosForPacket;
    private long nextTurnNanos;

    /**
     * @param busyNanos for how long the calling thread has wanted a core
     * @param waitedNanos for how much of that it has had none
     */
    Pace(Duration perPacket, Work work, LongSupplier busyNanos, LongSupplier waitedNanos, long nowNanos) {
        this.busyNanos = busyNanos;
        this.waitedNanos = waitedNanos;
        this.work = work;
        packetNanos = perPacket.toNanos();
        sampledNanos = nowNanos;
        nextTurnNanos = nowNanos;
    }

    /**
     * Counts a turn that has made frames or packets, once it has ended.
     *
     * @param remote whether the loop has peers on other machines
     */
    void turned(long nowNanos, boolean remote) {
        if (nowNanos - sampledNanos >= SAMPLE_NANOS) sample(nowNanos);
        long gapNanos = (long) (nanosForPacket
                * (remote ? work.packetsIfRemote : work.packets * Math.min(1, waiting / CROWDED)));
        nextTurnNanos = nowNanos + Math.max(restNanos(nowNanos), -SAVED_TURNS * gapNanos) + gapNanos;
    }

    /** Zero or less if the next turn may start now. */
    long restNanos(long nowNanos) {
        return nextTurnNanos - nowNanos;
    }

    /** A loop that also serves callers never has, since its node has few cores. */
    boolean hasTimeToSpare() {
        return work == Work.REPLICAS && load < SPARE_LOAD && waiting < SPARE_WAITING;
    }

    private void sample(long nowNanos) {
        long busy = busyNanos.getAsLong();
        double elapsed = (double) (nowNanos - sampledNanos);
        load += (Math.min(1, (busy - sampledBusyNanos) / elapsed) - load) * Math.min(1, elapsed / SMOOTHING_NANOS);
        nanosForPacket = (long) (packetNanos * Math.pow(load, 5));
        sampledNanos = nowNanos;
        sampledBusyNanos = busy;
        long waited = waitedNanos.getAsLong();
        waiting += (Math.min(1, (waited - sampledWaitedNanos) / elapsed) - waiting)
                * Math.min(1, elapsed / CROWDING_NANOS);
        sampledWaitedNanos = waited;
    }
}
