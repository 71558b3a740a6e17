package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Notification;
import org.payledger.tools.Main;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.JsonNode;

/** Each test has a payment of 100.00 NOK, and a period that starts just before it. In a row, # is the payment's id. */
@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
class ReconcileTest {
    private static final String HEADER = "reporting_category,source_id,gross,currency,payment,created_utc,"
            + "refund_metadata[payledger_refund],balance_transaction_id,customer_facing_amount,customer_facing_currency";
    private static final String CHARGE = "charge,ch_#,100.00,nok,#";

    private final TestCluster cluster;
    private final LedgerClient ledger;
    private final Path dir;
    private final Instant start;
    private final String id;

    ReconcileTest(TestCluster cluster, @TempDir Path dir) {
        this.cluster = cluster;
        this.dir = dir;
        ledger = cluster.client().build();
        start = now();
        id = pay("NOK");
    }

    private Instant now() {
        return ledger.snapshot().asOf().plus(1, ChronoUnit.MICROS);
    }

    private String pay(String currency) {
        String name = UUID.randomUUID().toString();
        cluster.run("account", "create", "c" + name, "customer", currency, "--opening-balance", "10000");
        cluster.run("account", "create", "m" + name, "merchant", currency);
        return idOf("pay", "c" + name, "m" + name, "10000", currency, "--json");
    }

    private String idOf(String... command) {
        return Json.MAPPER.readTree(cluster.run(command)).required("id").asString();
    }

    private void notify(String type, String refund, long amount) {
        ledger.report(new Notification("evt", type, id, null, refund, null, amount)).join().orThrow();
    }

    private void succeed(String payment) {
        ledger.report(new Notification("evt", "payment.succeeded", payment, null, null, null, null)).join().orThrow();
    }

    /** Sends an event of Stripe's about the payment. Write single quotes for double ones. */
    private void stripe(String type, String fields) throws IOException, InterruptedException {
        String event = "{'id':'evt','type':'" + type + "','data':{'object':{'currency':'nok','metadata':"
                + "{'payledger_payment':'#'}," + fields + "}}}";
        assertThat(cluster.sendFromStripe(event.replace("#", id).replace('\'', '"'))).contains("applied");
    }

    private String file(String... rows) throws IOException {
        List<String> lines = new ArrayList<>(List.of(HEADER));
        for (String row : rows) {
            lines.add(row.replace("#", id) + ",".repeat(10 - row.split(",", -1).length));
        }
        return Files.write(Files.createTempFile(dir, "report", ".csv"), lines).toString();
    }

    /** The exit code, and then each line's finding, part and reason. */
    private String reconcile(String arguments) {
        var run = TestCluster.command(
                ("reconcile --json --dir " + cluster.nodes().root() + " " + arguments).split(" ", -1));
        var text = new StringBuilder().append(run.status());
        for (JsonNode line : run.out().lines().map(Json.MAPPER::readTree).filter(one -> one.has("part")).toList()) {
            text.append("; ").append(line.path("finding").asString("excused")).append(' ')
                    .append(line.required("part").asString());
            if (line.has("reason")) text.append(": ").append(line.required("reason").asString());
        }
        return text.toString();
    }

    private String since(Instant from, String... rows) throws IOException {
        return reconcile(file(rows) + " --currency NOK --from " + from);
    }

    private String until(Instant to, String... rows) throws IOException {
        return reconcile(file(rows) + " --currency NOK --from " + start + " --to " + to);
    }

    @Test
    void anOutputThatCannotBeWrittenIsAFailure() throws IOException {
        succeed(id);
        var closed = new PrintWriter(Writer.nullWriter());
        closed.close();
        var errors = new StringWriter();
        assertThat(
                Main.commandLine().setOut(closed).setErr(new PrintWriter(errors, true)).execute("reconcile", "--json",
                        "--dir", cluster.nodes().root().toString(), file(CHARGE), "--currency", "NOK", "--from",
                        start.toString()))
                .isEqualTo(1);
        assertThat(errors.toString()).contains("cannot write to standard output");
    }

