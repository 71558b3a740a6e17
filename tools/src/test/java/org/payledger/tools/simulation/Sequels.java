package org.payledger.tools.simulation;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.simulator.Machine;
import org.payledger.tools.chaos.check.Findings;
import org.payledger.tools.chaos.check.RestoreCheck;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.Keyed;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Reverse;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.load.Recorder;

/** Stories that need more time or more requests than a cluster of whole nodes can afford. */
record Sequels(BareShards ledger, Callers callers, RandomGenerator random) {
    private static final String EUR = "EUR";
    private static final String SHOPPER = "shopper0";
    private static final String MERCHANT = "small-m0";

    /** One payment, one key with no payment yet, or one account gets a history of thousands. */
    void hoard(long millis) {
        int count = 300 << random.nextInt(4);
        Pay pay = pay("hoarded", 100_000);
        BiConsumer<Long, IntFunction<Operation>> flood = (spread, each) -> IntStream.range(0, count)
                .forEach(i -> callers.later(random.nextLong(spread), () -> callers.send(each.apply(i))));
        IntFunction<Fact> fact = i -> i % 8 == 0
                ? Fact.ofDispute("opened", "dp" + i, 1 + i % 3)
                : Fact.ofRefund("succeeded", "re" + i, 1 + i % 5);
        switch (random.nextInt(5)) {
            case 0 -> callers.whenApplied(pay,
                    id -> flood.accept(millis, i -> new Notify("e" + i, id, null, fact.apply(i))));
            case 1, 3 -> {
                flood.accept(millis, i -> new Notify("e" + i, null, pay.key(), fact.apply(i)));
                callers.later(millis + random.nextLong(5000), () -> callers.send(pay));
            }
            case 2 -> flood.accept(millis, i -> new PlaceHold("hold " + i, SHOPPER, MERCHANT, 1, EUR, 1 + i % 2));
            default -> flood.accept(millis, i -> pay("again " + i, 1));
        }
        ledger.diary().reached.add(Rare.HOARD);
    }

    /** Some requests are tried once, and then not until their window has passed. Another body shows that each key was reserved. */
    void abandon(long millis, Duration window) {
        for (int number = 0; number < 4; number++) {
            Pay pay = pay("abandoned " + number, 5);
            long at = random.nextLong(millis);
            callers.later(at, () -> callers.once(0, pay));
            callers.later(at + random.nextLong(500), () -> callers.send(pay(pay.key(), 6),
                    _ -> callers.later(window.plus(BarePlan.SETTLING).toMillis(), () -> callers.send(pay))));
        }
    }

    /** No jump of the clocks may end these, nor a restart during one. */
    void holdThroughJumps(long millis) {
        callers.whenApplied(new PlaceHold("for an hour", SHOPPER, MERCHANT, 5, EUR, 3600),
                hold -> callers.later(millis + 1000, () -> callers.send(new Capture("in time", hold, 5, 0))));
    }

    /** Keys come again around the end of their lives, and payments come too late for the facts that waited for them. */
    void reuseKeys(Duration life) {
        Set<String> used = new HashSet<>();
        Set<String> awaited = new LinkedHashSet<>();
        Map<String, Pay> payments = new LinkedHashMap<>();
        for (Exchange exchange : callers.recorder.exchanges()) {
            if (exchange.operation() instanceof Keyed keyed) used.add(keyed.key());
            if (exchange.operation() instanceof Pay pay && payments.size() < 12) payments.put(pay.key(), pay);
            if (exchange.operation() instanceof Notify notify && notify.paymentKey() != null
                    && exchange.reply().status() == 202)
                awaited.add(notify.paymentKey());
        }
        awaited.removeAll(used);
        awaited.forEach(key -> callers.later(3000, () -> callers.send(pay(key, 100))));
        for (Pay first : payments.values()) {
            Pay again = random.nextBoolean() ? first : pay(first.key(), 7);
            callers.later(random.nextLong(life.toMillis()), () -> callers.send(again, reply -> {
                if (!reply.succeeded() || reply.replayed()) return;
                ledger.diary().reached.add(Rare.KEY_EXPIRED);
                callers.send(new Notify("late", null, again.key(), Fact.ofRefund("succeeded", "late", 8)));
                callers.send(new Notify("charged", null, again.key(), Fact.SUCCEEDED, new Operation.Channel.Stripe(
                        "ch_again", Machine.START.plus(Duration.ofHours(1)).getEpochSecond(), again.amount(),
                        again.amount(), 0, again.currency())));
                sendFacts(again.key());
                Pay fresh = pay("after " + again.key(), 7);
                callers.whenApplied(fresh, _ -> sendFacts(fresh.key()));
            }));
        }
    }

