package org.payledger.ledger.gateway.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Cursors;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.gateway.calls.Merge;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.calls.Patience;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Finds transactions by what they are indexed under. Each is indexed where it ran, so this asks every shard. */
public final class Searches {
    private static final Comparator<Recorded> ORDER = Comparator.comparingLong(Recorded::time)
            .thenComparingInt(Recorded::shard).thenComparingLong(Recorded::position);
    private static final int DATED_PER_PAGE = 100;
    /** A request with no id gives way to the notice that is taken for it, so its payment need not show this id any more. */
    private static final Pattern GENERATED_ID = Pattern.compile("re_[0-9a-f]{32}");

    /**
     * The last row that has been looked at, the list's {@linkplain Traces trace}, and whether it is one of payments.
     *
     * @param after the time that the administrative log was asked for, if the list began before it
     */
    private record Cursor(SearchBy by, String text, long asOf, int shards, long time, int shard, long position,
            long trace, @Since(value = 7, ignorable = true) @Nullable Boolean paymentsOnly,
            @Since(value = 9, ignorable = true) @Nullable Long after) {
        Cursor at(Recorded last) {
            return new Cursor(by, text, asOf, shards, last.time(), last.shard(), last.position(), trace, paymentsOnly,
                    after);
        }

        /** The place that follows every shard's rows of a time. */
        Cursor past(long micros) {
            return new Cursor(by, text, asOf, shards, Math.min(micros, asOf), shards, 0, trace, paymentsOnly, after);
        }

        Cursor with(String otherText, @Nullable Long askedFor) {
            return new Cursor(by, otherText, asOf, shards, time, shard, position, trace, paymentsOnly, askedFor);
        }

        String following(Recorded last) {
            return Cursors.format(Cursor.class, at(last));
        }
    }

    private final Calls calls;
    private final Snapshots snapshots;
    private final Traces traces;

    public Searches(Calls calls, Snapshots snapshots) {
        this.calls = calls;
        this.snapshots = snapshots;
        traces = new Traces(calls);
    }

    public CompletableFuture<Page<Recorded>> transactions(String reference, @Nullable String cursor, int limit) {
        return start(SearchBy.REFERENCE, reference, false, cursor)
                .thenCompose(from -> page(from, limit, row -> reference.equals(row.cause().reference())));
    }

    /**
     * The administrative log after a time, oldest first. An act with a date of its own also counts as made then, unless the time is
     * that of an entry, as when a reader goes on from the last that it has seen.
     */
    public CompletableFuture<Page<Recorded>> administration(long after, @Nullable String cursor, int limit) {
        return start(SearchBy.ADMINISTRATION, "", false, cursor).thenCompose(from -> {
            if (from.time > after || from.after != null) return completedFuture(from);
            return firstDatedAfter(from.with(Cause.Administration.DATED, null), after).thenCompose(time -> time > after
                    ? completedFuture(from.past(after))
                    : hasEntryAt(from, after)
                            .thenApply(has -> has ? from.past(after) : from.past(time - 1).with(from.text, after)));
        }).thenCompose(from -> page(from, limit,
                row -> Cause.Administration.timeOf(row) > Math.max(after, from.after == null ? 0 : from.after)));
    }

    private CompletableFuture<Boolean> hasEntryAt(Cursor from, long time) {
        return page(from.past(time - 1), 1, _ -> true)
                .thenApply(page -> page.data().stream().anyMatch(row -> row.time() == time));
    }

    /** The ledger time of the first act whose own date is after a time, or the largest if there is none. Such acts are few. */
    private CompletableFuture<Long> firstDatedAfter(Cursor from, long after) {
        return page(from, DATED_PER_PAGE, row -> Cause.Administration.timeOf(row) > after).thenCompose(page -> {
            if (!page.data().isEmpty()) return completedFuture(page.data().getFirst().time());
            String next = page.nextCursor();
            return next == null
                    ? completedFuture(Long.MAX_VALUE)
                    : firstDatedAfter(Cursors.parse(Cursor.class, next), after);
        });
    }

