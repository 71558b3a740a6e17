package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.backup.CutRoutes.CutState;
import org.payledger.server.config.ConfigFiles;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;
import org.payledger.tools.cli.HttpClients;

final class ShardCopierTest {
    @TempDir
    Path root;

    private final AtomicInteger requests = new AtomicInteger();
    private final CompletableFuture<Boolean> reminded = new CompletableFuture<>();

    @Test
    void aNodeHearsThatItsCutIsWantedWhileTheCopierIsBusyWithItsOwnDisk() throws Exception {
        Path cut = root.resolve("cut");
        try (DurableStore store = Storage.create(32 << 20, new SplittableRandom(1)).open(root.resolve("store"))) {
            store.export(cut).join();
        }
        String manifest = Disk.list(cut).stream().map(file -> file.getFileName().toString())
                .filter(CheckpointFiles::isManifest).findAny().orElseThrow();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> answer(exchange, cut, manifest));
        node.start();
        var vault = new DirectoryVault(root.resolve("vault"));
        try (var _ = vault.lock(); CutClient client = new CutClient(HttpClients.direct(null), "key")) {
            new ShardCopier(client, vault, Duration.ofMillis(10),
                    _ -> reminded.completeOnTimeout(false, 30, TimeUnit.SECONDS).join())
                    .copy("http://localhost:" + node.getAddress().getPort(), 1, 0, 1, Duration.ofMinutes(1),
                            new ShardCopier.Omissions(false, _ -> {}));
        } finally {
            node.stop(0);
        }
        assertThat(reminded).isCompletedWithValue(true);
        assertThat(vault.files().resolve(manifest)).hasSameBinaryContentAs(cut.resolve(manifest));
    }

    private void answer(HttpExchange exchange, Path cut, String manifest) throws IOException {
        boolean asksForCut = exchange.getRequestMethod().equals("POST");
        if (asksForCut && requests.incrementAndGet() == 3) reminded.complete(true);
        byte[] body = asksForCut
                ? ConfigFiles.MAPPER.writeValueAsBytes(new CutState("0-1", manifest, null))
                : Files.readAllBytes(cut.resolve(exchange.getRequestURI().getQuery().split("[=&]", -1)[1]));
        try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
