package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Payment;
import org.payledger.tools.cli.HttpClients;
import org.payledger.tools.cluster.TestCluster;

/** A client that cannot open a stream still works, in batches, so only the node's counts show that it has one. */
@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
record ClientStreamsTest(TestCluster cluster) {
    @Test
    @Timeout(60)
    void aBusyClientSendsEveryKindOfCallToARealNodeWithoutBatches() {
        LedgerClient ledger = LedgerClient.builder(cluster.nodes().urls(), cluster.nodes().apiKey())
                .webhookSecret(cluster.nodes().webhookSecret()).build();
        ledger.createAccount(NewAccount.customer("streaming-customer", "USD", 1_000_000)).join().orThrow();
        ledger.createAccount(NewAccount.merchant("streaming-shop", "USD")).join().orThrow();
        var order = new NewPayment("streaming-customer", "streaming-shop", 1, 0, "USD");
        int paid = 0;
        for (String before = ""; !before.equals(batches()); paid += 20) {
            before = batches();
            IntStream.range(paid, paid + 20).mapToObj(i -> "streaming-" + i).parallel().forEach(key -> {
                String id = ledger.payForId(key, order).join().orThrow();
                ledger.report(Notification.succeeded("evt_" + key, id)).join().orThrow();
                assertThat(ledger.paymentByKeyAsync(key).join().orElseThrow()).returns(id, Payment::id)
                        .returns(Payment.Status.SUCCEEDED, Payment::status);
            });
        }
        assertThat(paid).isPositive();
        String streamed = batches();
        var halfAnEmoji = new NewPayment("streaming-customer", "streaming-shop", 1, 0, "USD",
                Map.of("\ud83d", "\ud83d"));
        assertThatThrownBy(ledger.pay("streaming-bad", halfAnEmoji).join()::orThrow)
                .hasMessageStartingWith("invalid_request");
        assertThat(batches()).as("a call that the node cannot read does not break the stream").isEqualTo(streamed);
        assertThat(ledger.accountAsync("streaming-shop").join().orElseThrow().balance()).isEqualTo(paid);
    }

    /** The lines of the node's metrics that count batches. */
    private String batches() {
        try (HttpClient http = HttpClients.direct(null)) {
            return http.sendAsync(HttpRequest.newBuilder(cluster.nodes().urls().getFirst().resolve("/metrics"))
                    .header("Authorization", "Bearer " + cluster.nodes().apiKey()).build(),
                    HttpResponse.BodyHandlers.ofLines()).join().body()
                    .filter(line -> line.contains("_count{") && line.contains("/batch")).reduce("", String::concat);
        }
    }
}
