package org.payledger.server.api;

import java.math.BigInteger;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.AccountView;
import org.payledger.ledger.gateway.Balance;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Ids;
import org.payledger.server.http.Handler;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Query;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;
import tools.jackson.core.JsonGenerator;

/** Reads of one account. */
final class AccountRoutes {
    private AccountRoutes() {}

    static void addTo(Routes routes) {
        routes.get("/v1/accounts/{id}", Permission.READ, ifNamed(AccountRoutes::account));
        routes.list("/v1/accounts/{id}/sub_accounts", ifNamed(AccountRoutes::subAccounts));
        routes.list("/v1/accounts/{id}/entries", ifNamed(AccountRoutes::statement));
    }

    /** The account as it was when created. A repeat must get the same bytes, so this has no amounts as text. */
    static void writeNew(JsonGenerator json, AccountDefinition account) {
        BigInteger balance = BigInteger.valueOf(account.openingBalance());
        begin(json, account, balance, 1).writeNumberProperty("held", 0).writeNumberProperty("owed", 0)
                .writeNumberProperty("available", account.openingBalance() + account.creditLimit()).writeEndObject();
    }

    /** Writes a balance as a number, and as a string for callers whose parser would round that to a double. */
    static void exactAndText(JsonGenerator json, String name, BigInteger value) {
        Documents.exact(json, name, value);
        json.writeStringProperty(name + "_text", value.toString());
    }

    private static Handler ifNamed(Handler handler) {
        return request -> Precedents.read(request.gateway(), request.parameter(), () -> handler.handle(request));
    }

    private static CompletableFuture<AccountView> view(Request request) {
        String id = request.parameter();
        return request.gateway().account(id).thenApply(found -> found.orElseThrow(() -> Refusals.noAccount(id)));
    }

    private static CompletableFuture<Response> account(Request request) {
        Long asOf = Times.parse(request.query("as_of"), "as_of");
        if (asOf != null) return accountAsOf(request, asOf);
        return view(request).thenApply(view -> Response.json(200, json -> {
            begin(json, view.definition(), view.balance(), view.subAccounts())
                    .writeStringProperty("balance_text", view.balance().toString());
            exactAndText(json, "held", view.held());
            exactAndText(json, "owed", view.owed());
            exactAndText(json, "available", view.available());
            json.writeEndObject();
        }));
    }

    private static CompletableFuture<Response> accountAsOf(Request request, long asOf) {
        String id = request.parameter();
        return request.gateway().balanceAt(id, asOf).thenCombine(view(request), (found, view) -> {
            Balance past = found.orElseThrow(() -> Refusals.noAccount(id));
            return Response.json(200, json -> begin(json, view.definition(), past.balance(), view.subAccounts())
                    .writeStringProperty("balance_text", past.balance().toString())
                    .writeStringProperty("as_of", Times.format(asOf)).writeEndObject());
        });
    }

    private static JsonGenerator begin(JsonGenerator json, AccountDefinition account, BigInteger balance, int parts) {
        json.writeStartObject();
        json.writeStringProperty("id", account.id());
        json.writeStringProperty("kind", Documents.word(account.kind()));
        json.writeStringProperty("currency", account.currency());
        Documents.exact(json, "balance", balance);
        return json.writeNumberProperty("credit_limit", account.creditLimit())
                .writeNumberProperty("sub_accounts", parts);
    }

    private static CompletableFuture<Response> subAccounts(Request request) {
        request.query();
        String id = request.parameter();
        return request.gateway().subAccounts(id).thenApply(found -> found.orElseThrow(() -> Refusals.noAccount(id)))
                .thenApply(parts -> Documents.list(parts, (json, part) -> {
                    json.writeStartObject().writeNumberProperty("shard", part.shard());
                    exactAndText(json, "balance", part.balance());
                    exactAndText(json, "rights", part.rights());
                    json.writeEndObject();
                }));
    }

    private static CompletableFuture<Response> statement(Request request) {
        Query query = request.query("from", "to", "cursor", "limit");
        Paging paging = Paging.of(query);
        String id = request.parameter();
        Ids ids = request.gateway().ids();
        return request.gateway()
                .statement(id, Times.parse(query, "from"), Times.parse(query, "to"), paging.cursor(), paging.limit())
                .thenApply(found -> found.orElseThrow(() -> Refusals.noAccount(id)))
                .thenApply(statement -> Response.json(200, json -> {
                    Paging.write(json.writeStartObject(), statement.page(),
                            (out, row) -> Documents.statementRow(out, ids, row, id));
                    exactAndText(json, "opening_balance", statement.opening());
                    exactAndText(json, "closing_balance", statement.closing());
                    json.writeStringProperty("as_of", Times.format(statement.asOf())).writeEndObject();
                }));
    }
}
