package org.payledger.ledger.gateway.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.gateway.accounts.SubAccountReads;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Cursors;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.Merge;
import org.payledger.ledger.gateway.calls.Patience;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** An account's entries from all of its parts, merged by time, shard and position. */
public final class Statements {
    /** What all of an account's parts together may send in one round, though each may send one row. */
    private static final int ROUND_BYTES = 2 << 20;
    private static final Comparator<Recorded> ORDER = Comparator.comparingLong(Recorded::time)
            .thenComparingInt(Recorded::shard).thenComparingLong(Recorded::position);

    /** The range's end and balances, and the last entry that has been looked at. */
    private record Cursor(String account, long asOf, Exact opening, Exact closing, long time, int shard,
            long position, @Since(value = 5, ignorable = true) @Nullable Traced traced,
            @Since(value = 5, ignorable = true) @Nullable Asked asked,
            @Since(6) @Nullable Descent descent) {
        String after(Recorded last) {
            return Cursors.format(Cursor.class, at(last));
        }

        Cursor at(Recorded last) {
            return new Cursor(account, asOf, opening, closing, last.time(), last.shard(), last.position(), traced,
                    asked, descent);
        }
    }

    /** The range's start, and its {@linkplain Traces trace}. */
    private record Traced(long after, long trace) {}

    /** Marks a list that goes newest first, down to the range's start. */
    private record Descent(long after) {}

    /** Which of an account's lists was asked for. */
    private record Asked(boolean paymentsOnly, @Nullable Long from, @Nullable Long to) {
        long after(long asOf) {
            return from == null ? 0 : Math.clamp(from, 0, asOf);
        }

        /** A later page may leave the range out, since its cursor has it, or name any that comes to the same. */
        boolean goesOnWith(Asked first, long asOf) {
            boolean endedAtThePresent = first.to == null || first.to > asOf;
            return paymentsOnly == first.paymentsOnly && (from == null || after(asOf) == first.after(asOf))
                    && (to == null || to.equals(first.to) || to == asOf || (endedAtThePresent && to > asOf));
        }
    }

    /** @param cursorAfter the cursor of the page if it is cut short after one of its rows */
    public record Paged(Statement statement, Function<Recorded, String> cursorAfter) {}

    private record Request(int limit, boolean paymentsOnly) {}

    private final Calls calls;
    private final SubAccountReads spans;
    private final Snapshots snapshots;
    private final Traces traces;

    public Statements(Calls calls, SubAccountReads spans, Snapshots snapshots) {
        this.calls = calls;
        this.spans = spans;
        this.snapshots = snapshots;
        traces = new Traces(calls);
    }

    public CompletableFuture<Optional<Paged>> page(String id, Range range, @Nullable String cursor, int limit,
            boolean paymentsOnly) {
        Long from = range.from();
        Long to = range.to();
        Request request = new Request(limit, paymentsOnly);
        Asked asked = new Asked(paymentsOnly, from, to);
        if (cursor != null) {
            Cursor resumed = Cursors.parse(Cursor.class, cursor);
            Cursors.check(resumed.account.equals(id) && resumed.asOf > 0 && resumed.time >= 0 && resumed.position >= 0);
            Cursors.check(resumed.asked == null || asked.goesOnWith(resumed.asked, resumed.asOf));
            Cursors.check(range.newestFirst() == (resumed.descent != null));
            return snapshots.past(resumed.asOf).thenCompose(_ -> spans.home(id, resumed.asOf))
                    .thenCompose(home -> page(resumed, request, home)
                            .thenCompose(page -> checkNothingIsLost(resumed, home).thenApply(_ -> page)));
        }
        if (from != null && to != null && from > to) throw new Invalid("from is later than to");
        // Reading the span brings the clock past every acknowledged entry of the account.
        return spans.read(id).thenCompose(span -> span.isEmpty()
                ? completedFuture(Optional.empty())
                : end(id, asked).thenCompose(asOf -> start(id, asked, asOf, range.newestFirst()))
                        .thenCompose(start -> spans.home(id, start.asOf)
                                .thenCompose(home -> page(start, request, home))));
    }

