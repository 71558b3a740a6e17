package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.load.Population.CONTENDED;
import static org.payledger.tools.chaos.load.Population.PLAIN;
import static org.payledger.tools.chaos.load.Population.newId;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.Keyed;
import org.payledger.tools.chaos.history.Operation.MultiLeg;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.ReadHold;
import org.payledger.tools.chaos.history.Operation.ReadKey;
import org.payledger.tools.chaos.history.Operation.ReadPayment;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Reverse;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Operation.VoidHold;
import org.payledger.tools.chaos.history.Views.Account;
import org.payledger.tools.chaos.history.Views.Entry;

/** Short stories in which requests race each other on a few nearly empty accounts. */
public record Races(Caller caller, Population people, RandomGenerator random) {
    private static final String FUNDING = "funding:" + CONTENDED;

    /** A story, and how often it is told beside the others. */
    public record Story(int weight, Runnable tell) {
        public static void tellOneOf(List<Story> stories, RandomGenerator random) {
            int left = random.nextInt(stories.stream().mapToInt(Story::weight).sum());
            for (Story story : stories) {
                left -= story.weight;
                if (left >= 0) continue;
                story.tell.run();
                return;
            }
        }
    }

    public List<Story> stories() {
        return List.of(new Story(16, this::eventfulPayment), new Story(8, this::earlyFacts), new Story(8, this::topUp),
                new Story(8, this::racingPayouts), new Story(8, this::reversedTransfer), new Story(8, this::multiLeg),
                new Story(8, this::racingRefunds), new Story(8, this::hold), new Story(8, this::reusedKey),
                new Story(8, this::newAccount), new Story(8, this::batch), new Story(8, this::wrongAccounts),
                new Story(16, this::read), new Story(8, this::unnamedRefunds),
                new Story(8, this::refundOfFailingPayment),
                new Story(8, this::burst), new Story(6, this::longHold), new Story(1, this::manyFacts),
                new Story(1, () -> new PayoutRace(caller, people, random).start()));
    }

    void next() {
        Story.tellOneOf(stories(), random);
    }

    /** Facts come in any order, repeat and contradict each other, often after the merchant was paid out. */
    private void eventfulPayment() {
        Pay pay = payment();
        whenApplied(pay, id -> {
            caller.send(new ReadAccount(pay.merchant(), null));
            times(1, 5, () -> soon(() -> caller.send(new Notify(newId(random), id, null, fact(pay.amount())),
                    _ -> caller.send(new ReadPayment(id)))));
        });
    }

    private void earlyFacts() {
        Pay pay = payment();
        times(1, 3, () -> soon(() -> caller.send(new Notify(newId(random), null, pay.key(), fact(pay.amount())),
                _ -> caller.send(new ReadKey(pay.key())))));
        Runnable paying = () -> caller.send(pay, _ -> caller.send(new ReadKey(pay.key())));
        // A long wait lets the facts meet a fault or a move of slots.
        if (random.nextBoolean()) soon(paying);
        else
            caller.later(random.nextInt(3000), paying);
    }

    /** One payment gets more facts than fit in a row or a page, some of them before it is made. */
    private void manyFacts() {
        Pay pay = payment();
        int most = 8 << random.nextInt(5);
        Supplier<Fact> fact = () -> {
            int number = random.nextInt(most);
            return number % 8 == 0
                    ? Fact.ofDispute(random.nextBoolean() ? "opened" : "lost", "dp" + number, 1 + number % 3)
                    : Fact.ofRefund(random.nextInt(4) == 0 ? "failed" : "succeeded", "re" + number, 1 + number % 5);
        };
        times(0, most, () -> soon(() -> caller.send(new Notify(newId(random), null, pay.key(), fact.get()))));
        soon(() -> whenApplied(pay,
                id -> times(0, most, () -> soon(() -> caller.send(new Notify(newId(random), id, null, fact.get()))))));
    }

    private void topUp() {
        String customer = people.smallCustomer(random);
        caller.send(new Transfer(key(customer), FUNDING, customer, random.nextLong(1, 3000), CONTENDED),
                _ -> caller.send(new ReadAccount(customer, null)));
    }

    private void racingPayouts() {
        String account = random.nextInt(8) == 0 ? "fees:" + CONTENDED : people.small(random);
        caller.send(new ReadAccount(account, null), reply -> {
            long available = reply.succeeded() ? reply.as(Account.class).available() : 0;
            times(2, 3, () -> caller.send(new Transfer(key(account), account, FUNDING,
                    Math.max(1, available / random.nextInt(1, 3)), CONTENDED)));
        });
    }

