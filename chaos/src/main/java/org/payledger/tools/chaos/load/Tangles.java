package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.load.Population.CONTENDED;
import static org.payledger.tools.chaos.load.Population.PLAIN;
import static org.payledger.tools.chaos.load.Population.newId;

import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.Channel.Stripe;
import org.payledger.tools.chaos.history.Operation.CloseException;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.ReadHold;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Reverse;
import org.payledger.tools.chaos.history.Operation.TakeSnapshot;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Operation.VoidHold;
import org.payledger.tools.chaos.history.Views.ListedException;
import org.payledger.tools.chaos.history.Views.Snapshot;
import org.payledger.tools.chaos.load.Races.Story;

/** Stories in which features cross, or somebody makes a mistake. */
public record Tangles(Caller caller, Population people, Readers readers, RandomGenerator random) {
    private static final String FUNDING = "funding:" + CONTENDED;
    private static final long PRICE = 1000;
    private static final long LONG_AGO = 1_700_000_000;
    private static final int POLL_MILLIS = 50;

    public List<Story> stories() {
        return List.of(new Story(8, this::severalCharges), new Story(3, this::closedExcess),
                new Story(3, () -> readers.exceptions(false).thenAccept(this::closeOne)),
                new Story(4, this::strayFacts), new Story(4, this::wrongIds), new Story(2, this::fundsOfAnExpiredHold),
                new Story(4, this::refundTwice), new Story(3, this::datedDispute), new Story(3, this::debtor),
                new Story(4, this::scramble), new Story(4, this::snapshotAtOnce));
    }

    public void scramble() {
        new Scramble(caller, people, random).start();
    }

    void next() {
        Story.tellOneOf(stories(), random);
    }

    /** Charges are captured in steps, fail or are doubled, while refunds of equal amounts race their notices. */
    private void severalCharges() {
        Pay pay = payment(people.smallMerchant(random));
        caller.whenApplied(pay, id -> {
            for (int age = random.nextInt(1, 4); age > 0; age--)
                charge(id, "ch_" + age + id, LONG_AGO - age, age == 1);
            for (int left = random.nextInt(4); left > 0; left--)
                soon(new Refund(newId(random), id, null, refundAmount()));
            if (random.nextInt(4) != 0) return;
            soon(new Notify(newId(random), null, pay.key(), random.nextBoolean() ? Fact.SUCCEEDED : Fact.FAILED,
                    new Stripe("ch_stranger" + id, LONG_AGO - 9, PRICE, PRICE, 0, CONTENDED)));
        });
    }

    private void charge(String payment, String charge, long created, boolean labels) {
        int fate = random.nextInt(10);
        String currency = fate == 0 ? PLAIN : CONTENDED;
        BiConsumer<Fact, Stripe> report = (fact,
                stripe) -> soon(new Notify(newId(random), payment, null, fact, stripe));
        var bare = new Stripe(charge, created, PRICE, 0, 0, currency);
        boolean onlySubmitted = fate == 1 || fate == 2;
        if (onlySubmitted || (fate > 0 && random.nextInt(4) == 0)) report.accept(Fact.PROCESSING, bare);
        for (int left = onlySubmitted ? 0 : fate == 0 ? 1 : random.nextInt(1, 4); left > 0; left--)
            report.accept(Fact.SUCCEEDED, new Stripe(charge, created, PRICE, 250L * random.nextInt(1, 5), 0, currency));
        if (fate == 2 || fate == 3) report.accept(Fact.FAILED, bare);
        if (fate <= 3) return;
        if (labels && random.nextBoolean()) {
            soon(new Refund(newId(random), payment, "asked", 33));
            report.accept(Fact.ofRefund(random.nextInt(4) == 0 ? "failed" : "succeeded", "re_" + charge, 33),
                    new Stripe(charge, created, PRICE, 0, 0, currency, "asked"));
        }
        for (int number = random.nextInt(3); number > 0; number--) {
            long amount = refundAmount();
            report.accept(Fact.ofRefund("succeeded", "re_" + number + charge, amount), bare);
            if (random.nextInt(4) == 0) report.accept(Fact.ofRefund("failed", "re_" + number + charge, amount), bare);
        }
        if (fate > 7) return;
        report.accept(Fact.ofDispute("opened", "dp_" + charge, 400), bare);
        for (int left = random.nextInt(3); left > 0; left--) {
            report.accept(Fact.ofDispute("lost", "dp_" + charge, 400),
                    new Stripe(charge, created, PRICE, 0, 100L * random.nextInt(4), currency));
        }
    }

    private long refundAmount() {
        return random.nextBoolean() ? 70 : 110;
    }

    /** An operator closes a small excess, which must not hide a larger one. */
    private void closedExcess() {
        whenPaid(id -> caller.send(notice(id, Fact.ofRefund("succeeded", "re", PRICE + 1)),
                _ -> readers.exceptions(false).thenAccept(open -> {
                    closeOne(open.stream().filter(row -> row.subject().equals(id)).toList());
                    soon(notice(id, Fact.ofDispute("lost", "dp", PRICE)));
                })));
    }

    /** Two operators may close it at once. */
    private void closeOne(List<ListedException> open) {
        if (open.isEmpty()) return;
        String id = open.get(random.nextInt(open.size())).id();
        for (int operator = random.nextInt(2); operator < 2; operator++)
            soon(new CloseException(id, "seen by " + operator));
    }

