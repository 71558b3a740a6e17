package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.net.Address;
import org.payledger.server.config.NodeDirectory;

@Timeout(240)
class RehearsalTest {
    private static NodeDirectory nodeThatWarmsUpFor(int seconds, Path root) throws IOException {
        try (LocalCluster cluster = LocalCluster.create(root.resolve("cluster"), 3, 1, 0)) {
            cluster.directory(0).editConfig(json -> json.putObject("tuning").put("warm_up_seconds", seconds));
            return cluster.directory(0);
        }
    }

    @Test
    void takesOtherPortsIfAnotherProcessHasTakenOne(@TempDir Path root) throws IOException, InterruptedException {
        NodeDirectory node = nodeThatWarmsUpFor(200, root);
        var foundings = new AtomicInteger();
        var loaded = new AtomicBoolean();
        try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            new Rehearsal(node, () -> {
                List<Site> free = ThrowawayCluster.freeSites();
                if (foundings.incrementAndGet() > 1) return free;
                var address = new Address(taken.getInetAddress().getHostAddress(), taken.getLocalPort());
                return List.of(new Site(address, free.getFirst().peer(), ""), free.get(1), free.get(2));
            }).run(() -> {
                loaded.set(loaded.get() || Files.exists(node.rehearsal().resolve("load.log")));
                return !loaded.get();
            });
        }
        assertThat(loaded).isTrue();
        while (Files.exists(node.rehearsal()))
            Thread.sleep(20);
    }

    @Test
    void endsAtItsLimitThoughItsClusterHasYetToStart(@TempDir Path root) throws IOException {
        var never = new CompletableFuture<List<Site>>();
        new Rehearsal(nodeThatWarmsUpFor(2, root), never::get).run(() -> true);
        assertThat(never).isNotDone();
        never.cancel(false);
    }
}
