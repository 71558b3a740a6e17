package org.payledger.tools.backup;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.payledger.server.backup.CutRoutes;
import org.payledger.server.backup.CutRoutes.CutHash;
import org.payledger.server.backup.CutRoutes.CutState;
import org.payledger.server.config.ConfigFiles;
import org.payledger.tools.cli.HttpClients;

/** Calls particular nodes about their cuts. Thread-safe. */
final class CutClient implements AutoCloseable {
    /** A node did not give what was asked, so the backup starts again. */
    static final class NodeFailure extends Exception {
        final String nodeUrl;
        /** Whether the node is well, and only heard of the cut too late. */
        final boolean late;

        NodeFailure(String nodeUrl, String problem, boolean late) {
            super(nodeUrl + ": " + problem);
            this.nodeUrl = nodeUrl;
            this.late = late;
        }
    }

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int TRIES = 5;

    private final HttpClient http;
    private final String apiKey;
    /** Fair, so that every shard moves on. */
    private final Semaphore reads = new Semaphore(16, true);

    CutClient(HttpClient http, String apiKey) {
        this.http = http;
        this.apiKey = apiKey;
    }

    CutState request(String node, int shard, long timeMicros) throws NodeFailure, InterruptedException {
        String body = "{\"shard\":" + shard + ",\"time_micros\":" + timeMicros + "}";
        return ConfigFiles.MAPPER.readValue(send(node,
                to(node, "").header("Content-Type", "application/json").POST(BodyPublishers.ofString(body))),
                CutState.class);
    }

    /** Null if the node runs a release that makes none. */
    @Nullable
    CutHash hash(String node, String cut) throws NodeFailure, InterruptedException {
        try {
            return ConfigFiles.MAPPER.readValue(send(node, to(node, "/" + cut + "?file=" + CutRoutes.HASH)),
                    CutHash.class);
        } catch (NodeFailure e) {
            if (String.valueOf(e.getMessage()).contains("not_found")) return null;
            throw e;
        }
    }

    byte[] read(String node, String cut, String file, int part) throws NodeFailure, InterruptedException {
        reads.acquire();
        try {
            return send(node, to(node, "/" + cut + "?file=" + file + "&part=" + part));
        } finally {
            reads.release();
        }
    }

    void release(String node, String cut) throws InterruptedException {
        try {
            send(node, to(node, "/" + cut).DELETE());
        } catch (NodeFailure _) {
            // The node drops the cut by itself before long.
        }
    }

    private HttpRequest.Builder to(String node, String path) {
        return HttpRequest.newBuilder(URI.create(node + CutRoutes.PATH + path)).timeout(TIMEOUT)
                .header("Authorization", "Bearer " + apiKey);
    }

    /** Rides out an election or a dropped connection, since another replica would mean copying the shard afresh. */
    private byte[] send(String node, HttpRequest.Builder request) throws NodeFailure, InterruptedException {
        for (int tries = 1;; tries++) {
            try {
                // Each try has longer for the body, in case the link is only slow.
                HttpResponse<byte[]> response = HttpClients.send(http, request.build(), TIMEOUT.multipliedBy(tries));
                int status = response.statusCode();
                if (status == 200) return response.body();
                if ((status != 429 && status != 503) || tries == TRIES) {
                    throw new NodeFailure(node, new String(response.body(), StandardCharsets.UTF_8), status == 409);
                }
            } catch (IOException e) {
                if (tries == TRIES || e instanceof ConnectException) throw new NodeFailure(node, e.toString(), false);
            }
            Thread.sleep(100L << tries);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