    /** Payments as they are now. By charge or refund, those that show it now, or for which it was generated. */
    public CompletableFuture<PaymentList> payments(SearchBy by, String text, @Nullable String cursor, int limit) {
        return payments(by, text, cursor, limit, payment -> shows(payment, by, text));
    }

    /** The payments that a charge has collected or had waited for, and seldom one more by chance. */
    public CompletableFuture<PaymentList> paymentsToldOf(String charge, @Nullable String cursor, int limit) {
        return payments(SearchBy.CHARGE, charge, cursor, limit, _ -> true);
    }

    /** The holds that a charge had waited for, from cluster version 9, and seldom one more by chance. */
    public CompletableFuture<Page<Recorded>> holdsToldOf(String charge, int limit) {
        return start(SearchBy.CHARGE, charge, false, null)
                .thenCompose(from -> page(from, limit, row -> row.cause() instanceof Cause.Hold));
    }

    private CompletableFuture<PaymentList> payments(SearchBy by, String text, @Nullable String cursor, int limit,
            Predicate<Tracked> wanted) {
        return start(by, text, true, cursor).thenCompose(from -> page(from, limit,
                row -> row.cause() instanceof Cause.Payment
                        && (by != SearchBy.REFERENCE || text.equals(row.cause().reference())))
                .thenCompose(page -> new PaymentPages(calls).track(page, from::following))
                .thenApply(page -> new PaymentList(from.asOf, new Page<>(page.data().stream()
                        .filter(wanted)
                        .toList(), page.nextCursor()))));
    }

    private static boolean shows(Tracked payment, SearchBy by, String text) {
        return switch (by) {
            case REFERENCE, ADMINISTRATION -> true;
            case CHARGE -> payment.view().hasCharge(text);
            case REFUND -> payment.view().lines().stream().anyMatch(line -> line.fact().type().isRefund()
                    && (line.fact().id().equals(text) || line.processorId().equals(text)
                            || GENERATED_ID.matcher(text).matches()));
        };
    }

    private CompletableFuture<Cursor> start(SearchBy by, String text, boolean paymentsOnly, @Nullable String cursor) {
        if (cursor == null) {
            return EveryShard.statuses(calls).thenCompose(_ -> {
                long asOf = Math.max(1, calls.clock());
                return traces.ofLedger(asOf)
                        .thenApply(ledger -> new Cursor(by, text, asOf, ledger.shards(), 0, 0, 0, ledger.trace(),
                                paymentsOnly,
                                null));
            });
        }
        Cursor from = Cursors.parse(Cursor.class, cursor);
        Cursors.check(
                from.by == by && from.text.equals(text) && from.asOf > 0 && from.time >= 0 && from.time <= from.asOf
                        && from.position >= 0 && from.shards > 0
                        && (from.paymentsOnly == null || from.paymentsOnly == paymentsOnly));
        return EveryShard.includes(calls, from.shards - 1).thenAccept(Cursors::check)
                .thenCompose(_ -> snapshots.past(from.asOf))
                .thenCompose(_ -> traces.checkLedger(from.trace, from.asOf)).thenApply(_ -> from);
    }

    private CompletableFuture<Page<Recorded>> page(Cursor from, int limit, Predicate<Recorded> wanted) {
        return new Merge<Recorded>((shard, last, count) -> rows(shard, last == null ? from : from.at(last), count),
                ORDER, wanted,
                from::following, limit, row -> Transaction.CODEC.encode(row.transaction()).length)
                .page(IntStream.range(0, from.shards).boxed().toList());
    }

    private CompletableFuture<Merge.Slice<Recorded>> rows(int shard, Cursor from, int count) {
        long position = shard == from.shard ? from.position : shard < from.shard ? Long.MAX_VALUE : 0;
        return Patience
                .read(calls, shard,
                        new Query.Indexed(from.by, from.text, from.time, position, from.asOf, count,
                                Boolean.TRUE.equals(from.paymentsOnly) ? true : null))
                .thenApply(reply -> {
                    if (reply instanceof Reply.Transactions(List<Recorded> rows, boolean full))
                        return new Merge.Slice<>(shard, rows, full);
                    throw new Unavailable("shard " + shard + " is still indexing its records from before its upgrade",
                            false);
                });
    }
}
