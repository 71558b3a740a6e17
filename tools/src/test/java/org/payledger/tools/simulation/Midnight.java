package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.simulator.Scheduler;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Funds;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Views;

/**
 * Merchants at T+1 sell on several shards, and ask for all that is payable just as the day ends. Each must get whole days' sales or
 * nothing. The model alone would allow any amount between those.
 */
final class Midnight {
    private static final long MIDNIGHT_NANOS = Duration.ofDays(1).toNanos();
    private static final List<String> MERCHANTS = names("late-shop-", 8);
    private static final List<String> CUSTOMERS = names("late-buyer-", 4);

    private final SimulatedLedger ledger;
    private final Callers callers;
    private final RandomGenerator random;
    /** The id of each merchant's. */
    private final Map<String, String> payouts = new HashMap<>();

    Midnight(SimulatedLedger ledger, Callers callers, RandomGenerator random) {
        this.ledger = ledger;
        this.callers = callers;
        this.random = random;
    }

    static boolean isIn(long seed) {
        return seed >= HttpCallers.FIRST_SEED;
    }

    /** Has a run begin a few seconds before midnight, if its seed is due to. */
    static void approach(long seed, Diary diary) {
        if (isIn(seed)) diary.beginAfter(Duration.ofDays(1).minusMillis(new SplittableRandom(seed).nextInt(500, 4000)));
    }

    void start() {
        var terms = new Views.PayoutTerms(1, 0, 0);
        CompletableFuture<?> customers = all(
                CUSTOMERS.stream().map(id -> new OpenAccount(id, "customer", "EUR", 10_000, 0)).toList());
        for (String merchant : MERCHANTS) {
            customers.thenCompose(_ -> callers.ask(new OpenAccount(merchant, "merchant", "EUR", 0, 0)))
                    .thenCompose(_ -> callers.ask(new Operation.SetTerms("terms of " + merchant, merchant, terms)))
                    .thenCompose(_ -> all(CUSTOMERS.stream()
                            .map(id -> new Operation.Pay(id + " pays " + merchant, id, merchant, 100, 0, "EUR", null))
                            .toList()))
                    .thenRun(() -> payOutAtMidnight(merchant));
        }
    }

    void judge(History history) {
        for (String merchant : MERCHANTS) {
            Map<Long, Long> salesByDay = new TreeMap<>();
            long paidOut = 0;
            for (Views.Transaction record : history.feed().stream().flatMap(List::stream).toList()) {
                long amount = record.entries().stream().filter(entry -> entry.account().equals(merchant))
                        .mapToLong(Views.Entry::amount).sum();
                if (amount > 0)
                    salesByDay.merge(PayoutTerms.dayOf(GatewayViews.micros(record.time())), amount, Long::sum);
                else if (record.id().equals(payouts.get(merchant))) paidOut = -amount;
            }
            long rest = paidOut;
            for (long sales : salesByDay.values()) {
                if (rest > 0) rest -= sales;
            }
            if (rest != 0) {
                throw new AssertionError("A payout moves what was payable at one time is broken: " + merchant + " got "
                        + paidOut + " of the sales " + salesByDay);
            }
        }
    }

    private void payOutAtMidnight(String merchant) {
        Scheduler scheduler = ledger.scheduler();
        long leadNanos = random.nextLong(Duration.ofMillis(2L << random.nextInt(5)).toNanos());
        Runnable done = callers.begin();
        scheduler.after(Math.max(0, MIDNIGHT_NANOS - leadNanos - scheduler.nowNanos()), () -> {
            boolean isBefore = scheduler.nowNanos() < MIDNIGHT_NANOS;
            callers.send(new Operation.Transfer("payout of " + merchant, merchant, "funding:EUR", 10_000, "EUR",
                    Funds.UP_TO_ALONE), reply -> {
                        if (reply.succeeded()) payouts.put(merchant, reply.as(Views.Created.class).id());
                        if (isBefore && scheduler.nowNanos() > MIDNIGHT_NANOS)
                            ledger.diary().reached.add(Rare.PAYOUT_AT_MIDNIGHT);
                    });
            done.run();
        });
    }

    private CompletableFuture<?> all(List<? extends Operation> operations) {
        return CompletableFuture.allOf(operations.stream().map(callers::ask).toArray(CompletableFuture<?>[]::new));
    }

    private static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
    }
}
