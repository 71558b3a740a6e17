package org.payledger.server.cluster.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.net.Address;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveStatus;
import org.payledger.server.cluster.Census;
import org.payledger.server.cluster.ClusterContext;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Finalization;
import org.payledger.server.cluster.HeapRoom;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.cluster.VersionBarrier;
import org.payledger.server.cluster.ZoneSpread;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.http.Authenticator;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Lane;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;
import org.payledger.server.routing.BackgroundGateway;

/** The endpoints that show and change the cluster. Each change may be sent again, and answers with the new map. */
public final class ClusterApi {
    private static final long EXCEPTIONS_WAIT_MILLIS = 1_000;
    private static final int MAX_ZONE_LENGTH = 64;
    private static final int MAX_REGIONS = 5;

    private final ClusterContext node;
    private final Census census;
    private final BackgroundGateway gateway;
    private final Function<List<NodeReport>, CompletableFuture<ArchiveStatus.Survey>> archive;
    private @Nullable CompletableFuture<ClusterStatus> nextSurvey;
    private CompletableFuture<?> lastSurvey = CompletableFuture.completedFuture(true);

    public ClusterApi(ClusterContext node, Census census, BackgroundGateway gateway,
            Function<List<NodeReport>, CompletableFuture<ArchiveStatus.Survey>> archive) {
        this.archive = archive;
        this.node = node;
        this.census = census;
        this.gateway = gateway;
    }

    public void addTo(Routes routes) {
        routes.get("/v1/status", Permission.READ, _ -> Lane.OPERATIONS, request -> {
            request.query(Authenticator.VOUCHER);
            return status().thenApply(status -> Response.of(200, status));
        });
        new StopRoutes(node, census, this::status).addTo(routes);
        routes.get("/v1/cluster", Permission.ADMIN, request -> {
            request.query();
            return node.register().latest().thenApply(ClusterApi::answer);
        });
        routes.post("/v1/cluster/nodes", Permission.ADMIN, Logged.NODE_ADD, this::add);
        routes.delete("/v1/cluster/nodes/{id}", Permission.ADMIN, Logged.NODE_DRAIN, this::drain);
        routes.delete("/v1/cluster/zones/{zone}", Permission.ADMIN, Logged.DRAIN_ZONE, this::drainZone);
        routes.post("/v1/cluster/regions", Permission.ADMIN, Logged.SET_REGIONS, request -> {
            Fields body = request.fields("regions");
            List<String> order = body.strings("regions");
            if (order.size() > MAX_REGIONS || order.stream().anyMatch(zone -> zone.length() > MAX_ZONE_LENGTH))
                throw body.invalid("regions", "must be the names of 3 or 5 zones, or be empty");
            return changeIfRoom(
                    Act.by(request.actor(), request.action(), order.isEmpty() ? "none" : String.join(",", order)),
                    map -> map.withRegions(order));
        });
        routes.post("/v1/cluster/shards", Permission.ADMIN, Logged.SET_SHARDS, request -> {
            int count = (int) request.fields("count").integer("count", 1, ClusterMap.MAX_SHARDS);
            return changeIfRoom(Act.by(request.actor(), request.action(), Integer.toString(count)),
                    map -> map.withShards(count));
        });
        routes.post("/v1/cluster/finalize", Permission.ADMIN, Logged.FINALIZE, request -> {
            int version = (int) request.fields("version").integer("version", 1, Integer.MAX_VALUE);
            Act act = Act.by(request.actor(), request.action(), Integer.toString(version));
            return new VersionBarrier(node, census).around(version, act, () -> reports(node.map())
                    .thenCompose(reports -> change(act, map -> Finalization.to(version, map, reports))));
        });
    }

    /** Requests share a survey, but only one that begins after they arrived, so that none is told of an earlier state. */
    private synchronized CompletableFuture<ClusterStatus> status() {
        if (nextSurvey == null) {
            nextSurvey = lastSurvey.handle((_, _) -> true).thenComposeAsync(_ -> survey(), node.loop());
            lastSurvey = nextSurvey;
        }
        return nextSurvey;
    }

    private CompletableFuture<ClusterStatus> survey() {
        synchronized (this) {
            nextSurvey = null;
        }
        ClusterMap map = node.maps().current();
        long clockMicros = node.gossip().agreedMicros().orElse(ClusterStatus.NO_TIME);
        var statuses = shardStatuses();
        return reports(map)
                .thenCompose(
                        reports -> archive.apply(reports).thenCompose(
                                archived -> statuses.thenCompose(shards -> node.loop().offload(Loop.Workers.BACKGROUND,
                                        () -> ClusterStatus
                                                .of(map, census.own(), clockMicros, reports, shards.orElse(null))
                                                .withArchive(archived)))));
    }