    /** Facts name a key that is never used, or is refused, or makes no payment. */
    private void strayFacts() {
        String key = newId(random);
        for (int left = random.nextInt(1, 4); left > 0; left--)
            soon(new Notify(newId(random), null, key, Fact.ofRefund("succeeded", "re" + random.nextInt(2), 5)));
        switch (random.nextInt(3)) {
            case 0 -> soon(new Transfer(key, FUNDING, people.shopper(random), 1, CONTENDED));
            case 1 -> soon(new Pay(key, people.shopper(random), "nobody", 1, 0, CONTENDED, null));
            default -> {
            }
        }
    }

    /** Requests name a transaction of the wrong kind, or an account in the wrong currency. */
    private void wrongIds() {
        whenPaid(payment -> soon(switch (random.nextInt(3)) {
            case 0 -> new Reverse(newId(random), payment);
            case 1 -> new Capture(newId(random), payment, 1, 0);
            default -> new VoidHold(newId(random), payment);
        }));
        String currency = random.nextInt(4) == 0 ? PLAIN : CONTENDED;
        caller.whenApplied(new Transfer(newId(random), "funding:" + currency, people.shopper(random), 1, currency),
                transfer -> soon(random.nextBoolean()
                        ? new Refund(newId(random), transfer, null, 1)
                        : notice(transfer, Fact.SUCCEEDED)));
    }

    /** Two keys ask for one refund, beside its notice and others that have its amount or its id. */
    private void refundTwice() {
        whenPaid(id -> {
            soon(new Refund(newId(random), id, "own", 100));
            caller.whenApplied(new Refund(newId(random), id, "own", 100), _ -> soon(random.nextBoolean()
                    ? notice(id, Fact.ofRefund("succeeded", "another", 100))
                    : new Refund(newId(random), id, null, 100)));
            if (random.nextBoolean()) soon(notice(id, Fact.ofRefund("succeeded", "own", 100)));
            if (random.nextBoolean()) soon(notice(id, Fact.ofDispute("opened", "own", 100)));
        });
    }

    /** Only the processor's times can tell a late win from a contradiction. */
    private void datedDispute() {
        whenPaid(id -> {
            for (String outcome : List.of("lost", "won", random.nextBoolean() ? "lost" : "won")) {
                soon(new Notify(newId(random), id, null, Fact.ofDispute(outcome, "dp", 100),
                        new Operation.Channel.Dated(Instant.ofEpochSecond(LONG_AGO + random.nextInt(3)))));
            }
        });
    }

    /** A merchant is paid out and then loses the payment. Later payments, on any shards, must repay that bit by bit. */
    private void debtor() {
        String merchant = "debtor-" + newId(random);
        caller.send(new OpenAccount(merchant, "merchant", CONTENDED, 0, 0), _ -> caller.whenApplied(payment(merchant),
                id -> caller.send(new Transfer(newId(random), merchant, FUNDING, PRICE - 100, CONTENDED),
                        _ -> caller.send(notice(id, Fact.FAILED), _ -> {
                            for (int left = random.nextInt(1, 4); left > 0; left--)
                                caller.later(random.nextInt(3000), () -> caller.send(instalment(merchant)));
                        }))));
    }

    private Pay instalment(String merchant) {
        return new Pay(newId(random), people.shopper(random), merchant, random.nextLong(1, PRICE), 0, CONTENDED, null);
    }

    /** A snapshot that follows a write at once often has that write's very time. */
    private void snapshotAtOnce() {
        String id = "fresh-" + newId(random);
        Runnable look = () -> caller.send(new TakeSnapshot(), reply -> {
            if (reply.succeeded()) caller.send(new ReadAccount(id, reply.as(Snapshot.class).asOf()));
        });
        caller.send(new OpenAccount(id, "merchant", CONTENDED, 100L * random.nextInt(2), 0), _ -> {
            if (random.nextBoolean()) look.run();
            else
                caller.send(payment(id), _ -> look.run());
        });
    }

    /** A customer whose money is all held tries to pay until that works, and looks at the hold before each try. */
    private void fundsOfAnExpiredHold() {
        String customer = "holder-" + newId(random);
        caller.send(new OpenAccount(customer, "customer", CONTENDED, PRICE, 0), _ -> caller.whenApplied(
                new PlaceHold(newId(random), customer, people.smallMerchant(random), PRICE, CONTENDED, 1),
                hold -> caller.later(1000 - POLL_MILLIS, () -> tryToPay(customer, hold, 8))));
    }

    private void tryToPay(String customer, String hold, int triesLeft) {
        caller.send(new ReadHold(hold), _ -> caller.send(
                new Pay(newId(random), customer, people.smallMerchant(random), PRICE, 0, CONTENDED, null), reply -> {
                    if (reply.succeeded() || triesLeft == 0) return;
                    caller.later(POLL_MILLIS, () -> tryToPay(customer, hold, triesLeft - 1));
                }));
    }

    private Notify notice(String payment, Fact fact) {
        return new Notify(newId(random), payment, null, fact);
    }

    private void whenPaid(Consumer<String> then) {
        caller.whenApplied(payment(people.smallMerchant(random)), then);
    }

    private Pay payment(String merchant) {
        return new Pay(newId(random), people.shopper(random), merchant, PRICE, random.nextLong(100), CONTENDED, null);
    }

    private void soon(Operation operation) {
        caller.soon(random, () -> caller.send(operation));
    }
}
