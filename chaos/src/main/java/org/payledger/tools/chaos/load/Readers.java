package org.payledger.tools.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.payledger.tools.chaos.history.Views.JSON;

import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.Balance;
import org.payledger.tools.chaos.history.Views.ListedException;
import org.payledger.tools.chaos.history.Views.Snapshot;
import org.payledger.tools.chaos.history.Views.StatementRow;
import org.payledger.tools.chaos.history.Views.Transaction;
import org.payledger.tools.chaos.history.Window;
import tools.jackson.databind.JsonNode;

/** Takes snapshots and reads paged lists. Each page is retried until some node answers it. */
public final class Readers {
    private static final int FULL_PAGE = 1000;
    private static final CompletableFuture<Void> NOTHING = CompletableFuture.completedFuture(null);

    /** Reads one partition of the feed, resuming where it left off. */
    public final class Follower {
        private final int partition;
        private @Nullable String cursor;

        public Follower(int partition) {
            this.partition = partition;
        }

        public CompletableFuture<Void> catchUp(Consumer<Transaction> reader) {
            return page("/v1/feed/" + partition + "?limit=" + fullPage, cursor).thenCompose(page -> {
                page.path("data").forEach(row -> reader.accept(JSON.treeToValue(row, Transaction.class)));
                cursor = page.path("next_cursor").stringValue(cursor);
                return page.path("data").isEmpty() ? NOTHING : catchUp(reader);
            });
        }
    }

    private final Function<Operation, CompletableFuture<Reply>> caller;
    private final Population people;
    private final Recorder recorder;
    private final int fullPage;
    private final List<Instant> snapshots = new CopyOnWriteArrayList<>();

    Readers(Function<Operation, CompletableFuture<Reply>> caller, Population people, Recorder recorder) {
        this(caller, people, recorder, FULL_PAGE);
    }

    /** @param fullPage how many rows to ask for at once, of a list that is read whole */
    public Readers(Function<Operation, CompletableFuture<Reply>> caller, Population people, Recorder recorder,
            int fullPage) {
        this.caller = caller;
        this.people = people;
        this.recorder = recorder;
        this.fullPage = fullPage;
    }

    /** Every key and body once more, and a read of every account, payment and hold. */
    public static Set<Operation> lastRequests(Collection<Exchange> exchanges) {
        Set<Operation> operations = new LinkedHashSet<>();
        for (Exchange exchange : exchanges) {
            Operation operation = exchange.operation();
            if (operation instanceof Operation.OpenAccount open)
                operations.add(new Operation.ReadAccount(open.id(), null));
            if (!(operation instanceof Operation.Keyed) || exchange.reply().unknown()) continue;
            operations.add(operation);
            if (!exchange.reply().succeeded()) continue;
            String id = exchange.reply().as(Views.Created.class).id();
            if (operation instanceof Operation.Pay || operation instanceof Operation.Capture)
                operations.add(new Operation.ReadPayment(id));
            if (operation instanceof Operation.PlaceHold) operations.add(new Operation.ReadHold(id));
        }
        return operations;
    }

