package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.load.Population.CONTENDED;
import static org.payledger.tools.chaos.load.Population.newId;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.Keyed;
import org.payledger.tools.chaos.history.Operation.MultiLeg;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Views.Created;
import org.payledger.tools.chaos.history.Views.Entry;

/**
 * A new merchant is paid on many shards, and pays most of it out. Then its payments fail, each notice coming twice, while it
 * tries to spend the rest many times over. The failures make it borrow, and no payout may spend the loan.
 */
final class PayoutRace {
    private static final String FUNDING = "funding:" + CONTENDED;
    private static final int PAYMENTS = 12;
    private static final long PRICE = 500;
    private static final long KEPT = 500;
    private static final int PAYOUTS = 40;
    private static final long PAYOUT = 100;

    private final Caller caller;
    private final Population people;
    private final RandomGenerator random;
    private final String merchant;
    private final List<String> payments = new ArrayList<>();

    PayoutRace(Caller caller, Population people, RandomGenerator random) {
        this.caller = caller;
        this.people = people;
        this.random = random;
        merchant = "racer-" + newId(random);
    }

    void start() {
        caller.send(new OpenAccount(merchant, "merchant", CONTENDED, 0, 0), _ -> {
            for (int i = 0; i < PAYMENTS; i++) {
                caller.send(new Pay(newId(random), people.shopper(random), merchant, PRICE, 0, CONTENDED, null),
                        reply -> {
                            if (reply.succeeded()) paid(reply.as(Created.class).id());
                        });
            }
        });
    }

    private void paid(String payment) {
        payments.add(payment);
        if (payments.size() < PAYMENTS) return;
        caller.send(new Transfer(newId(random), merchant, FUNDING, PAYMENTS * PRICE - KEPT, CONTENDED), _ -> race());
    }

    private void race() {
        int spreadMillis = 1 + random.nextInt(20);
        List<String> failing = payments.subList(2, PAYMENTS);
        for (int i = 0; i < PAYOUTS; i++)
            caller.later(random.nextInt(spreadMillis), () -> caller.send(payout()));
        for (String payment : failing) {
            var notice = new Notify(newId(random), payment, null, Fact.FAILED);
            for (int copy = 0; copy < 2; copy++)
                caller.later(random.nextInt(spreadMillis), () -> caller.send(notice));
        }
    }

    /** Most name another payer first, and so can run away from the merchant's home. So can a refund. */
    private Keyed payout() {
        String key = newId(random);
        return switch (random.nextInt(10)) {
            case 0 -> new Transfer(key, merchant, FUNDING, PAYOUT, CONTENDED);
            case 1 -> new Refund(key, payments.get(random.nextInt(2)), key, PAYOUT);
            default -> new MultiLeg(key, List.of(new Entry(people.shopper(random), -PAYOUT - 1, CONTENDED),
                    new Entry(merchant, -PAYOUT, CONTENDED), new Entry(FUNDING, 2 * PAYOUT + 1, CONTENDED)));
        };
    }
}
