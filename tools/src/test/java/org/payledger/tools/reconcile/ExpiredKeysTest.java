package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Capture;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewHold;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.Notification;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.tools.cluster.ClusterDirectory;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.Site;
import org.payledger.tools.cluster.StripeStandIn;
import org.payledger.tools.cluster.TestCluster;

/** Reports whose rows name keys, on a ledger that forgets a key after three seconds. In a row, # is the key. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class ExpiredKeysTest {
    private static final String HEADER = "category,source_id,gross,currency,payment_key\n";
    private static final long SECOND_MICROS = 1_000_000;

    private final Path dir;
    private final TestCluster cluster;
    private final LedgerClient ledger;

    ExpiredKeysTest(@TempDir Path dir) throws IOException, InterruptedException {
        this.dir = dir;
        var rules = new LedgerRules(1, SECOND_MICROS, SECOND_MICROS, LedgerRules.FOR_EVER, LedgerRules.FOR_EVER);
        new ClusterDirectory(dir.resolve("nodes")).found(ClusterMap.empty(1, rules, SlotMap.even(1), SlotMap.even(1)),
                List.of(Site.parse("127.0.0.1:" + LocalCluster.freePorts(2))),
                new ClusterDirectory.Security(false, null), "", null);
        StripeStandIn.serve(dir.resolve("nodes"));
        cluster = TestCluster.start(dir.resolve("nodes"));
        ledger = cluster.client().build();
        ledger.createAccount(NewAccount.customer("ann", "USD", 100_000)).join().orThrow();
        ledger.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
    }

    @AfterAll
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aRowUnderAnExpiredKeyMatchesThePaymentOfItsPeriod() throws Exception {
        String key = UUID.randomUUID().toString();
        Instant start = now();
        succeed(pay(key));
        awaitExpiry(key);
        assertThat(reconcile(key, start, now(), "charge,ch,10.00,usd,#")).isEqualTo("0");
        assertThat(reconcile(key, start, now(), "charge,ch,9.00,usd,#")).isEqualTo("4 differs");
        assertThat(reconcile(key, start, now(), "charge,ch,10.00,usd,mistyped"))
                .isEqualTo("4 missing_in_ledger missing_in_report");
    }

    @Test
    void aRowUnderAReusedKeyIsUndecidedOnlyIfBothPaymentsAreInItsPeriod() throws Exception {
        String key = UUID.randomUUID().toString();
        String row = "charge,ch,10.00,usd,#";
        Instant start = now();
        succeed(pay(key));
        Instant edge = now();
        awaitExpiry(key);
        succeed(pay(key));
        assertThat(reconcile(key, start, edge, row)).isEqualTo("0");
        assertThat(reconcile(key, edge, now(), row)).isEqualTo("0");
        assertThat(reconcile(key, start, now(), row, row)).isEqualTo("3 undecided undecided");
    }

    @Test
    void aRowUnderAReusedKeyFollowsItsSource() throws Exception {
        String key = UUID.randomUUID().toString();
        Instant start = now();
        collect(pay(key), "ch_first");
        awaitExpiry(key);
        collect(pay(key), "ch_second");
        String first = "charge,ch_first,10.00,usd,#";
        assertThat(reconcile(key, start, now(), first, "charge,ch_second,10.00,usd,#")).isEqualTo("0");
        assertThat(reconcile(key, start, now(), first)).isEqualTo("4 missing_in_report");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRowUnderAHoldsExpiredKeyMatchesItsCaptureEvenIfTheKeyHasPaidSince(boolean bySource) throws Exception {
        String key = UUID.randomUUID().toString();
        Instant start = now();
        String hold = ledger.placeHold(key, NewHold.byCard("stripe", "shop", 1000, "USD")).join().orThrow().id();
        String payment = ledger.captureHold(key + "-capture", hold, new Capture(1000, 0)).join().orThrow().id();
        if (bySource) collect(payment, "ch_held");
        else
            succeed(payment);
        Instant edge = now();
        ledger.report(new Notification("evt", "refund.succeeded", payment, null, "re_held", null, 300L)).join()
                .orThrow();
        Instant end = now();
        awaitExpiry(key);
        assertThat(reconcile(key, start, edge, "charge,ch_held,10.00,usd,#")).isEqualTo("0");
        assertThat(reconcile(key, start, edge, "charge,ch_held,9.00,usd,#")).isEqualTo("4 differs");
        pay(key);
        assertThat(reconcile(key, edge, end, "refund,re_held,-3.00,usd,#")).isEqualTo("0");
    }

    @Test
    void aNeighboursRowUnderAReusedKeyHidesNoDifference() throws Exception {
        String key = UUID.randomUUID().toString();
        Instant start = now();
        collect(pay(key), "ch_one");
        awaitExpiry(key);
        collect(pay(key), "ch_two");
        Path next = Files.writeString(dir.resolve("next.csv"), HEADER + "refund,re_next,-1.00,usd," + key + "\n");
        assertThat(reconcile(List.of("--next", next.toString()), key, start, now(), "charge,ch_one,1.00,usd,#"))
                .isEqualTo("4 differs missing_in_report");
    }

    @Test
    void anUnlabelledRowFindsADebitThatBeganBeforeItsPeriod() throws Exception {
        assertThat(reconcileAmidADebit("py_paid", "succeeded")).startsWith("3");
    }

    @Test
    void anUnlabelledRowFindsADebitThatHasNotSucceeded() throws Exception {
        assertThat(reconcileAmidADebit("py_slow", "pending")).startsWith("3");
    }

    /** As after an import, whose refunds are requests that no notification has named. */
    @Test
    void aReportWithNoLabelsFindsARecordedRefundByItsCharge() throws Exception {
        String payment = pay("imported");
        collect(payment, "ch_old");
        Instant start = now();
        ledger.refund("imported-refund", new NewRefund(payment, 300, "re_old", Map.of())).join().orThrow();
        String report = "category,source_id,charge_id,gross,currency\nrefund,re_old,ch_old,%s,usd\n";
        assertThat(reconcileReport(List.of(), report.formatted("-3.00"), start, now())).isEqualTo("0");
        assertThat(reconcileReport(List.of(), report.formatted("-4.00"), start, now())).isEqualTo("4 differs");
    }

    private String reconcileAmidADebit(String charge, String end) throws IOException, InterruptedException {
        String payment = pay(charge);
        tell(payment, charge, "pending");
        Instant start = now();
        pay(charge + "-other");
        Instant edge = now();
        tell(payment, charge, end);
        return reconcile("", start, edge, "charge," + charge + ",10.00,usd,");
    }

    private Instant now() {
        return ledger.snapshot().asOf().plus(1, ChronoUnit.MICROS);
    }

    private String pay(String key) {
        return ledger.payForId(key, new NewPayment("ann", "shop", 1000, 0, "USD")).join().orThrow();
    }

    private void succeed(String payment) {
        ledger.report(Notification.succeeded("evt", payment)).join().orThrow();
    }

    private void collect(String payment, String charge) throws IOException, InterruptedException {
        tell(payment, charge, "succeeded");
    }

    private void tell(String payment, String charge, String status) throws IOException, InterruptedException {
        assertThat(cluster.sendFromStripe("""
                {"id": "evt", "type": "charge.%s", "data": {"object": {"id": "%s", "currency": "usd",
                 "amount": 1000, "captured": true, "amount_captured": 1000, "status": "%s",
                 "metadata": {"payledger_payment": "%s"}}}}""".formatted(status, charge, status, payment)))
                .contains("applied");
    }

    private void awaitExpiry(String key) throws InterruptedException {
        while (ledger.firstAnswer(key).isPresent())
            Thread.sleep(100);
    }

    /** The exit code, and then the findings in alphabetical order. */
    private String reconcile(String key, Instant from, Instant to, String... rows) throws IOException {
        return reconcile(List.of(), key, from, to, rows);
    }

    private String reconcile(List<String> options, String key, Instant from, Instant to, String... rows)
            throws IOException {
        return reconcileReport(options, HEADER + String.join("\n", rows).replace("#", key) + "\n", from, to);
    }

    private String reconcileReport(List<String> options, String text, Instant from, Instant to) throws IOException {
        Path report = Files.writeString(dir.resolve("report.csv"), text);
        var run = TestCluster.command(Stream.concat(Stream.of("reconcile", report.toString(), "--json", "--dir",
                cluster.nodes().root().toString(), "--from", from.toString(), "--to", to.toString(), "--lateness", "0"),
                options.stream()).toArray(String[]::new));
        return run.status() + run.out().lines().map(Json.MAPPER::readTree).filter(line -> line.has("part"))
                .map(line -> " " + line.path("finding").asString("excused")).sorted().collect(Collectors.joining());
    }
}