    /** The notifications that found no payment. Sent again, they must not be listed again, or be reopened. */
    public static Set<Operation> strayNotices(Collection<Exchange> exchanges) {
        return exchanges.stream()
                .filter(exchange -> exchange.operation() instanceof Operation.Notify
                        && exchange.reply().status() == 404)
                .map(Exchange::operation).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    static Operation inFullPages(Operation read) {
        return read instanceof Operation.ReadPage(String path)
                ? new Operation.ReadPage(path.replaceFirst("/entries\\?limit=\\d+", "/entries?limit=" + FULL_PAGE))
                : read;
    }

    CompletableFuture<Integer> partitions() {
        return page("/v1/feed", null).thenApply(page -> page.path("partitions").asInt(0));
    }

    CompletableFuture<Boolean> isEmpty(int partition) {
        return page("/v1/feed/" + partition + "?limit=1", null).thenApply(page -> page.path("data").isEmpty());
    }

    /** Takes a snapshot, and reads an account as of it or of an earlier one. */
    public CompletableFuture<Void> snapshot(RandomGenerator random) {
        return caller.apply(new Operation.TakeSnapshot()).thenCompose(reply -> {
            if (!reply.succeeded()) return NOTHING;
            snapshots.add(reply.as(Snapshot.class).asOf());
            return caller.apply(new Operation.ReadAccount(people.small(random), recentSnapshot(random, 20)))
                    .thenRun(() -> {});
        });
    }

    /** Lists every balance as of one of the latest snapshots. */
    public CompletableFuture<Void> balances(RandomGenerator random, int among) {
        Instant asOf = recentSnapshot(random, among);
        if (asOf == null) return NOTHING;
        return pages("/v1/balances?limit=" + fullPage + "&as_of=" + asOf)
                .thenAccept(pages -> recorder.listings().add(new Listing.Balances(asOf, rows(pages, Balance.class))));
    }

    /** Reads a recent stretch of a statement in small pages, or now and then a small account's whole statement. */
    public CompletableFuture<Void> statement(RandomGenerator random) {
        boolean whole = random.nextInt(5) == 0;
        String account = whole || random.nextBoolean() ? people.small(random) : people.merchant(random);
        Instant from = whole ? null : recentSnapshot(random, 5);
        Instant to = endAfter(from, random);
        return statement(account, from, to, from == null ? fullPage : random.nextInt(5, 100), false);
    }

    /** Reads a busy account's latest rows a few at a time, so that pages end wherever they can. */
    public CompletableFuture<Void> statementInTinyPages(RandomGenerator random) {
        Instant from = recentSnapshot(random, 5);
        return from == null
                ? NOTHING
                : statement(people.smallMerchant(random), from, null, random.nextInt(1, 4), false);
    }

    CompletableFuture<Void> statementNewestFirst(RandomGenerator random) {
        Instant from = recentSnapshot(random, 5);
        return statement(people.small(random), from, endAfter(from, random), random.nextInt(5, 100), true);
    }

    CompletableFuture<Void> byReference(String reference, RandomGenerator random) {
        long start = recorder.now();
        return ids((random.nextBoolean() ? "/v1/payments" : "/v1/transactions") + "?limit=" + random.nextInt(1, 4)
                + "&reference=" + reference)
                .thenAccept(ids -> recorder.listings()
                        .add(new Listing.ByReference(new Window(start, recorder.now()), reference, ids)));
    }

    CompletableFuture<Void> byCharge(String charge, List<String> expected) {
        return ids("/v1/payments?limit=2&charge=" + charge)
                .thenAccept(ids -> recorder.listings().add(new Listing.ByCharge(charge, expected, ids)));
    }

    CompletableFuture<Void> trialBalance(RandomGenerator random) {
        Instant from = random.nextBoolean() ? recentSnapshot(random, 20) : null;
        Instant to = endAfter(from, random);
        long start = recorder.now();
        return page("/v1/trial_balance" + period(from, to).replaceFirst("&", "?"), null).thenAccept(page -> {
            if (!page.has("as_of")) return;
            recorder.listings()
                    .add(new Listing.TrialBalance(to == null ? new Window(start, recorder.now()) : Window.ANY_TIME,
                            requireNonNullElse(from, Instant.MIN),
                            to == null ? Instant.parse(page.get("as_of").asString()) : to,
                            rows(List.of(page), Views.TrialRow.class)));
        });
    }

    private CompletableFuture<List<String>> ids(String path) {
        return pages(path)
                .thenApply(pages -> rows(pages, JsonNode.class).stream().map(row -> row.get("id").asString()).toList());
    }

    private CompletableFuture<Void> statement(String account, @Nullable Instant from, @Nullable Instant to, int limit,
            boolean newestFirst) {
        long start = recorder.now();
        return pages("/v1/accounts/" + account + "/entries?limit=" + limit + period(from, to)
                + (newestFirst ? "&order=desc" : ""))
                .thenAccept(pages -> {
                    JsonNode last = pages.getLast();
                    if (!last.has("as_of")) return;
                    List<StatementRow> rows = rows(pages, StatementRow.class);
                    // A statement that ends in the past need not hold what was acknowledged since.
                    recorder.listings().add(new Listing.Statement(
                            to == null ? new Window(start, recorder.now()) : Window.ANY_TIME, account, from,
                            to == null ? Instant.parse(last.get("as_of").asString()) : to,
                            last.get("opening_balance").asLong(),
                            last.get("closing_balance").asLong(), newestFirst ? rows.reversed() : rows,
                            last.has("owed") ? last.get("owed").asLong() : null));
                });
    }

    public CompletableFuture<Void> payments(RandomGenerator random) {
        boolean merchant = random.nextBoolean();
        String account = merchant ? people.smallMerchant(random) : people.smallCustomer(random);
        Instant from = random.nextInt(4) == 0 ? recentSnapshot(random, 5) : null;
        Instant to = endAfter(from, random);
        long start = recorder.now();
        return ids(
                "/v1/payments?limit=" + Math.min(200, fullPage) + (merchant ? "&merchant=" : "&customer=") + account
                        + period(from, to))
                .thenAccept(ids -> recorder.listings()
                        .add(new Listing.Payments(new Window(start, recorder.now()), account,
                                requireNonNullElse(from, Instant.MIN), requireNonNullElse(to, Instant.MAX), ids)));
    }

    /** Reads a page of the feed from the time of a snapshot, as a reader does after a restore. */
    public CompletableFuture<Void> rewind(RandomGenerator random) {
        Instant from = recentSnapshot(random, 20);
        long start = recorder.now();
        return from == null
                ? NOTHING
                : page("/v1/feed/0?limit=5&from=" + from, null).thenAccept(page -> recorder.listings()
                        .add(new Listing.Rewound(new Window(start, recorder.now()), 0, from,
                                page.path("data").valueStream().map(row -> row.get("id").asString()).toList())));
    }

    CompletableFuture<List<ListedException>> exceptions(boolean closed) {
        return pages("/v1/exceptions?limit=" + fullPage + (closed ? "&status=closed" : ""))
                .thenApply(pages -> rows(pages, ListedException.class));
    }

    /** Once every write has its answer: lists old and new balances and the exceptions, and returns the whole feed. */
    public CompletableFuture<List<List<Transaction>>> everything(RandomGenerator random) {
        long start = recorder.now();
        return balances(random, Integer.MAX_VALUE).thenCompose(_ -> exceptions(false))
                .thenCompose(open -> exceptions(true).thenAccept(closed -> recorder.listings()
                        .add(new Listing.Exceptions(new Window(start, recorder.now()),
                                Stream.concat(open.stream(), closed.stream()).toList()))))
                .thenCompose(_ -> snapshot(random)).thenCompose(_ -> balances(random, 1))
                .thenCompose(_ -> partitions()).thenCompose(this::feed);
    }

    private CompletableFuture<List<List<Transaction>>> feed(int partitions) {
        var feed = IntStream.range(0, partitions).<List<Transaction>>mapToObj(_ -> new ArrayList<>()).toList();
        return CompletableFuture.allOf(IntStream.range(0, partitions)
                .mapToObj(partition -> new Follower(partition).catchUp(feed.get(partition)::add))
                .toArray(CompletableFuture<?>[]::new)).thenApply(_ -> feed);
    }

    private @Nullable Instant endAfter(@Nullable Instant from, RandomGenerator random) {
        Instant to = random.nextInt(4) == 0 ? recentSnapshot(random, 3) : null;
        return to == null || (from != null && to.isBefore(from)) ? null : to;
    }

    private static String period(@Nullable Instant from, @Nullable Instant to) {
        return (from == null ? "" : "&from=" + from) + (to == null ? "" : "&to=" + to);
    }

    private @Nullable Instant recentSnapshot(RandomGenerator random, int among) {
        int count = snapshots.size();
        return count == 0 ? null : snapshots.get(count - 1 - random.nextInt(Math.min(count, among)));
    }

    private CompletableFuture<List<JsonNode>> pages(String path) {
        return pages(path, null, new ArrayList<>());
    }

    private CompletableFuture<List<JsonNode>> pages(String path, @Nullable String cursor, List<JsonNode> pages) {
        return page(path, cursor).thenCompose(page -> {
            pages.add(page);
            String next = page.path("next_cursor").stringValue(null);
            return next == null ? CompletableFuture.completedFuture(pages) : pages(path, next, pages);
        });
    }

    private static <T> List<T> rows(List<JsonNode> pages, Class<T> type) {
        return pages.stream().flatMap(page -> page.path("data").valueStream()).map(row -> JSON.treeToValue(row, type))
                .toList();
    }

    /** A refused page reads as an empty one; the checker reports the refusal. */
    private CompletableFuture<JsonNode> page(String path, @Nullable String cursor) {
        String target = cursor == null ? path : path + "&cursor=" + URLEncoder.encode(cursor, UTF_8);
        return caller.apply(new Operation.ReadPage(target)).thenApply(reply -> reply.as(JsonNode.class));
    }
}
