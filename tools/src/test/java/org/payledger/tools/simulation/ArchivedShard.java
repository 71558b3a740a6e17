package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.payledger.server.archive.ClusterArchive;

/** The set-up of tests of the archive's fences: one shard on three nodes, with one deposit that the archive holds. */
abstract class ArchivedShard {
    static final String MOVED = "s3://moved";

    @AutoClose
    final ArchiveScript archive = new ArchiveScript(Plan.calm());
    final Script script = archive.script;
    final Cluster cluster = archive.cluster;
    final ClusterArchive stored = new ClusterArchive(archive.store, cluster.map().cluster());

    ArchivedShard() {
        archive.depositAndShip();
        script.runFor(2);
        script.awaitWell();
    }

    void assertNeverLed() {
        assertThat(cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(30))).as("a leader")
                .isFalse();
    }

    void losePower() {
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        cluster.ids().forEach(cluster::start);
        script.runFor(30);
    }

    String problems() {
        return cluster.toString();
    }
}