    @Test
    void aClusterThatDoesNotAnswerGivesNeitherTheExitCodeNorTheSummaryOfAVerdict() throws IOException {
        try (var silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            var run = TestCluster.command("reconcile", "--json", "--url", "http://127.0.0.1:" + silent.getLocalPort(),
                    "--api-key", "key", "--timeout", "1", file(CHARGE));
            assertThat(run.status()).isEqualTo(5);
            assertThat(run.out()).isEmpty();
        }
    }

    @Test
    void everyKindOfLineIsMissedWhenItIsDamagedInAnyWay() throws IOException, InterruptedException {
        stripe("charge.captured", "'id':'ch_#','amount':10000,'amount_captured':9000,'captured':true");
        String refund = "'charge':'ch_#','reason':'duplicate',";
        stripe("refund.updated", refund + "'id':'re_1','amount':300,'status':'succeeded'");
        stripe("refund.updated", refund + "'id':'re_2','amount':500,'status':'failed'");
        stripe("charge.dispute.closed", "'id':'du_#','charge':'ch_#','amount':2000,'status':'lost',"
                + "'balance_transactions':[{'amount':-2000},{'amount':700}]");
        List<String> right = List.of(CHARGE, "partial_capture_reversal,ch_#,-10.00,nok,#", "refund,re_1,-3.00,nok,#",
                "refund,re_2,-5.00,nok,#", "refund_failure,re_2,5.00,nok,#", "dispute,du_#,-20.00,nok,#",
                "dispute_reversal,du_#,7.00,nok,#");
        assertThat(since(start, right.toArray(String[]::new))).isEqualTo("0");

        for (String line : right) {
            List<List<String>> damaged = new ArrayList<>(List.of(List.of(), List.of(line, line)));
            Stream.of(line.replace(".00", ".01"), line.replace("nok", "sek"), line.replace("#", "pay_0"),
                    line.contains("-") ? line.replace("-", "") : line.replaceFirst(",(\\d)", ",-$1"),
                    line.replaceFirst("\\w+", "adjustment"), line.replaceFirst(",(re_|du)", ",other"))
                    .filter(changed -> !changed.equals(line)).forEach(changed -> damaged.add(List.of(changed)));
            for (List<String> instead : damaged) {
                String[] report = right.stream().flatMap(row -> row.equals(line) ? instead.stream() : Stream.of(row))
                        .toArray(String[]::new);
                assertThat(since(start, report)).as("%s in place of %s", instead, line).startsWith("4; ");
            }
        }
    }

    @Test
    void aRequestThatStandsForAnotherRefundShowsInTheEntries() throws IOException {
        String own = idOf("refund", id, "300", "--json");
        Instant edge = now();
        notify("refund.succeeded", "re_2", 300);
        String first = "refund,re_1,-3.00,nok,#,," + own;
        String second = "refund,re_2,-3.00,nok,#";
        assertThat(since(start, CHARGE, second)).isEqualTo("0");
        assertThat(since(start, CHARGE, first, second)).startsWith("4; differs total: ");
        assertThat(until(edge, CHARGE, first)).startsWith("4; differs total: ");
        assertThat(since(start, CHARGE, "refund,re_1,-3.00,nok,#", second)).isEqualTo("4; missing_in_ledger refund");
    }

    @Test
    void aRefundThatGrowsLaterDiffersInTheLaterPeriod() throws IOException {
        notify("refund.succeeded", "re_1", 300);
        Instant edge = now();
        notify("refund.succeeded", "re_1", 900);
        assertThat(since(edge)).isEqualTo("4; missing_in_report refund: the ledger was told two amounts for it");
        assertThat(since(start, CHARGE, "refund,re_1,-3.00,nok,#")).startsWith("4; differs refund");
    }

