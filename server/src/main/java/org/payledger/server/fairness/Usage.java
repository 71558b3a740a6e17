package org.payledger.server.fairness;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.payledger.ledger.model.Actor;

/**
 * What each API key has written through this node, and which keys give way. Any loop counts, and one thread calls {@link #report}
 * and {@link #follow}.
 */
public final class Usage {
    /** A report covers about this long. */
    private static final long RECENT_NANOS = SECONDS.toNanos(2);
    /** With no word from a tally for this long, no key gives way. */
    private static final long VERDICT_NANOS = SECONDS.toNanos(10);
    /** Keys come and go, so the metrics of one that is idle for this long end. Every loop has long since forgotten it. */
    private static final long KEPT_NANOS = HOURS.toNanos(24);

    private record Sample(long nanos, long singles, long items) {}

    /** The counts of one key. */
    final class OfKey {
        final LongAdder singles = new LongAdder();
        final LongAdder items = new LongAdder();
        final LongAdder refusals = new LongAdder();
        volatile boolean givesWay;

        private final List<Meter> meters;
        private final Deque<Sample> samples = new ArrayDeque<>();
        private long activeNanos;

        private OfKey(long key) {
            String id = Actor.PREFIX + HexFormat.of().toHexDigits(key);
            meters = List.of(
                    FunctionCounter
                            .builder("payledger.key.writes", this,
                                    own -> (double) (own.singles.sum() + own.items.sum()))
                            .description("Writes started, with each item of a batch").tag("key", id).register(registry),
                    FunctionCounter.builder("payledger.key.overloaded", refusals, LongAdder::doubleValue)
                            .description("Requests to write that got 429").tag("key", id).register(registry),
                    Gauge.builder("payledger.key.giving.way", this, own -> own.givesWay ? 1 : 0)
                            .description("1 while its batches give way to other keys").tag("key", id)
                            .register(registry));
        }

        long sharedNanos(long nowNanos) {
            return nowNanos + offsetNanos;
        }

        private Tally.Count recent(long key, long nowNanos) {
            if (samples.isEmpty()) samples.add(new Sample(nowNanos, 0, 0));
            Sample latest = new Sample(nowNanos, singles.sum(), items.sum());
            Sample oldest = samples.getFirst();
            var count = new Tally.Count(key, latest.singles - oldest.singles, latest.items - oldest.items);
            if (samples.size() == 1 || count.total() > 0) activeNanos = nowNanos;
            samples.add(latest);
            while (nowNanos - samples.getFirst().nanos >= RECENT_NANOS)
                samples.remove();
            return count;
        }
    }

    private final MeterRegistry registry;
    private final Map<Long, OfKey> byKey = new ConcurrentHashMap<>();
    /** The tally's clock, less this node's. */
    private volatile long offsetNanos;
    private long heardNanos;

    public Usage(MeterRegistry registry) {
        this.registry = registry;
    }

    OfKey of(long key) {
        return byKey.computeIfAbsent(key, OfKey::new);
    }

    /** The recent writes of the keys that have any. Call it a few times a second. */
    public Tally.Report report(long nowNanos) {
        List<Tally.Count> counts = new ArrayList<>();
        byKey.forEach((key, own) -> {
            Tally.Count count = own.recent(key, nowNanos);
            if (count.total() > 0) counts.add(count);
            if (nowNanos - heardNanos > VERDICT_NANOS) own.givesWay = false;
            if (nowNanos - own.activeNanos > KEPT_NANOS) {
                own.meters.forEach(registry::remove);
                byKey.remove(key);
            }
        });
        return new Tally.Report(counts);
    }

    public void follow(Tally.Verdict verdict, long nowNanos) {
        heardNanos = nowNanos;
        offsetNanos = verdict.nanos() - nowNanos;
        Set<Long> named = Set.copyOf(verdict.givingWay());
        byKey.forEach((key, own) -> own.givesWay = named.contains(key));
    }
}
