package org.payledger.client;

import java.util.Collections;
import java.util.Iterator;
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

/** A list that is fetched a page at a time, a page ahead of its reader at most. Reading it may throw {@link LedgerException}. */
public final class Pages<T> implements Iterable<T> {
    private final Function<@Nullable String, Page<T>> fetch;
    private final Executor threads;

    Pages(Function<@Nullable String, Page<T>> fetch, Executor threads) {
        this.threads = threads;
        this.fetch = fetch;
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
        return new Iterator<>() {
            private Iterator<T> rows = Collections.emptyIterator();
            private @Nullable String cursor;
            private boolean more = true;
            private @Nullable Future<Page<T>> ahead;

            @Override
            public boolean hasNext() {
                while (!rows.hasNext() && more) {
                    Future<Page<T>> fetching = ahead;
                    ahead = null;
                    Page<T> page = fetching == null ? page(cursor) : await(fetching);
                    // Many callers want only the first page. Whoever reads a second probably wants them all.
                    String next = page.nextCursor();
                    if (cursor != null && next != null)
                        ahead = CompletableFuture.supplyAsync(() -> page(next), threads);
                    rows = page.data().iterator();
                    cursor = next;
                    more = cursor != null;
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

    private Page<T> await(Future<Page<T>> page) {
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
