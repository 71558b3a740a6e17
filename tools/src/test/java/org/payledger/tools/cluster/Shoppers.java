package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Payment;

/** Customers who keep paying one merchant while a test disturbs the cluster, and then check what became of it. */
public final class Shoppers {
    private static final int CUSTOMERS = 40;
    private static final long OPENING = 1_000_000_000;
    private static final long AMOUNT = 100;
    private static final long FEE = 3;

    private final List<Payment> paid = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> paying;
    private volatile boolean stopped;

    public Shoppers(LedgerClient client) {
        client.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
        IntStream.range(0, CUSTOMERS).mapToObj(i -> client.createAccount(NewAccount.customer("c" + i, "USD", OPENING)))
                .toList()
                .forEach(opened -> opened.join().orThrow());
        paying = CompletableFuture.runAsync(() -> {
            while (!stopped) {
                List<Payment> round = IntStream.range(paid.size(), paid.size() + CUSTOMERS)
                        .mapToObj(number -> pay(client, number)).toList()
                        .stream().map(outcome -> outcome.join().orThrow()).toList();
                paid.addAll(round);
                LockSupport.parkNanos(50_000_000);
            }
        }, Thread::startVirtualThread);
    }

    /** Returns once payments that began after this call have been acknowledged. */
    public void awaitProgress() throws InterruptedException {
        for (int enough = paid.size() + 2 * CUSTOMERS; paid.size() < enough; Thread.sleep(10)) {
            if (paying.isDone()) paying.join();
        }
    }

    public void stop() {
        stopped = true;
        paying.join();
    }

    /** Every acknowledged payment replays as itself, and the balances hold each exactly once. */
    public void verify(LedgerClient client) {
        var replays = IntStream.range(0, paid.size()).mapToObj(number -> pay(client, number)).toList();
        for (int number = 0; number < paid.size(); number++) {
            assertThat(replays.get(number).join()).isEqualTo(new Outcome.Applied<>(paid.get(number), true));
        }
        assertThat(balance(client, "shop")).isEqualTo(paid.size() * (AMOUNT - FEE));
        assertThat(balance(client, "fees:USD")).isEqualTo(paid.size() * FEE);
        for (int i = 0; i < CUSTOMERS; i++)
            assertThat(balance(client, "c" + i)).isEqualTo(OPENING - paid.size() / CUSTOMERS * AMOUNT);
    }

    private static CompletableFuture<Outcome<Payment>> pay(LedgerClient client, int number) {
        return client.pay("order-" + number, new NewPayment("c" + number % CUSTOMERS, "shop", AMOUNT, FEE, "USD"));
    }

    private static long balance(LedgerClient client, String account) {
        return client.account(account).orElseThrow().balance().longValueExact();
    }
}
