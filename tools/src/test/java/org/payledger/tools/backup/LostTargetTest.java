package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Placement;
import org.payledger.server.cluster.SlotMove;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.ClusterDirectory;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.Site;
import org.payledger.tools.cluster.TestCluster;

/** A new shard is lost for good just after shard 0 has let go of the first slot for it. */
@Timeout(300)
class LostTargetTest {
    private static final LedgerRules RULES = LedgerRules.defaults(1);

    @TempDir
    private Path root;

    @Test
    void theLedgerCanBeBackedUpOnceTheLostShardIsForcedOnAnotherNode() throws Exception {
        int port = LocalCluster.freePorts(4);
        var unplaced = new Placement(List.of(), null, List.of());
        Path dir = root.resolve("cluster");
        new ClusterDirectory(dir).found(
                new ClusterMap(ClusterMap.FORMAT, "grown", 1, 1, RULES, SlotMap.even(1), SlotMap.even(1),
                        new SlotMove(0, 1, 1), List.of(), List.of(unplaced, unplaced)),
                List.of(Site.parse("127.0.0.1:" + port), Site.parse("127.0.0.1:" + (port + 2))),
                new ClusterDirectory.Security(false, null), "-Xmx256m\n", this::writeFirstState);
        try (var cluster = new TestCluster(new LocalCluster(dir))) {
            // Node 1 holds shard 1, and never answers.
            cluster.nodes().start(0);
            cluster.client().build().delete("/v1/cluster/nodes/1");
            while (Maps.load(cluster.nodes().directory(0)).current().newShardsFor(0).isEmpty())
                Thread.sleep(50);
            TestCluster.Run forced = TestCluster.command("cluster", "force-quorum", "--accept-data-loss",
                    "--archive=none", "--dir",
                    cluster.nodes().directory(0).root().toString(), "1");
            assertThat(forced.status()).as(forced.err()).isZero();
            cluster.run("cluster", "wait");
            TestCluster.Run backup = TestCluster.command("backup", "--to", root.resolve("vault").toString(), "--dir",
                    dir.toString(), "--timeout", "10");
            assertThat(backup.status()).as(backup.err()).isZero();
        }
    }

    private void writeFirstState(int number, Path checkpoint) throws IOException {
        try (DurableStore store = Storage.create(32 << 20, new SplittableRandom(number))
                .open(root.resolve("store-" + number))) {
            if (number == 0) {
                Shard shard = new Shard(0, RULES, SlotMap.even(1), store);
                shard.begin(TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()), new Stopwatch(1, 0));
                apply(shard, new Command.BeginMove(0, 1, 1));
                apply(shard, new Command.Pack(new Move(0, 1, 0, 1, shard.clock()), new byte[0]));
                shard.end();
            }
            Disk.deleteTree(checkpoint);
            store.export(checkpoint).join();
        }
    }

    private static void apply(Shard shard, Command command) {
        Encoder frame = new Encoder(64);
        Frames.start(frame);
        Frames.COMMANDS.write(frame, command);
        shard.apply(Frames.finish(frame, 0), true);
    }
}
