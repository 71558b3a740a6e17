package org.payledger.tools.bench;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.tools.processor.model.Fact;
import org.payledger.tools.processor.model.Fates;
import org.payledger.tools.processor.model.Standing.Split;

/** One loop's requests, and the check of each answer. The loop pays only from its own slice of the customers. */
final class Traffic {
    /** The standard mix, per payment. Notifications follow from {@link Fates#standard}. */
    private static final double RETRIES = 0.02;
    private static final String PROCESSOR = "bench";
    private static final double CUSTOMER_READS = 0.4;
    private static final double MERCHANT_READS = 0.1;
    private static final double LOOK_UPS = 0.2;
    private static final double TRICKLE = 0.001;

    private static final long NOTIFICATION_DELAY_NANOS = 1_000_000_000;
    private static final int REMEMBERED = 8192;
    private static final Split NOTHING = new Split(0, 0, 0, 0);

    /** Hears of each request as it leaves and as it is answered. */
    interface Meter {
        void sent(Kind kind);

        void answered(Kind kind, long dueNanos);

        /** The answer to a write that was sent only once said that it was a replay. */
        void markedAsReplay();
    }

    private final int loop;
    private final Workload workload;
    private final Population population;
    private final Sender sender;
    private final @Nullable StripeSender stripe;
    private final Balances balances;
    private final Mismatches mismatches;
    private final Meter meter;
    private final SplittableRandom random = new SplittableRandom(UUID.randomUUID().getLeastSignificantBits());
    private final Draws draws;
    /** Payments whose next fact is waiting for its time, the earliest first. */
    private final ArrayDeque<Payment> unannounced = new ArrayDeque<>();
    /** The payments that retries and look-ups pick from. A new one takes a random place, so their ages vary. */
    private final List<Payment> remembered = new ArrayList<>();
    /** Retries and look-ups that fell due before any payment was acknowledged. */
    private final ArrayDeque<Consumer<Payment>> awaitingFirst = new ArrayDeque<>();
    /** Each merchant's takings that no fact can still take back, so that paying them out must succeed. */
    private final long[] payable;

    Traffic(int loop, int loops, Workload workload, Population population, Sender sender, @Nullable StripeSender stripe,
            Balances balances,
            Mismatches mismatches, Meter meter) {
        this.loop = loop;
        this.workload = workload;
        this.population = population;
        this.sender = sender;
        this.stripe = stripe;
        this.balances = balances;
        this.mismatches = mismatches;
        this.meter = meter;
        draws = new Draws(loop, loops, workload.customers(), population, random);
        payable = new long[workload.merchants()];
    }

    /** Sends a new payment, and what the mix puts beside it. */
    void arrive(Kind kind, long dueNanos) {
        pay(kind, dueNanos);
        if (workload.paymentsAlone()) return;
        if (chance(CUSTOMER_READS)) read(Kind.CUSTOMER_READ, drawPayer(), dueNanos);
        if (chance(MERCHANT_READS)) {
            read(Kind.MERCHANT_READ,
                    kind == Kind.FLASH_PAYMENT ? population.flashMerchant() : population.drawMerchant(random),
                    dueNanos);
        }
        if (chance(LOOK_UPS)) withRemembered(payment -> lookUp(payment, dueNanos));
        if (chance(RETRIES)) withRemembered(payment -> retry(payment, dueNanos));
        if (chance(TRICKLE)) read(Kind.FEE_READ, population.fees(), dueNanos);
        if (chance(TRICKLE)) transfer(Kind.TOP_UP, draws.customer(), 10 * draws.amount(), dueNanos);
        if (chance(TRICKLE)) payOut(population.drawMerchant(random), dueNanos);
    }

    /** Sends the notifications that are due, and returns whether more are waiting. */
    boolean announceDue(long nowNanos) {
        while (!unannounced.isEmpty() && unannounced.element().nextFactDueNanos - nowNanos <= 0) {
            announce(unannounced.remove());
        }
        return !unannounced.isEmpty();
    }

