package org.payledger.client;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Account;
import org.payledger.client.model.AccountUpdate;
import org.payledger.client.model.AdminLogEntry;
import org.payledger.client.model.ApiKey;
import org.payledger.client.model.Balance;
import org.payledger.client.model.Capture;
import org.payledger.client.model.ChainHead;
import org.payledger.client.model.ExceptionCase;
import org.payledger.client.model.FirstAnswer;
import org.payledger.client.model.Hold;
import org.payledger.client.model.ListOrder;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewHold;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.NewReversal;
import org.payledger.client.model.NewTransaction;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Page;
import org.payledger.client.model.Payable;
import org.payledger.client.model.Payment;
import org.payledger.client.model.PayoutTerms;
import org.payledger.client.model.Receipt;
import org.payledger.client.model.Refund;
import org.payledger.client.model.Snapshot;
import org.payledger.client.model.Statement;
import org.payledger.client.model.SubAccount;
import org.payledger.client.model.Transaction;
import org.payledger.client.model.Transfer;
import org.payledger.client.model.TrialBalance;
import tools.jackson.databind.JsonNode;

/**
 * A client for one cluster. Make one and share it between threads; it needs no closing.
 *
 * <p>Concurrent calls share packets. Writes return at once. Each is retried with its key, on any node, until it has an answer or its
 * time is up; its future then completes normally with an {@link Outcome}. Writes pending together may be applied in
 * any order. Callbacks run on the client's threads, where blocking delays other calls' callbacks.
 *
 * <p>Reads block, are retried in the same way, and throw {@link LedgerException} if refused or unanswered. The
 * commonest have a form that returns a future, which fails in the same way.
 */
public final class LedgerClient {
    private static final int PAGE_SIZE = 1_000;
    /** A page takes three round trips, so one reader leaves the nodes mostly idle. */
    private static final int BALANCE_PARTITIONS = 8;
    private static final int API_KEY_BYTES = 24;

    private record Range(BigInteger openingBalance, BigInteger closingBalance, Instant asOf,
            @Nullable BigInteger owed) {}

    /** A look-up that is on its way. */
    private record Question<T>(Call<Optional<T>> call) {
        CompletableFuture<Optional<T>> future() {
            return call.outcome().thenApply(outcome -> orThrow(outcome, true));
        }
    }

    private final Transport transport;
    private final Dispatcher dispatcher;
    private final Duration timeout;

    LedgerClient(Transport transport, Dispatcher dispatcher, Duration timeout) {
        this.transport = transport;
        this.dispatcher = dispatcher;
        this.timeout = timeout;
    }

    /** Starts a client. Any node answers any request; give several so that it can fail over. */
    public static ClientBuilder builder(List<URI> urls, String apiKey) {
        return new ClientBuilder(urls, apiKey);
    }

    /** A view with another deadline for each call. It is cheap, and shares this client's connections. */
    public LedgerClient withTimeout(Duration other) {
        return new LedgerClient(transport, dispatcher, ClientBuilder.positive(other));
    }

    /** How many times this client has sent a request again because a node failed, fell silent or had no room. */
    public long resends() {
        return transport.resends().made();
    }

    /** Creates an account. Its id serves as the key: the same definition replays, and another is refused. */
    public CompletableFuture<Outcome<Account>> createAccount(NewAccount account) {
        return create(account, Shape.ACCOUNT, () -> {});
    }

    /**
     * As {@link #createAccount}, for opening many: only the id comes back, and a caller that counts new accounts is told
     * when {@code replayed} may be this client's doing.
     *
     * @param whenResent runs before the outcome is known, if the request was sent more than once. It must not block.
     */
    public CompletableFuture<Outcome<String>> createAccountForId(NewAccount account, Runnable whenResent) {
        return create(account, Shape.ID, whenResent);
    }

    public CompletableFuture<Outcome<Payment>> pay(String key, NewPayment payment) {
        return write(Query.of("/v1/payments"), key, payment, Shape.PAYMENT);
    }

    /** As {@link #pay}, but only the payment's id comes back, which costs the cluster and the client less. */
    public CompletableFuture<Outcome<String>> payForId(String key, NewPayment payment) {
        return write(Query.of("/v1/payments"), key, payment, Shape.ID);
    }

