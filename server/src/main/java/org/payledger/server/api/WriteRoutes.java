package org.payledger.server.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** Account creation and the keyed requests, singly and in batches. Both ways share one path. */
final class WriteRoutes {
    private static final String ACCOUNTS = "/v1/accounts";
    private static final String HOLDS = "/v1/holds/";
    private static final List<Orders> ORDERS = List.of(Orders.values());
    private static final byte[] NO_FIELDS = {'{', '}'};

    private final Traffic traffic;
    @SuppressWarnings("ThreadLocalUsage") // A process may serve several ledgers, as tests do.
    private final ThreadLocal<Attempts> attempts = ThreadLocal.withInitial(Attempts::new);

    WriteRoutes(Traffic traffic) {
        this.traffic = traffic;
    }

    void addTo(Routes routes) {
        routes.post(ACCOUNTS, Permission.WRITE, request -> {
            Preference preference = Preference.of(request);
            return createAccount(request, preference, Fields.parse(request.body()))
                    .thenApply(answer -> preference.mark(answer.response()));
        });
        for (Orders kind : ORDERS) {
            routes.post(kind.path(), Permission.WRITE, request -> single(request, kind));
        }
        routes.postLarge("/v1/batch", Permission.WRITE, this::batch);
    }

    private CompletableFuture<Response> single(Request request, Orders kind) {
        String header = request.header(Request.IDEMPOTENCY_KEY);
        if (header == null) throw Problem.invalid("the header Idempotency-Key is required");
        IdempotencyKey key = IdempotencyKey.ofHeader(header);
        Fields body = Fields.parse(kind == Orders.VOID && request.body().length == 0 ? NO_FIELDS : request.body());
        Preference preference = Preference.of(request);
        return submit(request, preference, kind, request.parameter(), key, body).thenApply(answer -> {
            if (kind == Orders.PAYMENT) traffic.time(request.startNanos());
            return preference.mark(answer.response());
        });
    }

    private CompletableFuture<Response> batch(Request request) {
        Preference preference = Preference.of(request);
        boolean[] hasPayments = {false};
        return Answer.batch(request, () -> request.fields("requests"), "requests", element -> {
            Fields item = Fields.item(element, "each of 'requests'").only("path", "key", "body");
            hasPayments[0] |= item.string("path").equals(Orders.PAYMENT.path());
            return item(request, preference, item);
        }).thenApply(response -> {
            if (hasPayments[0]) traffic.time(request.startNanos());
            return preference.mark(response);
        });
    }

    private CompletableFuture<Answer> item(Request request, Preference preference, Fields item) {
        String path = item.string("path");
        if (path.equals(ACCOUNTS)) return createAccount(request, preference, item.object("body"));
        String id = "";
        if (path.startsWith(HOLDS) && path.lastIndexOf('/') > HOLDS.length()) {
            id = path.substring(HOLDS.length(), path.lastIndexOf('/'));
            path = HOLDS + "{id}" + path.substring(path.lastIndexOf('/'));
        }
        for (Orders kind : ORDERS) {
            if (kind.path().equals(path))
                return submit(request, preference, kind, id, IdempotencyKey.of(item.string("key"), "'key'"),
                        item.object("body"));
        }
        throw item.invalid("path", "must be /v1/accounts or the path of a keyed request, such as /v1/payments");
    }

    private static CompletableFuture<Answer> createAccount(Request request, Preference preference, Fields body) {
        AccountDefinition definition = Orders.definition(body);
        return Precedents.create(request.gateway(), definition, () -> request.gateway().createAccount(definition))
                .thenApply(outcome -> Answer.of(outcome, account -> json -> {
                    if (preference == Preference.MINIMAL) {
                        Documents.minimal(json, account.id());
                    } else {
                        AccountRoutes.writeNew(json, account);
                    }
                }));
    }

    private CompletableFuture<Answer> submit(Request request, Preference preference, Orders kind, String id,
            IdempotencyKey key, Fields body) {
        Gateway gateway = request.gateway();
        Ids ids = gateway.ids();
        Order order = kind.read(body, id, ids);
        CompletableFuture<Outcome<Recorded>> decided = key.ifUsable(gateway,
                () -> Precedents.submit(gateway, key.text(), order,
                        () -> attempts.get().submit(request, key.text(), order)));
        return decided.handle((outcome, failure) -> {
            Answer answer = failure != null
                    ? Answer.of(failure)
                    : Answer.of(outcome, recorded -> json -> {
                        if (preference == Preference.MINIMAL) {
                            Documents.minimal(json, Documents.createdId(ids, recorded));
                        } else {
                            Documents.created(json, ids, recorded);
                        }
                    });
            if (kind == Orders.PAYMENT || kind == Orders.CAPTURE) traffic.count(answer);
            return answer;
        });
    }
}
