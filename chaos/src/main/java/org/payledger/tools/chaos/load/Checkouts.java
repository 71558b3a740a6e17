package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.load.Population.CONTENDED;
import static org.payledger.tools.chaos.load.Population.newId;

import java.util.List;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Operation.AtCheckout;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.Funds;
import org.payledger.tools.chaos.history.Operation.MultiLeg;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Reverse;
import org.payledger.tools.chaos.history.Operation.SetStatus;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Operation.VoidHold;
import org.payledger.tools.chaos.history.Operation.Write;
import org.payledger.tools.chaos.history.Views.Entry;

/**
 * Stories of a checkout, whose API key has the role {@code payments}. Both callers share one loop.
 *
 * @param holder a caller with no key of its own
 */
record Checkouts(Caller admin, Caller holder, String secret, Population people, RandomGenerator random) {
    private static final String FUNDING = "funding:" + CONTENDED;
    private static final long PRICE = 500;

    void next() {
        List.<Runnable>of(this::sale, this::authorisation, this::signUp, this::overreach, this::replay)
                .get(random.nextInt(5)).run();
    }

    /** The refund that may owe is forbidden, and leaves its key free. */
    private void sale() {
        var pay = new Pay(newId(random), "", people.smallMerchant(random), PRICE, 0, CONTENDED, null, Cards.PROCESSOR,
                List.of());
        String key = newId(random);
        holder.whenApplied(own(pay), id -> holder.send(own(new Refund(key, id, "owing", 100, Funds.OWE, null)),
                _ -> holder.send(own(new Refund(key, id, "plain", 100)))));
    }

    private void authorisation() {
        var hold = new PlaceHold(newId(random), people.shopper(random), people.smallMerchant(random), PRICE, CONTENDED,
                86_400);
        holder.whenApplied(own(hold), id -> holder.send(
                own(random.nextBoolean()
                        ? new Capture(newId(random), id, PRICE, 0)
                        : new VoidHold(newId(random), id))));
    }

    /** The forbidden account leaves its id free. */
    private void signUp() {
        String id = "guest-" + newId(random);
        var forbidden = switch (random.nextInt(3)) {
            case 0 -> new OpenAccount(id, "customer", CONTENDED, PRICE, 0);
            case 1 -> new OpenAccount(id, "customer", CONTENDED, 0, PRICE);
            default -> new OpenAccount(id, "merchant", CONTENDED, 0, 0);
        };
        holder.send(own(forbidden), _ -> holder.send(own(new OpenAccount(id, "customer", CONTENDED, 0, 0))));
    }

    private void overreach() {
        String key = newId(random);
        String shopper = people.shopper(random);
        Write forbidden = switch (random.nextInt(3)) {
            case 0 -> new Transfer(key, FUNDING, shopper, PRICE, CONTENDED);
            case 1 ->
                new MultiLeg(key, List.of(new Entry(FUNDING, -PRICE, CONTENDED), new Entry(shopper, PRICE, CONTENDED)));
            default -> new SetStatus(key, shopper, true);
        };
        holder.send(own(forbidden),
                _ -> holder.send(own(new Pay(key, shopper, people.smallMerchant(random), PRICE, 0, CONTENDED, null))));
    }

    /** It may neither repeat nor reverse what an admin has done. */
    private void replay() {
        var topUp = new Transfer(newId(random), FUNDING, people.shopper(random), PRICE, CONTENDED);
        admin.whenApplied(topUp, id -> holder.send(own(random.nextBoolean() ? topUp : new Reverse(newId(random), id))));
    }

    private AtCheckout own(Write write) {
        return new AtCheckout(secret, write, random.nextBoolean());
    }
}
