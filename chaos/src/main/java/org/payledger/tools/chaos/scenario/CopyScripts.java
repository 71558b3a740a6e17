package org.payledger.tools.chaos.scenario;

import static org.payledger.tools.chaos.check.Promise.ONE_HISTORY;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.payledger.tools.chaos.fault.Directory;
import org.payledger.tools.chaos.fault.Testbed;
import org.payledger.tools.chaos.load.Teller;
import org.payledger.tools.cluster.LocalCluster;

/** Copies of a node's whole directory that someone starts. */
record CopyScripts(Stage stage, Testbed bed) {
    /**
     * An old copy of node 0 is started at another address, beside the original. It must be refused, and the original must stay
     * a voter, so that the shards outlast the death of another node.
     */
    void elsewhere() throws IOException, InterruptedException, TimeoutException {
        int port = LocalCluster.freePorts(2);
        try (LocalCluster copy = oldCopy();
                Teller teller = stage.tellerAt(List.of(URI.create("http://127.0.0.1:" + port)))) {
            copy.directory(0).editConfig(json -> json.put("http_listen", "127.0.0.1:" + port)
                    .put("peer_listen", "127.0.0.1:" + (port + 1)).withObjectProperty("tuning")
                    .put("witness_directory", "witness"));
            stage.step("start the copy");
            copy.start(0);
            int looks = 0;
            int absent = 0;
            for (long end = System.nanoTime() + Stage.TEMPTATION.toNanos(); System.nanoTime() < end; looks++) {
                stage.attempt(1, Stage.anyPayment(null));
                if (!stage.caughtUp(1).contains(0)) absent++;
                Thread.sleep(50);
            }
            // On a busy machine a sound replica may lag for a moment.
            if (absent > looks / 10)
                stage.findings().fail(ONE_HISTORY,
                        "the original was not caught up in " + absent + " of " + looks + " looks");
            long served = stage.offer(teller, List.of(0), Duration.ofSeconds(3));
            stage.findings().expect(ONE_HISTORY, served == 0, () -> "the copy acknowledged " + served + " payments");
            outlastDeath();
            copy.kill(0);
        }
    }

    /** An old copy is started on the original's machine, with its address and its freshness marker. It must spoil neither. */
    void startedTwice() throws IOException, InterruptedException, TimeoutException {
        try (LocalCluster copy = oldCopy()) {
            String freshnessMarker = bed.freshnessMarker(0).path().toAbsolutePath().toString();
            copy.directory(0)
                    .editConfig(json -> json.withObjectProperty("tuning").put("witness_directory", freshnessMarker));
            stage.step("start the copy");
            Process second = copy.start(0);
            stage.await("the copy to end", () -> !second.isAlive());
        }
        stage.kill(List.of(2, 0));
        stage.start(List.of(0));
        outlastDeath();
    }

    /**
     * A copy stands in for node 1, and acknowledges payments while node 0 is cut off. Then the original returns with its own
     * freshness marker, while node 2 is down. It is as old as any restored disk.
     */
    void thenOriginal() throws IOException, InterruptedException, TimeoutException {
        stage.kill(List.of(1));
        MachineImage original = MachineImage.take(bed, 1, "original");
        bed.reboot(1);
        stage.start(List.of(1));
        stage.awaitHealth();
        stage.isolate(List.of(0));
        stage.pay(List.of(1, 2));
        Thread.sleep(Stage.AGEING);
        stage.kill(List.of(1, 2));
        original.restore(bed);
        stage.heal();
        stage.start(List.of(1));
        stage.tempt(List.of(0, 1));
        stage.start(List.of(2));
    }

    private void outlastDeath() throws IOException, InterruptedException {
        stage.kill(List.of(2));
        try {
            stage.pay(List.of(0, 1));
        } catch (TimeoutException e) {
            stage.findings().fail(ONE_HISTORY, "the copy cost node 0 its vote: " + e.getMessage());
        }
        stage.start(List.of(2));
    }

    /** Copies node 0's directory, and lets the cluster move on. */
    private LocalCluster oldCopy() throws IOException, InterruptedException, TimeoutException {
        Path root = bed.spare("cluster");
        bed.freeze(0);
        new Directory(bed.cluster().directory(0).root()).copyTo(root.resolve("node-0"));
        bed.setPaused(0, false);
        Files.copy(bed.cluster().root().resolve("cluster.json"), root.resolve("cluster.json"));
        stage.pay(bed.nodes());
        stage.offer(bed.nodes(), Stage.AGEING);
        stage.awaitHealth();
        return new LocalCluster(root);
    }
}
