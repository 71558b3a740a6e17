package org.payledger.server.audit;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Counts the audit's work, and the processor time that it takes. */
final class Meters {
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Counter records;
    private final Counter scrubs;
    private final Counter auditSeconds;
    private final Counter scrubSeconds;

    Meters(MeterRegistry registry) {
        records = Counter.builder("payledger.audit.records").description("New records audited").register(registry);
        scrubs = Counter.builder("payledger.audit.scrubs").description("Scrubs completed").register(registry);
        auditSeconds = cpu(registry, "audit");
        scrubSeconds = cpu(registry, "scrub");
    }

    /** Runs work that returns how many records it audited. */
    void audit(LongSupplier work) {
        long start = threads.getCurrentThreadCpuTime();
        records.increment((double) work.getAsLong());
        auditSeconds.increment((threads.getCurrentThreadCpuTime() - start) / 1e9);
    }

    /** Runs work that returns whether it completed a scrub. */
    void scrub(BooleanSupplier work) {
        long start = threads.getCurrentThreadCpuTime();
        if (work.getAsBoolean()) scrubs.increment();
        scrubSeconds.increment((threads.getCurrentThreadCpuTime() - start) / 1e9);
    }

    private static Counter cpu(MeterRegistry registry, String work) {
        return Counter.builder("payledger.audit.cpu").baseUnit("seconds").description("Processor time used")
                .tag("work", work).register(registry);
    }
}
