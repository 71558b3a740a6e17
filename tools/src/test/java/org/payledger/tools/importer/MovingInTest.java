package org.payledger.tools.importer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.Account;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Payment;
import org.payledger.server.archive.ImportedStates;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.StripeStandIn;
import org.payledger.tools.cluster.TestCluster;

/** Moves a random history into real nodes, and compares them with the old ledger through all that may befall them later. */
@Timeout(600)
@Isolated
class MovingInTest {
    private static final long SEED = Long.getLong("import.seed", 1);

    @TempDir
    Path root;

    private final OldBooks books = new OldBooks(SEED, daysAgo(100));

    @Test
    void theLedgerIsTheOldOneAfterKillsAGrowthAndAForcedQuorum() throws Exception {
        Move move = Move.begin(root, 3, 2);
        String checkout = TestCluster.keyIn(TestCluster
                .command("import", "key", "checkout", "--role", "payments", "--dir", move.dir().toString()).out());
        StripeStandIn.serve(move.dir());
        try (TestCluster cluster = TestCluster.startWithoutWaiting(move.dir(), "")) {
            LocalCluster nodes = cluster.nodes();
            Process builder = move.write(1, books.export(300, daysAgo(40))).startBuilder();
            try {
                await(() -> Files.readString(nodes.log(1)).contains("copied up to file 1"));
                URI waiting = nodes.urls().get(1);
                assertThatThrownBy(() -> new Socket(waiting.getHost(), waiting.getPort()).close())
                        .isInstanceOf(ConnectException.class);
                copy(nodes.directory(1).data(), root.resolve("old-disk"));
                move.write(2, books.export(200, daysAgo(10)));
                await(() -> Files.exists(move.work().resolve("ids-2.draft"))
                        || Files.exists(move.work().resolve("ids/2.jsonl")));
                builder.destroyForcibly().waitFor();
                nodes.kill(2);
                builder = move.startBuilder();
                nodes.start(2);
                await(() -> Files.readString(root.resolve("builder.log")).contains("3.jsonl"));
                TestCluster.Run finish = move.write(3, books.export(100, Instant.now())).finish(3);
                assertThat(finish.status()).as("%s", finish).isZero();
                assertThat(builder.waitFor()).isZero();
            } finally {
                builder.destroyForcibly();
            }
            nodes.awaitReady();

            var old = new Comparison(books, move.newIds(), cluster);
            old.assertBalances();
            old.assertHistory();
            old.assertOldKeysPayNothing();
            resendStripesEvents(cluster);
            old.assertBalances();
            assertNoLiveRequestOverdraws(old.ledger());
            cluster.run("verify", "--history");

            // A disk from before the cut-over must not found its shards again.
            var payment = new NewPayment(null, "merchant-0", 100, 0, "USD", Map.of(), "stripe", null, null);
            Payment first = LedgerClient.builder(nodes.urls(), checkout).build().pay("first", payment).join().orThrow();
            awaitArchive(cluster, first.created());
            nodes.kill(1);
            Disk.deleteTree(nodes.directory(1).data());
            Files.move(root.resolve("old-disk"), nodes.directory(1).data());
            nodes.start(1);
            nodes.awaitReady();

            cluster.run("cluster", "shards", "3");
            cluster.run("cluster", "wait");
            old.assertOldKeysPayNothing();
            cluster.run("verify", "--history");

            nodes.kill(1);
            nodes.kill(2);
            TestCluster.Run forceRequest = TestCluster.command("cluster", "force-quorum", "--dir",
                    nodes.directory(0).root().toString(),
                    "--accept-data-loss", "--archive", move.archive().toString(), "0", "1", "2");
            assertThat(forceRequest.status()).as("%s", forceRequest).isZero();
            cluster.turnRootOn(TestCluster.keyIn(forceRequest.out()));
            old.assertOldKeysPayNothing();
            old.assertHistory();
            assertThat(old.ledger().payment(first.id())).contains(first);
        }
    }

