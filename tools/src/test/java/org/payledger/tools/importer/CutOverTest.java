package org.payledger.tools.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.shard.Shard;
import org.payledger.server.archive.Checkpoint;
import org.payledger.server.archive.CheckpointUpload;
import org.payledger.server.archive.ImportedStates.States;
import org.payledger.server.archive.Stretch;
import org.payledger.server.cluster.Maps;
import org.payledger.server.objects.Location;
import org.payledger.server.process.WaitingNode;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.ClusterDirectory;
import org.payledger.tools.cluster.TestCluster;

/** What {@code finish} makes of damaged files, a missing archive and missing nodes. */
@Timeout(120)
class CutOverTest {
    private static final String EXPORT = """
            {'id':'a1','time':'2025-03-01T09:00:00Z','account':{'id':'ann','kind':'customer','currency':'USD'}}
            {'id':'t1','time':'2025-03-02T09:00:00Z','key':'top-up','transfer':{'from':'funding:USD','to':'ann','amount':70,'currency':'USD'}}
            {'balance':{'account':'ann','amount':70}}
            {'end':{'records':2}}
            """;
    private static final String LATER = """
            {'id':'t2','time':'2025-03-03T09:00:00Z','transfer':{'from':'funding:USD','to':'ann','amount':5,'currency':'USD'}}
            {'balance':{'account':'ann','amount':75}}
            {'end':{'records':3}}
            """;

    @TempDir
    Path root;

