package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;

/**
 * Requests that a loss could make pay twice or never. Each goes once to several nodes as a partition begins, so that a deposed leader
 * may log what the other side then does too, or does with another body.
 */
final class Bait {
    private static final int REQUESTS = 8;

    private final Cluster cluster;
    private final Callers callers;
    private final RandomGenerator random;
    private final List<Operation> laid = new ArrayList<>();

    Bait(Cluster cluster, Callers callers, RandomGenerator random) {
        this.cluster = cluster;
        this.callers = callers;
        this.random = random;
    }

    /** A shard's first payment to an account takes more than one entry, and a deposed leader logs only one. */
    void prepare() {
        for (int customer = 0; customer < cluster.plan.people().customers(); customer++) {
            for (NodeProcess node : cluster.running())
                callers.once(node.id,
                        new Transfer("first-" + customer + "-" + node.id, "c" + customer, "m0", 1, "USD"));
        }
        cluster.scheduler.runFor(Duration.ofMillis(100));
    }

    void lay(List<Integer> doomed, List<Integer> survivors) {
        // A deposed leader logs only the first few, and pays in the entry of the reservation only if the key has its payer's tag.
        boolean aimsAtATail = random.nextBoolean();
        for (int left = REQUESTS; left > 0; left--) {
            String name = "bait-" + random.nextInt(1 << 30);
            String payer = payer();
            String key = aimsAtATail || random.nextInt(3) == 0 ? "{" + payer + "}" + name : name;
            Operation first = !aimsAtATail && random.nextInt(3) == 0
                    ? new OpenAccount(name, "customer", "USD", 500, 0)
                    : new Transfer(key, aimsAtATail || random.nextBoolean() ? payer : "funding:USD", "m0", 7, "USD");
            Operation second = first instanceof Transfer && random.nextInt(4) != 0
                    ? new Transfer(key, payer(), "m0", 9, "USD")
                    : first;
            if (survivors.isEmpty() || (first.equals(second) && random.nextBoolean())) sendOnce(first);
            survivors.forEach(id -> callers.once(id, first));
            for (int least : List.of(300, 700)) {
                int through = doomed.get(random.nextInt(doomed.size()));
                callers.later(random.nextInt(least, least + 400), () -> callers.once(through, second));
            }
            laid.add(random.nextBoolean() ? first : second);
        }
    }

    /** As the runbook has it, after a force request. */
    void sendAgain() {
        laid.forEach(this::sendOnce);
    }

    private void sendOnce(Operation request) {
        List<NodeProcess> nodes = cluster.running();
        if (!nodes.isEmpty()) callers.once(nodes.get(random.nextInt(nodes.size())).id, request);
    }

    private String payer() {
        return "c" + random.nextInt(cluster.plan.people().customers());
    }
}
