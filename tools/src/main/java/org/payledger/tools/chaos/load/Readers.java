package org.payledger.tools.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.payledger.tools.chaos.history.Views.JSON;

import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views.Balance;
import org.payledger.tools.chaos.history.Views.OpenException;
import org.payledger.tools.chaos.history.Views.Snapshot;
import org.payledger.tools.chaos.history.Views.StatementRow;
import org.payledger.tools.chaos.history.Views.Transaction;
import org.payledger.tools.chaos.history.Window;
import tools.jackson.databind.JsonNode;

/** Takes snapshots and reads paged lists. Each method blocks, and retries a page until some node answers it. */
final class Readers {
    private static final int FULL_PAGE = 1000;

    /** Reads one partition of the feed, resuming where it left off. */
    final class Follower {
        private final int partition;
        private @Nullable String cursor;

        Follower(int partition) {
            this.partition = partition;
        }

        void catchUp(Consumer<Transaction> reader) {
            JsonNode page;
            do {
                page = page("/v1/feed/" + partition + "?limit=" + FULL_PAGE, cursor);
                page.path("data").forEach(row -> reader.accept(JSON.treeToValue(row, Transaction.class)));
                cursor = page.path("next_cursor").stringValue(cursor);
            } while (!page.path("data").isEmpty());
        }
    }

    private final Caller caller;
    private final Recorder recorder;
    private final List<Instant> snapshots = new CopyOnWriteArrayList<>();

    Readers(Caller caller, Recorder recorder) {
        this.caller = caller;
        this.recorder = recorder;
    }

    int partitions() {
        return page("/v1/feed", null).path("partitions").asInt(0);
    }

    boolean isEmpty(int partition) {
        return page("/v1/feed/" + partition + "?limit=1", null).path("data").isEmpty();
    }

    /** Takes a snapshot, and reads an account as of it or of an earlier one. */
    void snapshot(RandomGenerator random) {
        Reply reply = call(new Operation.TakeSnapshot());
        if (!reply.succeeded()) return;
        snapshots.add(reply.as(Snapshot.class).asOf());
        call(new Operation.ReadAccount(Population.small(random), recentSnapshot(random, 20)));
    }

    /** Lists every balance as of one of the latest snapshots. */
    void balances(RandomGenerator random, int among) {
        Instant asOf = recentSnapshot(random, among);
        if (asOf == null) return;
        List<JsonNode> pages = pages("/v1/balances?limit=" + FULL_PAGE + "&as_of=" + asOf);
        recorder.listings().add(new Listing.Balances(asOf, rows(pages, Balance.class)));
    }

    /** Reads a recent stretch of a statement in small pages, or now and then a small account's whole statement. */
    void statement(RandomGenerator random, Population people) {
        boolean whole = random.nextInt(5) == 0;
        String account = whole || random.nextBoolean() ? Population.small(random) : people.merchant(random);
        Instant from = whole ? null : recentSnapshot(random, 5);
        int limit = from == null ? FULL_PAGE : random.nextInt(5, 100);
        statement(account, from, limit);
    }

    /** Reads a busy account's latest rows a few at a time, so that pages end wherever they can. */
    void statementInTinyPages(RandomGenerator random) {
        Instant from = recentSnapshot(random, 5);
        if (from != null) statement(Population.smallMerchant(random), from, random.nextInt(1, 4));
    }

    private void statement(String account, @Nullable Instant from, int limit) {
        long start = recorder.now();
        List<JsonNode> pages = pages(
                "/v1/accounts/" + account + "/entries?limit=" + limit + (from == null ? "" : "&from=" + from));
        JsonNode last = pages.getLast();
        if (!last.has("as_of")) return;
        recorder.listings().add(new Listing.Statement(new Window(start, recorder.now()), account, from,
                Instant.parse(last.get("as_of").asString()), last.get("opening_balance").asLong(),
                last.get("closing_balance").asLong(), rows(pages, StatementRow.class)));
    }

    void payments(RandomGenerator random) {
        boolean merchant = random.nextBoolean();
        String account = merchant ? Population.smallMerchant(random) : Population.smallCustomer(random);
        long start = recorder.now();
        List<JsonNode> pages = pages("/v1/payments?limit=200&" + (merchant ? "merchant=" : "customer=") + account);
        List<String> ids = rows(pages, JsonNode.class).stream().map(row -> row.get("id").asString()).toList();
        recorder.listings().add(new Listing.Payments(new Window(start, recorder.now()), account, ids));
    }

    void exceptions() {
        recorder.listings()
                .add(new Listing.Exceptions(rows(pages("/v1/exceptions?limit=" + FULL_PAGE), OpenException.class)));
    }

    private @Nullable Instant recentSnapshot(RandomGenerator random, int among) {
        int count = snapshots.size();
        return count == 0 ? null : snapshots.get(count - 1 - random.nextInt(Math.min(count, among)));
    }

    private List<JsonNode> pages(String path) {
        List<JsonNode> pages = new ArrayList<>();
        String cursor = null;
        do {
            pages.add(page(path, cursor));
            cursor = pages.getLast().path("next_cursor").stringValue(null);
        } while (cursor != null);
        return pages;
    }

    private static <T> List<T> rows(List<JsonNode> pages, Class<T> type) {
        return pages.stream().flatMap(page -> page.path("data").valueStream()).map(row -> JSON.treeToValue(row, type))
                .toList();
    }

    /** A refused page reads as an empty one; the checker reports the refusal. */
    private JsonNode page(String path, @Nullable String cursor) {
        return call(
                new Operation.ReadPage(cursor == null ? path : path + "&cursor=" + URLEncoder.encode(cursor, UTF_8)))
                .as(JsonNode.class);
    }

    Reply call(Operation operation) {
        var reply = new CompletableFuture<Reply>();
        caller.loop().execute(() -> caller.send(operation, reply::complete));
        return reply.join();
    }
}
