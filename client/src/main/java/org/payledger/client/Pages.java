package org.payledger.client;

import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Page;

/** A list that is fetched a page at a time, as it is read. Reading it may throw {@link LedgerException}. */
public final class Pages<T> implements Iterable<T> {
    private final Function<@Nullable String, Page<T>> fetch;

    Pages(Function<@Nullable String, Page<T>> fetch) {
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

            @Override
            public boolean hasNext() {
                while (!rows.hasNext() && more) {
                    Page<T> page = page(cursor);
                    rows = page.data().iterator();
                    cursor = page.nextCursor();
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
}
