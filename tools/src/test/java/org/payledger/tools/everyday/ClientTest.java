package org.payledger.tools.everyday;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.payledger.client.Keys;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.ApiKey;
import org.payledger.client.model.Capture;
import org.payledger.client.model.Entry;
import org.payledger.client.model.Hold;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewHold;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.NewReversal;
import org.payledger.client.model.NewTransaction;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Payment;
import org.payledger.client.model.Receipt;
import org.payledger.client.model.Refund;
import org.payledger.client.model.Statement;
import org.payledger.client.model.SubAccount;
import org.payledger.client.model.Transaction;
import org.payledger.client.model.Transfer;
import org.payledger.tools.cluster.TestCluster;

/** The client's calls against a real node, so that its records are known to match the server's JSON. */
@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
class ClientTest {
    private final LedgerClient client;
    private final String customer = "c-" + UUID.randomUUID();
    private final String merchant = "m-" + UUID.randomUUID();

    ClientTest(TestCluster cluster) {
        client = cluster.client().build();
        client.createAccount(NewAccount.customer(customer, "EUR", 10_000)).join().orThrow();
        client.createAccount(NewAccount.merchant(merchant, "EUR")).join().orThrow();
    }

    @Test
    void aPaymentReplaysAndIsFoundEveryWay() {
        String key = "an \"odd key\" + & % " + customer;
        var request = new NewPayment(customer, merchant, 1_000, 100, "EUR", Map.of("note", "žluťoučký 🐎"));
        Payment paid = client.pay(key, request).join().orThrow();

        assertThat(paid.metadata()).isEqualTo(request.metadata());
        assertThat(client.pay(key, request).join()).isEqualTo(new Outcome.Applied<>(paid, true));
        assertThatThrownBy(client.pay(key, new NewPayment(customer, merchant, 1, 0, "EUR")).join()::orThrow)
                .hasMessageStartingWith("idempotency_key_reused");
        assertThat(client.payment(paid.id())).contains(paid);
        assertThat(client.paymentByKey(key)).contains(paid);
        assertThat(client.paymentsTo(merchant, null, null)).containsExactly(paid);
        assertThat(client.paymentsBy(customer, paid.created(), null)).isEmpty();
        assertThat(client.subAccounts(merchant)).extracting(SubAccount::balance).contains(BigInteger.valueOf(900));

        assertThat(client.report(Notification.succeeded("evt", paid.id())).join().orThrow().status())
                .isEqualTo(Receipt.Status.APPLIED);
        Refund refund = client.refund(Keys.random(customer), new NewRefund(paid.id(), 500)).join().orThrow();
        assertThat(client.timeline(paid.id())).extracting(Transaction::type).containsExactly("payment", "notification",
                "refund");
        assertThat(client.transaction(refund.transaction()).orElseThrow().entries())
                .contains(new Entry(customer, 500, "EUR"));
    }

    @Test
    void holdsTransactionsAndReversalsMoveWhatTheySay() {
        var request = new NewHold(customer, merchant, 300, "EUR");
        Hold captured = client.placeHold(Keys.random(customer), request).join().orThrow();
        Hold voided = client.placeHold(Keys.random(customer), request).join().orThrow();
        assertThat(client.account(customer).orElseThrow().available()).isEqualTo(9_400);
        client.voidHold(Keys.random(customer), voided.id()).join().orThrow();
        Payment paid = client.captureHold(Keys.random(customer), captured.id(), new Capture(200, 0)).join().orThrow();
        assertThat(client.hold(captured.id()).orElseThrow().payment()).isEqualTo(paid.id());

        Transfer payout = client.transfer(Keys.random(merchant), new NewTransfer(merchant, "funding:EUR", 50, "EUR"))
                .join().orThrow();
        assertThat(client.findTransfer(payout.id())).contains(payout);
        assertThat(client.reverse(Keys.random(merchant), new NewReversal(payout.id())).join().orThrow().reverses())
                .isEqualTo(payout.id());
        client.transact(Keys.random(customer),
                new NewTransaction(List.of(new Entry(customer, -7, "EUR"), new Entry(merchant, 7, "EUR")))).join()
                .orThrow();
        assertThat(client.account(merchant).orElseThrow().balance()).isEqualTo(207);
        assertThat(client.account(merchant, paid.created()).orElseThrow().balance()).isEqualTo(200);
    }