    private CompletableFuture<List<NodeReport>> reports(ClusterMap map) {
        return census.survey(map.present().stream().map(Member::id).toList());
    }

    /** Empty if some shard does not answer in time. */
    private CompletableFuture<Optional<List<ShardStatus>>> shardStatuses() {
        return gateway.call(Gateway::statuses).handle((shards, _) -> Optional.ofNullable(shards))
                .applyToEither(node.loop().after(MILLISECONDS.toNanos(EXCEPTIONS_WAIT_MILLIS))
                        .thenApply(_ -> Optional.empty()), Function.identity());
    }

    private CompletableFuture<Response> add(Request request) {
        Fields body = request.fields("url", "peer", "zone", "replaces");
        String url = urlIn(body);
        Address peer = peerIn(body);
        String zone = zoneIn(body);
        Integer replaces = body.has("replaces") ? (int) body.integer("replaces", 0, Integer.MAX_VALUE) : null;
        Act act = Act.by(request.actor(), request.action(),
                replaces == null ? url : url + " in place of node " + replaces);
        if (replaces == null) return change(act, map -> map.adding(url, peer, zone, null));
        return reports(node.maps().current()).thenCompose(reports -> change(act,
                map -> ZoneSpread.checked(map, map.adding(url, peer, zone, replaces), replaces, reports)));
    }

    static String urlIn(Fields body) {
        parse(body, "url", text -> {
            if (!text.matches("https?://.*"))
                throw new IllegalArgumentException("it must start with http:// or https://");
            return Address.parse(text.substring(text.indexOf("//") + 2));
        });
        return body.string("url");
    }

    static Address peerIn(Fields body) {
        return parse(body, "peer", Address::parse);
    }

    static String zoneIn(Fields body) {
        String zone = body.has("zone") ? body.string("zone") : "";
        if (zone.length() > MAX_ZONE_LENGTH)
            throw body.invalid("zone", "may have at most " + MAX_ZONE_LENGTH + " characters");
        return zone;
    }

    private CompletableFuture<Response> drain(Request request) {
        if (!request.parameter().matches("[0-9]{1,9}")) throw Problem.invalid("a node's id is a number");
        int id = Integer.parseInt(request.parameter());
        Act act = Act.by(request.actor(), request.action(), Integer.toString(id));
        return reports(node.maps().current()).thenCompose(reports -> change(act,
                map -> HeapRoom.checked(map, ZoneSpread.checked(map, map.draining(id), id, reports), reports)));
    }

    private CompletableFuture<Response> drainZone(Request request) {
        String zone = request.parameter();
        if (zone.length() > MAX_ZONE_LENGTH)
            throw Problem.invalid("a zone has at most " + MAX_ZONE_LENGTH + " characters");
        Act act = Act.by(request.actor(), request.action(), zone);
        return reports(node.maps().current()).thenCompose(reports -> change(act, map -> {
            ClusterMap next = map.draining(zone);
            for (Member leaving : map.present()) {
                if (leaving.zone().equals(zone)) ZoneSpread.checked(map, next, leaving.id(), reports);
            }
            return HeapRoom.checked(map, next, reports);
        }));
    }

    private CompletableFuture<Response> changeIfRoom(Act act, UnaryOperator<ClusterMap> change) {
        return reports(node.maps().current())
                .thenCompose(reports -> change(act, map -> HeapRoom.checked(map, change.apply(map), reports)));
    }

    /** Makes a change, and answers with the new map or with why the change makes no sense. */
    public CompletableFuture<Response> change(Act act, UnaryOperator<ClusterMap> change) {
        return node.register().change(act, map -> {
            try {
                return change.apply(map);
            } catch (IllegalArgumentException e) {
                throw refusal(String.valueOf(e.getMessage()));
            }
        }).thenApply(ClusterApi::answer);
    }

    private static Response answer(ClusterMap map) {
        return new Response(200, Response.JSON, ConfigFiles.MAPPER.writeValueAsBytes(map));
    }

    static Problem refusal(String reason) {
        return new Problem(422, "cluster_change_refused", reason);
    }

    private static Address parse(Fields body, String name, Function<String, Address> parser) {
        try {
            return parser.apply(body.string(name));
        } catch (IllegalArgumentException e) {
            throw body.invalid(name, "is wrong: " + e.getMessage());
        }
    }
}
