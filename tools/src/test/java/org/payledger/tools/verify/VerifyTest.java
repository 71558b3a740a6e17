package org.payledger.tools.verify;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Transfer;
import org.payledger.codec.Codec;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

/** Forges the files of stopped nodes with the product's own writers, so that every storage checksum is right. */
@Timeout(180)
class VerifyTest {
    @TempDir
    private Path scratch;

    @Test
    void anAlteredEntryAndAnAlteredBalanceAreFoundAndNamed() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(scratch.resolve("cluster"), 3, 1)) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient client = cluster.client().build();
            for (String id : List.of("ann", "bob")) {
                client.post("/v1/accounts",
                        Map.of("id", id, "kind", "customer", "currency", "USD", "opening_balance", 900));
            }
            client.post("/v1/accounts", Map.of("id", "shop", "kind", "merchant", "currency", "USD"));
            String payment = client
                    .post("/v1/batch", Map.of("requests", List.of(Map.of("path", "/v1/payments", "key", "k",
                            "body",
                            Map.of("customer", "ann", "merchant", "shop", "amount", 100, "fee", 3, "currency",
                                    "USD")))))
                    .at("/results/0/body/id").asString();
            assertThat(cluster.run("verify")).contains("1 keys on 3 replicas", "The ledger is correct.");
            TestCluster.Run refused = TestCluster.command("verify", "--url", nodes.urls().getFirst().toString(),
                    "--api-key", String.valueOf(client.createApiKey("reader", "read-only").secret()));
            assertThat(refused.status()).isEqualTo(3);
            assertThat(refused.err()).contains("Could not check", "admin");

            nodes.stop(1);
            nodes.stop(2);
            forge(nodes.directory(1), VerifyTest::withSmallerPayment, _ -> {}, _ -> {});
            forge(nodes.directory(2), record -> record, _ -> {}, store -> addToBalance(store, "bob", 5000));
            nodes.start(1);
            nodes.start(2);
            nodes.awaitReady();

            String entry = "Node 1, shard 0: transaction " + payment;
            String balance = "Node 2, shard 0: account bob has stored credits of 5900, but its entries give 900.";
            cluster.awaitStatus(status -> status.at("/audit/findings").toString().contains(entry)
                    && status.at("/audit/findings").toString().contains(balance));
            TestCluster.Run run = TestCluster.command("verify", "--dir", nodes.root().toString());
            assertThat(run.status()).isEqualTo(1);
            assertThat(run.out()).containsPattern("disagreement +1 +0 +transaction " + payment)
                    .containsPattern("balance +1 +0 +account ann").containsPattern("balance +2 +0 +account bob")
                    .containsPattern("divergence +2 +0 +account bob").doesNotContainPattern("(?m)^\\w+ +0 ");

            // Once the forged journal is gone, two replicas agree, and the forged balance goes by itself.
            nodes.stop(1);
            Disk.deleteTree(nodes.directory(1).consensus().resolve("group-0"));
            nodes.start(1);
            nodes.awaitReady();
            while (TestCluster.command("verify", "--dir", nodes.root().toString()).status() != 0)
                Thread.sleep(500);
        }
    }

    /** A first backup takes shard 0 from its first replica. */
    @Test
    void aBackupHoldsNoBalanceThatOnlyItsSourceHas() throws IOException, InterruptedException {
        Path vault = scratch.resolve("vault");
        try (TestCluster cluster = TestCluster.start(scratch.resolve("cluster"), 3, 1)) {
            LocalCluster nodes = cluster.nodes();
            cluster.client().build().createAccount(NewAccount.customer("bob", "USD", 900)).join().orThrow();
            cluster.run("verify");
            stopWithACheckpoint(nodes, 0);
            forge(nodes.directory(0), record -> record, _ -> {}, store -> addToBalance(store, "bob", 5000));
            nodes.start(0);
            nodes.awaitReady();
            TestCluster.Run run = TestCluster.command("backup", "--dir", nodes.root().toString(), "--to",
                    vault.toString());
            assertThat(run.status()).as("%s", run).isZero();
        }
        Path restored = scratch.resolve("restored");
        assertThat(TestCluster.command("restore", "--dir", restored.toString(), "--from", vault.toString(),
                "127.0.0.1:" + LocalCluster.freePorts(2)).status()).isZero();
        try (TestCluster cluster = TestCluster.start(restored)) {
            assertThat(cluster.run("verify")).contains("The ledger is correct.");
        }
    }

    @Test
    void aRecordThatIsRewrittenWithItsChainOnEveryReplicaIsFoundOnlyByAKeptHead()
            throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(scratch.resolve("cluster"), 3, 1)) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient client = cluster.client().build();
            client.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
            Transfer made = client.transfer("k", new NewTransfer("funding:USD", "shop", 900, "USD")).join().orThrow();
            while (client.heads().stream().noneMatch(head -> head.time().isAfter(made.created())))
                Thread.sleep(100);
            Path heads = Files.writeString(scratch.resolve("heads.json"), cluster.run("heads"));
            assertThat(cluster.run("verify", "--against", heads.toString())).contains("Heads that match: 1.");

            // A node leaves a checkpoint only if it stops while it has a peer.
            nodes.stop(2);
            nodes.start(2);
            nodes.awaitReady();
            for (int node : nodes.nodes())
                nodes.stop(node);
            for (int node : nodes.nodes()) {
                var forger = new Forger();
                forge(nodes.directory(node), forger::alter, forger::hash, forger::finish);
            }
            nodes.startAll();

            assertThat(client.transaction(made.id()).orElseThrow().actor()).isEqualTo(Forger.SCAPEGOAT.id());
            assertThat(cluster.run("verify")).contains("The ledger is correct.");
            TestCluster.Run run = TestCluster.command("verify", "--dir", nodes.root().toString(), "--against",
                    heads.toString());
            assertThat(run.status()).isEqualTo(1);
            assertThat(run.out()).containsPattern("head +0 +the head of .* differs").doesNotContain("is correct");
        }
    }

    @Test
    void aForcedSurvivorSpendsNoBalanceThatWasForgedAfterItsProof() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(scratch.resolve("cluster"), 3, 1)) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient client = cluster.client().build();
            for (String id : List.of("ann", "bob")) {
                client.post("/v1/accounts",
                        Map.of("id", id, "kind", "customer", "currency", "USD", "opening_balance", 900));
            }
            cluster.run("verify");
            nodes.stop(2);
            nodes.kill(0);
            nodes.kill(1);
            try (var files = Files.walk(nodes.directory(2).consensus())) {
                assertThat(files).anyMatch(file -> file.getFileName().toString().contains("-proved-"));
            }
            forge(nodes.directory(2), record -> record, _ -> {}, store -> addToBalance(store, "bob", 5000));
            nodes.start(2);
            while (Files.readAllLines(nodes.log(2)).stream().filter(line -> line.contains("listens on")).count() < 2)
                Thread.sleep(100);
            cluster.turnRootOn(TestCluster.keyIn(TestCluster.command("cluster", "force-quorum", "--dir",
                    nodes.directory(2).root().toString(), "--accept-data-loss", "--archive=none", "0").out()));

            client.transfer("honest", new NewTransfer("ann", "funding:USD", 900, "USD")).join().orThrow();
            LedgerClient impatient = cluster.client().timeout(Duration.ofSeconds(3)).build();
            assertThatThrownBy(
                    () -> impatient.transfer("forged", new NewTransfer("bob", "funding:USD", 5000, "USD")).join()
                            .orThrow());
            cluster.awaitStatus(status -> status.toString().contains("contradict its journal"));
        }
    }

    @Test
    void aMalformedFileOfHeadsIsRefusedBeforeAnythingIsSent() throws IOException {
        String head = "{'shard':0,'position':5,'time':'2027-01-01T00:00:00Z','hash':'" + "a".repeat(64) + "'}";
        String whole = "{'data':[" + head + "]}";
        Path file = scratch.resolve("heads.json");
        for (String text : List.of("", "[]", "{'data':[]}", "{'data':[null]}", whole.substring(0, 40), whole + whole,
                "{'data':[" + head + "],'data':[" + head + "]}", whole.replace("aaa'", "'"), whole.replace(":5", ":0"),
                whole.replace(":5", ":5.5"), whole.replace("'shard':0,", ""), whole.replace("-01T", "-41T"))) {
            Files.writeString(file, text.replace('\'', '"'));
            TestCluster.Run run = TestCluster.command("verify", "--dir", scratch.toString(), "--against",
                    file.toString());
            assertThat(run.status()).as(text).isEqualTo(2);
            assertThat(run.err()).as(text).contains("is not the output of payledger heads");
        }
    }

    /** Blames another key for each transfer, and makes the chain of hashes fit. */
    private static final class Forger {
        static final Actor SCAPEGOAT = new Actor(7);

        private final MessageDigest run = Hashes.sha256();
        private byte[] chain = new byte[32];
        private long time;

        Transaction alter(Transaction record) {
            if (record.time() != time) {
                if (time != 0) chain = run.digest();
                run.update(chain);
                time = record.time();
            }
            return switch (record.cause()) {
                case Cause.Seal seal -> new Transaction(time, new Cause.Seal(chain, seal.totals()), List.of());
                case Cause.Transfer transfer ->
                    new Transaction(time, transfer, record.entries(), record.keyPrefix(), SCAPEGOAT);
                default -> record;
            };
        }

        void hash(byte[] record) {
            run.update(record);
        }

        void finish(Store store) {
            HexFormat hex = HexFormat.of();
            String honest = hex.formatHex(Header.read(store).chain());
            String forged = hex.formatHex(run.digest());
            IdentityHashMap<byte[], String> headers = new IdentityHashMap<>();
            store.scan(Table.REGISTERS, new byte[0], (key, value) -> {
                if (hex.formatHex(value).contains(honest)) headers.put(key, hex.formatHex(value));
                return true;
            });
            headers.forEach((key, row) -> store.put(Table.REGISTERS, key, hex.parseHex(row.replace(honest, forged))));
        }
    }

    /** It still sums to zero. */
    private static Transaction withSmallerPayment(Transaction record) {
        if (!(record.cause() instanceof Cause.Payment)) return record;
        List<Entry> entries = new ArrayList<>(record.entries());
        for (int i = 0; i < 2; i++) {
            Entry entry = entries.get(i);
            entries.set(i,
                    new Entry(entry.account(), entry.currency(), entry.amount() + (i == 0 ? 50 : -50), entry.back()));
        }
        return new Transaction(record.time(), record.cause(), entries, record.keyPrefix());
    }

    private static void addToBalance(Store store, String account, long amount) {
        Codec<AccountRow> codec = Codec.of(AccountRow.class);
        AccountRow row = codec.decode(requireNonNull(store.get(Table.ACCOUNTS, RowKeys.account(account))));
        store.put(Table.ACCOUNTS, RowKeys.account(account), codec.encode(new AccountRow(row.kind(), row.currency(),
                row.role(), row.sums().post(amount), row.counters(), row.lastPosition(), row.lastTime(),
                row.unmarked())));
    }

    /** A node leaves none if it is not caught up as it stops, as when it has just handed over the lead. */
    private static void stopWithACheckpoint(LocalCluster nodes, int node) throws IOException, InterruptedException {
        nodes.stop(node);
        while (new Checkpoints(checkpointsOf(nodes.directory(node))).latest(_ -> Manifest.NONE).equals(Manifest.NONE)) {
            nodes.start(node);
            nodes.awaitReady();
            nodes.stop(node);
        }
    }

    private static Path checkpointsOf(NodeDirectory node) {
        return node.consensus().resolve("group-0").resolve("checkpoints");
    }

    private void forge(NodeDirectory node, UnaryOperator<Transaction> alterRecord, Consumer<byte[]> appended,
            Consumer<Store> alterRows)
            throws IOException {
        Path directory = checkpointsOf(node);
        Path work = scratch.resolve(node.root().getFileName());
        Storage storage = Storage.create(32 << 20);
        try (DurableStore honest = storage.open(work.resolve("honest"));
                DurableStore forged = storage.open(work.resolve("forged"))) {
            Checkpoints checkpoints = new Checkpoints(directory);
            Manifest manifest = checkpoints.latest(_ -> Manifest.NONE);
            honest.restore(checkpoints.filesOf(manifest));
            forged.advance(Header.read(honest).clock(), 0, Long.MAX_VALUE);
            for (long position = 1; position <= honest.lastPosition(); position++) {
                Transaction record = ShortRecords.read(honest::read, position);
                Transaction altered = alterRecord.apply(record);
                byte[] bytes = altered.equals(record) ? honest.read(position) : Transaction.CODEC.encode(altered);
                forged.append(bytes);
                appended.accept(bytes);
            }
            for (Table table : Table.values()) {
                honest.scan(table, new byte[0], (key, value) -> {
                    forged.put(table, key, value);
                    return true;
                });
            }
            alterRows.accept(forged);
            Disk.deleteTree(directory);
            Disk.deleteTree(node.store(0));
            Path draft = checkpoints.beginDraft(0);
            forged.checkpoint(honest.checkpointIndex(), draft).join();
            checkpoints.commitDraft(draft, manifest, Manifest.NONE);
        }
    }
}
