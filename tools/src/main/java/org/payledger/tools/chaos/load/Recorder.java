package org.payledger.tools.chaos.load;

import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Listing;

/** The test's clock, and the history so far. Thread-safe. */
public final class Recorder {
    private final long startNanos = System.nanoTime();
    private final Collection<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    private final Collection<Listing> listings = new ConcurrentLinkedQueue<>();

    public long now() {
        return System.nanoTime() - startNanos;
    }

    public Collection<Exchange> exchanges() {
        return exchanges;
    }

    public Collection<Listing> listings() {
        return listings;
    }
}