    @Test
    void aStatementPagesThroughManyBatchedPayments() {
        IntStream.range(0, 2_100)
                .mapToObj(_ -> client.pay(Keys.random(customer), new NewPayment(customer, merchant, 1, 0, "EUR")))
                .toList().forEach(outcome -> outcome.join().orThrow());
        Statement statement = client.statement(merchant, null, null);
        assertThat(statement.closingBalance()).isEqualTo(2_100);
        assertThat(statement.entries()).hasSize(2_100).extracting(Statement.Line::transaction).doesNotHaveDuplicates();
    }

    @Test
    void whatDoesNotExistIsEmpty() {
        String digits = "0".repeat(32);
        assertThat(List.of(client.account("nobody"), client.payment("pay_" + digits), client.paymentByKey("unused"),
                client.findTransfer("trf_" + digits), client.transaction("txn_" + digits),
                client.hold("hold_" + digits)))
                .allMatch(Optional::isEmpty);
    }

    @Test
    void aReadOnlyKeyCannotWrite(TestCluster cluster) {
        ApiKey key = client.createApiKey("reports", "read-only");
        LedgerClient reader = LedgerClient.builder(cluster.nodes().urls(), requireNonNull(key.secret())).build();
        assertThat(reader.account(customer)).isPresent();
        assertThatThrownBy(reader.createAccount(NewAccount.merchant("not-made", "EUR")).join()::orThrow)
                .hasMessageStartingWith("forbidden");
        client.revokeApiKey(key.id());
        assertThat(client.apiKeys()).isNotEmpty().extracting(ApiKey::id).doesNotContain(key.id());
    }

    @Test
    void aRefusalIsRecordedAndNeverGivenForAKeyThatHasPaid() {
        String payment = client.pay(customer, new NewPayment(customer, merchant, 5, 0, "EUR")).join().orThrow().id();
        String tail = payment.substring(payment.indexOf('_'));
        List<Function<String, CompletableFuture<? extends Outcome<?>>>> writes = new ArrayList<>();
        for (String account : List.of("nobody", "fees:EUR", "fees:XXZ", "owed:nobody", "funding:USD", "", merchant)) {
            writes.add(key -> client.pay(key, new NewPayment(account, merchant, 1, 0, "EUR")));
            writes.add(key -> client.transfer(key, new NewTransfer(account, customer, 1L << 50, "EUR")));
            writes.add(key -> client.placeHold(key, new NewHold(customer, account, 1, "USD")));
        }
        for (String id : List.of("junk", "..", "", "hold" + tail, "txn" + tail, "pay_ffff" + tail.substring(5),
                "hold_ffff" + tail.substring(5), payment)) {
            writes.add(key -> client.refund(key, new NewRefund(id, 1_000)));
            writes.add(key -> client.reverse(key, new NewReversal(id)));
            writes.add(key -> client.captureHold(key, id, new Capture(1, 0)));
            writes.add(key -> client.voidHold(key, id));
        }
        for (var write : writes) {
            assertThat(write.apply(customer).join()).isInstanceOf(Outcome.Unknown.class);
            String key = UUID.randomUUID().toString();
            if (write.apply(key).join() instanceof Outcome.Refused<?> refused) {
                assertThat(client.pay(key, new NewPayment(customer, merchant, 1, 0, "EUR")).join())
                        .as("after %s", refused).isInstanceOf(Outcome.Unknown.class);
            }
        }
    }
}
