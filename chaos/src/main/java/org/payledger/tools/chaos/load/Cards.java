package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.load.Population.CONTENDED;
import static org.payledger.tools.chaos.load.Population.newId;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.Funds;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.ReadKey;
import org.payledger.tools.chaos.history.Operation.ReadPayment;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Reverse;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Operation.VoidHold;
import org.payledger.tools.chaos.history.Views;

/** Stories of a marketplace, on the same nearly empty merchants as the {@link Races}. They need cluster version 6. */
public final class Cards {
    static final String PROCESSOR = "acme";
    private static final String FUNDING = "funding:" + CONTENDED;
    static final long CHARGED_AT = 1_600_000_000;

    private final Caller caller;
    private final Population people;
    private final RandomGenerator random;
    private final Races races;

    public Cards(Caller caller, Population people, RandomGenerator random) {
        this.caller = caller;
        this.people = people;
        this.random = random;
        races = new Races(caller, people, random);
    }

    public List<Races.Story> stories() {
        return List.of(new Races.Story(24, this::eventfulSale), new Races.Story(8, this::earlyFacts),
                new Races.Story(16, this::refunds), new Races.Story(8, this::authorisation),
                new Races.Story(8, this::partialCapture),
                new Races.Story(12, this::racingPayouts), new Races.Story(4, this::nightlyPayouts),
                new Races.Story(6, this::debts), new Races.Story(6, this::fraud));
    }

    void next() {
        Races.Story.tellOneOf(stories(), random);
    }

    private void eventfulSale() {
        Pay sale = sale();
        races.whenApplied(sale, id -> {
            caller.send(new ReadAccount(people.smallMerchant(random), null));
            races.times(0, 4, () -> notify(id, random.nextBoolean() ? Fact.SUCCEEDED : races.fact(sale.amount())));
        });
    }

    private void earlyFacts() {
        Pay sale = sale();
        races.times(1, 3, () -> races
                .soon(() -> caller.send(new Notify(newId(random), null, sale.key(), races.fact(sale.amount())))));
        caller.later(random.nextInt(random.nextBoolean() ? 10 : 3000),
                () -> caller.send(sale, _ -> caller.send(new ReadKey(sale.key()))));
    }

    /** They race the confirmation and their own notices, and some are of one split. */
    private void refunds() {
        Pay sale = sale();
        races.whenApplied(sale, id -> {
            notify(id, random.nextInt(4) == 0 ? Fact.FAILED : Fact.SUCCEEDED);
            for (int number = random.nextInt(1, 4); number > 0; number--) {
                var refund = new Refund(newId(random), id, "own" + number, 1 + random.nextLong(1 + sale.amount() / 2),
                        random.nextBoolean() ? Funds.OWE : Funds.REFUSE,
                        random.nextBoolean() ? people.smallMerchant(random) : null);
                Fact notice = Fact.ofRefund(random.nextInt(4) == 0 ? "failed" : "succeeded", "own" + number,
                        refund.amount());
                races.soon(() -> races.whenApplied(refund, _ -> caller.send(new ReadPayment(id))));
                if (random.nextBoolean()) notify(id, notice);
            }
        });
    }

    private void authorisation() {
        var hold = new PlaceHold(newId(random), customer(), people.smallMerchant(random), 3000, CONTENDED,
                random.nextBoolean() ? 1 : 86_400, PROCESSOR);
        races.whenApplied(hold, id -> races.times(hold.expiresInSeconds() > 1 ? 1 : 0, 2,
                () -> caller.later(random.nextInt(1500), () -> {
                    Pay cart = sale();
                    if (random.nextInt(4) == 0) {
                        caller.send(new VoidHold(newId(random), id));
                    } else {
                        races.whenApplied(new Capture(newId(random), id, cart.amount(), cart.fee(), cart.splits()),
                                paid -> notify(paid, Fact.SUCCEEDED));
                    }
                })));
    }

    private void partialCapture() {
        Pay sale = sale();
        caller.whenApplied(sale, id -> {
            races.times(1, 3, () -> races.soon(() -> caller.send(new Notify(newId(random), id, null, Fact.SUCCEEDED,
                    new Operation.Channel.Stripe("ch_" + id, CHARGED_AT, sale.amount(),
                            1 + random.nextLong(sale.amount()), 0, CONTENDED)))));
            if (random.nextInt(4) != 0) return;
            races.soon(() -> caller.send(new Notify(newId(random), id, null, Fact.FAILED,
                    new Operation.Channel.Stripe("ch_" + id, CHARGED_AT, sale.amount(), 0, 0, CONTENDED))));
        });
    }

    private void racingPayouts() {
        String account = random.nextInt(8) == 0 ? "fees:" + CONTENDED : people.smallMerchant(random);
        races.times(1, 3, () -> races.soon(() -> caller.send(
                new Transfer(races.key(account), account, FUNDING, random.nextLong(1, 3000), CONTENDED, Funds.UP_TO))));
    }

