package org.payledger.server.api;

import java.math.BigInteger;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.http.JsonWriter;
import org.payledger.server.http.Lane;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** Reads of the whole ledger: snapshots, every balance, the trial balance and the change feed. */
final class LedgerRoutes {
    private LedgerRoutes() {}

    static void addTo(Routes routes) {
        routes.postBare("/v1/snapshots", Permission.READ, Logged.NO, LedgerRoutes::snapshot);
        routes.get("/v1/balances", Permission.READ, _ -> Lane.SCANS, LedgerRoutes::balances);
        routes.get("/v1/feed", Permission.READ, request -> {
            request.query();
            return Response
                    .json(200, json -> json.startObject().field("partitions", request.gateway().shards()).endObject())
                    .now();
        });
        routes.list("/v1/feed/{partition}", LedgerRoutes::feed);
        routes.list("/v1/trial_balance", LedgerRoutes::trialBalance);
    }

    private static CompletableFuture<Response> trialBalance(Request request) {
        Query query = request.query("from", "to");
        return request.gateway().trialBalance(Times.parse(query, "from"), Times.parse(query, "to"))
                .thenApply(trial -> Response.json(200, json -> {
                    Documents.data(json.startObject(), trial.rows(), (out, row) -> {
                        AccountRoutes.kind(out.startObject(), row.kind()).field("currency", row.currency());
                        Sum.OPENING.write(out, row.opening());
                        Sum.DEBITS.write(out, row.debits());
                        Sum.CREDITS.write(out, row.credits());
                        Sum.CLOSING.write(out, row.closing());
                        if (row.kind() == AccountKind.FEES) pending(out, trial.pendingFees(), row.currency());
                        out.endObject();
                    });
                    json.field("as_of", Times.format(trial.asOf())).endObject();
                }));
    }

    private static void pending(JsonWriter json, @Nullable Map<String, BigInteger> fees, String currency) {
        if (fees == null) json.name(Sum.PENDING.number).value((String) null);
        else
            Sum.PENDING.write(json, fees.getOrDefault(currency, BigInteger.ZERO));
    }

    private static CompletableFuture<Response> snapshot(Request request) {
        return request.gateway().snapshot().thenApply(snapshot -> Response.json(201, json -> {
            json.startObject().field("as_of", Times.format(snapshot.asOf()));
            if (snapshot.countedAt() != null) json.field("counted_at", Times.format(snapshot.countedAt()));
            json.name("totals").startObject();
            snapshot.totals().forEach(total -> json.field(total.currency(), total.amount()));
            json.endObject().field("partitions", snapshot.shards()).endObject();
        }));
    }

    private static CompletableFuture<Response> balances(Request request) {
        Query query = request.query("as_of", "partition", "partitions", "cursor", "limit");
        Paging paging = Paging.of(query);
        if ((query.get("partition") == null) != (query.get("partitions") == null)) {
            throw Problem.invalid("'partition' and 'partitions' go together");
        }
        int partitions = query.integer("partitions", 1, SlotMap.SLOTS, 0);
        return request.gateway()
                .balances(Times.parse(query, "as_of"), query.integer("partition", 0, partitions - 1, 0),
                        partitions, paging.cursor(), paging.limit())
                .thenApply(page -> Paging.response(page, (json, row) -> {
                    json.startObject().field("id", row.id());
                    json.field("currency", row.currency());
                    Sum.BALANCE.write(json, row.balance());
                    json.endObject();
                }));
    }

    /** A reader that has not asked for them may not know their type. */
    private static boolean showsActs(Request request, Query query) {
        String asked = Objects.requireNonNullElse(query.get("administration"), "false");
        if (asked.equals("false")) return false;
        if (!asked.equals("true")) throw Problem.invalid("'administration' must be true or false");
        request.require(Permission.ADMIN);
        request.gateway().requireVersion(Gateway.VERSION_8);
        return true;
    }

    private static CompletableFuture<Response> feed(Request request) {
        Query query = request.query("from", "administration", "cursor", "limit");
        Paging paging = Paging.of(query);
        Ids ids = request.gateway().ids();
        int partition = Query.integer("partition", request.parameter(), 0, Character.MAX_VALUE);
        Long from = Times.parse(query, "from");
        Gateway gateway = request.gateway();
        boolean withActs = showsActs(request, query);
        return gateway.hasShard(partition).thenCompose(exists -> {
            if (!exists) throw Problem.invalid("'partition' must be an integer from 0 to " + (gateway.shards() - 1));
            return gateway.feed(partition, from, paging.cursor(), paging.limit(), withActs);
        })
                .thenApply(page -> Paging.response(page, (json, row) -> Documents.transaction(json, ids, row)));
    }
}