    private void reversedTransfer() {
        String from = people.smallMerchant(random);
        whenApplied(new Transfer(key(from), from, people.smallCustomer(random), amount(), CONTENDED),
                this::perhapsReverse);
    }

    private void multiLeg() {
        String customer = people.smallCustomer(random);
        String merchant = people.smallMerchant(random);
        long first = amount();
        long second = amount();
        List<Entry> legs = switch (random.nextInt(3)) {
            case 0 -> List.of(new Entry(customer, -first - second, CONTENDED), new Entry(merchant, first, CONTENDED),
                    new Entry("fees:" + CONTENDED, second, CONTENDED));
            case 1 -> List.of(new Entry(customer, -first, CONTENDED), new Entry(merchant, -second, CONTENDED),
                    new Entry(people.shopper(random), first + second, CONTENDED));
            default -> List.of(new Entry(customer, -first, CONTENDED), new Entry(FUNDING, first, CONTENDED),
                    new Entry("funding:" + PLAIN, -second, PLAIN), new Entry(people.customer(random), second, PLAIN));
        };
        whenApplied(new MultiLeg(key(customer), legs), this::perhapsReverse);
    }

    private void perhapsReverse(String transaction) {
        times(0, 2, () -> soon(() -> caller.send(new Reverse(newId(random), transaction))));
    }

    private void racingRefunds() {
        Pay pay = payment();
        whenApplied(pay, id -> times(2, 3, () -> soon(() -> {
            String name = "own" + random.nextInt(4);
            var refund = new Refund(newId(random), id, name, 1 + random.nextLong(pay.amount()));
            whenApplied(refund, _ -> {
                Fact notice = Fact.ofRefund(random.nextInt(4) == 0 ? "failed" : "succeeded", name, refund.amount());
                caller.send(new Notify(newId(random), id, null, notice), _ -> caller.send(new ReadPayment(id)));
            });
        })));
    }

    /** The caller's refund is no evidence of success, so the failure must still return everything. */
    private void refundOfFailingPayment() {
        Pay pay = payment();
        whenApplied(pay, id -> {
            soon(() -> caller.send(new Refund(newId(random), id, random.nextBoolean() ? "own" : null,
                    1 + random.nextLong(pay.amount())), _ -> caller.send(new ReadPayment(id))));
            soon(() -> caller.send(new Notify(newId(random), id, null, Fact.FAILED),
                    _ -> caller.send(new ReadPayment(id))));
        });
    }

    /** Refunds without an id, whose notices bear the processor's and race them or their duplicates. Amounts differ. */
    private void unnamedRefunds() {
        Pay pay = payment();
        whenApplied(pay,
                id -> random.longs(random.nextInt(1, 4), 1, 2 + pay.amount() / 2).distinct().forEach(amount -> {
                    Runnable notices = () -> times(1, 2, () -> soon(() -> {
                        Fact fact = Fact.ofRefund(random.nextInt(4) == 0 ? "failed" : "succeeded", "of" + amount,
                                amount);
                        caller.send(new Notify(newId(random), id, null, fact), _ -> caller.send(new ReadPayment(id)));
                    }));
                    boolean racing = random.nextBoolean();
                    if (racing) notices.run();
                    whenApplied(new Refund(newId(random), id, null, amount), _ -> {
                        caller.send(new ReadPayment(id));
                        if (!racing) notices.run();
                    });
                }));
    }

    private void hold() {
        String customer = people.smallCustomer(random);
        var hold = new PlaceHold(key(customer), customer, people.smallMerchant(random), amount(), CONTENDED,
                random.nextInt(1, 3));
        whenApplied(hold, id -> {
            caller.send(new ReadAccount(customer, null));
            long delayMillis = random.nextBoolean() ? 0 : hold.expiresInSeconds() * 1000 - random.nextInt(40);
            caller.later(delayMillis, () -> times(0, 3, () -> {
                long amount = 1 + random.nextLong(hold.amount() + hold.amount() / 8);
                Keyed end = random.nextBoolean()
                        ? new Capture(newId(random), id, amount, amount / 10)
                        : new VoidHold(newId(random), id);
                caller.send(end, _ -> caller.send(new ReadHold(id)));
            }));
        });
    }

