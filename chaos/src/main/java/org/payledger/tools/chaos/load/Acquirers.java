package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.load.Population.CONTENDED;
import static org.payledger.tools.chaos.load.Population.newId;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.Channel;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.ReadPayment;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Views;

/**
 * Stories of charges in the ledger's own notices, and of Stripe's disputes that turn. They need cluster version 6.
 *
 * @param window how long the ledger lets a notice wait for its payment
 * @param seed the run's
 */
public record Acquirers(Caller caller, Population people, RandomGenerator random, Duration window, long seed) {
    /** Only the seeds from this one on have money that moves again for a dispute, so that earlier ones stay what they were. */
    public static final long FIRST_SEED_WITH_APPEALS = 20_000_000_000L;
    /** The same for charges that name a card's hold. */
    public static final long FIRST_SEED_WITH_HELD_CHARGES = 70_000_000_000L;

    /** The same for carts whose refunds are labelled. */
    public static final long FIRST_SEED_WITH_LABELLED_CARTS = 90_000_000_000L;

    private static final long PRICE = 1000;
    private static final int LONGEST_WAIT_MILLIS = 3000;

    private record Event(Fact fact, Channel channel) {}

    public List<Races.Story> stories() {
        return List.of(new Races.Story(16, this::ownCharges), new Races.Story(8, this::earlyCharges),
                new Races.Story(4, this::successBesideItsCharge), new Races.Story(8, this::turningDispute));
    }

    void next() {
        Races.Story.tellOneOf(stories(), random);
    }

    /** The charges may be those of a cart, which are reported for two payments. */
    private void ownCharges() {
        if (seed >= FIRST_SEED_WITH_LABELLED_CARTS && random.nextBoolean()) {
            labelledCart();
            return;
        }
        List<Event> events = charges();
        for (int payments = random.nextInt(4) == 0 ? 2 : 1; payments > 0; payments--) {
            caller.whenApplied(sale(random.nextBoolean()), id -> {
                events.forEach(event -> report(id, event));
                for (int left = random.nextInt(3); left > 0; left--)
                    caller.soon(random, () -> caller.send(new Refund(newId(random), id, null, refundAmount())));
            });
        }
    }

    /** They name the key. If its payment is so late that they may have been given up, they come again by its id. */
    private void earlyCharges() {
        if (seed >= FIRST_SEED_WITH_HELD_CHARGES && random.nextBoolean()) {
            heldCharges();
            return;
        }
        Pay sale = sale(random.nextBoolean());
        List<Event> events = charges();
        events.forEach(event -> caller.soon(random,
                () -> caller.send(new Notify(newId(random), null, sale.key(), event.fact, event.channel))));
        var late = new AtomicBoolean();
        caller.later(Math.min(LONGEST_WAIT_MILLIS, window.toMillis()), () -> late.set(true));
        caller.soon(random, () -> caller.whenApplied(sale, id -> {
            if (late.get()) events.forEach(event -> report(id, event));
        }));
    }

    /** They name a card's hold, and race its capture. */
    private void heldCharges() {
        var hold = new PlaceHold(newId(random), "", people.smallMerchant(random), PRICE, CONTENDED, 86_400,
                Cards.PROCESSOR);
        caller.whenApplied(hold, id -> {
            charges().forEach(event -> caller.soon(random,
                    () -> caller.send(new Notify(newId(random), id, null, event.fact, event.channel))));
            caller.soon(random, () -> caller.whenApplied(new Capture(newId(random), id, PRICE, random.nextLong(100)),
                    paid -> caller.later(LONGEST_WAIT_MILLIS, () -> caller.send(new ReadPayment(paid)))));
        });
    }

    /** Each seller's refund races its labelled notice, which gives no captured total, a partial capture and a payout. */
    private void labelledCart() {
        List<String> sellers = Stream.generate(() -> people.smallMerchant(random)).limit(2).distinct().toList();
        List<Views.Split> splits = sellers.stream().map(seller -> new Views.Split(seller, PRICE / sellers.size(), 10))
                .toList();
        caller.whenApplied(
                new Pay(newId(random), "", "", PRICE, 10L * splits.size(), CONTENDED, null, Cards.PROCESSOR, splits),
                id -> {
                    BiFunction<Long, String, Channel> charge = (captured, label) -> new Channel.Stripe("ch_" + id,
                            Cards.CHARGED_AT,
                            PRICE, captured, 0, CONTENDED, label);
                    if (random.nextInt(4) > 0)
                        report(id, new Event(Fact.SUCCEEDED, charge.apply(PRICE / 4 * random.nextInt(2, 5), "")));
                    for (int number = 0; number < sellers.size(); number++) {
                        var request = new Refund(newId(random), id, "own" + number, 70L + number, Operation.Funds.OWE,
                                sellers.get(number));
                        caller.soon(random, () -> caller.send(request));
                        for (String outcome : List.of("succeeded", "failed").subList(0, random.nextInt(4) == 0 ? 2 : 1))
                            report(id, new Event(Fact.ofRefund(outcome, "re_" + number + id, request.amount()),
                                    charge.apply(0L, "own" + number)));
                    }
                    caller.soon(random, () -> caller.send(new Operation.Transfer(newId(random), sellers.getFirst(),
                            "funding:" + CONTENDED, PRICE, CONTENDED, Operation.Funds.UP_TO)));
                });
    }

