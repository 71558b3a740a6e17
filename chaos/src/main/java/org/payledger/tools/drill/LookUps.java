package org.payledger.tools.drill;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.payledger.client.Json;
import org.payledger.client.model.Payment;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.Request;
import org.payledger.tools.processor.model.Fact;
import org.payledger.tools.processor.model.Standing;

/** Reads payments from each node in turn, and checks every read against the last that ended before it began. */
final class LookUps {
    static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int READS_PER_PAYMENT = 40;
    private static final int RECENT = 500;

    private final LoadClient client;
    private final Traffic traffic;
    private final Faults faults;
    private final Map<String, Standing> seen = new ConcurrentHashMap<>();
    private final LongAdder repeats = new LongAdder();
    private final LongAdder advances = new LongAdder();

    LookUps(LoadClient client, Traffic traffic, Faults faults) {
        this.client = client;
        this.traffic = traffic;
        this.faults = faults;
    }

    static Standing standing(Payment payment) {
        List<Fact> parts = new ArrayList<>();
        payment.refunds().forEach(one -> parts.add(fact(Fact.Part.REFUND, one)));
        payment.disputes().forEach(one -> parts.add(fact(Fact.Part.DISPUTE, one)));
        parts.sort(Comparator.comparing(Fact::subject));
        return new Standing(payment.status().name().toLowerCase(Locale.ROOT), parts);
    }

    private static Fact fact(Fact.Part part, Payment.Adjustment one) {
        return new Fact(Fact.Kind.of(part, one.status()), one.id(), one.amount());
    }

    /** Follows recent payments while their facts arrive. */
    void watch(long seed, BooleanSupplier going) throws InterruptedException {
        var random = new SplittableRandom(seed);
        while (going.getAsBoolean()) {
            String id = traffic.id(Math.max(0, traffic.answered() - 1 - random.nextInt(RECENT)));
            for (int i = 0; i < READS_PER_PAYMENT && id != null && going.getAsBoolean(); i++) {
                read(id, true).join();
                Thread.sleep(25);
            }
            Thread.sleep(1);
        }
    }

    /** {@code remember} keeps the answer for later reads to be checked against. */
    CompletableFuture<Payment> read(String id, boolean remember) {
        Standing before = seen.get(id);
        return client.call(Request.get("/v1/payments/" + id), PATIENCE).thenApply(response -> {
            if (response.status() != 200) throw new CommandFailure("a look-up of " + id + " got " + response);
            Payment payment = Json.MAPPER.readValue(response.body(), Payment.class);
            Standing now = standing(payment);
            if (before != null) {
                repeats.increment();
                if (!now.follows(before)) faults.add(id + " went back from " + before + " to " + now);
                else if (!now.equals(before)) advances.increment();
            }
            if (remember) seen.merge(id, now, (old, _) -> now.follows(old) ? now : old);
            return payment;
        });
    }

    String summary() {
        return String.format(Locale.ROOT, "%,d look-ups were checked against an earlier one, and %,d saw an advance",
                repeats.sum(), advances.sum());
    }
}