    /** The end of a range, or the present if that is earlier. The clock of the last entry is behind the present. */
    private CompletableFuture<Long> end(String id, Asked asked) {
        Long to = asked.to;
        // A list of payments has no opening balance, so it may begin later.
        Long opening = asked.paymentsOnly ? null : asked.from;
        Long last = to != null ? to : opening;
        CompletableFuture<Reply> present = last == null || last <= calls.clock()
                ? completedFuture(Reply.OK)
                : snapshots.tick(calls.shardOf(SlotMap.slotOf(id)));
        return present.thenApply(_ -> {
            snapshots.requireReached("from", opening);
            return Math.max(1, to == null ? calls.clock() : Math.min(to, calls.clock()));
        });
    }

    private CompletableFuture<Cursor> start(String id, Asked asked, long asOf, boolean newestFirst) {
        long after = asked.after(asOf);
        return snapshots.past(asOf).thenCompose(_ -> spans.home(id, asOf))
                .thenCompose(home -> traces.ofAccount(id, shards(home, after), after, asOf))
                .thenCompose(trace -> balance(id, after).thenCombine(balance(id, asOf),
                        (opening, closing) -> new Cursor(id, asOf, opening, closing, newestFirst ? asOf : after,
                                Integer.MAX_VALUE, 0, new Traced(after, trace), asked,
                                newestFirst ? new Descent(after) : null)));
    }

    /** A cursor from before version 5 may have no trace, and then only its closing balance can be compared. */
    private CompletableFuture<Void> checkNothingIsLost(Cursor cursor, Optional<HomeView> home) {
        Traced first = cursor.traced;
        return (first == null
                ? balance(cursor.account, cursor.asOf).thenApply(cursor.closing::equals)
                : traces.ofAccount(cursor.account, shards(home, first.after), first.after, cursor.asOf)
                        .thenApply(now -> now == first.trace))
                .thenAccept(same -> {
                    if (!same) throw Traces.lost();
                });
    }

    /** The shards that may hold an account's entries, from a time to that of its home. */
    private static List<Integer> shards(Optional<HomeView> home, long from) {
        List<Integer> shards = new ArrayList<>();
        home.ifPresent(view -> {
            shards.add(view.shard());
            view.links().stream().filter(link -> link.frozen() == null || link.frozen().time() >= from)
                    .forEach(link -> shards.add(link.shard()));
        });
        return shards;
    }

    private CompletableFuture<Exact> balance(String id, long asOf) {
        return asOf == 0
                ? completedFuture(Exact.ZERO)
                : spans.balanceAt(id, asOf)
                        .thenApply(balance -> balance.map(Balance::balance).map(Exact::valueOf).orElse(Exact.ZERO));
    }

    private CompletableFuture<Optional<Paged>> page(Cursor from, Request request, Optional<HomeView> home) {
        List<Integer> shards = shards(home, from.descent == null ? from.time : from.descent.after);
        Predicate<Recorded> wanted = request.paymentsOnly
                ? row -> row.cause() instanceof Cause.Payment
                : row -> row.transaction().entryOf(from.account).amount() != 0;
        var merge = new Merge<Recorded>(
                (shard, last, count) -> entries(shard, last == null ? from : from.at(last), count, shards.size()),
                from.descent == null ? ORDER : ORDER.reversed(), wanted, from::after, request.limit,
                row -> Transaction.CODEC.encode(row.transaction()).length);
        // Most accounts have never borrowed, and a list of payments shows no debt.
        CompletableFuture<Exact> owed = request.paymentsOnly || home.isEmpty()
                || home.get().home().borrowed().signum() == 0
                        ? completedFuture(Exact.ZERO)
                        : balance(Accounts.owed(from.account), from.asOf).thenApply(Exact::negate);
        return merge.page(shards).thenCombine(owed, (page, debt) -> Optional.of(new Paged(new Statement(from.asOf,
                from.opening.toBigInteger(), from.closing.toBigInteger(), debt.toBigInteger(), page), from::after)));
    }

    private CompletableFuture<Merge.Slice<Recorded>> entries(int shard, Cursor from, int count, int shards) {
        long position = shard == from.shard ? from.position : shard < from.shard ? Long.MAX_VALUE : 0;
        var share = new Query.Entries.Share(ROUND_BYTES / shards);
        Query query = from.descent == null
                ? new Query.Entries(from.account, from.time, position, from.asOf, count, share)
                : new Query.EarlierEntries(from.account, from.descent.after, from.time, position, from.asOf, count,
                        share);
        return Patience.read(calls, shard, query).thenApply(Reply.Transactions.class::cast)
                .thenApply(reply -> new Merge.Slice<>(shard, reply.transactions(), reply.full()));
    }
}