    public CompletableFuture<Outcome<Transfer>> transfer(String key, NewTransfer transfer) {
        return write(Query.of("/v1/transfers"), key, transfer, Shape.TRANSFER);
    }

    public CompletableFuture<Outcome<Transaction>> transact(String key, NewTransaction transaction) {
        return write(Query.of("/v1/transactions"), key, transaction, Shape.TRANSACTION);
    }

    public CompletableFuture<Outcome<Transaction>> reverse(String key, NewReversal reversal) {
        return write(Query.of("/v1/reversals"), key, reversal, Shape.TRANSACTION);
    }

    public CompletableFuture<Outcome<Refund>> refund(String key, NewRefund refund) {
        return write(Query.of("/v1/refunds"), key, refund, Shape.REFUND);
    }

    public CompletableFuture<Outcome<Hold>> placeHold(String key, NewHold hold) {
        return write(Query.of("/v1/holds"), key, hold, Shape.HOLD);
    }

    public CompletableFuture<Outcome<Payment>> captureHold(String key, String hold, Capture capture) {
        return write(Query.of("/v1/holds/%s/capture", hold), key, capture, Shape.PAYMENT);
    }

    public CompletableFuture<Outcome<Hold>> voidHold(String key, String hold) {
        return write(Query.of("/v1/holds/%s/void", hold), key, Map.of(), Shape.HOLD);
    }

    /** Blocks an account's debits, or allows them again. It binds every request that begins after its outcome. */
    public CompletableFuture<Outcome<AccountUpdate>> setStatus(String key, String account, Account.Status status) {
        return write(Query.of("/v1/accounts/%s/updates", account), key, Map.of("status", status), Shape.UPDATE);
    }

    /** Replaces a merchant's payout terms. They bind every request that begins after its outcome. */
    public CompletableFuture<Outcome<AccountUpdate>> setTerms(String key, String merchant, PayoutTerms terms) {
        return write(Query.of("/v1/accounts/%s/updates", merchant), key, Map.of("terms", terms), Shape.UPDATE);
    }

    /** Passes on what a processor said. It needs the {@linkplain ClientBuilder#webhookSecret webhook secret}. */
    public CompletableFuture<Outcome<Receipt>> report(Notification notification) {
        return dispatcher.report(notification, timeout, Shape.RECEIPT);
    }

    public Optional<Account> account(String id) {
        return await(askAccount(id, null));
    }

    public CompletableFuture<Optional<Account>> accountAsync(String id) {
        return askAccount(id, null).future();
    }

    /** The account as it stood at a past time. */
    public Optional<Account> account(String id, Instant asOf) {
        return await(askAccount(id, asOf));
    }

    public CompletableFuture<Optional<Account>> accountAsync(String id, Instant asOf) {
        return askAccount(id, asOf).future();
    }

    public Payable payable(String merchant) {
        return as(Payable.class).apply(get(Query.of("/v1/accounts/%s/payable", merchant).text(), "payable"));
    }

    public List<SubAccount> subAccounts(String account) {
        return all(Query.of("/v1/accounts/%s/sub_accounts", account), SubAccount.class);
    }

    /** The entries after {@code from}, up to and including {@code to}. Null means the beginning, and now. */
    public Statement statement(String account, @Nullable Instant from, @Nullable Instant to) {
        return statement(account, from, to, ListOrder.OLDEST_FIRST);
    }

    public Statement statement(String account, @Nullable Instant from, @Nullable Instant to, ListOrder order) {
        Query query = Query.of("/v1/accounts/%s/entries", account).within(from, to, order);
        var lines = new PageBody<>(Statement.Line.class);
        JsonNode first = readPage(query, null, lines);
        Range range = as(Range.class).apply(first);
        return new Statement(range.openingBalance(), range.closingBalance(), range.asOf(),
                new Pages<>(cursor -> lines.page(cursor == null ? first : readPage(query, cursor, lines)),
                        transport::executeBlocking),
                range.owed());
    }

    public Optional<Payment> payment(String id) {
        return await(askPayment(id));
    }

    public CompletableFuture<Optional<Payment>> paymentAsync(String id) {
        return askPayment(id).future();
    }

    /**
     * The payment made with a key; throws the refusal if it was refused. Empty does not settle an unknown outcome,
     * since the request may still be on its way. Sending it again does.
     */
    public Optional<Payment> paymentByKey(String key) {
        return await(askPaymentByKey(key));
    }

