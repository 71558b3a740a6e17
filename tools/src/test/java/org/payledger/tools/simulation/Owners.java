package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.recovery.SlotOwners;
import org.payledger.ledger.model.SlotMap;

/** The check of the keys takes each slot's owner from the map, so the shards must come to agree with it. */
record Owners(Cluster cluster) {
    /** Call it on a cluster that is well. */
    void awaitAgreement() {
        cluster.demand("every slot to be where the map has it", () -> {
            SlotMap slots = cluster.map().slots();
            return IntStream.range(0, slots.shards()).allMatch(shard -> agrees(shard, slots));
        });
    }

    private boolean agrees(int shard, SlotMap slots) {
        var astray = new CompletableFuture<List<SlotOwners.Astray>>();
        cluster.running().getFirst().enter(new SplittableRandom(0),
                gateway -> SlotOwners.astray(gateway, shard, slots).thenAccept(astray::complete));
        return cluster.scheduler.runUntil(astray::isDone, Duration.ofSeconds(5)) && astray.join().isEmpty();
    }
}
