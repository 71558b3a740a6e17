package org.payledger.server.healing;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.server.config.HealingConfig;
import org.payledger.server.routing.BackgroundGateway;

/** The passes over one event list. */
public final class Healer implements AutoCloseable {
    /**
     * What healing needs from its node.
     *
     * @param leads whether this node is the one to read
     */
    public record Host(BackgroundGateway ledger, BooleanSupplier leads, InstantSource clock, MeterRegistry registry) {}

    /** Payments spread over all shards, so a few of a large ledger's show whether it is idle. */
    private static final int SHARDS_WATCHED = 64;

    private final String name;
    private final List<Pass> passes = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();

    /** Starts reading. */
    public Healer(EventList list, HealingConfig config, Host host) {
        name = list.name();
        int thorough = config.thoroughSecondsOrDefault();
        int readers = config.readersOrDefault();
        var allowance = new Allowance(host.clock(), list::readsPerWindow);
        var losses = new Losses(host);
        int quick = config.quickSecondsOrDefault();
        int backfill = Math.max(thorough, config.backfillSecondsOrDefault());
        for (Pass.Plan plan : List.of(
                new Pass.Plan("thorough", false, thorough, backfill, readers, false, list::pause, null),
                new Pass.Plan("quick", true, quick, Math.max(quick, thorough), readers, false, list::pause, null))) {
            passes.add(new Pass(plan, list, host, allowance, losses));
        }
        List<Sweep> sweeps = Sweep.over(list);
        for (int index = 0; index < sweeps.size(); index++) {
            Sweep sweep = sweeps.get(index);
            // The first sweep lets an event wait for its payment, so it must not meet one whose wait has ended.
            Duration oldest = sweeps.get(Math.min(index + 1, sweeps.size() - 1)).age()
                    .minus(sweep.equals(Sweep.FIRST) ? sweep.rest() : Duration.ZERO);
            var plan = new Pass.Plan(sweep.name(), true, Math.toIntExact(sweep.age().toSeconds()), backfill, readers,
                    true, () -> allowance.stretch(sweep.rest()),
                    new Pass.Span(passes.getFirst(), oldest, sweep.rest()));
            passes.add(
                    new Pass(plan, list.forSweep(host.ledger(), !sweep.equals(Sweep.FIRST)), host, allowance, losses));
        }
        passes.forEach(pass -> threads.add(Thread.ofVirtual().name("healing").start(pass)));
        threads.add(Thread.ofVirtual().name("healing").start(losses));
        if (list.metered()) threads.add(Thread.ofVirtual().name("healing").start(() -> watchLedger(host, allowance)));
    }

    public String listName() {
        return name;
    }

    /** A sentence for an operator, if healing is stuck or far behind. */
    public Optional<String> problem() {
        return passes.stream().flatMap(pass -> pass.trouble().stream()).findFirst()
                .map(trouble -> "Healing from the list '" + name + "' " + trouble + ".");
    }

    /** A new payment is the only sign of an event whose webhook was dropped. */
    private static void watchLedger(Host host, Allowance allowance) {
        try {
            for (long before = -1;; Thread.sleep(1_000)) {
                long records = host.leads().getAsBoolean() ? host.ledger().call(Healer::records).get() : -1;
                if (before >= 0 && records > before) allowance.noteChange();
                before = records;
            }
        } catch (InterruptedException | ExecutionException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static CompletableFuture<Long> records(Gateway gateway) {
        return IntStream.range(0, Math.min(gateway.shards(), SHARDS_WATCHED))
                .mapToObj(shard -> gateway.status(shard).thenApply(ShardStatus::lastPosition).exceptionally(_ -> 0L))
                .reduce(CompletableFuture.completedFuture(0L), (sum, next) -> sum.thenCombine(next, Long::sum));
    }

    /** Stops without waiting. What was in hand is read again by whoever goes on. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
