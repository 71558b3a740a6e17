package org.payledger.server.api;

import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.accounts.AccountView;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.gateway.accounts.Payable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Refusal;
import org.payledger.server.http.Handler;
import org.payledger.server.http.JsonWriter;
import org.payledger.server.http.JsonWriter.Name;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** Reads of one account. */
final class AccountRoutes {
    private static final Name KIND = new Name("kind");
    private static final Name CREDIT_LIMIT = new Name("credit_limit");
    private static final Name SUB_ACCOUNTS = new Name("sub_accounts");
    private static final Name STATUS = new Name("status");
    private static final Name TERMS = new Name("terms");
    private static final List<String> KINDS = Stream.of(AccountKind.values())
            .map(kind -> kind.isInternal() ? "internal" : Documents.word(kind)).toList();
    private static final List<String> STATUSES = Stream.of(AccountStatus.values()).map(Documents::word).toList();

    private AccountRoutes() {}

    static void addTo(Routes routes) {
        routes.get("/v1/accounts/{id}", Permission.READ, ifNamed(AccountRoutes::account));
        routes.list("/v1/accounts/{id}/payable", ifNamed(AccountRoutes::payable));
        routes.list("/v1/accounts/{id}/sub_accounts", ifNamed(AccountRoutes::subAccounts));
        routes.list("/v1/accounts/{id}/entries", ifNamed(AccountRoutes::statement));
    }

    /** The account as it was when created. A repeat must get the same bytes, so this has no amounts as text. */
    static void writeNew(JsonWriter json, AccountDefinition account) {
        BigInteger balance = BigInteger.valueOf(account.openingBalance());
        begin(json, account, balance, 1).field("held", 0).field("owed", 0)
                .field("available", account.openingBalance() + account.creditLimit()).endObject();
    }

    /** Writes {@code kind}, and {@code allow_negative} if that is set. */
    static JsonWriter kind(JsonWriter json, AccountKind kind) {
        json.name(KIND).value(KINDS.get(kind.ordinal()));
        return kind == AccountKind.UNLIMITED_INTERNAL ? json.field("allow_negative", true) : json;
    }

    static void writeUpdate(JsonWriter json, Cause.Update update) {
        kind(json.startObject().field("id", update.account()), update.kind()).field("currency", update.currency())
                .field("status", Documents.word(update.status()));
        writeTerms(json, update.terms());
        if (update.metadata().reference() != null) json.field("reference", update.metadata().reference());
        json.endObject();
    }

    private static void writeTerms(JsonWriter json, @Nullable PayoutTerms terms) {
        if (terms == null) return;
        json.name(TERMS).startObject().field("delay_days", terms.delayDays()).field("reserve_bps", terms.reserveBps())
                .field("reserve_days", terms.reserveDays()).endObject();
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
        String id = request.parameter();
        return request.gateway().account(id).thenApply(found -> {
            AccountView view = found.orElseThrow(() -> Refusals.noAccount(id));
            return Response.json(200, json -> write(json, view));
        });
    }

    private static void write(JsonWriter json, AccountView view) {
        begin(json, view.definition(), view.balance(), view.subAccounts()).name(Sum.BALANCE.text)
                .digits(view.balance());
        Sum.HELD.write(json, view.held());
        Sum.OWED.write(json, view.owed());
        Sum.PENDING.write(json, view.pending());
        Sum.AVAILABLE.write(json, view.available());
        json.name(STATUS).ascii(STATUSES.get(view.status().ordinal()));
        writeTerms(json, view.terms());
        json.endObject();
    }

    private static CompletableFuture<Response> accountAsOf(Request request, long asOf) {
        String id = request.parameter();
        return request.gateway().balanceAt(id, asOf).thenCombine(view(request), (found, view) -> {
            Balance past = found.orElseThrow(() -> Refusals.noAccount(id));
            return Response.json(200, json -> begin(json, view.definition(), past.balance(), view.subAccounts())
                    .field("balance_text", past.balance().toString())
                    .field("as_of", Times.format(asOf)).endObject());
        });
    }

    private static JsonWriter begin(JsonWriter json, AccountDefinition account, BigInteger balance, int parts) {
        json.startObject().name(Documents.ID).value(account.id());
        kind(json, account.kind());
        json.name(Documents.CURRENCY).value(account.currency());
        json.name(Sum.BALANCE.number).value(balance);
        return json.name(CREDIT_LIMIT).value(account.creditLimit()).name(SUB_ACCOUNTS).value(parts);
    }

    private static CompletableFuture<Response> payable(Request request) {
        request.query();
        String id = request.parameter();
        request.gateway().requireVersion(Gateway.VERSION_8);
        Problem wrongKind = Refusals.problem(new Refusal(Refusal.Reason.WRONG_ACCOUNT_KIND, id));
        if (Accounts.builtIn(id) != null || Accounts.isOwed(id)) throw wrongKind;
        return request.gateway().payable(id).thenApply(found -> {
            Payable view = found.orElseThrow(() -> Refusals.noAccount(id));
            if (view.definition().kind() != AccountKind.MERCHANT) throw wrongKind;
            return Response.json(200, json -> {
                json.startObject().field("id", id).field("currency", view.definition().currency());
                Sum.AVAILABLE.write(json, view.available());
                Sum.DELAYED.write(json, view.delayed());
                Sum.RESERVED.write(json, view.reserved());
                Sum.PAYABLE.write(json, view.payable());
                writeTerms(json, view.terms());
                json.endObject();
            });
        });
    }

    private static CompletableFuture<Response> subAccounts(Request request) {
        request.query();
        String id = request.parameter();
        return request.gateway().subAccounts(id).thenApply(found -> found.orElseThrow(() -> Refusals.noAccount(id)))
                .thenApply(parts -> Documents.list(parts, (json, part) -> {
                    json.startObject().field("shard", part.shard());
                    Sum.BALANCE.write(json, part.balance());
                    Sum.RIGHTS.write(json, part.rights());
                    json.endObject();
                }));
    }

    private static CompletableFuture<Response> statement(Request request) {
        Query query = request.query("from", "to", "order", "cursor", "limit");
        Paging paging = Paging.of(query);
        String id = request.parameter();
        Ids ids = request.gateway().ids();
        return request.gateway()
                .statement(id, Paging.range(query), paging.cursor(), paging.limit())
                .thenApply(found -> found.orElseThrow(() -> Refusals.noAccount(id)))
                .thenApply(statement -> Response.json(200, json -> {
                    Paging.write(json.startObject(), statement.page(),
                            (out, row) -> Documents.statementRow(out, ids, row, id));
                    Sum.OPENING_BALANCE.write(json, statement.opening());
                    Sum.CLOSING_BALANCE.write(json, statement.closing());
                    Sum.OWED.write(json, statement.owed());
                    json.field("as_of", Times.format(statement.asOf())).endObject();
                }));
    }
}
