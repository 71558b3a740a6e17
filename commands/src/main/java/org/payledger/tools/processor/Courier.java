package org.payledger.tools.processor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.payledger.client.Json;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.Response;
import org.payledger.tools.processor.Tally.Count;
import org.payledger.tools.processor.model.Event;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Pushes events to the ledger, with mischief, and redelivers them with back-off. It belongs to the client's loop. */
final class Courier {
    /** About 110 MB. Past it, events are left to the event list, as are those that run out of attempts. */
    private static final int MAX_WAITING = 3_000_000;
    private static final int MAX_ATTEMPTS = 25;
    private static final int MAX_REQUESTS_IN_FLIGHT = 4_096;
    private static final int MAX_EVENTS_IN_FLIGHT = 16_384;
    private static final long FIRST_BACKOFF_MILLIS = 100;
    private static final long MAX_BACKOFF_MILLIS = 30_000;

    private record Delivery(long dueMillis, long place, int attempt) {}

    private final Mischief mischief;
    private final EventLog log;
    private final LoadClient ledger;
    private final Notifications notifications;
    private final Tally tally;
    private final SplittableRandom random;
    private final PriorityQueue<Delivery> waiting = new PriorityQueue<>(Comparator.comparingLong(Delivery::dueMillis));
    private final long startNanos = System.nanoTime();
    private int requestsInFlight;
    private int eventsInFlight;
    private boolean inOutage;

    Courier(Mischief mischief, EventLog log, LoadClient ledger, Notifications notifications, Tally tally) {
        this.mischief = mischief;
        this.log = log;
        this.ledger = ledger;
        this.notifications = notifications;
        this.tally = tally;
        random = new SplittableRandom(mischief.seed);
    }

    /** Milliseconds since the start, on a clock that never jumps. */
    long nowMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    /** Whether to do a piece of mischief now; counts it if so. */
    boolean dares(double chance, Count count) {
        if (random.nextDouble() >= chance) return false;
        tally.add(count);
        return true;
    }

    void push(long place) {
        if (dares(mischief.neverPush, Count.NEVER_PUSHED)) return;
        long due = nowMillis();
        long gap = mischief.gapMillis;
        if (dares(mischief.reorder, Count.REORDERED)) due += random.nextLong(gap + gap / 2, 4 * gap);
        if (dares(mischief.delay, Count.DELAYED)) due += random.nextLong(mischief.maxDelayMillis);
        enqueue(new Delivery(due, place, 1));
        if (dares(mischief.duplicate, Count.DUPLICATED)) {
            enqueue(new Delivery(due + (random.nextBoolean() ? 0 : random.nextLong(4 * gap)), place, 1));
        }
    }

    int pending() {
        return waiting.size() + eventsInFlight;
    }

    /** Sends what is due, as far as the limits on flight allow. */
    void pump() {
        long now = nowMillis();
        long cycleSeconds = (long) mischief.outageEverySeconds + mischief.outageSeconds;
        boolean out = now / 1_000 % cycleSeconds >= mischief.outageEverySeconds;
        if (out && !inOutage) tally.add(Count.OUTAGES);
        inOutage = out;
        while (!out && requestsInFlight < MAX_REQUESTS_IN_FLIGHT && eventsInFlight < MAX_EVENTS_IN_FLIGHT) {
            var batch = new ArrayList<Delivery>();
            while (batch.size() < mischief.batch && !waiting.isEmpty() && waiting.element().dueMillis <= now) {
                Delivery delivery = waiting.remove();
                if (dares(mischief.loseRequest, Count.LOST_REQUESTS)) redeliver(delivery);
                else
                    batch.add(delivery);
            }
            if (batch.isEmpty()) return;
            send(batch);
        }
    }

    private void send(List<Delivery> batch) {
        List<Event> events = batch.stream().map(delivery -> log.event(delivery.place)).toList();
        boolean single = mischief.batch == 1;
        requestsInFlight++;
        eventsInFlight += batch.size();
        ledger.send(single ? notifications.single(events.getFirst()) : notifications.batch(events), response -> {
            requestsInFlight--;
            eventsInFlight -= batch.size();
            boolean itemised = !single && response.status() == 200;
            JsonNode results = itemised ? results(response) : Json.MAPPER.missingNode();
            for (int i = 0; i < batch.size(); i++) {
                settle(batch.get(i),
                        itemised ? results.path(i).path("status").asInt(Response.NO_ANSWER) : response.status());
            }
        });
    }

    private static JsonNode results(Response response) {
        try {
            return Json.MAPPER.readTree(response.body()).path("results");
        } catch (JacksonException _) {
            return Json.MAPPER.missingNode();
        }
    }

    private void settle(Delivery delivery, int status) {
        tally.add(Count.SENT);
        if (status / 100 != 2) {
            if (!Response.retryable(status)) tally.add(Count.REJECTED);
            redeliver(delivery);
        } else if (dares(mischief.loseReply, Count.LOST_REPLIES)) {
            redeliver(delivery);
        } else {
            tally.add(Count.ACKNOWLEDGED);
            if (status == 202) tally.add(Count.EARLY);
            log.markDelivered(delivery.place);
        }
    }

    private void redeliver(Delivery delivery) {
        if (delivery.attempt == MAX_ATTEMPTS) {
            tally.add(Count.GIVEN_UP);
            return;
        }
        tally.add(Count.REDELIVERED);
        long backoff = Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << (delivery.attempt - 1));
        enqueue(new Delivery(nowMillis() + random.nextLong(backoff / 2, backoff), delivery.place,
                delivery.attempt + 1));
    }

    private void enqueue(Delivery delivery) {
        if (waiting.size() < MAX_WAITING) waiting.add(delivery);
        else
            tally.add(Count.GIVEN_UP);
    }
}
