package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PaymentFlags;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Split;

/** One request at a time for months, with {@code payable} worked out afresh from each payment's present share. */
final class PayableOverDaysTest extends TermsScript {
    private final List<Recorded> payments = new ArrayList<>();
    private PayoutTerms terms = PayoutTerms.NONE;
    /** What the shop has from other things than payments. */
    private long other;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("terms.seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void payableFollowsTheFactsAndIsExactlyWhatCanBeSpent(int seed) {
        world.measureStops();
        var random = new SplittableRandom(seed);
        for (int step = 0; step < 150; step++) {
            step(random, step);
            assertThat(payable()).as("step %d with %s", step, terms).isEqualTo(expected());
        }
    }

    private void step(SplittableRandom random, int step) {
        int shard = random.nextInt(4);
        long amount = random.nextLong(1, 1000);
        switch (random.nextInt(14)) {
            case 0, 1, 2 -> payments.add(sell(random, shard, amount));
            case 3, 4, 5 -> learn(random, step);
            case 6 -> passDays(random.nextInt(8) == 0 ? 70 : 1);
            case 7 -> {
                int delay = random.nextInt(4);
                terms = new PayoutTerms(delay, random.nextInt(10_001), random.nextBoolean() ? 180 : delay + 2);
                applied(new Operation.SetTerms(shop, terms, Metadata.NONE));
            }
            case 8 -> move(shop, shard);
            case 9 -> sweepAfter(gateway.rules().idleMicros() + 1);
            case 10 -> {
                boolean isCredit = random.nextBoolean();
                applied(isCredit
                        ? transfer(payer(shard), shop, amount)
                        : new Operation.Transfer(shop, FEES, amount, USD, Metadata.NONE, IfShort.OWE));
                other += isCredit ? amount : -amount;
            }
            case 11 -> world.restart(shard);
            default -> spendAll(random, shard);
        }
    }

    private Recorded sell(SplittableRandom random, int shard, long amount) {
        long fee = random.nextLong(amount / 3 + 1);
        List<Split> splits = List.of(new Split(merchant(1), 50, 5), new Split(shop, amount, fee));
        return switch (random.nextInt(4)) {
            case 0 -> applied(payment(payer(shard), shop, amount, fee));
            case 1 -> cardOn(shard, amount, fee);
            case 2 -> applied(new Operation.Sale(splits, true, random.nextBoolean() ? "acme" : null, payer(shard), USD,
                    Metadata.NONE, PaymentFlags.of(random.nextBoolean(), false)));
            default -> applied(new Operation.Capture(
                    applied(new Operation.Hold(payer(shard), shop, 1000, USD, 60, Metadata.NONE)).id(), amount, fee,
                    Metadata.NONE, null, PaymentFlags.of(random.nextBoolean(), random.nextBoolean())));
        };
    }

    private void learn(SplittableRandom random, int step) {
        if (payments.isEmpty()) return;
        Recorded payment = payments.get(Math.max(0, payments.size() - 1 - random.nextInt(8)));
        long part = 1 + PaymentTerms.of(payment).amount() / 2;
        Fact.Type type = Fact.Type.values()[random.nextInt(Fact.Type.values().length)];
        if (random.nextInt(4) == 0) submit(refund(payment, "own" + step, part, null, null));
        else if (type.isPayment()) notify(payment, type, "", 0);
        else
            notify(payment, type, "part" + random.nextInt(2), part);
    }

    private void spendAll(SplittableRandom random, int shard) {
        long payable = expected().getLast();
        assertRefused(random.nextBoolean() ? debitOn(shard, payable + 1) : transfer(shop, BANK, payable + 1));
        if (payable == 0) return;
        if (random.nextBoolean()) applied(debitOn(shard, payable));
        else
            assertThat(moved(payOut(1_000_000))).isEqualTo(payable);
        other -= payable;
    }

    private List<Long> expected() {
        long today = world.shard(world.map().shardOf(SlotMap.slotOf(shop))).clock() / DAY;
        long available = other;
        long delayed = 0;
        long reservable = 0;
        for (Recorded payment : payments) {
            PaymentTerms made = PaymentTerms.of(payment);
            Facts facts = world.await(gateway.find(payment.id())).orElseThrow().facts();
            if (made.processor() != null && facts.status() == Facts.Status.PENDING) continue;
            long share = made.shares(facts).merchants().get(made.splitOf(shop));
            long age = today - payment.time() / DAY;
            available += share;
            if (age < terms.delayDays()) delayed += Math.max(0, share);
            else if (age < terms.reserveDays()) reservable += Math.max(0, share);
        }
        long reserved = Math.ceilDiv(reservable * terms.reserveBps(), 10_000);
        return List.of(available, delayed, reserved, Math.max(0, available - delayed - reserved));
    }
}
