package org.payledger.tools.drill;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.Account;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Payment;
import org.payledger.tools.cli.Progress;
import org.payledger.tools.processor.ProcessorClient;
import org.payledger.tools.processor.model.Charge;

/** Plays the business: it records payments, charges them at the processor, and pays accounts out. */
final class Traffic {
    static final String FUNDING = "funding:" + Script.CURRENCY;
    static final String FEES = "fees:" + Script.CURRENCY;
    private static final int MAX_IN_FLIGHT = 10_000;

    private final Script script;
    private final LedgerClient ledger;
    private final Faults faults;
    private final AtomicReferenceArray<@Nullable String> ids;
    private final AtomicInteger answered = new AtomicInteger();
    private final LinkedBlockingQueue<Charge> charges = new LinkedBlockingQueue<>();
    private final Map<String, Long> transferred = new ConcurrentHashMap<>();

    Traffic(Script script, LedgerClient ledger, Faults faults) {
        this.script = script;
        this.ledger = ledger;
        this.faults = faults;
        ids = new AtomicReferenceArray<>(script.payments());
    }

    /** A payment's id; null if it was refused or has no answer yet. */
    @Nullable
    String id(int number) {
        return ids.get(number);
    }

    int answered() {
        return answered.get();
    }

    /** Each account's net of opening balances, payouts and top-ups. */
    Map<String, Long> transferred() {
        return transferred;
    }

    void openAccounts() {
        Stream.concat(
                IntStream.range(0, script.customers())
                        .mapToObj(
                                i -> NewAccount.customer(Script.customer(i), Script.CURRENCY, Script.OPENING_BALANCE)),
                IntStream.range(0, script.merchants())
                        .mapToObj(i -> NewAccount.merchant(Script.merchant(i), Script.CURRENCY)))
                .gather(Gatherers.windowFixed(MAX_IN_FLIGHT)).forEach(accounts -> {
                    accounts.forEach(account -> moved(FUNDING, account.id(), account.openingBalance()));
                    accounts.stream().map(ledger::createAccount).toList().forEach(done -> done.join().orThrow());
                });
    }

    /** Makes every payment, at no more than the rate. */
    void pay(int perSecond, Progress progress) throws InterruptedException {
        var room = new Semaphore(MAX_IN_FLIGHT);
        long startNanos = System.nanoTime();
        for (int next = 0; next < script.payments(); next++) {
            while ((System.nanoTime() - startNanos) / 1e9 * perSecond < next || charges.size() > MAX_IN_FLIGHT) {
                Thread.sleep(1);
            }
            room.acquire();
            pay(next).whenComplete((_, failure) -> {
                if (failure != null) faults.add("a payment failed: " + failure.getMessage());
                answered.incrementAndGet();
                progress.add(1);
                room.release();
            });
        }
        room.acquire(MAX_IN_FLIGHT);
    }

    private CompletableFuture<Void> pay(int number) {
        NewPayment payment = script.payment(number);
        String key = script.key(number);
        boolean races = script.races(number);
        if (races) charges.add(new Charge(key, null, payment.amount(), payment.currency()));
        Executor when = races
                ? CompletableFuture.delayedExecutor(script.headStartMillis(number), TimeUnit.MILLISECONDS)
                : Runnable::run;
        return CompletableFuture.completedFuture(key).thenComposeAsync(_ -> ledger.pay(key, payment), when)
                .thenAccept(outcome -> {
                    if (!races && isShort(outcome)) return;
                    Payment made = outcome.orThrow();
                    ids.set(number, made.id());
                    if (!races) charges.add(new Charge(key, made.id(), payment.amount(), payment.currency()));
                });
    }

    private static boolean isShort(Outcome<?> outcome) {
        return outcome instanceof Outcome.Refused<?> refused && refused.problem().code().equals("insufficient_funds");
    }

    /** Passes charges on until the last payment's has gone. */
    void charge(ProcessorClient processor) throws IOException, InterruptedException {
        while (answered() < script.payments() || !charges.isEmpty()) {
            List<Charge> batch = new ArrayList<>();
            if (charges.drainTo(batch, 1_000) > 0) processor.charge(batch);
            if (batch.size() < 1_000) Thread.sleep(1);
        }
    }

    /** Empties accounts of each kind, so that later facts find them short. */
    void payOut(BooleanSupplier going) throws InterruptedException {
        var random = new SplittableRandom(script.seed());
        for (int round = 0; going.getAsBoolean(); round++) {
            boolean customer = round % 3 == 0;
            String account = customer
                    ? Script.customer(random.nextInt(script.spendthrifts()))
                    : round % 30 == 1
                            ? FEES
                            : Objects.requireNonNull(script.payment(random.nextInt(script.payments())).merchant());
            long available = ledger.account(account).map(Account::available).orElseThrow().longValueExact();
            if (available > 0) transfer("payout-" + round, account, FUNDING, available);
            else if (customer) transfer("top-up-" + round, FUNDING, account, 20_000);
            Thread.sleep(5);
        }
    }

    private void transfer(String key, String from, String to, long amount) {
        Outcome<?> outcome = ledger.transfer(key, new NewTransfer(from, to, amount, Script.CURRENCY)).join();
        if (isShort(outcome)) return;
        outcome.orThrow();
        moved(from, to, amount);
    }

    private void moved(String from, String to, long amount) {
        transferred.merge(from, -amount, Long::sum);
        transferred.merge(to, amount, Long::sum);
    }
}
