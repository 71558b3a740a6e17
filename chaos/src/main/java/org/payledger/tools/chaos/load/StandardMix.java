package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.load.Population.PLAIN;
import static org.payledger.tools.chaos.load.Population.newId;

import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.ReadPayment;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Views.Created;

/** Everyday traffic, in the benchmark's proportions. Reads follow the payment that they must reflect. */
public record StandardMix(Caller caller, Population people, RandomGenerator random) {
    public void nextPayment() {
        Pay pay = people.payment(random);
        caller.send(pay, reply -> {
            if (reply.succeeded()) followUp(pay, reply.as(Created.class).id());
        });
    }

    private void followUp(Pay pay, String id) {
        caller.send(new Notify(newId(random), id, null, Fact.SUCCEEDED), _ -> {
            if (chance(0.2)) caller.send(new ReadPayment(id));
        });
        if (chance(0.05))
            caller.send(new Notify(newId(random), id, null,
                    Fact.ofRefund("succeeded", "re", 1 + random.nextLong(pay.amount()))));
        if (chance(0.005))
            caller.send(new Notify(newId(random), id, null, Fact.ofDispute("opened", "dp", pay.amount())));
        if (chance(0.02)) caller.send(pay);
        if (chance(0.4)) caller.send(new ReadAccount(pay.customer(), null));
        if (chance(0.1)) caller.send(new ReadAccount(pay.merchant(), null));
        if (chance(0.001)) caller.send(new ReadAccount("fees:" + PLAIN, null));
        if (chance(0.002)) caller.send(new Transfer(newId(random), "funding:" + PLAIN, pay.customer(), 10_000, PLAIN));
        if (chance(0.002))
            caller.send(new Transfer(newId(random), pay.merchant(), "funding:" + PLAIN, pay.amount(), PLAIN));
    }

    private boolean chance(double share) {
        return random.nextDouble() < share;
    }
}
