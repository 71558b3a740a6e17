package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** An operator's word that the clocks are right, after all nodes have started with a much later date. */
final class DateConfirmation {
    private static final int TRIES = 24;
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private DateConfirmation() {}

    /** Ledger time then follows clocks that are up to a week ahead. Each shard first logs an entry, which notes its stop. */
    static void give(Cluster cluster) {
        var given = new AtomicBoolean();
        for (int tries = 0; tries < TRIES; tries++) {
            cluster.demand("a running node", () -> !cluster.running().isEmpty());
            cluster.running().get(tries % cluster.running().size()).enter(cluster.scheduler.random(), gateway -> gateway
                    .advanceTime(0).thenCompose(_ -> gateway.confirmClocks()).thenRun(() -> given.set(true)));
            if (cluster.await(given::get, PATIENCE)) return;
        }
        throw new AssertionError("The clocks could not be confirmed\n" + cluster);
    }
}