    public CompletableFuture<Optional<Payment>> paymentByKeyAsync(String key) {
        return askPaymentByKey(key).future();
    }

    /** Every transaction of a payment, oldest first. */
    public List<Transaction> timeline(String payment) {
        return all(Query.of("/v1/payments/%s/timeline", payment), Transaction.class);
    }

    public Pages<Payment> paymentsWithReference(String reference) {
        return list(Query.of("/v1/payments").with("reference", reference), Payment.class);
    }

    /** The payments that show this charge now. */
    public Pages<Payment> paymentsWithCharge(String charge) {
        return list(Query.of("/v1/payments").with("charge", charge), Payment.class);
    }

    public Pages<Transaction> transactionsWithReference(String reference) {
        return list(Query.of("/v1/transactions").with("reference", reference), Transaction.class);
    }

    /** The first answer of any keyed request. Empty allows no new key, since the request may still be on its way. */
    public Optional<FirstAnswer> firstAnswer(String key) {
        return await(ask(Query.of("/v1/keys").with("key", key), () -> Targets.key(key), "key_not_found",
                Shape.FIRST_ANSWER));
    }

    public Pages<Payment> paymentsTo(String merchant, @Nullable Instant from, @Nullable Instant to) {
        return paymentsTo(merchant, from, to, ListOrder.OLDEST_FIRST);
    }

    public Pages<Payment> paymentsTo(String merchant, @Nullable Instant from, @Nullable Instant to, ListOrder order) {
        return list(Query.of("/v1/payments").with("merchant", merchant).within(from, to, order), Payment.class);
    }

    public Pages<Payment> paymentsBy(String customer, @Nullable Instant from, @Nullable Instant to) {
        return paymentsBy(customer, from, to, ListOrder.OLDEST_FIRST);
    }

    public Pages<Payment> paymentsBy(String customer, @Nullable Instant from, @Nullable Instant to, ListOrder order) {
        return list(Query.of("/v1/payments").with("customer", customer).within(from, to, order), Payment.class);
    }

    public Optional<Transfer> findTransfer(String id) {
        return await(
                ask(Query.of("/v1/transfers/%s", id), () -> Targets.id(id), "transaction_not_found", Shape.TRANSFER));
    }

    public Optional<Transaction> transaction(String id) {
        return await(
                ask(Query.of("/v1/transactions/%s", id), () -> Targets.id(id), "transaction_not_found",
                        Shape.TRANSACTION));
    }

    public Optional<Hold> hold(String id) {
        return await(ask(Query.of("/v1/holds/%s", id), () -> Targets.id(id), "hold_not_found", Shape.HOLD));
    }

    /** Takes a snapshot that holds everything acknowledged so far. */
    public Snapshot snapshot() {
        return as(Snapshot.class).apply(call("POST", "/v1/snapshots", new byte[0], "as_of", "totals"));
    }

    /** Every account's balance at a past time, in no particular order. Its iterator reads several partitions at once. */
    public Pages<Balance> balances(Instant asOf) {
        return list(Query.of("/v1/balances").with("as_of", asOf), Balance.class).dividedInto(IntStream
                .range(0, BALANCE_PARTITIONS).mapToObj(share -> balances(asOf, share, BALANCE_PARTITIONS)).toList());
    }

    /** For each kind and currency, after {@code from} and up to and including {@code to}. */
    public TrialBalance trialBalance(@Nullable Instant from, @Nullable Instant to) {
        return as(TrialBalance.class)
                .apply(get(Query.of("/v1/trial_balance").with("from", from).with("to", to).text(), "data", "as_of"));
    }

    /** One of any number of disjoint shares of {@link #balances(Instant)}, for reading in parallel. */
    public Pages<Balance> balances(Instant asOf, int partition, int partitions) {
        return list(Query.of("/v1/balances").with("as_of", asOf).with("partition", partition).with("partitions",
                partitions), Balance.class);
    }

    /** The number of partitions of the feed. It grows when shards are added, and may lag a {@link #snapshot}'s. */
    public int partitions() {
        return get("/v1/feed", "partitions").required("partitions").intValue();
    }