    /** A merchant whose only debits are its payouts, one after another, while its sales go on. */
    private void nightlyPayouts() {
        String merchant = "seller-" + newId(random);
        caller.whenApplied(new OpenAccount(merchant, "merchant", CONTENDED, 0, 0), _ -> {
            races.times(2, 8, () -> caller.later(random.nextInt(500), () -> caller.whenApplied(
                    new Pay(newId(random), "", merchant, races.amount(), 0, CONTENDED, null, PROCESSOR, List.of()),
                    id -> races.times(0, 2, () -> notify(id, Fact.SUCCEEDED)))));
            payOut(merchant, 3);
        });
    }

    private void payOut(String merchant, int nights) {
        if (nights == 0) return;
        caller.later(random.nextInt(600), () -> caller.send(
                new Transfer(newId(random), merchant, FUNDING, 1_000_000, CONTENDED, Funds.UP_TO_ALONE),
                _ -> payOut(merchant, nights - 1)));
    }

    /** A dispute's fee, or a top-up that the bank has returned. */
    private void debts() {
        String account = people.small(random);
        if (random.nextBoolean()) {
            races.whenApplied(
                    new Transfer(races.key(account), account, "processor:" + PROCESSOR + ":" + CONTENDED,
                            races.amount(), CONTENDED, Funds.OWE),
                    _ -> caller.send(new ReadAccount(account, null)));
        } else {
            races.whenApplied(new Transfer(races.key(account), FUNDING, account, races.amount(), CONTENDED),
                    id -> races.soon(() -> caller.send(new Reverse(newId(random), id, Funds.OWE))));
        }
    }

    /** An account is blocked for a while, amid the debits that it asks for. */
    private void fraud() {
        String account = "suspect-" + newId(random);
        caller.whenApplied(new OpenAccount(account, "customer", CONTENDED, 20_000, 0), _ -> {
            races.times(2, 6, () -> caller.later(random.nextInt(3000), () -> spend(account)));
            caller.later(random.nextInt(1000),
                    () -> caller.send(new Operation.SetStatus(races.key(account), account, true), _ -> {
                        races.times(1, 3, () -> spend(account));
                        caller.later(random.nextInt(2000), () -> caller
                                .send(new Operation.SetStatus(newId(random), account, false), _ -> spend(account)));
                    }));
        });
    }

    private void spend(String account) {
        String merchant = people.smallMerchant(random);
        long amount = races.amount();
        switch (random.nextInt(5)) {
            case 0 -> caller.send(new Pay(races.key(account), account, merchant, amount, 0, CONTENDED, null));
            case 1 -> caller.send(new Transfer(newId(random), account, FUNDING, amount, CONTENDED, Funds.UP_TO));
            case 2 ->
                caller.send(new Transfer(newId(random), account, "fees:" + CONTENDED, amount, CONTENDED, Funds.OWE));
            case 3 -> caller.send(new Operation.MultiLeg(newId(random), List.of(new Views.Entry(account, -1, CONTENDED),
                    new Views.Entry(people.shopper(random), -amount - 1, CONTENDED),
                    new Views.Entry(merchant, amount + 2, CONTENDED))));
            default -> caller.whenApplied(new PlaceHold(newId(random), account, merchant, amount, CONTENDED, 4),
                    hold -> caller.later(random.nextInt(3000),
                            () -> caller.send(new Capture(newId(random), hold, amount, 0))));
        }
    }

    private void notify(String payment, Fact fact) {
        races.soon(() -> caller.send(new Notify(newId(random), payment, null, fact),
                _ -> caller.send(new ReadPayment(payment))));
    }

    /** Most are by card, and half have splits. */
    private Pay sale() {
        List<Views.Split> splits = Stream.generate(() -> people.smallMerchant(random)).limit(3).distinct()
                .map(merchant -> {
                    long amount = races.amount();
                    return new Views.Split(merchant, amount,
                            random.nextInt(20) == 0 ? amount : random.nextLong(amount / 4 + 1));
                }).toList();
        Views.Split first = splits.getFirst();
        if (random.nextBoolean()) {
            return new Pay(newId(random), customer(), first.merchant(), first.amount(), first.fee(), CONTENDED, null,
                    PROCESSOR, List.of());
        }
        boolean byCard = random.nextInt(4) != 0;
        return new Pay(newId(random), byCard ? customer() : people.smallCustomer(random), "",
                splits.stream().mapToLong(Views.Split::amount).sum(), splits.stream().mapToLong(Views.Split::fee).sum(),
                CONTENDED, null,
                byCard ? PROCESSOR : null, splits);
    }

    private String customer() {
        return random.nextBoolean() ? "" : people.smallCustomer(random);
    }
}
