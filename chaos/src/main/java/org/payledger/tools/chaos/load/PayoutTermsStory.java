package org.payledger.tools.chaos.load;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.payledger.tools.chaos.load.Population.CONTENDED;
import static org.payledger.tools.chaos.load.Population.newId;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.Funds;
import org.payledger.tools.chaos.history.Operation.MultiLeg;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.ReadPayable;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Reverse;
import org.payledger.tools.chaos.history.Operation.SetTerms;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.Created;
import org.payledger.tools.chaos.history.Views.Entry;

/**
 * A new merchant gets payout terms, which change in each of a few rounds. In a round its sales, their facts and every kind of
 * debit race each other. Then it takes all that is payable, while sales go on. It needs cluster version 8.
 */
public final class PayoutTermsStory {
    /** Earlier seeds do not tell it, so that they stay what they were. */
    public static final long FIRST_SEED = 130_000_000_000L;

    private static final String FUNDING = "funding:" + CONTENDED;

    private final Caller caller;
    private final Population people;
    private final RandomGenerator random;
    private final Races races;
    private final String merchant;
    private final List<Pay> sales = new ArrayList<>();
    private final List<String> ids = new ArrayList<>();
    private boolean wasBlocked;

    private PayoutTermsStory(Caller caller, Population people, RandomGenerator random) {
        this.caller = caller;
        this.people = people;
        this.random = random;
        races = new Races(caller, people, random);
        merchant = "termed-" + newId(random);
    }

    public static Races.Story of(int weight, Caller caller, Population people, RandomGenerator random) {
        return new Races.Story(weight, () -> new PayoutTermsStory(caller, people, random).start());
    }

    private void start() {
        caller.whenApplied(new OpenAccount(merchant, "merchant", CONTENDED, random.nextInt(3) * 300L,
                random.nextInt(4) == 0 ? 200 : 0),
                _ -> together(4, this::sell).thenRun(() -> round(random.nextInt(1, 4))));
    }

    private void round(int left) {
        int delay = random.nextInt(3);
        int bps = random.nextInt(4) == 0 ? 0 : random.nextInt(10_001);
        var terms = new Views.PayoutTerms(random.nextBoolean() ? 0 : delay, bps,
                delay + random.nextInt(1, random.nextBoolean() ? 5 : 178));
        caller.whenApplied(new SetTerms(races.key(merchant), merchant, terms), _ -> {
            if (left == 0) return;
            if (random.nextInt(8) == 0) races.soon(this::blockBriefly);
            together(14, this::anything).thenCompose(_ -> caller.ask(new ReadPayable(merchant))).thenCompose(read -> {
                long payable = read.succeeded() ? read.as(Views.Payable.class).payable() : 0;
                return caller.ask(payOut(payable + 1, Funds.REFUSE));
            }).thenCompose(_ -> CompletableFuture.allOf(together(3, this::sell),
                    caller.ask(payOut(random.nextBoolean() ? 1_000_000 : races.amount(), Funds.UP_TO_ALONE))))
                    .thenRun(() -> caller.later(random.nextInt(500), () -> round(left - 1)));
        });
    }

    private void blockBriefly() {
        if (wasBlocked) return;
        wasBlocked = true;
        caller.send(new Operation.SetStatus(newId(random), merchant, true),
                _ -> caller.send(new Operation.SetStatus(newId(random), merchant, false)));
    }