    @Test
    void anExcusePassesOnlyIfTheNeighbouringReportBearsItOut() throws IOException {
        succeed(id);
        Instant edge = now();
        notify("refund.succeeded", "re_1", 300);
        String row = "refund,re_1,-3.00,nok,#";
        String first = " --currency NOK --from " + start + " --to " + edge;
        String second = " --currency NOK --from " + edge + " --previous ";
        assertThat(reconcile(file(CHARGE, row) + first + " --next " + file())).isEqualTo("0");
        assertThat(reconcile(file() + second + file(CHARGE, row, "charge,ch_2,1.00,nok,stranger"))).isEqualTo("0");
        assertThat(reconcile(file(CHARGE, row) + first + " --next " + file(row))).startsWith("3; excused");
        assertThat(reconcile(file(CHARGE, row) + first + " --previous " + file())).startsWith("3; excused");
        assertThat(reconcile(file() + second + file(CHARGE))).startsWith("3; excused");
    }

    @Test
    void aRefundAtThePeriodsEdgeIsNamedOrRefutedByItsDate() throws IOException {
        succeed(id);
        Instant edge = now();
        notify("refund.succeeded", "re_1", 300);
        String row = "refund,re_1,-3.00,nok,#,";
        assertThat(until(edge, CHARGE)).isEqualTo("0");
        assertThat(since(edge, row)).isEqualTo("0");
        assertThat(until(edge, CHARGE, row)).startsWith("3; excused refund: the ledger heard of it just after --to");
        assertThat(since(edge)).startsWith("3; excused refund: the ledger heard of it just after --from");
        assertThat(until(edge, CHARGE, row + edge.plusSeconds(1))).startsWith("4; differs refund: a row was booked");
        assertThat(since(edge, row + edge.minusSeconds(2))).startsWith("4; differs refund: a row was booked");
    }

    @Test
    void aRefundsReturnIsJudgedByNewsFromAfterThePeriodToo() throws IOException, InterruptedException {
        notify("refund.succeeded", "re_1", 300);
        Instant paid = start.truncatedTo(ChronoUnit.SECONDS);
        String[] rows = {CHARGE, "refund,re_1,-3.00,nok,#," + paid,
                "refund_failure,re_1,3.00,nok,#," + paid.plusSeconds(1),
                "refund,re_1,-3.00,nok,#," + paid.plusSeconds(2)};
        while (!now().isAfter(paid.plusSeconds(2))) {
            Thread.sleep(100);
        }
        Instant edge = now();
        assertThat(until(edge, rows)).isEqualTo("0");
        notify("refund.failed", "re_1", 300);
        assertThat(until(edge, rows)).startsWith("3; undecided refund").endsWith("later ones in one run");
        assertThat(since(start, rows)).startsWith("4; differs refund");
    }

    @Test
    void aDebitWithNoRowIsUndecidedUntilItEndsAndHidesNoMismatch() throws IOException, InterruptedException {
        String debit = "'id':'ch_#','amount':10000,'payment_intent':'pi'";
        stripe("charge.pending", debit);
        assertThat(since(start)).startsWith("3; undecided charge").endsWith("reconcile again when it has ended");
        assertThat(since(start, "charge,other,1.00,nok,pay_0")).startsWith("4; ").contains("undecided charge");
        stripe("charge.succeeded", debit + ",'captured':true,'amount_captured':10000,'status':'succeeded'");
        assertThat(since(start)).isEqualTo("4; missing_in_report charge");
    }

    @Test
    void aRowOfTheWrongKindNeverStandsInForTheCharge() throws IOException {
        succeed(id);
        assertThat(since(start, CHARGE, "fee,,-1.00,nok,#", "payout,po,-99.00,nok")).isEqualTo("0");
        assertThat(since(start, "charge_failure,ch,100.00,nok,#"))
                .isEqualTo("4; differs charge: a charge failure must be negative");
        assertThat(since(start, CHARGE, CHARGE, "charge_failure,ch,-100.00,nok,#"))
                .isEqualTo("4; differs charge: the ledger has heard of no failure");
        assertThat(since(start, CHARGE, "other_adjustment,,-100.00,nok,#")).startsWith("4; missing_in_ledger total");
        assertThat(since(start, CHARGE, "charge,ch,1.00,nok,pay_0")).contains("the ledger has no such payment");
    }

