package org.payledger.server.healing;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.InstantSource;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.payledger.server.config.HealingConfig;
import org.payledger.server.routing.BackgroundGateway;

/** Both passes over one event list. */
public final class Healer implements AutoCloseable {
    /**
     * What healing needs from its node.
     *
     * @param leads whether this node is the one to read
     */
    public record Host(BackgroundGateway ledger, BooleanSupplier leads, InstantSource clock, MeterRegistry registry) {}

    private final List<Thread> threads;

    /** Starts reading. */
    public Healer(EventList list, HealingConfig config, Host host) {
        int thorough = config.thoroughSecondsOrDefault();
        int readers = config.readersOrDefault();
        threads = Stream.of(new Pass.Plan("quick", true, config.quickSecondsOrDefault(), thorough, readers),
                new Pass.Plan("thorough", false, thorough, config.backfillSecondsOrDefault(), readers))
                .map(plan -> Thread.ofVirtual().name("healing-" + plan.name()).start(new Pass(plan, list, host)))
                .toList();
    }

    /** Stops without waiting. What was in hand is read again by whoever goes on. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