    /** Begins some steps at about the same time, and completes when all have ended. */
    private CompletableFuture<?> together(int most, Supplier<CompletableFuture<?>> step) {
        return CompletableFuture.allOf(IntStream.rangeClosed(0, random.nextInt(most)).mapToObj(_ -> {
            var begun = new CompletableFuture<Boolean>();
            races.soon(() -> begun.complete(true));
            return begun.thenCompose(_ -> step.get());
        }).toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<?> anything() {
        long amount = 1 + races.amount() / 4;
        return switch (random.nextInt(16)) {
            case 0, 1 -> sell();
            case 2, 14 -> sellLate();
            case 3 -> capture();
            case 4, 5, 6 -> ids.isEmpty() ? sell() : deduct(random.nextInt(ids.size()));
            case 7 -> caller.ask(payOut(amount, Funds.REFUSE));
            case 8 -> caller.ask(payOut(4 * amount, Funds.UP_TO));
            // Its first payer's home is where it runs.
            case 9, 10, 11 -> caller.ask(new MultiLeg(newId(random),
                    List.of(new Entry(people.shopper(random), -amount - 1, CONTENDED),
                            new Entry(merchant, -amount, CONTENDED), new Entry(FUNDING, 2 * amount + 1, CONTENDED))));
            case 12 -> ifMade(new Transfer(newId(random), people.shopper(random), merchant, amount, CONTENDED),
                    id -> caller
                            .ask(random.nextBoolean() ? new Reverse(newId(random), id) : new ReadPayable(merchant)));
            case 13 ->
                caller.ask(new Transfer(newId(random), merchant, "fees:" + CONTENDED, amount, CONTENDED, Funds.OWE));
            default -> caller.ask(new ReadPayable(merchant));
        };
    }

    private Pay sale() {
        long amount = races.amount();
        long fee = random.nextLong(amount / 4 + 1);
        boolean byCard = random.nextBoolean();
        String customer = byCard ? "" : people.shopper(random);
        String processor = byCard ? Cards.PROCESSOR : null;
        var flags = new Views.Flags(random.nextBoolean(), !byCard && random.nextBoolean());
        return random.nextInt(4) == 0
                ? new Pay(newId(random), customer, "", amount + 70, fee + 7, CONTENDED, null, processor,
                        List.of(new Views.Split(people.smallMerchant(random), 70, 7),
                                new Views.Split(merchant, amount, fee)),
                        flags)
                : new Pay(newId(random), customer, merchant, amount, fee, CONTENDED, null, processor, List.of(), flags);
    }

    private CompletableFuture<?> sell() {
        return sell(sale());
    }

    /** Facts wait for the payment, and may take more than it brings. */
    private CompletableFuture<?> sellLate() {
        Pay sale = sale();
        return together(3, () -> caller.ask(new Notify(newId(random), null, sale.key(), random.nextBoolean()
                ? Fact.ofRefund("succeeded", "whole", sale.amount())
                : races.fact(sale.amount())))).thenCompose(_ -> sell(sale));
    }

    private CompletableFuture<?> sell(Pay sale) {
        return ifMade(sale, id -> {
            sales.add(sale);
            ids.add(id);
            return caller.ask(sale.processor() != null && random.nextInt(4) != 0
                    ? new Notify(newId(random), id, null, Fact.SUCCEEDED)
                    : new Operation.ReadPayment(id));
        });
    }

    private CompletableFuture<?> capture() {
        return ifMade(new PlaceHold(newId(random), people.shopper(random), merchant, 900, CONTENDED, 86_400),
                hold -> caller.ask(new Capture(newId(random), hold, random.nextLong(100, 901), 9, List.of(),
                        new Views.Flags(random.nextBoolean(), random.nextBoolean()))));
    }

    private CompletableFuture<?> deduct(int sale) {
        long amount = sales.get(sale).amount();
        String key = newId(random);
        return caller.ask(random.nextInt(3) == 0
                ? new Refund(key, ids.get(sale), key, 1 + random.nextLong(1 + amount / 2))
                : new Notify(key, ids.get(sale), null, random.nextInt(4) == 0 ? Fact.SUCCEEDED : races.fact(amount)));
    }

    private Transfer payOut(long amount, Funds funds) {
        return new Transfer(races.key(merchant), merchant, FUNDING, amount, CONTENDED, funds);
    }

    private CompletableFuture<?> ifMade(Operation write, Function<String, CompletableFuture<Reply>> then) {
        return caller.ask(write)
                .thenCompose(
                        reply -> reply.succeeded() ? then.apply(reply.as(Created.class).id()) : completedFuture(reply));
    }
}