    @Test
    void aDebitIsBookedWhenItIsSubmittedAndAgainWhenItBounces() throws IOException, InterruptedException {
        String failure = "charge_failure,ch_#,-100.00,nok,#";
        assertThat(since(start, CHARGE, failure)).startsWith("4; missing_in_ledger charge");
        String debit = "'id':'ch_#','amount':10000,'payment_intent':'pi','balance_transaction':'txn'";
        stripe("charge.pending", debit);
        assertThat(since(start, CHARGE)).isEqualTo("0");
        assertThat(since(start, CHARGE, failure)).startsWith("4; differs charge");
        Instant edge = now();
        stripe("charge.failed", debit);
        assertThat(List.of(until(edge, CHARGE), since(edge, failure), since(start, CHARGE, failure))).containsOnly("0");
        assertThat(since(start, CHARGE)).isEqualTo("4; differs charge");
    }

    @Test
    void aDebitThatNeverSucceededNeedsBothRowsIfStripeBookedIt() throws IOException, InterruptedException {
        String debit = "'amount':10000,'payment_intent':'pi','payment_method_details':{'type':'sepa_debit'}";
        stripe("charge.failed", "'id':'unbooked_#'," + debit);
        assertThat(since(start)).isEqualTo("0");
        stripe("charge.pending", "'id':'ch_#'," + debit);
        stripe("charge.failed", "'id':'ch_#','balance_transaction':'txn'," + debit);
        assertThat(since(start)).startsWith("4; missing_in_report charge");
        assertThat(since(start, "charge,ch_#,100.00,nok,#", "charge_failure,ch_#,-100.00,nok,#")).isEqualTo("0");
    }

    @Test
    void theRowsOfABouncedDebitMayBearTheLabelOfItsIntentsNextPayment() throws IOException, InterruptedException {
        String debit = "'id':'py_#','amount':10000,'payment_intent':'pi','balance_transaction':'txn'";
        stripe("charge.pending", debit);
        String next = pay("NOK");
        succeed(next);
        String[] rows = {"charge,py_#,100.00,nok," + next, "charge,ch,100.00,nok," + next};
        assertThat(since(start, rows)).as("a charge that holds money stays with its label").startsWith("4;");
        Instant booked = now();
        stripe("charge.failed", debit);
        assertThat(until(booked, rows)).isEqualTo("0");
        assertThat(since(start, rows[0], rows[1], "charge_failure,py_#,-100.00,nok," + next)).isEqualTo("0");
    }

    @Test
    void aRowWithNoLabelIsPlacedByItsSource() throws IOException, InterruptedException {
        Instant edge = now();
        stripe("charge.succeeded",
                "'id':'ch_#','amount':10000,'captured':true,'amount_captured':10000,'status':'succeeded'");
        assertThat(since(start, "charge,ch_#,100.00,nok,")).isEqualTo("0");
        assertThat(until(edge, "charge,ch_#,100.00,nok,")).startsWith("3; excused charge");
        assertThat(since(start, "charge,ch_#,100.00,nok,pay_mistyped")).startsWith("4; missing_in_ledger charge");
        assertThat(since(start, "charge,ch_#,90.00,nok,")).isEqualTo("4; differs charge");
        assertThat(since(start, "charge,other,100.00,nok,")).startsWith("4; missing_in_ledger charge");
    }

    @Test
    void aDisputeMayComeBackInPart() throws IOException, InterruptedException {
        stripe("charge.captured", "'id':'ch_#','amount':10000,'amount_captured':10000,'captured':true");
        stripe("charge.dispute.closed", "'id':'du_#','charge':'ch_#','amount':10000,'status':'lost',"
                + "'balance_transactions':[{'amount':-10000},{'amount':4000}]");
        String taken = "dispute,du_#,-100.00,nok,#";
        assertThat(since(start, CHARGE, taken, "dispute_reversal,du_#,40.00,nok,#")).isEqualTo("0");
        assertThat(since(start, CHARGE, taken, "dispute_reversal,du_#,41.00,nok,#")).isEqualTo("4; differs dispute");
        assertThat(since(start, CHARGE, taken)).isEqualTo("4; differs dispute");
    }

