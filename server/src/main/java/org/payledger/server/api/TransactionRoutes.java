package org.payledger.server.api;

import static org.payledger.ledger.model.Refusal.Reason.HOLD_NOT_FOUND;
import static org.payledger.ledger.model.Refusal.Reason.PAYMENT_NOT_FOUND;
import static org.payledger.ledger.model.Refusal.Reason.TRANSACTION_NOT_FOUND;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.server.http.Lane;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** Look-ups of payments, transfers, holds and other transactions. */
final class TransactionRoutes {
    private TransactionRoutes() {}

    static void addTo(Routes routes) {
        routes.get("/v1/payments", Permission.READ,
                target -> target.contains("?key=") && !target.contains("&") ? Lane.READS : Lane.LISTS,
                TransactionRoutes::payments);
        routes.get("/v1/payments/{id}", Permission.READ,
                request -> find(request, Ids.PAYMENT, Cause.Payment.class, PAYMENT_NOT_FOUND)
                        .thenApply(found -> payment(request, found)));
        routes.list("/v1/payments/{id}/timeline", TransactionRoutes::timeline);
        routes.get("/v1/transfers/{id}", Permission.READ,
                request -> find(request, Ids.TRANSFER, Cause.Transfer.class, TRANSACTION_NOT_FOUND)
                        .thenApply(found -> Response.json(200,
                                json -> Documents.transfer(json, request.gateway().ids(), found.recorded()))));
        routes.get("/v1/holds/{id}", Permission.READ,
                request -> find(request, Ids.HOLD, Cause.Hold.class, HOLD_NOT_FOUND)
                        .thenApply(found -> hold(request, found)));
        routes.get("/v1/transactions/{id}", Permission.READ,
                request -> find(request, null, Cause.class, TRANSACTION_NOT_FOUND)
                        .thenApply(found -> Response.json(200,
                                json -> Documents.transaction(json, request.gateway().ids(), found))));
        routes.list("/v1/transactions", TransactionRoutes::transactions);
        routes.get("/v1/keys", Permission.READ, TransactionRoutes::firstAnswer);
    }

    private static TransactionId id(Request request, @Nullable String prefix, Refusal.Reason missing) {
        Ids ids = request.gateway().ids();
        TransactionId id = prefix == null ? ids.parse(request.parameter()) : ids.parse(prefix, request.parameter());
        if (id == null) throw Refusals.problem(missing);
        return id;
    }

    private static CompletableFuture<Tracked> find(Request request, @Nullable String prefix,
            Class<? extends Cause> type, Refusal.Reason missing) {
        request.query();
        request.expectRecords(1);
        return request.gateway().find(id(request, prefix, missing)).thenApply(found -> found
                .filter(tracked -> type.isInstance(tracked.recorded().cause()))
                .filter(tracked -> !(tracked.recorded().cause() instanceof Cause.Administration)
                        || request.has(Permission.ADMIN))
                .orElseThrow(() -> Refusals.problem(missing)));
    }

    private static Response payment(Request request, Tracked payment) {
        return Response.json(200,
                json -> Documents.payment(json, request.gateway().ids(), payment.recorded(), payment.view()));
    }

    private static Response hold(Request request, Tracked hold) {
        Recorded recorded = hold.recorded();
        return Response.json(200, json -> Documents.hold(json, request.gateway().ids(), recorded.id(), recorded.time(),
                (Cause.Hold) recorded.cause(), hold.sequel()));
    }

    private static CompletableFuture<Response> timeline(Request request) {
        Query query = request.query("cursor", "limit");
        Paging paging = Paging.of(query);
        TransactionId id = id(request, Ids.PAYMENT, PAYMENT_NOT_FOUND);
        if (paging.cursor() == null && query.get("limit") == null) return wholeTimeline(request.gateway(), id, null);
        Ids ids = request.gateway().ids();
        return timelinePage(request.gateway(), id, paging)
                .thenApply(
                        page -> Paging.response(page, (json, recorded) -> Documents.transaction(json, ids, recorded)));
    }

    /** Sends each page as a part of one answer, for a caller who has not asked for pages and may not look for a cursor. */
    private static CompletableFuture<Response> wholeTimeline(Gateway gateway, TransactionId id,
            @Nullable String cursor) {
        return timelinePage(gateway, id, new Paging(cursor, Paging.MAX_LIMIT)).thenApply(page -> {
            String next = page.nextCursor();
            return Response.listPart("data", cursor == null,
                    json -> page.data().forEach(recorded -> Documents.transaction(json, gateway.ids(), recorded)),
                    next == null ? null : new Response.Rest(() -> wholeTimeline(gateway, id, next), 0));
        });
    }

