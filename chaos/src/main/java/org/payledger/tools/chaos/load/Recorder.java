package org.payledger.tools.chaos.load;

import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Listing;

/** The test's clock, and the history so far. Thread-safe. */
public final class Recorder {
    private final LongSupplier clock;
    private final long startNanos;
    private final Collection<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    private final Collection<Listing> listings = new ConcurrentLinkedQueue<>();

    public Recorder() {
        this(System::nanoTime);
    }

    public Recorder(LongSupplier nanos) {
        clock = nanos;
        startNanos = nanos.getAsLong();
    }

    public long now() {
        return clock.getAsLong() - startNanos;
    }

    public Collection<Exchange> exchanges() {
        return exchanges;
    }

    public Collection<Listing> listings() {
        return listings;
    }
}