    /** A success with no charge speaks of the whole amount, but a card's charge overrules it. */
    private void successBesideItsCharge() {
        caller.whenApplied(sale(true), id -> {
            report(id, new Event(Fact.SUCCEEDED, new Channel.Webhook()));
            report(id, new Event(Fact.SUCCEEDED, collected("psp_" + id, 0)));
            if (random.nextBoolean()) report(id, new Event(Fact.FAILED, new Channel.OwnCharge("psp_" + id, 0, 0)));
        });
    }

    private void turningDispute() {
        caller.whenApplied(sale(true), id -> {
            var charge = new Channel.Stripe("ch_" + id, Cards.CHARGED_AT, PRICE, PRICE, 0, CONTENDED);
            caller.send(new Notify(newId(random), id, null, Fact.SUCCEEDED, charge),
                    _ -> (seed >= FIRST_SEED_WITH_APPEALS && random.nextBoolean() ? appeals(charge) : turns(charge))
                            .forEach(event -> report(id, event)));
        });
    }

    /** Its amount may change until its money is withdrawn. */
    private List<Event> turns(Channel.Stripe charge) {
        List<Event> turns = new ArrayList<>();
        List<Long> moves = new ArrayList<>();
        long amount = 0;
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            amount = 100L * random.nextInt(1, 5);
            turns.add(turn(charge, turns.size(), "opened", amount, moves, false));
        }
        for (String state : List.of("opened", "lost", "won").subList(0, random.nextInt(4))) {
            if (!state.equals("lost")) moves.add(state.equals("won") ? amount : -amount);
            turns.add(turn(charge, turns.size(), state, amount, moves, false));
        }
        return turns;
    }

    /** Whatever its state, its money may be withdrawn, lowered, raised and returned. Its events may share a second. */
    private List<Event> appeals(Channel.Stripe charge) {
        List<Event> turns = new ArrayList<>();
        List<Long> moves = new ArrayList<>();
        boolean converted = random.nextBoolean();
        int pace = random.nextInt(2);
        long out = 0;
        for (int left = random.nextInt(2, 7); left > 0; left--) {
            boolean wins = out > 0 && random.nextBoolean();
            long next = wins ? 0 : 100L * random.nextInt(1, 5);
            if (next != out) moves.add(out - next);
            String state = wins ? "won" : random.nextInt(3) == 0 ? "lost" : "opened";
            turns.add(turn(charge, pace * turns.size(), state, wins ? out : next, moves, converted));
            out = next;
        }
        return turns;
    }

    private static Event turn(Channel.Stripe charge, int number, String state, long amount, List<Long> moves,
            boolean converted) {
        return new Event(Fact.ofDispute(state, "dp_" + charge.charge(), amount),
                new Channel.DisputeTurn(charge, charge.created() + number, List.copyOf(moves), converted));
    }

    private List<Event> charges() {
        List<Event> events = new ArrayList<>();
        for (int charges = random.nextInt(1, 4); charges > 0; charges--) {
            String charge = "psp_" + newId(random);
            int fate = random.nextInt(8);
            if (fate <= 1) events.add(new Event(Fact.FAILED, new Channel.OwnCharge(charge, 0, 0)));
            // A refund or a dispute may be all that tells of the capture.
            for (int left = fate == 0 || fate == 7 ? 0 : random.nextInt(1, 3); left > 0; left--)
                events.add(new Event(Fact.SUCCEEDED, collected(charge, 0)));
            if (fate > 0) addRefunds(events, charge);
            if (fate > 4) addDispute(events, charge);
        }
        return events;
    }

    private void addRefunds(List<Event> events, String charge) {
        for (int number = random.nextInt(3); number > 0; number--) {
            long amount = refundAmount();
            for (String outcome : List.of("succeeded", "failed").subList(0, random.nextInt(4) == 0 ? 2 : 1))
                events.add(new Event(Fact.ofRefund(outcome, "re_" + number + charge, amount), collected(charge, 0)));
        }
    }

    private void addDispute(List<Event> events, String charge) {
        for (String outcome : List.of("opened", random.nextBoolean() ? "lost" : "won").subList(0, random.nextInt(1, 3)))
            events.add(new Event(Fact.ofDispute(outcome, "dp_" + charge, 400),
                    collected(charge, 100L * random.nextInt(4))));
    }

    private Channel collected(String charge, long reinstated) {
        return new Channel.OwnCharge(charge, PRICE / 4 * random.nextInt(1, 5), reinstated);
    }

    private long refundAmount() {
        return random.nextBoolean() ? 70 : 250;
    }

    private void report(String payment, Event event) {
        caller.soon(random, () -> caller.send(new Notify(newId(random), payment, null, event.fact, event.channel),
                _ -> caller.send(new ReadPayment(payment))));
    }

    private Pay sale(boolean byCard) {
        return new Pay(newId(random), byCard ? "" : people.shopper(random), people.smallMerchant(random), PRICE,
                random.nextLong(100), CONTENDED, null, byCard ? Cards.PROCESSOR : null, List.of());
    }
}
