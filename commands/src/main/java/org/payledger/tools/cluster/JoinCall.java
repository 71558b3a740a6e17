package org.payledger.tools.cluster;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.payledger.server.auth.Secrets;
import org.payledger.server.cluster.api.JoinRoutes.Welcome;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.server.http.Problem;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.HttpClients;
import org.payledger.tools.cli.Output;
import tools.jackson.core.JacksonException;

/** Asks some nodes in turn to admit this one. The ledger's client cannot, since it needs an API key. */
record JoinCall(HttpClient http, List<URI> urls, Consumer<String> say) {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** It goes on until a node admits or refuses it, or has had two minutes to. */
    Welcome apply(NodeDirectory directory, String token, Site site, boolean tls, boolean takesReplicas)
            throws IOException, InterruptedException {
        if (Files.notExists(directory.joinAttempt()))
            ConfigFiles.writePrivately(directory.joinAttempt(), Secrets.newSecret());
        return send(Map.of("token", token, "attempt", Disk.readText(directory.joinAttempt()), "url", site.url(tls),
                "peer", site.peer().toString(), "zone", site.zone(), "takes_replicas", takesReplicas, "oldest_version",
                ClusterVersions.THIS_RELEASE.oldest(), "newest_version", ClusterVersions.THIS_RELEASE.newest()));
    }

    private Welcome send(Object application) throws InterruptedException {
        byte[] body = ConfigFiles.MAPPER.writeValueAsBytes(application);
        Queue<URI> left = new ArrayDeque<>(urls);
        for (long start = System.nanoTime(); System.nanoTime() - start < PATIENCE.toNanos(); Thread.sleep(PAUSE)) {
            URI url = left.remove();
            try {
                return ask(url, body);
            } catch (IOException e) {
                boolean untrusted = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                        .anyMatch(CertificateException.class::isInstance);
                String why = untrusted
                        ? url + " has no certificate of the token's cluster for that name, so it was not sent the token"
                        : url + " has not admitted this node yet: " + e;
                if (!untrusted) left.add(url);
                if (left.isEmpty()) throw new CommandFailure(why);
                say.accept(Output.text(why));
            }
        }
        throw new CommandFailure("no node has answered. Give the same command again", CommandFailure.UNKNOWN);
    }

    private Welcome ask(URI url, byte[] body) throws IOException, InterruptedException {
        HttpResponse<byte[]> answer = HttpClients.send(http, HttpRequest.newBuilder(url.resolve("/v1/cluster/join"))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body)).build(), REQUEST_TIMEOUT);
        try {
            if (answer.statusCode() == 200) return ConfigFiles.MAPPER.readValue(answer.body(), Welcome.class);
            String detail = ConfigFiles.MAPPER.readTree(answer.body()).path("detail")
                    .asString("status " + answer.statusCode());
            if (Problem.isRetryable(answer.statusCode())) throw new IOException(detail);
            throw new CommandFailure(url + " refuses: " + detail);
        } catch (JacksonException _) {
            // The parser's message could quote a secret.
            throw new IOException("its answer, with status " + answer.statusCode() + ", is not one of this release");
        }
    }
}