    @Test
    void aConvertedChargeMayBeCapturedTwice() throws IOException, InterruptedException {
        stripe("charge.captured", "'id':'ch_#','amount':10000,'amount_captured':9000,'captured':true");
        String first = "charge,ch_#,3.70,usd,#,,,txn_1,";
        String second = "charge,ch_#,4.60,usd,#,,,txn_2,";
        assertThat(since(start, first + "40.00,nok", second + "50.00,nok")).isEqualTo("0");
        assertThat(since(start, first + "90.00,nok", second + "90.00,nok")).isEqualTo("0");
        assertThat(since(start, first + "90.00,nok", first + "90.00,nok")).isEqualTo("4; differs charge");
        assertThat(since(start, first + "100.00,nok", second + "100.00,nok")).isEqualTo("4; differs charge");
    }

    @Test
    void oneProcessorsReportIsComparedWithItsOwnPaymentsAndMayNameAHold() throws IOException {
        succeed(id);
        String merchant = "m" + UUID.randomUUID();
        cluster.run("account", "create", merchant, "merchant", "NOK");
        String others = idOf("pay", "-", merchant, "500", "NOK", "--processor", "other", "--json");
        succeed(others);
        String hold = idOf("hold", "place", "-", merchant, "900", "NOK", "--processor", "acme", "--json");
        succeed(idOf("hold", "capture", hold, "700", "--json"));

        String scope = " --currency NOK --from " + start + " --processor acme";
        assertThat(reconcile(file() + scope)).isEqualTo("4; missing_in_report charge");
        assertThat(reconcile(file("charge,ch,7.00,nok," + hold) + scope)).isEqualTo("0");
        assertThat(reconcile(file("charge,ch,9.00,nok," + hold) + scope)).isEqualTo("4; differs charge");
        assertThat(reconcile(file("charge,ch,7.00,nok," + hold, CHARGE, "charge,ch_2,5.00,nok," + others) + scope))
                .isEqualTo("4; differs charge: the ledger has its money under processor:other:NOK");
    }

    @Test
    void aMistypedProcessorHidesNothing() throws IOException {
        String merchant = "m" + UUID.randomUUID();
        cluster.run("account", "create", merchant, "merchant", "NOK");
        String reported = idOf("pay", "-", merchant, "500", "NOK", "--processor", "acme", "--json");
        succeed(reported);
        succeed(idOf("pay", "-", merchant, "600", "NOK", "--processor", "acme", "--json"));

        String run = file("charge,ch,5.00,nok," + reported) + " --from " + start + " --processor ";
        assertThat(reconcile(run + "acme")).isEqualTo("4; missing_in_report charge");
        assertThat(reconcile(run + "amce")).startsWith("4; differs charge");
        assertThat(reconcile(run + "Acme")).startsWith("4; differs charge");
        succeed(id);
        assertThat(reconcile(file(CHARGE) + " --from " + start + " --processor amce")).isEqualTo("2");
    }

    @Test
    void aMistypedCurrencyHidesNothing() throws IOException {
        succeed(id);
        assertThat(reconcile(file() + " --from " + start + " --currency NKO")).isEqualTo("2");
        assertThat(TestCluster.command("reconcile", file(), "--dir", cluster.nodes().root().toString(), "--from",
                start.toString(), "--currency", "TWD, NOK").status()).isEqualTo(4);
    }

    @Test
    void eachCurrencyMayHaveItsOwnFile() throws IOException {
        String other = pay("TWD");
        succeed(id);
        succeed(other);
        String kroner = file(CHARGE);
        String dollars = file("charge,ch,100.00,twd," + other);
        String period = " --from " + start;
        assertThat(reconcile(kroner + " " + dollars + period)).isEqualTo("0");
        assertThat(reconcile(kroner + period + " --currency nok")).isEqualTo("0");
        assertThat(reconcile(kroner + period)).isEqualTo("4; missing_in_report charge");
        assertThat(reconcile(kroner + period + " --currency NOK,TWD")).isEqualTo("4; missing_in_report charge");
        assertThat(reconcile(kroner + " " + kroner + period + " --currency NOK")).isEqualTo("4; differs charge");
    }
}
