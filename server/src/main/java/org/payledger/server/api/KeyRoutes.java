package org.payledger.server.api;

import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.ApiKeys;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Authenticator;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Header;
import org.payledger.server.http.JsonWriter;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;
import org.payledger.server.http.Scope;

/** Creating, listing, turning on and revoking API keys. */
final class KeyRoutes {
    private static final int NAME_CHARACTERS = 100;
    private static final int MOST_IN_FLIGHT = 100_000;
    private static final Map<Permission, String> ROLES = Map.of(Permission.READ, "read-only", Permission.WRITE,
            "read-write", Permission.ADMIN, "admin", Permission.PAYMENTS, "payments");

    private final ApiKeys keys;
    private final InstantSource clock;

    KeyRoutes(ApiKeys keys, InstantSource clock) {
        this.keys = keys;
        this.clock = clock;
    }

    void addTo(Routes routes) {
        routes.get("/v1/api_keys", Permission.ADMIN, request -> {
            request.query();
            return keys.list(request.gateway())
                    .thenApply(all -> Documents.list(all, (json, key) -> write(json, key, null)));
        });
        routes.post("/v1/api_keys", Permission.ADMIN, Logged.API_KEY_CREATE, this::create);
        routes.delete("/v1/api_keys/{id}", Permission.ADMIN, Logged.API_KEY_REVOKE, request -> keys
                .revoke(actorOf(request), request.parameter()).thenApply(KeyRoutes::answer));
        routes.postBare("/v1/api_keys/{id}/enable", Permission.ADMIN, Logged.API_KEY_ENABLE, request -> keys
                .turnOn(actorOf(request), request.parameter()).thenApply(KeyRoutes::answer));
    }

    private static String actorOf(Request request) {
        return Authenticator.keyIn(Objects.requireNonNull(request.header(Header.AUTHORIZATION)));
    }

    private static Response answer(ApiKeys.Listed key) {
        return Response.json(200, json -> write(json, key, null));
    }

    private CompletableFuture<Response> create(Request request) {
        Fields body = request.fields("name", "role", "scopes", "max_in_flight", "secret");
        String secret = body.has("secret") ? body.string("secret") : Secrets.newApiKey();
        ApiKey key = keyOf(body, secret, TimeUnit.MILLISECONDS.toMicros(clock.millis()));
        if (key.scopes() != null || key.maxInFlight() != null) request.gateway().requireVersion(Gateway.VERSION_8);
        return keys.add(actorOf(request), key).thenApply(
                kept -> Response.json(201, json -> write(json, kept, secret)).withHeader("Cache-Control", "no-store"));
    }

    static ApiKey keyOf(Fields body, String secret, long createdMicros) {
        String name = Syntax.text(body, "name", 1, NAME_CHARACTERS);
        String role = body.string("role");
        Permission permission = ROLES.entrySet().stream().filter(entry -> entry.getValue().equals(role)).findAny()
                .orElseThrow(() -> body.invalid("role", "must be read-only, payments, read-write or admin")).getKey();
        if (!Secrets.looksLikeApiKey(secret)) throw body.invalid("secret", "must be plk_ and 48 random hex digits");
        return new ApiKey(Secrets.hash(secret), name, permission, createdMicros, scopesIn(body, permission),
                body.has("max_in_flight") ? (int) body.integer("max_in_flight", 1, MOST_IN_FLIGHT) : null);
    }

    /** A generated client sends an empty list where its caller gave none. */
    private static @Nullable List<Scope> scopesIn(Fields body, Permission role) {
        List<String> words = body.has("scopes") ? body.strings("scopes") : List.of();
        if (words.isEmpty()) return null;
        if (role.includes(Permission.WRITE)) throw body.invalid("scopes", "are only for a read-only or payments role");
        List<String> known = Stream.of(Scope.values()).map(Scope::word).toList();
        if (!known.containsAll(words))
            throw body.invalid("scopes", "may hold only " + String.join(", ", known));
        return Stream.of(Scope.values()).filter(scope -> words.contains(scope.word())).toList();
    }

    private static void write(JsonWriter json, ApiKeys.Listed listed, @Nullable String secret) {
        ApiKey key = listed.key();
        json.startObject();
        json.field("id", key.id());
        json.field("name", key.name());
        json.field("role", ROLES.get(key.permission()));
        List<Scope> scopes = key.scopes();
        if (scopes != null) {
            json.name("scopes").startArray();
            scopes.forEach(scope -> json.value(scope.word()));
            json.endArray();
        }
        Integer maxInFlight = key.maxInFlight();
        if (maxInFlight != null) json.field("max_in_flight", maxInFlight.longValue());
        json.field("enabled", listed.on());
        if (key.created() != 0) json.field("created", Times.format(key.created()));
        if (secret != null) json.field("secret", secret);
        json.endObject();
    }
}