    private void sendFacts(String key) {
        callers.send(new Notify("confirmed", null, key, Fact.SUCCEEDED));
        for (Instant time : List.of(Machine.START, Machine.START.plus(Duration.ofHours(1)))) {
            callers.send(new Notify("dated", null, key, Fact.ofRefund("succeeded", "at" + time.getEpochSecond(), 1),
                    new Operation.Channel.Dated(time)));
        }
    }

    /** The ledger is off for longer than its time will follow, and again while its time lags. */
    void stopWithHoldsOpen() {
        for (Duration stop : List.of(BarePlan.LONG_STOP.minusHours(2), Duration.ofHours(2))) {
            List<String> holds = new ArrayList<>();
            for (long seconds : List.of(5L, stop.multipliedBy(2).toSeconds())) {
                callers.whenApplied(new PlaceHold(stop + " " + seconds, SHOPPER, MERCHANT, 5, EUR, seconds),
                        holds::add);
            }
            callers.awaitAnswers();
            ledger.stopFor(stop);
            holds.forEach(hold -> callers.send(new Capture("after " + hold, hold, 5, 0)));
            callers.awaitAnswers();
        }
    }

    /** After a restore, callers send again all that had succeeded, at once and with the ids that they were given. */
    void restore() {
        var before = new Callers(ledger, new Recorder(ledger.scheduler()::nowNanos));
        before.await(new OpenAccount("survivor", "merchant", EUR, 1000, 0));
        long backupBegan = before.recorder.now();
        for (int chain = 0; chain < 9; chain++)
            chain(before, "chain " + chain + " ", chain % 3);
        ledger.scheduler().runFor(Duration.ofNanos(random.nextLong(5_000_000)));
        Runnable restore = ledger.backUp();
        if (random.nextBoolean()) ledger.moveSlots(random.nextInt(ledger.shards.size()));
        ledger.demand("the move", () -> !ledger.isMovingSlots());
        before.awaitAnswers();
        List<Operation> writes = before.recorder.exchanges().stream().filter(each -> each.reply().succeeded())
                .map(Exchange::operation).distinct().toList();
        List<ReadAccount> reads = Stream.of(SHOPPER, "survivor").map(id -> new ReadAccount(id, null)).toList();
        reads.forEach(before::await);

        restore.run();
        var after = new Callers(ledger, new Recorder(ledger.scheduler()::nowNanos));
        writes.forEach(write -> after.later(random.nextLong(50), () -> after.send(write)));
        after.awaitAnswers();
        reads.forEach(after::await);
        if (after.recorder.exchanges().stream().anyMatch(each -> each.reply().equals(GatewayApi.NAMES_LOST_ID)))
            ledger.diary().reached.add(Rare.LOST_ID_NAMED);
        var findings = new Findings();
        RestoreCheck.run(before.recorder.exchanges(), backupBegan, after.recorder.exchanges(), findings);
        Traffic.requireNone(findings);
    }

    private void chain(Callers through, String name, int kind) {
        Consumer<String> giveBack = payment -> {
            through.send(new Refund(name + "refund", payment, "own", 3));
            through.send(new Notify(name, payment, null, Fact.ofDispute("lost", "dp", 2)));
        };
        switch (kind) {
            case 0 -> through.whenApplied(new Pay(name, SHOPPER, "survivor", 10, 0, EUR, null), giveBack);
            case 1 -> through.whenApplied(new PlaceHold(name, SHOPPER, "survivor", 10, EUR, 86_400),
                    hold -> through.whenApplied(new Capture(name + "capture", hold, 9, 0), giveBack));
            default -> through.whenApplied(new Transfer(name, SHOPPER, "survivor", 10, EUR),
                    transfer -> through.send(new Reverse(name + "reversal", transfer)));
        }
    }

    private static Pay pay(String key, long amount) {
        return new Pay(key, SHOPPER, MERCHANT, amount, 0, EUR, null);
    }
}
