package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;

/** The benchmark's standard mix, less its retries, top-ups and disputes. Every merchant's read is checked. */
final class StandardMix {
    static final long SECOND = 1_000_000;
    static final String MERCHANT_READ = "merchant read";
    /** Each of the benchmark's loops pays out only its own settled takings. */
    private static final int LOOPS = 24;

    final Map<String, List<Long>> waitsMicros = new TreeMap<>();

    private final MeteredCluster cluster;
    private final SplittableRandom random = new SplittableRandom(2);
    private final int customers;
    private final double[] cumulativeWeights;
    private final long[][] payable;
    private final Flow[] flows;
    private final List<Throwable> failures = new ArrayList<>();

    /** What has been sent and acknowledged for a merchant, which bounds what a read may show. */
    private static final class Flow {
        long creditsSent;
        long creditsDone;
        long debitsSent;
        long debitsDone;
    }

    StandardMix(MeteredCluster cluster, int customers, int merchants) {
        this.cluster = cluster;
        this.customers = customers;
        cumulativeWeights = new double[merchants];
        Arrays.setAll(cumulativeWeights, rank -> 1.0 / (rank + 1));
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        payable = new long[LOOPS][merchants];
        flows = new Flow[merchants];
        Arrays.setAll(flows, _ -> new Flow());
        for (int i = 0; i < customers + merchants; i++) {
            AccountDefinition account = i < customers
                    ? new AccountDefinition(customer(i), AccountKind.CUSTOMER, "USD", 1L << 40, 0)
                    : new AccountDefinition(merchant(i - customers), AccountKind.MERCHANT, "USD", 0, 0);
            request("opening", i, gateway -> gateway.createAccount(account), _ -> {});
        }
        cluster.scheduler.runUntil(() -> false, customers + merchants + SECOND);
        for (int shard = 0; shard < cluster.framesByShard.length; shard++) {
            tidy(new Janitor(cluster.gateways.get(3 * shard), shard), random.nextLong(SECOND));
        }
    }

    void offer(int paymentsPerSecond, int seconds) {
        for (int i = 0; i < paymentsPerSecond * seconds; i++) {
            arrive();
            cluster.scheduler.runUntil(() -> false, SECOND / paymentsPerSecond);
        }
        assertThat(failures).isEmpty();
    }

    private void arrive() {
        pay(drawMerchant(), "key" + random.nextLong(), Math.max(100, (long) Math.exp(random.nextGaussian(7.8, 1.1))));
        if (random.nextDouble() < 0.4) read("customer read", customer(random.nextInt(customers)));
        if (random.nextDouble() < 0.1) readMerchant(drawMerchant());
        if (random.nextDouble() < 0.001) read("fee read", "fees:USD");
        if (random.nextDouble() < 0.001) payOut(drawMerchant(), payable[random.nextInt(LOOPS)]);
    }

    private void pay(int merchant, String key, long amount) {
        long fee = 30 + amount * 29 / 1000;
        Operation operation = new Operation.Payment(customer(random.nextInt(customers)), merchant(merchant), amount,
                fee, "USD",
                Metadata.NONE);
        flows[merchant].creditsSent += amount - fee;
        request("payment", 0, gateway -> gateway.submit(key, operation), outcome -> {
            Recorded paid = ((Outcome.Applied<Recorded>) outcome).value();
            flows[merchant].creditsDone += amount - fee;
            if (random.nextDouble() < 0.1) request("look-up", SECOND, gateway -> gateway.find(paid.id()), _ -> {});
            if (random.nextDouble() < 0.1) request("look-up", SECOND, gateway -> gateway.findByKey(key), _ -> {});
            Fact success = new Fact(Fact.Type.PAYMENT_SUCCEEDED, "", 0);
            request("notification", SECOND, gateway -> gateway.notify(paid.id(), success), _ -> {
                if (random.nextDouble() < 0.05) refund(paid, flows[merchant], amount, amount - fee);
                else
                    payable[random.nextInt(LOOPS)][merchant] += amount - fee;
            });
        });
    }

    private void refund(Recorded paid, Flow flow, long amount, long net) {
        request("refund", SECOND, gateway -> {
            flow.debitsSent += net;
            return gateway.notify(paid.id(), new Fact(Fact.Type.REFUND_SUCCEEDED, "r", amount));
        }, _ -> flow.debitsDone += net);
    }

    private void payOut(int merchant, long[] takings) {
        long amount = takings[merchant];
        if (amount == 0) return;
        takings[merchant] = 0;
        flows[merchant].debitsSent += amount;
        Operation operation = new Operation.Transfer(merchant(merchant), "funding:USD", amount, "USD", Metadata.NONE);
        request("payout", 0, gateway -> gateway.submit("payout" + random.nextLong(), operation), outcome -> {
            assertThat(outcome).isInstanceOf(Outcome.Applied.class);
            flows[merchant].debitsDone += amount;
        });
    }

    private void readMerchant(int merchant) {
        Flow flow = flows[merchant];
        long credits = flow.creditsDone;
        long debits = flow.debitsDone;
        request(MERCHANT_READ, 0, gateway -> gateway.account(merchant(merchant)), view -> {
            long balance = view.orElseThrow().balance().longValueExact();
            if (balance < credits - flow.debitsSent || balance > flow.creditsSent - debits) {
                throw new AssertionError(merchant(merchant) + " cannot have had " + balance);
            }
        });
    }

    private void read(String cause, String account) {
        request(cause, 0, gateway -> gateway.account(account), _ -> {});
    }

    private <T> void request(String cause, long delayMicros, Function<Gateway, CompletableFuture<T>> call,
            Consumer<T> then) {
        long start = cluster.scheduler.now() + delayMicros;
        Gateway gateway = cluster.gateways.get(random.nextInt(cluster.gateways.size()));
        cluster.run(cause, delayMicros, () -> call.apply(gateway).thenAccept(then).whenComplete((_, failure) -> {
            if (failure != null) failures.add(failure);
            waitsMicros.computeIfAbsent(cause, _ -> new ArrayList<>()).add(cluster.scheduler.now() - start);
        }));
    }

    private void tidy(Janitor janitor, long delayMicros) {
        cluster.run("janitor", delayMicros, () -> {
            janitor.run();
            tidy(janitor, SECOND);
        });
    }

    private int drawMerchant() {
        int found = Arrays.binarySearch(cumulativeWeights,
                random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
        return found >= 0 ? found : -found - 1;
    }

    private static String customer(int number) {
        return "bench-1a2b3c-c" + number;
    }

    private static String merchant(int number) {
        return "bench-1a2b3c-m" + number;
    }
}