    @Test
    void importedHistoryLeavesInSmallVolumesAndTheFirstMinuteIsRestored() throws Exception {
        Move move = Move.begin(root, 1, 2, "--hot-days", "0");
        move.write(1, books.export(40, daysAgo(88)));
        // The journal then has a seal long before its next record.
        books.pause(Duration.ofDays(70));
        move.write(2, books.export(400, Instant.now())).finishWell(2);
        Instant cutOver;
        try (TestCluster cluster = TestCluster.startWithoutWaiting(move.dir(), "-Dpayledger.evictAfterMillis=5000\n")) {
            cluster.nodes().awaitReady();
            var old = new Comparison(books, move.newIds(), cluster);
            cutOver = old.ledger().snapshot().asOf();
            cluster.awaitStatus(
                    status -> Instant.parse(status.at("/archive/evicted_until").stringValue(Instant.EPOCH.toString()))
                            .isAfter(daysAgo(6)));
            assertThat(Disk.list(Disk.list(move.archive()).getLast().resolve("shard-0"))).as("the volumes")
                    .hasSizeGreaterThan(3);
            old.assertHistory();

            OldBooks.Sale sale = books.sales.stream().filter(each -> each.isConfirmed).findFirst().orElseThrow();
            String id = requireNonNull(old.newIds().get(sale.id));
            long before = old.ledger().payment(id).orElseThrow().amountRefunded();
            old.ledger().refund("late", new NewRefund(id, 7, "re_late", Map.of(), null, true, null)).join().orThrow();
            assertThat(old.ledger().payment(id).orElseThrow().amountRefunded()).isEqualTo(before + 7);
            cluster.run("verify", "--history");
            awaitArchive(cluster, old.ledger().snapshot().asOf());
            cutOver = max(cutOver,
                    Instant.parse(old.ledger().get("/v1/status").at("/archive/restorable_from").asString()));
            assertThat(cutOver).as("the first time that can be restored").isBefore(old.ledger().firstAnswer("late")
                    .map(answer -> Instant.parse(answer.body().get("created").asString())).orElseThrow());
        }
        try (TestCluster restored = restore("--from", move.archive().toString(), "--as-of", cutOver.toString(),
                "--archive", move.archive().toString())) {
            var old = new Comparison(books, move.newIds(), restored);
            old.assertBalances();
            old.assertOldKeysPayNothing();
            restored.run("verify", "--history");
        }
    }

    @Test
    void aRehearsalMakesACopyAndHandsNothingOver() throws Exception {
        Move move = Move.begin(root, 1, 2).write(1, books.export(200, daysAgo(1)));
        TestCluster.Run rehearsal = move.finish(1, "--rehearse", root.resolve("trial").toString());
        assertThat(rehearsal.status()).as("%s", rehearsal).isZero();
        try (NewCluster cluster = NewCluster.open(move.dir());
                TestCluster copy = restore("--from", root.resolve("trial").toString())) {
            assertThat(cluster.imported().finished().map(ImportedStates.States::file)).isEmpty();
            new Comparison(books, move.newIds(), copy).assertBalances();
            copy.run("verify");
        }
        // Its loans are gone again, or the balances would not be the old ones.
        move.write(2, books.export(100, Instant.now())).finishWell(2);
    }

    @Test
    void settlingUsesACreditLimitFirstAndNoPendingMoney() throws Exception {
        String records = """
                'account':{'id':'a','kind':'merchant','currency':'EUR'}
                'account':{'id':'b','kind':'merchant','currency':'EUR'}
                'account':{'id':'ann','kind':'customer','currency':'EUR','credit_limit':50}
                'account':{'id':'bank','kind':'internal','currency':'EUR','allow_negative':true}
                'transfer':{'from':'ann','to':'bank','amount':80,'currency':'EUR'}
                'transfer':{'from':'bank','to':'fees:EUR','amount':200,'currency':'EUR'}
                'payment':{'processor':'adyen','customer':'ann','amount':300,'currency':'EUR','splits':[{'merchant':'a','amount':100,'fee':0},{'merchant':'b','amount':200,'fee':0}]}
                'notification':{'payment':'r6','type':'payment.succeeded'}
                'refund':{'payment':'r6','refund':'re','merchant':'b','amount':20}
                'payment':{'processor':'adyen','merchant':'b','amount':500,'fee':0,'currency':'EUR'}
                'notification':{'payment':'r9','type':'dispute.opened','dispute':'dp','amount':500}
                'notification':{'payment':'r9','type':'dispute.lost','dispute':'dp','amount':500}
                'payment':{'processor':'adyen','merchant':'b','amount':9,'fee':0,'currency':'EUR'}
                'notification':{'payment':'r12','type':'payment.failed'}
                'payment':{'processor':'adyen','merchant':'a','amount':70,'fee':0,'currency':'EUR'}
                'transfer':{'from':'a','to':'funding:EUR','amount':130,'currency':'EUR'}
                """;
        var file = new StringBuilder();
        List<String> lines = records.lines().toList();
        for (int i = 0; i < lines.size(); i++)
            file.append("{'id':'r%d','time':'%s',%s}\n".formatted(i, Instant.now(), lines.get(i)));
        Map.of("a", 40, "b", 180, "ann", -80, "bank", -120, "fees:EUR", 200, "disputes:EUR", 0)
                .forEach((id, amount) -> file
                        .append("{'balance':{'account':'%s','amount':%d}}\n".formatted(id, amount)));
        Move move = Move.begin(root, 1, 4);
        move.write(1, file + "{'end':{'records':16}}").finishWell(1);
        try (TestCluster cluster = TestCluster.start(move.dir())) {
            LedgerClient ledger = cluster.client().build();
            assertThat(Stream.of("a", "b", "ann", "bank").map(id -> ledger.account(id).orElseThrow())
                    .map(account -> account.balance() + " owing " + account.owed()))
                    .containsExactly("70 owing 30", "180 owing 0", "-50 owing 30", "-120 owing 0");
            cluster.run("verify");
        }
    }

