package org.payledger.server.fairness;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The writes of one API key that are under way on one event loop. Each takes a <b>place</b>, as does each item of a batch. The
 * key's {@code max_in_flight} bounds them all, and its {@link Pace} the items. It belongs to that loop.
 */
public final class Share {
    public static final int NO_LIMIT = Integer.MAX_VALUE;

    private final Usage.OfKey usage;
    private final LongSupplier nanos;
    private final Executor loop;
    private final LongConsumer onParked;
    private final Pace pace = new Pace();
    /** The batches that have started and wait for places. The oldest gets all that it needs first. */
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private final Runnable resume = this::resume;
    private int limit = NO_LIMIT;
    private int places;
    private int requests;
    private long cost;
    private long parkedCost;
    private boolean resumeDue;
    private boolean resuming;
    private boolean used = true;

    /**
     * @param loop runs a task after the work at hand, and then looks again at the requests in line
     * @param onParked is told each change of its <b>parked</b> cost, which is all of its cost while a batch waits for a place
     */
    Share(Usage.OfKey usage, LongSupplier nanos, Executor loop, LongConsumer onParked) {
        this.usage = usage;
        this.nanos = nanos;
        this.loop = loop;
        this.onParked = onParked;
    }

    void limitTo(int maxInFlight) {
        limit = maxInFlight;
    }

    /** Whether a request must stay in line, where it can still be refused, since it would find no place. */
    public boolean holdsBack(boolean isBatch) {
        return places >= limit || (isBatch && !waiting.isEmpty());
    }

    /** The cost of its requests under way. */
    public long cost() {
        return cost;
    }

    public void charge(int more) {
        cost += more;
        reportParked();
    }

    public void requestStarted(boolean isBatch) {
        used = true;
        requests++;
        if (isBatch) return;
        places++;
        usage.singles.increment();
    }

    public void requestFinished(boolean isBatch, int requestCost) {
        requests--;
        charge(-requestCost);
        if (!isBatch) leave();
    }

    public void countRefusal() {
        used = true;
        usage.refusals.increment();
    }

    /** Whether an item may start now. If not, its batch must {@link #await} a place. */
    public boolean hasPlace() {
        keepTime();
        return (resuming || waiting.isEmpty()) && places < limit && pace.hasRoom();
    }

    /** Returns what to pass to {@link #itemFinished}. */
    public long itemStarted() {
        places++;
        usage.items.increment();
        return pace.started();
    }

    public void itemFinished(long startedNanos) {
        keepTime();
        pace.finished(startedNanos);
        leave();
    }

    /** Runs a task once there is a place. */
    public void await(Runnable batch) {
        if (resuming) waiting.addFirst(batch);
        else
            waiting.addLast(batch);
        reportParked();
    }

    /** Whether nothing has happened since this was last asked. */
    boolean takeIdleness() {
        boolean idle = !used && requests == 0 && places == 0 && waiting.isEmpty();
        used = false;
        return idle;
    }

    private void reportParked() {
        long change = (waiting.isEmpty() ? 0 : cost) - parkedCost;
        if (change == 0) return;
        parkedCost += change;
        onParked.accept(change);
    }

    private void keepTime() {
        boolean givesWay = usage.givesWay;
        if (!givesWay && !pace.isLimited()) return;
        long now = nanos.getAsLong();
        pace.advance(now, usage.sharedNanos(now), givesWay);
    }

    /** A frame's answers free many places at once, and the items that take those should share a frame too. */
    private void leave() {
        if (--places < 0) throw new IllegalStateException("more writes of a key have finished than started");
        if (waiting.isEmpty() || resumeDue) return;
        resumeDue = true;
        loop.execute(resume);
    }

    private void resume() {
        resumeDue = false;
        resuming = true;
        try {
            while (!waiting.isEmpty() && hasPlace())
                waiting.remove().run();
        } finally {
            resuming = false;
            reportParked();
        }
    }
}
