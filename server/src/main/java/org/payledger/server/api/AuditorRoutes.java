package org.payledger.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.ChainHead;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Query.SealAt;
import org.payledger.server.http.JsonWriter;
import org.payledger.server.http.Lane;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** What an auditor reads: the administrative log, and the heads of the shards' hash chains. */
final class AuditorRoutes {
    private AuditorRoutes() {}

    static void addTo(Routes routes) {
        routes.get("/v1/admin_log", Permission.ADMIN, _ -> Lane.LISTS, AuditorRoutes::log);
        routes.list("/v1/heads", AuditorRoutes::heads);
        routes.list("/v1/heads/{shard}", AuditorRoutes::head);
    }

    private static CompletableFuture<Response> log(Request request) {
        Query query = request.query("from", "cursor", "limit");
        Paging paging = Paging.of(query);
        long from = Objects.requireNonNullElse(Times.parse(query, "from"), 0L);
        return gatewayOf(request).searches().administration(from, paging.cursor(), paging.limit())
                .thenApply(page -> Paging.response(page, AuditorRoutes::entry));
    }

    private static void entry(JsonWriter json, Recorded recorded) {
        Cause.Administration act = recorded.cause() instanceof Cause.Update update
                ? new Cause.Administration(update.terms() != null ? "account.terms" : switch (update.status()) {
                    case ACTIVE -> "account.unblock";
                    case DEBITS_BLOCKED -> "account.block";
                }, update.account())
                : (Cause.Administration) recorded.cause();
        json.startObject().field("time", Times.format(recorded.time()));
        if (act.date() != null) json.field("clock", Times.format(act.date()));
        Documents.actor(json, recorded).field("action", act.action()).field("subject", act.subject()).endObject();
    }

    private static CompletableFuture<Response> heads(Request request) {
        request.query();
        Gateway gateway = gatewayOf(request);
        return gateway.statuses()
                .thenCompose(shards -> Futures.all(IntStream.range(0, shards.size()).boxed().toList(),
                        shard -> gateway.head(shard, SealAt.LATEST)))
                .thenApply(heads -> Documents.list(heads.stream().flatMap(Optional::stream).toList(),
                        (json, head) -> fields(json, head).endObject()));
    }

    private static CompletableFuture<Response> head(Request request) {
        String position = Objects.requireNonNullElse(request.query("position").get("position"), "");
        if (!position.matches("[1-9][0-9]{0,17}")) throw Problem.invalid("'position' must be a positive integer");
        int shard = Query.integer("shard", request.parameter(), 0, Character.MAX_VALUE);
        Gateway gateway = gatewayOf(request);
        return gateway.hasShard(shard)
                .thenCompose(exists -> exists
                        ? gateway.head(shard, Long.parseLong(position))
                        : completedFuture(Optional.<ChainHead>empty()))
                .thenApply(found -> found
                        .orElseThrow(() -> new Problem(404, "head_not_found", "the ledger has no seal at this place")))
                .thenApply(head -> Response.json(200,
                        json -> fields(json, head).field("archived", head.isArchived()).endObject()));
    }

    /** Leaves the object open. */
    private static JsonWriter fields(JsonWriter json, ChainHead head) {
        return json.startObject().field("shard", head.shard()).field("position", head.position())
                .field("time", Times.format(head.time())).field("hash", HexFormat.of().formatHex(head.hash()));
    }

    private static Gateway gatewayOf(Request request) {
        request.gateway().requireVersion(Gateway.VERSION_8);
        return request.gateway();
    }
}