    @Test
    void finishingAgainRepairsADamagedUpload() throws IOException {
        Move move = Move.begin(root, 1, 1).write(1, EXPORT);
        move.finishWell(1);
        try (NewCluster cluster = NewCluster.open(move.dir())) {
            damageUploads(move, new WorkDirectory(move.work()).settled());

            move.finishWell(1);

            String manifest = cluster.imported().finished().orElseThrow().manifests().getFirst();
            assertThatCode(() -> cluster.imported().filesOf(0).update(root.resolve("fetched"), manifest))
                    .as("a node's fetch").doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--cancel", "--file=1"})
    void aFinishThatWaitsForALateFileIsCancelled(String how) throws IOException {
        Move move = Move.begin(root, 1, 1).write(1, EXPORT);
        new WorkDirectory(move.work()).request(new WorkDirectory.Request(7, 2, null));
        try (NewCluster cluster = NewCluster.open(move.dir()); var _ = new StandInNodes(cluster, root)) {
            TestCluster.Run run = TestCluster.command("import", "finish", "--dir", move.dir().toString(), "--work",
                    move.work().toString(), how);
            assertThat(run.status()).as("the exit status of %s", run).isOne();
            assertThat(run.err()).contains("cancelled", "The import has not finished");
            assertThat(cluster.imported().finished()).isEmpty();
        }
        move.write(2, LATER).finishWell(2);
    }

    @Test
    void aCancelThatCouldNotReadTheArchiveStandsWhenItsCommandIsRepeated() throws IOException {
        Move move = Move.begin(root, 1, 1).write(1, EXPORT);
        var work = new WorkDirectory(move.work());
        work.request(new WorkDirectory.Request(7, WorkDirectory.Request.CANCEL, null));
        work.answer(new WorkDirectory.Answer(7, WorkDirectory.Answer.Outcome.UNKNOWN, "the archive is away"));
        try (NewCluster cluster = NewCluster.open(move.dir()); var _ = new StandInNodes(cluster, root)) {
            TestCluster.Run run = move.finish(1);
            assertThat(run.status()).as("the exit status of %s", run).isOne();
            assertThat(cluster.imported().finished()).isEmpty();
        }
    }

    @Test
    void theFirstCheckpointReplacesAnUploadThatWasDamagedAfterItWasCopied() throws Exception {
        Move move = Move.begin(root, 1, 1).write(1, EXPORT);
        move.finishWell(1);
        try (NewCluster cluster = NewCluster.open(move.dir())) {
            String manifest = cluster.imported().finished().orElseThrow().manifests().getFirst();
            Path state = root.resolve("state");
            cluster.imported().filesOf(0).update(state, manifest);
            damageUploads(move, new WorkDirectory(move.work()).settled());

            CheckpointUpload.run(cluster.imported().archive().shard(0), Stretch.after(LogMark.START, 0),
                    new Checkpoint.Name(0, 1, 1), new Checkpoint(LogMark.START, List.of(), 0, null, List.of(), null),
                    state);

            assertThatCode(() -> cluster.imported().filesOf(0).update(root.resolve("fetched"), manifest))
                    .as("a restore's fetch").doesNotThrowAnyException();
        }
    }

    @Test
    void theImportEndsAtTheCutOverAndNotJustAfterItsLastRecord() throws IOException {
        Move move = Move.begin(root, 1, 1).write(1, EXPORT);
        long before = NewCluster.nowMicros();
        move.finishWell(1);
        try (NewCluster cluster = NewCluster.open(move.dir())) {
            assertThat(Move.ofFinalShards(cluster.imported(), cluster.map(), root.resolve("scratch"), Shard::clock))
                    .allMatch(time -> time >= before);
        }
    }

    @Test
    void aClockThatIsAheadOfTheNodesIsARefusal() throws IOException {
        Move move = Move.begin(root, 1, 1).write(1, EXPORT);
        try (NewCluster cluster = NewCluster.open(move.dir());
                var _ = new StandInNodes(cluster, root, Duration.ofDays(-1))) {
            assertThat(refusalOf(move)).contains("node 0", "clock");
        }
    }

    @Test
    void aDamagedWorkDirectoryIsARefusal() throws IOException {
        Move move = rehearsed(1);
        for (Path file : accountsIn(new WorkDirectory(move.work()).checkpoint(1)))
            Files.write(file, new byte[1]);
        assertThat(move.refusalOf(1)).contains("is damaged", "Begin anew with an empty --work");
    }

    @Test
    void anArchiveThatIsNotMountedLeavesTheImportToBeFinishedLater() throws IOException {
        Move move = rehearsed(1);
        Files.move(move.archive(), root.resolve("unmounted"));
        Files.createDirectory(move.archive());
        TestCluster.Run run = move.finishWithStandIns(1);
        assertThat(run.status()).as("the exit status of %s", run).isEqualTo(3);
        assertThat(run.err()).contains("the archive is not mounted", "This import has not finished");
        assertThat(move.archive()).isEmptyDirectory();

        Files.move(root.resolve("unmounted"), move.archive(), StandardCopyOption.REPLACE_EXISTING);
        move.finishWell(1);
    }

    @Test
    void nodesThatAreDownAreARefusal() throws IOException {
        assertThat(refusalOf(rehearsed(3))).contains("node 0", "is not waiting for the import");
    }

    /** The old system reopens after the refusal, and the nodes have copied states that never become the ledger. */
    @Test
    void oneNodeThatIsDownIsARefusalAndTheImportGoesOn() throws Exception {
        Move move = rehearsed(3);
        try (WaitingNode first = start(move, 0); WaitingNode third = start(move, 2)) {
            assertThat(refusalOf(move)).contains("node 1", "is not waiting for the import");
            assertThat(List.of(first, third)).allMatch(WaitingNode::isWaiting);

            move.write(2, LATER);
            try (WaitingNode second = start(move, 1)) {
                assertThat(move.finish(2).status()).isZero();
                for (WaitingNode node : List.of(first, second, third))
                    node.awaitFounding();
            }
        }
        try (TestCluster cluster = TestCluster.startWithoutWaiting(move.dir(), "")) {
            cluster.nodes().awaitReady();
            assertThat(cluster.client().build().account("ann").orElseThrow().balance()).isEqualTo(75);
            cluster.run("verify", "--history");
        }
    }

    @Test
    void anUploadThatWasDamagedEarlierIsRepairedByTheFirstFinish() throws Exception {
        Move move = rehearsed(1);
        damageUploads(move, new WorkDirectory(move.work()).checkpoint(1));
        try (WaitingNode node = start(move, 0)) {
            assertThat(move.finish(1).status()).isZero();
            node.awaitFounding();
        }
    }

    @Test
    void aNodeFromBeforeTheCutOverStopsWaitingOnceItsPeersServeThoughTheArchiveIsGone() throws Exception {
        Move move = Move.begin(root, 3, 1);
        Disk.deleteTree(move.archive());
        var caughtUp = new AtomicInteger();
        var asked = new Semaphore(0);
        int port = Maps.read(new ClusterDirectory(move.dir()).mapFile()).member(0).http().port();
        HttpServer peer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0, "/",
                exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write("""
                                payledger_replica_caught_up{shard="0"} %d.0
                                payledger_replica_caught_up{shard="1"} 1.0
                                """.formatted(caughtUp.getAndSet(1)).getBytes(StandardCharsets.UTF_8));
                    }
                    asked.release();
                });
        peer.start();
        try (WaitingNode node = start(move, 2)) {
            assertThat(asked.tryAcquire(2, 1, TimeUnit.MINUTES))
                    .as("it asks again while only another shard has a leader").isTrue();
            node.awaitFounding();
            assertThat(new ClusterDirectory(move.dir()).node(2).awaitedImport()).doesNotExist();
        } finally {
            peer.stop(0);
        }
    }

    @Test
    void aNodeThatCannotCopyIsARefusal() throws Exception {
        Move move = rehearsed(1);
        Files.createFile(new ClusterDirectory(move.dir()).node(0).archiveCopy(0));
        try (WaitingNode _ = start(move, 0)) {
            assertThat(refusalOf(move)).contains("node 0", "cannot copy the import", "archive-copy-0");
        }
    }

    @Test
    void anImportThatAnotherOvertakesDoesNotLetTheOldSystemReopen() throws Exception {
        Move move = rehearsed(1);
        var finish = CompletableFuture.supplyAsync(() -> move.finish(1));
        try (NewCluster cluster = NewCluster.open(move.dir())) {
            while (cluster.imported().latest().filter(States::isOffer).isEmpty())
                Thread.sleep(Importer.POLL);
            States own = cluster.imported().latest().orElseThrow();
            cluster.imported().finish(new States(own.importId() + 1, own.file(), own.manifests(), own.offer() + 2));
        }
        TestCluster.Run run = finish.get();
        assertThat(run.status()).as("the exit status of %s", run).isEqualTo(2);
    }

    /** The second file ends in a refusal of another kind, before the archive is needed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOvertakenImportSaysThatItCannotTellWhileTheArchiveIsNotMounted(boolean hasLaterFile) throws IOException {
        Move move = rehearsed(1);
        if (hasLaterFile) move.write(2, LATER);
        try (NewCluster cluster = NewCluster.open(move.dir())) {
            cluster.imported().finish(new States(move.commit().importId() + 1, 1, List.of(), 1));
        }
        Files.move(move.archive(), root.resolve("unmounted"));
        Files.createDirectory(move.archive());

        TestCluster.Run run = move.finish(1);
        assertThat(run.status()).as("the exit status of %s", run).isEqualTo(3);
        assertThat(run.err()).contains("cannot tell whether another has", "the archive is not mounted");

        Files.move(root.resolve("unmounted"), move.archive(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(move.finish(1).status()).isEqualTo(2);
    }

    @Test
    void aKeyThatComesTooLateIsRefusedThoughTheArchiveIsNotMounted() throws IOException {
        Move move = Move.begin(root, 1, 1).write(1, EXPORT);
        move.finishWell(1);
        Files.move(move.archive(), root.resolve("unmounted"));
        Files.createDirectory(move.archive());
        assertThat(TestCluster.command("import", "key", "late", "--role", "payments", "--dir", move.dir().toString())
                .status()).as("the exit status of a late key").isEqualTo(1);
    }

    @Test
    void aSecondImportIsRefusedThoughTheArchiveIsNotMounted() throws IOException {
        Move move = Move.begin(root, 1, 1).write(1, EXPORT);
        move.finishWell(1);
        Files.move(move.archive(), root.resolve("unmounted"));
        Files.createDirectory(move.archive());
        var work = new WorkDirectory(root.resolve("second"));
        work.requireOwn();
        try (NewCluster cluster = NewCluster.open(move.dir())) {
            assertThat(catchThrowable(() -> MoveInCommand.begin(cluster, work, Location.of(move.export()))))
                    .as("the refusal of a second import").isNotNull();
        }
    }

    private static WaitingNode start(Move move, int node) throws IOException {
        return new WaitingNode(new ClusterDirectory(move.dir()), node);
    }

    private static void damageUploads(Move move, Path states) throws IOException {
        try (NewCluster cluster = NewCluster.open(move.dir())) {
            for (Path file : accountsIn(states)) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[0] ^= 1;
                Path uploaded = move.archive().resolve(cluster.imported().filesOf(0).folder() + file.getFileName());
                Files.createDirectories(uploaded.resolveSibling(""));
                Files.write(uploaded, bytes);
            }
        }
    }

    private Move rehearsed(int nodes) throws IOException {
        Move move = Move.begin(root, nodes, 1).write(1, EXPORT);
        TestCluster.Run run = move.finish(1, "--rehearse", Files.createDirectory(root.resolve("trial")).toString());
        assertThat(run.status()).as("%s", run).isZero();
        return move;
    }

    private static List<Path> accountsIn(Path states) throws IOException {
        List<Path> files = Disk.list(states.resolve(WorkDirectory.rowsOf(0))).stream()
                .filter(file -> file.getFileName().toString().startsWith("accounts")).toList();
        assertThat(files).isNotEmpty();
        return files;
    }

    private static String refusalOf(Move move) {
        TestCluster.Run run = move.finish(1);
        assertThat(run.status()).as("the exit status of %s", run).isEqualTo(1);
        return run.err();
    }
}
