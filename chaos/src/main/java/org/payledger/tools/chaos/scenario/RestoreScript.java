package org.payledger.tools.chaos.scenario;

import static org.payledger.tools.chaos.check.Promise.RESTORE;
import static org.payledger.tools.chaos.scenario.Stage.PATIENCE;
import static org.payledger.tools.chaos.scenario.Stage.SHOP;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.tools.chaos.check.RestoreCheck;
import org.payledger.tools.chaos.fault.ArchiveFaults;
import org.payledger.tools.chaos.fault.Testbed;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.CreateApiKey;
import org.payledger.tools.chaos.history.Operation.Keyed;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Operation.UseApiKey;
import org.payledger.tools.chaos.history.Views.Created;
import org.payledger.tools.chaos.load.Clients;
import org.payledger.tools.chaos.load.Health;
import org.payledger.tools.chaos.load.Population;
import org.payledger.tools.chaos.load.Recorder;
import org.payledger.tools.chaos.load.Teller;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.StripeStandIn;
import org.payledger.tools.load.LoadSettings;

/**
 * A ledger is restored from a backup that was taken under load, or from its archive. Then callers do as the manual says: they
 * send again whatever succeeded, with the ids that they were given, and nothing that was refused.
 */
final class RestoreScript {
    private static final Duration MOST_LOST = Duration.ofSeconds(10);
    private static final String FUNDING = "funding:USD";

    private final Stage stage;
    private final Testbed bed;
    /** Writes that name an id which the backup lacks. */
    private final List<Operation> orphans = new ArrayList<>();

    RestoreScript(Stage stage) {
        this.stage = stage;
        bed = stage.bed();
    }

    void fromBackup() throws IOException, InterruptedException, TimeoutException {
        CreateApiKey key = CreateApiKey.random("admin");
        String keyId = stage.insist(bed.nodes(), key).as(Created.class).id();
        List<Operation> begunBefore = begin("before");
        long backupBegan = stage.recorder().now();
        Path vault = bed.spare("backups");
        Process backup = stage.commands().start(
                List.of("backup", "--cluster=" + bed.cluster().root().resolve("cluster.json"), "--to=" + vault));
        while (backup.isAlive())
            stage.pay(bed.nodes());
        stage.findings().expect(RESTORE, backup.exitValue() == 0, () -> "the backup failed");
        goOn(begunBefore, keyId, key);
        RestoreCheck.run(stage.recorder().exchanges(), backupBegan,
                resend(restore("--from=" + vault), key.secret(), false), stage.findings());
    }

    /**
     * Every node dies under load, and each new one fetches its own part. The old cluster then turns out to run after all, and goes
     * on writing to the location in which the new one keeps its archive.
     */
    void fromArchive() throws IOException, InterruptedException, TimeoutException {
        CreateApiKey key = CreateApiKey.random("admin");
        String keyId = stage.insist(bed.nodes(), key).as(Created.class).id();
        List<Operation> begunBefore = begin("before");
        for (long end = stage.recorder().now() + 2 * MOST_LOST.toNanos(); stage.recorder().now() < end;)
            stage.pay(bed.nodes());
        goOn(begunBefore, keyId, key);
        long lost = stage.recorder().now();
        stage.kill(bed.nodes());
        Path archive = ArchiveFaults.locationIn(bed.cluster().root());
        LocalCluster restored = restore("--from=" + archive, "--archive=" + archive, "--fetch-on-nodes");
        stage.start(bed.nodes());
        RestoreCheck.run(stage.recorder().exchanges(), lost - MOST_LOST.toNanos(), resend(restored, key.secret(), true),
                stage.findings());
    }

    private void goOn(List<Operation> begunBefore, String keyId, CreateApiKey key)
            throws InterruptedException, TimeoutException {
        orphans.addAll(begin("after"));
        for (Operation sequel : Stream.concat(begunBefore.stream(), orphans.stream()).toList())
            stage.insist(bed.nodes(), sequel);
        refusedAndTriedAgain();
        stage.insist(bed.nodes(), new Operation.RevokeApiKey(keyId, key.secret()));
        for (ReadAccount read : reads())
            stage.insist(bed.nodes(), read);
    }

