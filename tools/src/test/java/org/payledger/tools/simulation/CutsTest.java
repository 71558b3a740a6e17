package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.payledger.server.archive.Restoration;
import org.payledger.server.backup.Cuts;
import org.payledger.server.host.ShardHost;
import org.payledger.simulator.Machine;

/** What backups may take of a node that has many replicas. */
final class CutsTest {
    private static final int SHARDS = 9;

    @AutoClose
    private final Script script = new Script(1);
    private final Queue<Runnable> hashers = new ArrayDeque<>();
    private final Cuts cuts = new Cuts(NodeProcess.directoryOn(script.cluster.machine(0).disk()).cuts(), hashers::add);
    private final long timeMicros;

    CutsTest() throws IOException {
        script.change(0, map -> map.withShards(SHARDS));
        script.awaitWell();
        timeMicros = ArchiveScript.micros(Machine.START.plusNanos(script.cluster.scheduler.nowNanos()).plusSeconds(1));
    }

    @Test
    void aBackupCountsOnceHoweverManyReplicasItCuts() {
        for (int backup = 0; backup < 32; backup++)
            cutAll(timeMicros + backup);
        assertThatThrownBy(() -> cutAll(timeMicros + 32)).hasMessageContaining("too many backups");
        cutAll(timeMicros);
    }

    @Test
    void aFewCutsAreHashedAtATimeUntilAllAre() {
        List<String> ids = IntStream.rangeClosed(0, Restoration.AT_ONCE / SHARDS).boxed()
                .flatMap(backup -> cutAll(timeMicros + backup).stream()).toList();
        script.runFor(2);
        script.node(0).enter(new SplittableRandom(1), gateway -> gateway.snapshot());
        script.runFor(2);

        Map<String, String> hashes = new HashMap<>();
        for (int poll = 0; poll <= ids.size(); poll++) {
            ids.forEach(id -> hashes.put(id, cuts.hashOf(id, script.cluster.map().rules()).hash()));
            assertThat(hashers).hasSizeLessThanOrEqualTo(Restoration.AT_ONCE);
            if (!hashers.isEmpty()) hashers.remove().run();
        }
        assertThat(hashes).doesNotContainValue("");
    }

    private List<String> cutAll(long micros) {
        List<ShardHost> hosts = List.copyOf(script.node(0).hosts());
        hosts.forEach(host -> cuts.request(host, micros));
        script.cluster.scheduler.runFor(Duration.ofMillis(5));
        return hosts.stream().map(host -> Cuts.idOf(host.number(), micros)).toList();
    }
}
