package org.payledger.server.api;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Case;
import org.payledger.server.http.JsonWriter;
import org.payledger.server.http.Limits;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;
import org.payledger.server.http.Scope;

/** The matters that need an operator. The ledger's code calls them cases, as Java has taken the other word. */
final class ExceptionRoutes {
    private static final int NOTE_CHARACTERS = 1000;

    private ExceptionRoutes() {}

    static void addTo(Routes routes) {
        routes.list("/v1/exceptions", ExceptionRoutes::list);
        routes.write("/v1/exceptions/{id}/close", Permission.WRITE, Set.of(Scope.EXCEPTIONS), Logged.EXCEPTION_CLOSE,
                Limits.BODY_BYTES,
                ExceptionRoutes::close);
    }

    private static CompletableFuture<Response> list(Request request) {
        Query query = request.query("status", "partial", "cursor", "limit");
        boolean open = switch (Objects.requireNonNullElse(query.get("status"), "open")) {
            case "open" -> true;
            case "closed" -> false;
            default -> throw Problem.invalid("'status' must be open or closed");
        };
        Paging paging = Paging.of(query);
        return switch (Objects.requireNonNullElse(query.get("partial"), "false")) {
            case "false" -> request.gateway().cases(open, paging.cursor(), paging.limit())
                    .thenApply(page -> Paging.response(page, ExceptionRoutes::row));
            case "true" -> listReachable(request, open, paging);
            default -> throw Problem.invalid("'partial' must be true or false");
        };
    }

    private static CompletableFuture<Response> listReachable(Request request, boolean open, Paging paging) {
        Set<Integer> missing = new TreeSet<>();
        return request.gateway().reachableCases(open, paging.cursor(), paging.limit(), missing::add)
                .thenApply(page -> Response.json(200, json -> {
                    Paging.write(json.startObject(), page, ExceptionRoutes::row)
                            .name("missing_shards").startArray();
                    missing.forEach(shard -> json.value(shard.intValue()));
                    json.endArray().endObject();
                }));
    }

    private static void row(JsonWriter json, Case.Listed listed) {
        fields(json, listed).endObject();
    }

    private static CompletableFuture<Response> close(Request request) {
        String note = Syntax.text(request.fields("note"), "note", 1, NOTE_CHARACTERS);
        if (note.isBlank()) throw Problem.invalid("'note' must not be blank");
        return request.gateway()
                .closeCase(request.parameter(), note, Act.by(request.actor(), request.action(), request.parameter()))
                .thenApply(found -> found
                        .orElseThrow(() -> new Problem(404, "exception_not_found", "there is no such exception")))
                .thenApply(closed -> Response.json(200, json -> {
                    // The same note again is a retry, and loses nothing.
                    fields(json, closed).field("already_closed", !note.equals(closed.raised().note()));
                    json.endObject();
                }));
    }

    /** Leaves the object open. */
    private static JsonWriter fields(JsonWriter json, Case.Listed listed) {
        Case raised = listed.raised();
        json.startObject();
        json.field("id", listed.id());
        json.field("kind", Documents.word(raised.kind()));
        json.field("subject", raised.subject());
        String detail = raised.detailWith(Times::format);
        json.field("detail", detail);
        DetailParts.write(json.name("detail_parts"), DetailParts.of(raised.kind(), detail));
        json.field("created", Times.format(raised.created()));
        json.field("status", raised.note() == null ? "open" : "closed");
        if (raised.note() != null) json.field("note", raised.note());
        return json;
    }
}
