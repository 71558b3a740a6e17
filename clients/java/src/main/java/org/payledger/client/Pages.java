package org.payledger.client;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Page;
import org.payledger.client.model.Problem;

/**
 * A list that is fetched a page at a time. Going through it fetches one page ahead, or one for each of its shares if it has
 * no order to keep. Reading it may throw {@link LedgerException}.
 */
public final class Pages<T> implements Iterable<T> {
    private final Function<@Nullable String, Page<T>> fetch;
    private final Executor threads;
    private final List<Pages<T>> shares;

    Pages(Function<@Nullable String, Page<T>> fetch, Executor threads) {
        this(fetch, threads, List.of());
    }

    private Pages(Function<@Nullable String, Page<T>> fetch, Executor threads, List<Pages<T>> shares) {
        this.threads = threads;
        this.fetch = fetch;
        this.shares = shares;
    }

    /**
     * The same list, whose iterator takes pages in turn from disjoint lists that together have all its rows, if it has more
     * than one page. It ends by trying the cursor of that first page, which the ledger refuses if it has since lost a
     * transaction, so the shares cannot come from either side of a restore.
     */
    Pages<T> dividedInto(List<Pages<T>> disjoint) {
        return new Pages<>(fetch, threads, disjoint);
    }

    /** The page at a cursor from an earlier page, or the first page for null. */
    public Page<T> page(@Nullable String cursor) {
        return fetch.apply(cursor);
    }

    public Stream<T> stream() {
        return StreamSupport.stream(spliterator(), false);
    }

    @Override
    public Iterator<T> iterator() {
        Deque<Place<T>> unfinished = new ArrayDeque<>(List.of(new Place<>(this)));
        return new Iterator<>() {
            private Iterator<T> rows = Collections.emptyIterator();
            private boolean begun;
            private @Nullable String cursorToTry;

            @Override
            public boolean hasNext() {
                while (!rows.hasNext() && !unfinished.isEmpty()) {
                    Page<T> page = unfinished.element().advance();
                    Place<T> place = unfinished.remove();
                    if (!begun && !shares.isEmpty() && page.nextCursor() != null) {
                        cursorToTry = page.nextCursor();
                        shares.forEach(share -> unfinished.add(new Place<>(share)));
                    } else {
                        if (page.nextCursor() != null) unfinished.add(place);
                        rows = page.data().iterator();
                    }
                    // Many callers want only the first page. Whoever reads a second probably wants them all.
                    if (begun) unfinished.forEach(Place::fetchAhead);
                    begun = true;
                }
                if (!rows.hasNext() && cursorToTry != null) {
                    page(cursorToTry);
                    cursorToTry = null;
                }
                return rows.hasNext();
            }

            @Override
            public T next() {
                if (!hasNext()) throw new NoSuchElementException();
                return rows.next();
            }
        };
    }

    /** How far an iterator has come in one list. A page that fails is fetched again when it is next wanted. */
    private static final class Place<T> {
        private final Pages<T> list;
        private @Nullable String cursor;
        private @Nullable Future<Page<T>> ahead;

        Place(Pages<T> list) {
            this.list = list;
        }

        void fetchAhead() {
            String from = cursor;
            if (ahead == null) ahead = CompletableFuture.supplyAsync(() -> list.page(from), list.threads);
        }

        Page<T> advance() {
            Future<Page<T>> fetching = ahead;
            ahead = null;
            Page<T> page = fetching == null ? list.page(cursor) : await(fetching);
            cursor = page.nextCursor();
            return page;
        }
    }

    private static <T> Page<T> await(Future<Page<T>> page) {
        try {
            return page.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new LedgerException(new Problem(0, "interrupted", ""), true);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }
}
