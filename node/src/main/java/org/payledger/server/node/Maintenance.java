package org.payledger.server.node;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.MedianClock;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;

/** The timed work of this node's replicas: the ledger's own on leaders, and checkpoints when the log grows slowly. */
final class Maintenance implements AutoCloseable {
    private static final Duration JANITOR_PERIOD = Duration.ofSeconds(1);
    private static final Duration STOPWATCH_PERIOD = Duration.ofMillis(100);
    /** Expired keys leave the disk only at a checkpoint. */
    private static final Duration CHECKPOINT_PERIOD = Duration.ofMinutes(10);
    /** Most new shards have slots sooner. */
    private static final int SWEEPS_BEFORE_TELLING_TIME = 5;

    private final Hosts hosts;
    private final Gateway gateway;
    private final MedianClock clock;
    private final Maps maps;
    private final ChargeAdapter charges;
    private final Map<Integer, Janitor> janitors = new HashMap<>();
    /** How often each shard had been forced when its janitor last ran. */
    private final Map<Integer, Integer> forcedWhenSwept = new HashMap<>();
    private final Map<Integer, Integer> sweepsWithoutSlots = new HashMap<>();
    private final IntConsumer tellTime;
    private final Chore sweeping;
    private final Chore hastening;
    private final Chore checkpointing;
    private final Chore timekeeping;

    /** @param tellTime brings the time to a shard that has no slots */
    Maintenance(Loop loop, Hosts hosts, Gateway gateway, MedianClock clock, Maps maps, ChargeAdapter charges,
            IntConsumer tellTime) {
        this.tellTime = tellTime;
        this.charges = charges;
        this.maps = maps;
        this.clock = clock;
        this.hosts = hosts;
        this.gateway = gateway;
        sweeping = Chore.of(loop, "run the janitors", JANITOR_PERIOD, this::sweep);
        hastening = Chore.of(loop, "begin mendings", STOPWATCH_PERIOD, this::sweepNewlyForced);
        timekeeping = new Chore(loop, "save the stopwatches", STOPWATCH_PERIOD, hosts::keepSightings);
        checkpointing = new Chore(loop, "take a checkpoint", CHECKPOINT_PERIOD,
                () -> checkpoint().exceptionally(_ -> null));
    }

    /** Checkpoints every replica that is caught up. */
    CompletableFuture<Void> checkpoint() {
        return CompletableFuture
                .allOf(hosts.all().stream().map(ShardHost::replica).filter(replica -> replica.status().caughtUp())
                        .map(replica -> replica.checkpoint()).toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public void close() {
        sweeping.close();
        hastening.close();
        checkpointing.close();
        timekeeping.close();
    }

    /** A shard cannot tell a jump of over a week that has lasted from a wrong date at a restart, but this node can. */
    private void followLastingJump() {
        for (ShardHost host : hosts.all()) {
            if (!clock.sawLastingJump(host.lagMicros())) continue;
            // This node's clock may be the only one that jumped. If the move fails, the next sweep tries again.
            ReplicaStatus status = host.replica().status();
            clock.microsFor(maps.current(), host.number(), status.members(), status.forcedQuorums() > 0)
                    .ifPresent(median -> gateway.advanceTime(Math.min(median, clock.ownMicros())));
            return;
        }
    }

    private void sweep() {
        followLastingJump();
        sweep(hosts.all());
    }

    /** Payments wait for a mending, so it does not wait for the next second. */
    private void sweepNewlyForced() {
        List<ShardHost> forced = hosts.all().stream().filter(host -> host.leads() && host.isUnsound()
                && host.replica().status().forcedQuorums() > forcedWhenSwept.getOrDefault(host.number(), 0)).toList();
        if (!forced.isEmpty()) sweep(forced);
    }

    private void sweep(Collection<ShardHost> some) {
        // A shard that has yet to be given slots has nothing to tend, and no time until another shard's reaches it.
        int inUse = maps.current().slotsAfterMove().shards();
        for (ShardHost host : some) {
            ReplicaStatus status = host.replica().status();
            // If it is forced all the same, every other shard's mending waits for its own.
            boolean needsTending = host.number() < inUse || status.forcedQuorums() > 0;
            if (status.phase() == ReplicaStatus.Phase.LEADING && needsTending) {
                Janitor janitor = janitors.computeIfAbsent(host.number(),
                        shard -> new Janitor(gateway, shard, charges));
                janitor.noteForcedQuorums(status.forcedQuorums());
                janitor.noteSoundUntil(host.soundMicros());
                if (host.isUnsound()) janitor.noteUnsound();
                forcedWhenSwept.put(host.number(), status.forcedQuorums());
                janitor.run();
            } else if (status.phase() == ReplicaStatus.Phase.LEADING
                    && sweepsWithoutSlots.merge(host.number(), 1, Integer::sum) > SWEEPS_BEFORE_TELLING_TIME) {
                // A restore may need it all the same, and ends at its time.
                tellTime.accept(host.number());
            }
        }
    }
}
