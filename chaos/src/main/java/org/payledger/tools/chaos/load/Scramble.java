package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.load.Population.CONTENDED;
import static org.payledger.tools.chaos.load.Population.newId;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.MultiLeg;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Views.Entry;

/**
 * For a moment, everything happens to one new merchant at once: it is paid on many shards, spends all that it seems to have
 * at home and away from it, loses payments, and is read throughout. So its rights are always on the move.
 */
final class Scramble {
    private static final String FUNDING = "funding:" + CONTENDED;
    private static final long PRICE = 100;

    private final Caller caller;
    private final Population people;
    private final RandomGenerator random;
    private final String merchant;
    private final List<String> payments = new ArrayList<>();

    Scramble(Caller caller, Population people, RandomGenerator random) {
        this.caller = caller;
        this.people = people;
        this.random = random;
        merchant = "scrambler-" + newId(random);
    }

    void start() {
        int spreadMillis = 10 << random.nextInt(6);
        caller.send(new OpenAccount(merchant, "merchant", CONTENDED, 0, 0), _ -> {
            for (int left = random.nextInt(20, 60); left > 0; left--)
                caller.later(random.nextInt(spreadMillis), this::step);
        });
    }

    private void step() {
        switch (random.nextInt(10)) {
            case 0, 1, 2 -> {
                caller.whenApplied(new Pay(newId(random), people.shopper(random), merchant, PRICE, 0, CONTENDED, null),
                        payments::add);
                if (random.nextBoolean()) spend();
            }
            case 3, 4 -> spend();
            case 5 -> {
                if (payments.isEmpty()) return;
                caller.send(
                        new Notify(newId(random), payments.get(random.nextInt(payments.size())), null, Fact.FAILED));
            }
            default -> caller.send(new ReadAccount(merchant, null));
        }
    }

    private void spend() {
        long amount = PRICE * random.nextInt(1, 3);
        caller.send(random.nextBoolean()
                ? new Transfer(newId(random), merchant, FUNDING, amount, CONTENDED)
                : new MultiLeg(newId(random), List.of(new Entry(people.shopper(random), -amount - 1, CONTENDED),
                        new Entry(merchant, -amount, CONTENDED), new Entry(FUNDING, 2 * amount + 1, CONTENDED))));
    }
}
