package org.payledger.server.cluster.api;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Actor;
import org.payledger.server.auth.Secrets;
import org.payledger.server.cluster.ClusterContext;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.JoinTokens;
import org.payledger.server.cluster.JoinTokens.Applicant;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;
import org.payledger.storage.files.Disk;

/** The endpoints that make {@linkplain JoinTokens tokens}, and that hand a machine which has one all that a node needs. */
public final class JoinRoutes {
    private static final long DEFAULT_LIFE_SECONDS = Duration.ofDays(1).toSeconds();
    private static final long LONGEST_LIFE_SECONDS = Duration.ofDays(90).toSeconds();
    private static final int SHORTEST_ATTEMPT = 32;

    /**
     * What a new node is told.
     *
     * @param settings those of the node that answered, with its secrets
     * @param authority the certificates that the nodes trust, or null without TLS
     * @param seal opens the private key in the token's file
     */
    public record Welcome(int node, ClusterMap map, NodeConfig settings, String jvmOptions, @Nullable String authority,
            String seal) {}

    private final JoinTokens tokens;
    private final Supplier<NodeConfig> configs;
    private final String jvmOptions;
    private final Supplier<Optional<String>> authorities;

    /** It reads the node's files, and so blocks. The suppliers give what the node has read last. */
    public JoinRoutes(ClusterContext node, NodeDirectory directory, Supplier<NodeConfig> configs,
            Supplier<Optional<String>> authorities) throws IOException {
        tokens = new JoinTokens(node);
        this.configs = configs;
        this.authorities = authorities;
        jvmOptions = Disk.readText(directory.jvmOptions());
    }

    public void addTo(Routes routes) {
        routes.post("/v1/cluster/tokens", Permission.ADMIN, Logged.JOIN_TOKEN_CREATE, this::issue);
        routes.delete("/v1/cluster/tokens/{id}", Permission.ADMIN, Logged.JOIN_TOKEN_REVOKE, request -> {
            String id = request.parameter();
            if (!id.matches("[0-9a-f]{16}")) throw Problem.invalid("a token's id is 16 hexadecimal digits");
            return answer(tokens.revoke(id, Actor.of(request.actor())).thenApply(_ -> Map.of("id", id)));
        });
        routes.post("/v1/cluster/join", Permission.PUBLIC, Logged.NODE_JOIN, this::join);
    }

    private CompletableFuture<Response> issue(Request request) {
        long life = request.fields("life_seconds").integer("life_seconds", 1, LONGEST_LIFE_SECONDS,
                DEFAULT_LIFE_SECONDS);
        String secret = configs.get().peerSecret();
        String token = Secrets.newJoinToken(secret);
        String seal = Secrets.sealOf(secret, token);
        return answer(tokens.issue(token, SECONDS.toMicros(life), Actor.of(request.actor()))
                .thenApply(expires -> Map.of("id", JoinTokens.idOf(token), "token", token, "seal", seal, "expires_at",
                        Instant.EPOCH.plus(expires, ChronoUnit.MICROS).truncatedTo(ChronoUnit.SECONDS).toString())));
    }

    private CompletableFuture<Response> join(Request request) {
        Fields body = request.fields("token", "attempt", "url", "peer", "zone", "takes_replicas", "oldest_version",
                "newest_version");
        String token = body.string("token");
        NodeConfig config = configs.get();
        String authority = authorities.get().orElse(null);
        String secret = config.peerSecrets().stream().filter(each -> Secrets.isJoinTokenOf(each, token)).findFirst()
                .orElseThrow(() -> Problem.unauthorized("the token is not one of this cluster's"));
        String attempt = body.string("attempt");
        if (attempt.length() < SHORTEST_ATTEMPT)
            throw body.invalid("attempt", "needs at least " + SHORTEST_ATTEMPT + " random characters");
        var applicant = new Applicant(attempt, ClusterApi.urlIn(body), ClusterApi.peerIn(body), ClusterApi.zoneIn(body),
                body.flag("takes_replicas", true),
                new ClusterVersions((int) body.integer("oldest_version", 1, Integer.MAX_VALUE),
                        (int) body.integer("newest_version", 1, Integer.MAX_VALUE)));
        if (applicant.url().startsWith("https") != (authority != null)) {
            throw ClusterApi.refusal(authority == null
                    ? "the nodes do not use TLS, and the new one has a certificate"
                    : "the nodes use TLS, and the new one has no certificate");
        }
        return answer(tokens.admit(token, applicant).thenApply(admitted -> new Welcome(admitted.node(), admitted.map(),
                config, jvmOptions, authority, Secrets.sealOf(secret, token))));
    }

    private static CompletableFuture<Response> answer(CompletableFuture<?> result) {
        return result.handle((value, failure) -> {
            if (failure == null) return new Response(200, Response.JSON, ConfigFiles.MAPPER.writeValueAsBytes(value));
            if (failure.getCause() instanceof JoinTokens.Refused refused)
                throw ClusterApi.refusal(String.valueOf(refused.getMessage()));
            throw failure instanceof CompletionException known ? known : new CompletionException(failure);
        });
    }
}
