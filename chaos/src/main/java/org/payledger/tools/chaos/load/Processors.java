package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.load.Population.CONTENDED;
import static org.payledger.tools.chaos.load.Population.newId;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.Channel;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadPayment;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views.Created;
import org.payledger.tools.chaos.history.Views.Payment;

/** Payments whose facts come by the other ways: as Stripe's events, or only in a list. Call it on its caller's loop. */
public final class Processors {
    private static final Reply NEVER_PUSHED = Reply.none("listed, and never pushed");

    private final Caller caller;
    private final Population people;
    private final Recorder recorder;
    private final RandomGenerator random;
    private final @Nullable EventList list;
    private final Set<String> unhealed = ConcurrentHashMap.newKeySet();

    /** @param list null if the cluster reads none of ours */
    public Processors(Caller caller, Population people, Recorder recorder, RandomGenerator random,
            @Nullable EventList list) {
        this.caller = caller;
        this.people = people;
        this.recorder = recorder;
        this.random = random;
        this.list = list;
    }

    public void next() {
        whenPaid(this::throughStripe);
        if (list != null) whenPaid((pay, id) -> onlyListed(list, pay, id));
    }

    /** A refund or dispute of one payment's charge is labelled with another, and races the charge's event. It needs the real adapter. */
    void mislabel() {
        whenPaid((pay, id) -> whenPaid((_, other) -> {
            var stripe = chargeOf(pay, id);
            Fact fact = random.nextBoolean()
                    ? Fact.ofRefund("succeeded", "re_" + id, 5)
                    : Fact.ofDispute("opened", "dp_" + id, 5);
            for (Notify event : List.of(new Notify(newId(random), id, null, Fact.SUCCEEDED, stripe),
                    new Notify(newId(random), id, null, fact, new Channel.Astray(stripe, other)))) {
                caller.soon(random, () -> caller.send(event));
            }
        }));
    }

    private static Channel.Stripe chargeOf(Pay pay, String id) {
        return new Channel.Stripe("ch_" + id, 0, pay.amount(), pay.amount(), 0, pay.currency());
    }

    /** Looks again at each payment whose listed fact it has not seen yet. */
    void lookForHealing() {
        for (String id : unhealed) {
            caller.send(new ReadPayment(id), reply -> {
                if (reply.succeeded() && !reply.as(Payment.class).status().equals("pending")) unhealed.remove(id);
            });
        }
    }

    /** Any thread may ask. */
    boolean allHealed() {
        return unhealed.isEmpty();
    }

    /** Once the charge is known, the events of its refunds and its dispute race each other, and repeat, on any nodes. */
    private void throughStripe(Pay pay, String id) {
        var stripe = chargeOf(pay, id);
        long part = pay.amount() / 3;
        List<Fact> later = List.of(Fact.SUCCEEDED, Fact.ofRefund("succeeded", "re_1" + id, part),
                Fact.ofRefund("succeeded", "re_2" + id, part), Fact.ofRefund("failed", "re_2" + id, part),
                Fact.ofDispute("opened", "dp_" + id, part),
                Fact.ofDispute(random.nextBoolean() ? "lost" : "won", "dp_" + id, part));
        caller.send(new Notify(newId(random), id, null, Fact.SUCCEEDED, stripe), _ -> {
            for (int left = random.nextInt(8); left > 0; left--) {
                var event = new Notify(newId(random), id, null, later.get(random.nextInt(later.size())), stripe);
                caller.later(random.nextInt(20), () -> caller.send(event, _ -> caller.send(new ReadPayment(id))));
            }
        });
    }

    private void onlyListed(EventList events, Pay pay, String id) {
        Fact fact = List.of(Fact.SUCCEEDED, Fact.FAILED, Fact.ofRefund("succeeded", "re", pay.amount() / 2))
                .get(random.nextInt(3));
        var event = new Notify(newId(random), id, null, fact, new Channel.Listed());
        long now = recorder.now();
        recorder.exchanges().add(new Exchange(event, -1, now, now, now, NEVER_PUSHED));
        if (random.nextInt(10) == 0) events.addUnreadable(random.nextInt(1000));
        events.add(event, random.nextBoolean());
        unhealed.add(id);
    }

    private void whenPaid(BiConsumer<Pay, String> then) {
        long amount = random.nextLong(10, 1000);
        var pay = new Pay(newId(random), people.shopper(random), people.smallMerchant(random), amount, amount / 10,
                CONTENDED, null);
        caller.send(pay, reply -> {
            if (reply.succeeded()) then.accept(pay, reply.as(Created.class).id());
        });
    }
}