    private void pay(Kind kind, long dueNanos) {
        Payment payment = draws.payment(kind == Kind.FLASH_PAYMENT);
        book(payment, NOTHING, payment.split(0), false);
        meter.sent(kind);
        send(payment, new Sender.Fetching() {
            @Override
            public void fetch() {
                population.fetch(loop, payment.customer);
                population.fetch(loop, payment.merchant);
            }

            @Override
            public void accept(Answer answer) {
                paid(payment, answer);
                meter.answered(kind, dueNanos);
            }
        });
    }

    private void send(Payment payment, Consumer<Answer> done) {
        String customerId = population.id(payment.customer);
        sender.pay(key(payment.keyHigh, payment.keyLow, customerId),
                new NewPayment(workload.cards() ? null : customerId,
                        population.id(payment.merchant), payment.amount, payment.fee, workload.currency(),
                        metadata(payment),
                        workload.cards() ? PROCESSOR : null, null, null),
                done);
    }

    private Map<String, String> metadata(Payment payment) {
        return workload.longNames()
                ? Map.of("order", "ord_" + Long.toHexString(payment.keyHigh * payment.keyLow), "channel", "web")
                : Map.of();
    }

    private void paid(Payment payment, Answer answer) {
        payment.id = answer.body().id;
        payment.bytesDigest = answer.digest();
        if (isFirstSuccess(answer) && isMade(payment, answer.body())) {
            book(payment, NOTHING, payment.split(0), true);
            if (!workload.paymentsAlone()) follow(payment);
        } else {
            mismatches.add("expected a new " + payment, answer);
        }
    }

    /** A minimal answer has only the id. The look-ups and the balances then show what was made. */
    private boolean isMade(Payment payment, Body body) {
        return workload.minimal() ? !body.id.isEmpty() && body.id.equals(payment.id) : matches(payment, body, 0);
    }

    private boolean matches(Payment payment, Body body, int facts) {
        return body.metadata == metadata(payment).hashCode()
                && payment.matches(body, facts, workload.cards() ? "" : population.id(payment.customer),
                        population.id(payment.merchant),
                        workload.currency());
    }

    private boolean isFirstSuccess(Answer answer) {
        if (answer.replayed() && !answer.resent()) meter.markedAsReplay();
        return answer.status() == 201;
    }

    private void follow(Payment payment) {
        if (remembered.size() < REMEMBERED) remembered.add(payment);
        else
            remembered.set(random.nextInt(REMEMBERED), payment);
        awaitNextFact(payment);
        while (!awaitingFirst.isEmpty())
            awaitingFirst.remove().accept(payment);
    }

    private Notification notification(Payment payment, Fact fact) {
        Fact.Part part = fact.kind().part();
        return new Notification("evt_" + Long.toHexString(random.nextLong()), fact.kind().wireName(), payment.id, null,
                part == Fact.Part.REFUND ? fact.subject() : null, part == Fact.Part.DISPUTE ? fact.subject() : null,
                part == Fact.Part.PAYMENT ? null : fact.amount());
    }

    private void awaitNextFact(Payment payment) {
        payment.nextFactDueNanos = System.nanoTime() + NOTIFICATION_DELAY_NANOS;
        unannounced.add(payment);
    }

    private void announce(Payment payment) {
        int fact = payment.factsSent++;
        Split before = payment.split(fact);
        Split after = payment.split(fact + 1);
        book(payment, before, after, false);
        List<Fact> fate = payment.fate();
        int facts = fate.size();
        meter.sent(Kind.NOTIFICATION);
        Consumer<Answer> done = answer -> {
            long dueNanos = payment.nextFactDueNanos;
            if (stripe == null ? answer.status() == 200 : StripeSender.isApplied(answer)) {
                book(payment, before, after, true);
                if (++payment.factsAcknowledged < facts) awaitNextFact(payment);
                else
                    payable[payment.merchant - workload.customers()] += after.merchant();
            } else {
                mismatches.add("expected 200 for the last fact of " + payment, answer);
            }
            meter.answered(Kind.NOTIFICATION, dueNanos);
        };
        if (stripe == null) {
            sender.announce(notification(payment, fate.get(fact)), done);
        } else {
            stripe.announce(payment, fate.get(fact), done);
        }
    }