    private TestCluster restore(String... options) throws IOException, InterruptedException {
        List<String> line = new ArrayList<>(List.of("restore", "--copy", "--dir", root.resolve("restored").toString(),
                "127.0.0.1:" + LocalCluster.freePorts(2)));
        line.addAll(List.of(options));
        TestCluster.Run run = TestCluster.command(line.toArray(String[]::new));
        assertThat(run.status()).as("%s", run).isZero();
        return TestCluster.start(root.resolve("restored"));
    }

    /** They have no labels, and come in any order. Then one that is new confirms a payment. */
    private void resendStripesEvents(TestCluster cluster) throws IOException, InterruptedException {
        List<String> events = new ArrayList<>();
        for (OldBooks.Sale sale : books.sales.stream().filter(each -> each.isByCard() && each.isConfirmed).toList()) {
            if (sale.refunds.isEmpty() && !sale.isDisputed && events.size() % 4 != 0) continue;
            events.add(chargeOf(sale));
            sale.refunds.forEach((id, amount) -> events.add(event(sale, "refund.created", id,
                    "'status':'succeeded','charge':'ch_%s','amount':%d".formatted(sale.id, amount))));
            if (sale.isDisputed) {
                events.add(event(sale, "charge.dispute.funds_withdrawn", "dp_" + sale.id,
                        "'status':'needs_response','charge':'ch_%1$s','amount':%2$d,'balance_transactions':[{'id':'txn_%1$s','amount':-%2$d,'currency':'usd'}]"
                                .formatted(sale.id, sale.amount / 4)));
            }
        }
        Collections.shuffle(events, new Random(SEED));
        // The stand-in for Stripe has no charge to look up, so an event that comes before its charge's is listed until that has come.
        for (String event : events)
            assertThat(cluster.sendFromStripe(event)).as(event).containsAnyOf("applied", "exception");

        LedgerClient ledger = cluster.client().build();
        OldBooks.Sale awaited = books.sales.stream().filter(each -> !each.isConfirmed).findFirst().orElseThrow();
        assertThat(cluster.sendFromStripe(chargeOf(awaited))).contains("applied");
        assertThat(ledger.paymentsWithCharge("ch_" + awaited.id)).singleElement().extracting(Payment::status)
                .isEqualTo(Payment.Status.SUCCEEDED);
        assertThat(ledger.openExceptions()).allMatch(open -> open.kind().equals("pending_too_long"));
    }

    private static String chargeOf(OldBooks.Sale sale) {
        return event(sale, "charge.succeeded", "ch_" + sale.id,
                "'status':'succeeded','amount':%1$d,'captured':true,'amount_captured':%1$d".formatted(sale.amount));
    }

    private static String event(OldBooks.Sale sale, String type, String id, String fields) {
        return "{'id':'evt_%2$s','type':'%1$s','created':%4$d,'data':{'object':{'id':'%2$s','created':%4$d,'currency':'usd','metadata':{},%3$s}}}"
                .formatted(type, id, fields, sale.time.getEpochSecond()).replace('\'', '"');
    }

    private void assertNoLiveRequestOverdraws(LedgerClient ledger) {
        List<Account> accounts = books.entries.keySet().stream().filter(id -> !id.contains(":"))
                .map(id -> ledger.account(id).orElseThrow()).toList();
        assertThat(accounts).anyMatch(account -> requireNonNull(account.owed()).signum() > 0)
                .anyMatch(account -> requireNonNull(account.available()).signum() > 0);
        for (Account account : accounts) {
            long available = Math.max(0, requireNonNull(account.available()).longValueExact());
            assertThat(ledger.transfer("over-" + account.id(),
                    new NewTransfer(account.id(), OldBooks.FUNDING, available + 1, "USD")).join())
                    .as(account.id()).isInstanceOf(Outcome.Refused.class);
            if (available > 0 && account.status() == Account.Status.ACTIVE)
                ledger.transfer("all-" + account.id(),
                        new NewTransfer(account.id(), OldBooks.FUNDING, available, "USD")).join().orThrow();
        }
    }

    private static void awaitArchive(TestCluster cluster, Instant time) throws InterruptedException {
        cluster.awaitStatus(status -> Instant
                .parse(status.at("/archive/restorable_until").stringValue(Instant.EPOCH.toString())).isAfter(time));
    }

    private static void copy(Path from, Path to) throws IOException {
        for (Path file : Disk.filesUnder(from)) {
            Path copy = to.resolve(from.relativize(file));
            Files.createDirectories(copy.getParent());
            Files.copy(file, copy);
        }
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call())
            Thread.sleep(5);
    }

    private static Instant max(Instant one, Instant other) {
        return one.isAfter(other) ? one : other;
    }

    private static Instant daysAgo(int days) {
        return Instant.now().minus(Duration.ofDays(days));
    }
}
