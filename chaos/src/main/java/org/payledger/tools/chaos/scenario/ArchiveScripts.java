package org.payledger.tools.chaos.scenario;

import static org.payledger.tools.chaos.check.Promise.ARCHIVE;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.payledger.tools.chaos.fault.ArchiveFaults;
import org.payledger.tools.chaos.fault.Testbed;
import tools.jackson.databind.JsonNode;

/** A shard's archive as the copy that {@code force-quorum} takes. Each script lets the archive catch up first, so nothing may be lost. */
record ArchiveScripts(Stage stage, Testbed bed) {
    /** The archive is down for a while. Then every replica of shard 1 is destroyed, and later every one of shard 0. */
    void destroyedShards() throws IOException, InterruptedException, TimeoutException {
        var archive = new ArchiveFaults(bed);
        archive.downDuring(() -> {
            stage.pay(bed.nodes());
            archive.awaitAlarm();
            stage.pay(bed.nodes());
        });
        for (int shard : List.of(1, 0)) {
            List<Integer> holders = holdersOf(shard);
            stage.awaitArchived();
            stage.destroy(holders);
            stage.start(List.of(holders.getFirst()));
            force(holders.getFirst(), shard);
            stage.pay(List.of(holders.getFirst()));
            stage.start(bed.nodes());
            stage.awaitHealth();
        }
    }

    /** The force request goes to a node that missed a forced quorum. Without an archive it is {@linkplain ForceRequestScripts#outdatedCopy declined}. */
    void outdatedCopy() throws IOException, InterruptedException, TimeoutException {
        List<Integer> holders = holdersOf(1);
        int survivor = holders.getFirst();
        int outdated = holders.getLast();
        stage.kill(List.of(outdated));
        stage.pay(List.of(survivor));
        stage.destroy(List.of(holders.get(1)));
        new ForceRequestScripts(stage, bed).force(List.of(survivor), List.of(1));
        stage.pay(List.of(survivor));
        stage.awaitArchived();
        stage.destroy(List.of(survivor));
        stage.start(List.of(outdated));
        force(outdated, 1);
        stage.pay(List.of(outdated));
        stage.start(bed.nodes());
    }

    private void force(int node, int shard) throws IOException, InterruptedException, TimeoutException {
        int before = stage.commands().printed().length();
        // With a new disk and no shard 0, a node knows no API key, and so gives no status to wait for.
        stage.await("node " + node + " to listen", () -> stage.listens(node));
        int exitCode = stage.commands()
                .exitCode(new ForceRequestScripts(stage, bed).startForceRequest(node, List.of(shard)));
        stage.await("the forced shard to serve", () -> !stage.status(node).isMissingNode() && stage.acceptsRoot(node));
        stage.noteForced(List.of(shard));
        stage.findings().expect(ARCHIVE,
                exitCode == 0
                        && stage.commands().printed().substring(before).contains("now has what the archive holds"),
                () -> "force-quorum did not say that it took the archive of shard " + shard);
    }

    private List<Integer> holdersOf(int shard) {
        return stage.status(0).path("shards").path(shard).path("replicas").valueStream().map(JsonNode::asInt).toList();
    }
}