    private static CompletableFuture<Page<Recorded>> timelinePage(Gateway gateway, TransactionId id, Paging paging) {
        return gateway.timeline(id, paging.cursor(), paging.limit())
                .thenApply(found -> found.orElseThrow(() -> Refusals.problem(PAYMENT_NOT_FOUND)));
    }

    private static CompletableFuture<Response> payments(Request request) {
        Query query = request.query("key", "merchant", "customer", "reference", "charge", "refund", "from", "to",
                "order", "cursor", "limit");
        String key = query.get("key");
        String merchant = query.get("merchant");
        String customer = query.get("customer");
        if (Stream.of("key", "merchant", "customer", "reference", "charge", "refund")
                .filter(name -> query.get(name) != null)
                .count() != 1) {
            throw Problem
                    .invalid(
                            "the query needs exactly one of 'key', 'merchant', 'customer', 'reference', 'charge' and 'refund'");
        }
        if (query.get("reference") != null) return search(request, "reference", SearchBy.REFERENCE);
        if (query.get("charge") != null) return search(request, "charge", SearchBy.CHARGE);
        if (query.get("refund") != null) return search(request, "refund", SearchBy.REFUND);
        if (key != null) {
            request.expectRecords(1);
            return IdempotencyKey.of(key, "'key'").ifUsable(request.gateway(), () -> byKey(request, key));
        }
        String account = merchant != null ? merchant : Objects.requireNonNull(customer);
        Paging paging = Paging.of(query);
        Ids ids = request.gateway().ids();
        return Precedents.read(request.gateway(), account, () -> request.gateway()
                .payments(account, Paging.range(query), paging.cursor(),
                        paging.limit()))
                .thenApply(found -> found.orElseThrow(() -> Refusals.noAccount(account)))
                .thenApply(list -> payments(ids, inRole(list.page(), account, merchant != null), list.asOf()));
    }

    private static Response payments(Ids ids, Page<Tracked> page, long asOf) {
        return Response.json(200, json -> {
            Paging.write(json.startObject(), page,
                    (out, payment) -> Documents.payment(out, ids, payment.recorded(), payment.view()));
            json.field("as_of", Times.format(asOf)).endObject();
        });
    }

    private static CompletableFuture<Response> search(Request request, String name, SearchBy by) {
        Query query = request.query(name, "cursor", "limit");
        Paging paging = Paging.of(query);
        return request.gateway().searches().payments(by, required(query, name), paging.cursor(), paging.limit())
                .thenApply(list -> payments(request.gateway().ids(), list.page(), list.asOf()));
    }

    private static CompletableFuture<Response> transactions(Request request) {
        Query query = request.query("reference", "cursor", "limit");
        Paging paging = Paging.of(query);
        Ids ids = request.gateway().ids();
        return request.gateway().searches().transactions(required(query, "reference"), paging.cursor(), paging.limit())
                .thenApply(
                        page -> Paging.response(page, (json, recorded) -> Documents.transaction(json, ids, recorded)));
    }

    private static String required(Query query, String name) {
        return Syntax.key(Objects.requireNonNullElse(query.get(name), ""), "'" + name + "'");
    }

    private static CompletableFuture<Response> firstAnswer(Request request) {
        String key = required(request.query("key"), "key");
        Gateway gateway = request.gateway();
        request.expectRecords(1);
        return IdempotencyKey.of(key, "'key'").ifUsable(gateway, () -> gateway.findByKey(key)).thenApply(found -> {
            Answer answer = Answer.of(
                    found.orElseThrow(() -> new Problem(404, "key_not_found", "this key has no answer yet")),
                    made -> json -> Documents.created(json, gateway.ids(), made.recorded()));
            return Response.json(200, json -> {
                answer.body().write(json.startObject().field("status", answer.status()).name("body"));
                json.endObject();
            });
        });
    }

    /** An account has one role in all its payments. Those by a customer must not pass for payments to it. */
    private static Page<Tracked> inRole(Page<Tracked> page, String account, boolean merchant) {
        if (page.data().isEmpty()) return page;
        PaymentTerms terms = PaymentTerms.of(page.data().getFirst().recorded());
        if (merchant ? terms.splitOf(account) >= 0 : account.equals(terms.customer())) return page;
        throw Refusals.problem(new Refusal(Refusal.Reason.WRONG_ACCOUNT_KIND, account));
    }

    private static CompletableFuture<Response> byKey(Request request, String key) {
        return request.gateway().findByKey(key).thenApply(found -> switch (found.orElse(null)) {
            case Outcome.Applied<Tracked> applied when applied.value().recorded().cause() instanceof Cause.Payment ->
                payment(request, applied.value());
            case Outcome.Refused<Tracked> refused -> Refusals.problem(refused.refusal()).response().asRecordedRefusal();
            case null, default -> Refusals.problem(PAYMENT_NOT_FOUND).response();
        });
    }
}