    /** The transactions of a partition after a cursor (null for the beginning); empty if there are none yet. */
    public Page<Transaction> feed(int partition, @Nullable String cursor) {
        return page(Query.of("/v1/feed/" + partition), cursor, Transaction.class);
    }

    /** The first page of a partition's transactions after a time. Go on from its cursor with {@link #feed}. */
    public Page<Transaction> feedAfter(int partition, Instant time) {
        return page(Query.of("/v1/feed/" + partition).with("from", time), null, Transaction.class);
    }

    public Pages<ExceptionCase> openExceptions() {
        return list(Query.of("/v1/exceptions").with("status", "open"), ExceptionCase.class);
    }

    public Pages<ExceptionCase> closedExceptions() {
        return list(Query.of("/v1/exceptions").with("status", "closed"), ExceptionCase.class);
    }

    /**
     * The open or the closed exceptions of the shards that answer.
     *
     * @param missingShard is told each shard whose exceptions a page may lack, as that page is fetched
     */
    public Pages<ExceptionCase> reachableExceptions(boolean open, IntConsumer missingShard) {
        Query query = Query.of("/v1/exceptions").with("status", open ? "open" : "closed").with("partial", true);
        // The caller hears of missing shards on its own thread.
        return new Pages<>(cursor -> {
            var cases = new PageBody<>(ExceptionCase.class);
            JsonNode json = readPage(query, cursor, cases);
            json.path("missing_shards").forEach(shard -> missingShard.accept(shard.asInt()));
            return cases.page(json);
        }, Runnable::run);
    }

    /** Closes an exception, and returns it. If it was already closed, it keeps its first note, and not this one. */
    public ExceptionCase closeException(String id, String note) {
        return as(ExceptionCase.class)
                .apply(post(Query.of("/v1/exceptions/%s/close", id).text(), Map.of("note", note), "id", "note"));
    }

    /** The administrative log after a time, or all of it for null, oldest first. It needs an admin key. */
    public Pages<AdminLogEntry> adminLog(@Nullable Instant from) {
        return list(Query.of("/v1/admin_log").with("from", from), AdminLogEntry.class);
    }

    /** The latest seal of each shard that has records. */
    public List<ChainHead> heads() {
        return all(Query.of("/v1/heads"), ChainHead.class);
    }

    public List<ApiKey> apiKeys() {
        return all(Query.of("/v1/api_keys"), ApiKey.class);
    }

    /** Creates a key. Its secret is drawn here, so that a retry makes no second one. */
    public ApiKey createApiKey(String name, String role) {
        return createApiKey(name, role, List.of());
    }

    /** @param scopes such as {@code payouts}, which add to a {@code read-only} or {@code payments} role */
    public ApiKey createApiKey(String name, String role, List<String> scopes) {
        return createApiKey(name, role, scopes, null);
    }

    /** @param maxInFlight how many of its writes may be under way on each thread of a node, or null for any number */
    public ApiKey createApiKey(String name, String role, List<String> scopes, @Nullable Integer maxInFlight) {
        byte[] secret = new byte[API_KEY_BYTES];
        new SecureRandom().nextBytes(secret);
        Map<String, Object> body = new HashMap<>(
                Map.of("name", name, "role", role, "secret", "plk_" + HexFormat.of().formatHex(secret)));
        // A node of an earlier release would refuse these fields.
        if (!scopes.isEmpty()) body.put("scopes", scopes);
        if (maxInFlight != null) body.put("max_in_flight", maxInFlight);
        return as(ApiKey.class).apply(post("/v1/api_keys", body, "id", "secret"));
    }

    public void revokeApiKey(String id) {
        delete(Query.of("/v1/api_keys/%s", id).text(), "id", "role");
    }

    /**
     * Reads any path, such as {@code /v1/status}.
     *
     * @param fields some that the ledger's answer has. An answer without them is a gateway's, and counts as none.
     */
    public JsonNode get(String path, String... fields) {
        return call("GET", path, new byte[0], fields);
    }

    /** Posts to an administrative path. It carries no key, and a retry may repeat it. See {@link #get} for the fields. */
    public JsonNode post(String path, Object body, String... fields) {
        return call("POST", path, Json.MAPPER.writeValueAsBytes(body), fields);
    }

    /** Deletes at an administrative path. See {@link #get} for the fields. */
    public JsonNode delete(String path, String... fields) {
        return call("DELETE", path, new byte[0], fields);
    }