    private void book(Payment payment, Split before, Split after, boolean acknowledged) {
        if (!workload.cards()) book(payment.customer, after.customer() - before.customer(), acknowledged);
        book(payment.merchant, after.merchant() - before.merchant(), acknowledged);
        book(population.fees(), after.fees() - before.fees(), acknowledged);
        book(population.disputes(), after.disputes() - before.disputes(), acknowledged);
    }

    private void book(int account, long change, boolean acknowledged) {
        if (change == 0) return;
        if (acknowledged) population.acknowledged(loop, account, change);
        else
            population.sent(loop, account, change);
    }

    private void retry(Payment payment, long dueNanos) {
        meter.sent(Kind.RETRY);
        send(payment, answer -> {
            if (answer.status() != 201 || !answer.replayed() || answer.digest() != payment.bytesDigest
                    || !isMade(payment, answer.body())) {
                mismatches.add("expected an exact replay of " + payment, answer);
            }
            meter.answered(Kind.RETRY, dueNanos);
        });
    }

    private void lookUp(Payment payment, long dueNanos) {
        meter.sent(Kind.LOOK_UP);
        sender.withNextBatch(() -> beginLookUp(payment, dueNanos));
    }

    private void beginLookUp(Payment payment, long dueNanos) {
        int leastFacts = payment.factsAcknowledged;
        boolean byId = random.nextBoolean();
        Consumer<Answer> check = answer -> {
            boolean matched = false;
            for (int facts = leastFacts; facts <= payment.factsSent && !matched; facts++) {
                matched = matches(payment, answer.body(), facts);
            }
            if (answer.status() != 200 || !matched) {
                mismatches.add("expected " + payment + " with at least " + leastFacts + " of those facts by its "
                        + (byId ? "id" : "key"), answer);
            }
            meter.answered(Kind.LOOK_UP, dueNanos);
        };
        if (byId) sender.readPayment(payment.id, check);
        else
            sender.readPaymentByKey(key(payment.keyHigh, payment.keyLow, population.id(payment.customer)), check);
    }

    private void read(Kind kind, int account, long dueNanos) {
        meter.sent(kind);
        sender.withNextBatch(() -> balances.check(sender, account, () -> meter.answered(kind, dueNanos)));
    }

    private void payOut(int merchant, long dueNanos) {
        long amount = payable[merchant - workload.customers()];
        payable[merchant - workload.customers()] = 0;
        if (amount > 0) transfer(Kind.PAYOUT, merchant, -amount, dueNanos);
    }

    private void transfer(Kind kind, int account, long change, long dueNanos) {
        String funding = "funding:" + workload.currency();
        String from = change > 0 ? funding : population.id(account);
        String to = change > 0 ? population.id(account) : funding;
        var transfer = new NewTransfer(from, to, Math.abs(change), workload.currency());
        book(account, change, false);
        meter.sent(kind);
        sender.transfer(key(draws.keyHigh(), draws.keyLow(), population.id(account)), transfer, answer -> {
            Body body = answer.body();
            if (isFirstSuccess(answer) && !body.id.isEmpty() && (workload.minimal()
                    || (from.equals(body.from) && to.equals(body.to) && body.amount == Math.abs(change)))) {
                book(account, change, true);
            } else {
                mismatches.add("expected a " + transfer, answer);
            }
            meter.answered(kind, dueNanos);
        });
    }

    private String key(long high, long low, String payer) {
        String uuid = new UUID(high, low).toString();
        return workload.tagged() ? "{" + payer + "}" + uuid : uuid;
    }

    private boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Half of the reads are by someone who has just paid, as those are the ones that a stale answer would fail. */
    private int drawPayer() {
        return random.nextBoolean() && !unannounced.isEmpty() ? unannounced.getLast().customer : draws.customer();
    }

    private void withRemembered(Consumer<Payment> request) {
        if (remembered.isEmpty()) awaitingFirst.add(request);
        else
            request.accept(remembered.get(random.nextInt(remembered.size())));
    }
}