    /** Makes payments, holds and a transfer, and returns the writes that follow from them. */
    private List<Operation> begin(String name) throws InterruptedException, TimeoutException {
        stage.insist(bed.nodes(), new OpenAccount(name, "customer", "USD", 10_000, 0));
        String refunded = make(new Pay(name + "-pay", name, SHOP, 1000, 30, "USD", null));
        String disputed = make(new Pay("{" + name + "}pay", name, SHOP, 900, 20, "USD", null));
        String captured = make(new Operation.PlaceHold(name + "-hold", name, SHOP, 800, "USD", 3600));
        String voided = make(new Operation.PlaceHold(name + "-hold-2", name, SHOP, 700, "USD", 3600));
        String reversed = make(new Transfer(name + "-transfer", name, "c0", 600, "USD"));
        return List.of(new Operation.Refund(name + "-refund", refunded, null, 300),
                new Notify(name + "-event", disputed, null, Fact.ofDispute("lost", "dp", 200)),
                new Operation.Capture(name + "-capture", captured, 500, 10),
                new Operation.VoidHold(name + "-void", voided), new Operation.Reverse(name + "-reversal", reversed));
    }

    /** Only the second attempt is sent again, so the account pays out once, though it could now afford both. */
    private void refusedAndTriedAgain() throws InterruptedException, TimeoutException {
        stage.insist(bed.nodes(), new OpenAccount("poor", "merchant", "USD", 0, 0));
        stage.insist(bed.nodes(), new Transfer("payout-1", "poor", FUNDING, 100, "USD"));
        make(new Transfer("top-up", FUNDING, "poor", 250, "USD"));
        make(new Transfer("payout-2", "poor", FUNDING, 100, "USD"));
    }

    private LocalCluster restore(String... options) throws IOException, InterruptedException, TimeoutException {
        Path root = bed.spare("restored");
        int port = LocalCluster.freePorts(2 * bed.nodes().size());
        stage.commands().run(Stream.concat(Stream.concat(Stream.of("restore", "--dir=" + root), Stream.of(options)),
                IntStream.range(0, bed.nodes().size()).mapToObj(node -> "127.0.0.1:" + (port + 2 * node))).toList());
        StripeStandIn.serve(root);
        return new LocalCluster(root);
    }

    private List<Exchange> resend(LocalCluster cluster, String revokedSecret, boolean hasArchive)
            throws IOException, InterruptedException, TimeoutException {
        Path root = cluster.root();
        var recorder = new Recorder();
        try (var teller = new Teller(LoadSettings.of(cluster.urls(), cluster.apiKey()), cluster.webhookSecret(),
                recorder)) {
            cluster.startAll();
            stage.commands().insist(List.of("cluster", "advance-time", "--cluster=" + root.resolve("cluster.json")),
                    Map.of());
            for (int node : bed.nodes())
                teller.attempt(node, new UseApiKey(revokedSecret, UseApiKey.Purpose.PAY_OUT));
            // Callers do not wait for each other, so a write may come before the one that made its id.
            for (Operation orphan : orphans)
                teller.attempt(0, orphan);
            List<Operation> succeeded = stage.recorder().exchanges().stream()
                    .filter(exchange -> exchange.operation() instanceof Operation.Write && exchange.reply().succeeded())
                    .map(Exchange::operation).toList();
            for (Operation operation : Stream.of(succeeded, succeeded, reads()).<Operation>flatMap(List::stream)
                    .toList())
                teller.insist(bed.nodes(), operation, PATIENCE);
            Process verify = stage.commands().start(List.of("verify", "--cluster=" + root.resolve("cluster.json")));
            stage.findings().expect(RESTORE, stage.commands().exitCode(verify) == 0,
                    () -> "verify finds fault with the restored ledger");
            if (hasArchive) restoreAgain(cluster);
        } finally {
            cluster.destroy();
        }
        return List.copyOf(recorder.exchanges());
    }

    private void restoreAgain(LocalCluster cluster) throws IOException, InterruptedException, TimeoutException {
        LoadSettings settings = LoadSettings.of(cluster.urls(), cluster.apiKey());
        try (var health = new Health(settings, cluster.root().resolve("cluster.json"));
                var clients = new Clients(settings, cluster.webhookSecret(), new Population(0, 0), 1, 0,
                        new Recorder())) {
            stage.archiveTrial().of(cluster, stage.findings()).run(health, clients.readBack(PATIENCE),
                    stage.findings());
        }
    }

    private List<ReadAccount> reads() {
        Stream<String> opened = stage.recorder().exchanges().stream()
                .flatMap(exchange -> exchange.operation() instanceof OpenAccount open
                        ? Stream.of(open.id())
                        : Stream.of());
        return Stream.concat(opened, Stream.of(FUNDING, "fees:USD", "disputes:USD")).distinct()
                .map(account -> new ReadAccount(account, null)).toList();
    }

    private String make(Keyed write) throws InterruptedException, TimeoutException {
        return stage.insist(bed.nodes(), write).as(Created.class).id();
    }
}