    private <T> CompletableFuture<Outcome<T>> write(Query path, String key, Object body, Shape<T> shape) {
        return dispatcher.write(path.text(), requireNonNull(key, "key"), body, () -> Targets.key(key), timeout,
                shape, () -> {});
    }

    private <T> CompletableFuture<Outcome<T>> create(NewAccount account, Shape<T> shape, Runnable whenResent) {
        return dispatcher.write("/v1/accounts", null, account, () -> Targets.account(account.id()), timeout, shape,
                whenResent);
    }

    private Question<Account> askAccount(String id, @Nullable Instant asOf) {
        return ask(Query.of("/v1/accounts/%s", id).with("as_of", asOf), () -> Targets.account(id), "account_not_found",
                Shape.ACCOUNT);
    }

    private Question<Payment> askPayment(String id) {
        return ask(Query.of("/v1/payments/%s", id), () -> Targets.id(id), "payment_not_found", Shape.PAYMENT);
    }

    private Question<Payment> askPaymentByKey(String key) {
        return ask(Query.of("/v1/payments").with("key", key), () -> Targets.key(key), "payment_not_found",
                Shape.PAYMENT);
    }

    private <T> Question<T> ask(Query query, IntSupplier target, String notFound, Shape<T> shape) {
        return new Question<>(dispatcher.lookUp(query.text(), target, timeout, shape.orAbsent(notFound)));
    }

    private static <T> Optional<T> await(Question<T> question) {
        return orThrow(question.call().await(), true);
    }

    /** With no key, there is no earlier call to allow for: a rejection is final unless an attempt may have had effect. */
    private static <T> T orThrow(Outcome<T> outcome, boolean withoutEffect) {
        if (withoutEffect && outcome instanceof Outcome.Unknown<T> unknown
                && unknown.lastProblem().isRejection()) {
            throw new LedgerException(unknown.lastProblem(), false);
        }
        return outcome.orThrow();
    }

    private <T> Pages<T> list(Query query, Class<T> row) {
        return new Pages<>(cursor -> page(query, cursor, row), transport::executeBlocking);
    }

    /** A list that is short as a rule, and so is asked for without a page size. */
    private <T> List<T> all(Query query, Class<T> row) {
        var rows = new PageBody<>(row);
        return new Pages<>(cursor -> rows.page(get(query.with("cursor", cursor), rows, "data")),
                transport::executeBlocking).stream().toList();
    }

    private <T> Page<T> page(Query query, @Nullable String cursor, Class<T> row) {
        var rows = new PageBody<>(row);
        return rows.page(readPage(query, cursor, rows));
    }

    private JsonNode readPage(Query query, @Nullable String cursor, PageBody<?> rows) {
        return get(query.with("limit", PAGE_SIZE).with("cursor", cursor), rows, "data", "next_cursor");
    }

    private JsonNode get(Query query, PageBody<?> rows, String... fields) {
        return call(request("GET", query.text(), new byte[0], fields).parsedBy(rows::parse));
    }

    private JsonNode call(String method, String path, byte[] body, String... fields) {
        return call(request(method, path, body, fields));
    }

    private Request request(String method, String path, byte[] body, String... fields) {
        if (!path.startsWith("/") || path.startsWith("//")) throw new IllegalArgumentException("not a path: " + path);
        return Request.of(method, path, dispatcher.bearer(), body,
                answer -> answer.isObject() && !answer.isEmpty() && Arrays.stream(fields).allMatch(answer::has),
                method.equals("GET"));
    }

    private JsonNode call(Request request) {
        Call<JsonNode> call = new Call<>(transport, timeout, Shape.ANY, () -> {});
        call.watchDeadline();
        attempt(call, request);
        Outcome<JsonNode> outcome = call.await();
        return orThrow(outcome, request.method().equals("GET") || call.unsettledAttempts() == 0);
    }

    private void attempt(Call<JsonNode> call, Request request) {
        transport.attempt(request, call.unsettledAttempts(), call.rejectedBy())
                .thenAccept(reply -> call.settle(reply, reply.rejectedByLedger(), () -> attempt(call, request)));
    }

    private static <T> Function<JsonNode, T> as(Class<T> type) {
        return json -> Json.MAPPER.treeToValue(json, type);
    }
}