    /** It is open through a fault or a move of its account, and no jump of the clocks may end it. */
    private void longHold() {
        String customer = people.shopper(random);
        var hold = new PlaceHold(key(customer), customer, people.smallMerchant(random), amount(), CONTENDED, 86_400);
        whenApplied(hold, id -> caller.later(random.nextInt(8000), () -> caller.send(
                random.nextBoolean()
                        ? new Capture(newId(random), id, hold.amount(), 0)
                        : new VoidHold(newId(random), id),
                _ -> caller.send(new ReadAccount(customer, null)))));
    }

    /** One key with other payers, other metadata or another operation, at once or later. */
    private void reusedKey() {
        Pay pay = payment();
        caller.send(pay);
        times(1, 3, () -> soon(() -> caller.send(switch (random.nextInt(4)) {
            case 0 -> new Transfer(pay.key(), FUNDING, people.smallCustomer(random), pay.amount(), CONTENDED);
            case 1 -> new Pay(pay.key(), pay.customer(), pay.merchant(), pay.amount(), pay.fee(), CONTENDED, "other");
            default ->
                new Pay(pay.key(), people.shopper(random), pay.merchant(), pay.amount(), pay.fee(), CONTENDED, null);
        })));
    }

    /** An account is used while two definitions of it race. */
    private void newAccount() {
        String id = "new-" + newId(random);
        times(1, 2,
                () -> soon(() -> caller.send(new OpenAccount(id, "merchant", CONTENDED, random.nextInt(2) * 100L, 0),
                        _ -> caller.send(new ReadAccount(id, null)))));
        times(1, 3,
                () -> soon(() -> caller.send(
                        new Pay(newId(random), people.shopper(random), id, amount(), 0, CONTENDED, null),
                        _ -> caller.send(new ReadAccount(id, null)))));
    }

    private void batch() {
        Pay repeated = payment();
        caller.sendBatch(
                Stream.concat(Stream.of(repeated, repeated), Stream.generate(this::payment).limit(random.nextInt(3)))
                        .toList(),
                _ -> {});
    }

    /** Rows that share one time, so that a page of a statement often ends among them. */
    private void burst() {
        String customer = people.shopper(random);
        String merchant = people.smallMerchant(random);
        caller.sendBatch(Stream.generate(() -> new Pay("{" + customer + "}" + newId(random), customer, merchant,
                random.nextLong(1, 10), 0, CONTENDED, null)).limit(4).toList(), _ -> {});
    }

    private void wrongAccounts() {
        String merchant = random.nextBoolean() ? people.merchant(random) : people.smallCustomer(random);
        caller.send(new Pay(newId(random), people.shopper(random), merchant, amount(), 0, CONTENDED, null));
    }

    private void read() {
        String account = people.small(random);
        caller.send(new ReadAccount(switch (random.nextInt(10)) {
            case 0 -> "owed:" + account;
            case 1 -> List.of("fees:", "funding:", "disputes:").get(random.nextInt(3)) + CONTENDED;
            default -> account;
        }, null));
    }

    /** Sends the write, sometimes with a duplicate in flight, and passes on its id if it succeeds. */
    void whenApplied(Keyed write, Consumer<String> then) {
        if (random.nextInt(3) == 0) soon(() -> caller.send(write));
        caller.whenApplied(write, then);
    }

    private Pay payment() {
        String customer = random.nextBoolean() ? people.shopper(random) : people.smallCustomer(random);
        long amount = amount();
        return new Pay(key(customer), customer, people.smallMerchant(random), amount,
                random.nextInt(20) == 0 ? amount : random.nextLong(amount / 4 + 1), CONTENDED, null);
    }

    Fact fact(long paymentAmount) {
        int number = random.nextInt(2);
        long amount = random.nextInt(10) == 0
                ? 1 + random.nextLong(2 * paymentAmount)
                : 1 + paymentAmount / (2 + number);
        return switch (random.nextInt(8)) {
            case 0 -> Fact.SUCCEEDED;
            case 1 -> Fact.FAILED;
            case 2, 3 -> Fact.ofRefund("succeeded", "re" + number, amount);
            case 4 -> Fact.ofRefund("failed", "re" + number, amount);
            default -> Fact.ofDispute(List.of("opened", "lost", "won").get(random.nextInt(3)), "dp" + number, amount);
        };
    }

    /** One key in four is tagged with its account. */
    String key(String account) {
        return (random.nextInt(4) == 0 ? "{" + account + "}" : "") + newId(random);
    }

    long amount() {
        return random.nextLong(1, 1000);
    }

    void times(int least, int most, Runnable step) {
        for (int left = random.nextInt(least, most + 1); left > 0; left--)
            step.run();
    }

    void soon(Runnable step) {
        caller.soon(random, step);
    }
}
