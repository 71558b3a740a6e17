package org.payledger.tools.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.payledger.consensus.ForceRequest;
import org.payledger.tools.cli.CommandFailure;

/**
 * Forces quorums on a node that keeps crashing. A restart voids a force request, and most of the time that one takes is spent on seeing
 * that the lost nodes stay down. So this watches them itself, and gives each new process a force request that says so.
 */
final class RepeatedForceRequests {
    /** The node that is to be forced, and the time. */
    interface Target {
        /** Looks at the other nodes afresh. */
        List<Integer> gone() throws InterruptedException;

        /** Gives the force request to the replicas that have neither obeyed nor declined, and returns false if there are none. */
        boolean requestForce(List<Integer> gone, Duration watched) throws IOException;

        /** Zero while it is down. */
        Duration uptime() throws IOException;

        long nanoTime();

        void sleep(Duration time) throws InterruptedException;
    }

    /** A process that has lived this long is left to decide an ordinary force request. */
    private static final Duration STEADY = Duration.ofSeconds(15);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration INTERVAL = Duration.ofMillis(200);

    private RepeatedForceRequests() {}

    /** Returns when the force requests are obeyed or declined, or the node has stopped crashing. */
    static void give(Target target) throws IOException, InterruptedException {
        List<Integer> gone = target.gone();
        long start = target.nanoTime();
        for (long goneSince = start;;) {
            boolean steady = target.uptime().compareTo(STEADY) >= 0;
            boolean watched = !steady && target.nanoTime() - goneSince >= ForceRequest.WATCH.toNanos();
            // A replica begins again with each force request that differs from the last, so the time is not given more exactly.
            if (!target.requestForce(gone, watched ? ForceRequest.WATCH : Duration.ZERO) || steady) return;
            if (target.nanoTime() - start > PATIENCE.toNanos()) {
                throw new CommandFailure(
                        "the node keeps stopping, and has not decided in a minute. Its log says why. If `payledger status`"
                                + " shows no leader for the shard, move the node's directory to a sound machine with the same"
                                + " address, or force another survivor");
            }
            target.sleep(INTERVAL);
            List<Integer> before = gone;
            gone = target.gone();
            if (!gone.equals(before)) goneSince = target.nanoTime();
        }
    }
}
