package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.payledger.ledger.gateway.Gateway;

/** An operator's word that the clocks are right, after all nodes have started with a much later date. */
final class DateConfirmation {
    private static final int TRIES = 24;
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private DateConfirmation() {}

    /** Does as the manual says: if some shard awaits it, checks the clocks, and confirms them. */
    static void giveIfAsked(Cluster cluster) {
        if (!isAwaited(cluster)) return;
        cluster.diary.require(new WholeNodes(cluster).wouldClocksPassACheck(), "Only right clocks are confirmed",
                cluster::toString);
        insist(cluster, Gateway::confirmClocks);
    }

    /** A fault, by which ledger time follows wrong clocks that are up to a week ahead. */
    static void giveByMistake(Cluster cluster) {
        if (isAwaited(cluster)) insist(cluster, Gateway::confirmClocks);
    }

    /** Each shard first logs an entry, which notes its stop. */
    private static boolean isAwaited(Cluster cluster) {
        return insist(cluster, Gateway::tickAll).stream().anyMatch(shard -> shard.uncheckedLeapMicros() != null);
    }

    private static <T> T insist(Cluster cluster, Function<Gateway, CompletableFuture<T>> command) {
        var answer = new AtomicReference<T>();
        for (int tries = 0; tries < TRIES; tries++) {
            cluster.demand("a running node", () -> !cluster.running().isEmpty());
            cluster.running().get(tries % cluster.running().size()).enter(cluster.scheduler.random(),
                    gateway -> command.apply(gateway).thenAccept(answer::set));
            if (cluster.await(() -> answer.get() != null, PATIENCE)) return answer.get();
        }
        throw new AssertionError("The clocks could not be confirmed\n" + cluster);
    }
}
