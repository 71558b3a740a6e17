package org.payledger.storage.lsm.run;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The pages that were last read of all the {@link Region}s that are not held whole. It is on the heap, so a reader needs no
 * lock and may keep a page that has left. The oldest page leaves first, unless it has been used again. Thread-safe.
 */
public final class PageCache {
    /** One region's places in the cache. */
    static final class Shelf {
        private final @Nullable Page[] pages;

        Shelf(int pages) {
            this.pages = new Page[pages];
        }

        byte @Nullable [] get(int number) {
            Page page = pages[number];
            if (page == null) return null;
            if (!page.used) page.used = true;
            return page.bytes;
        }
    }

    /** Its final fields make it safe to find without a lock. */
    private static final class Page {
        final Shelf shelf;
        final int number;
        final byte[] bytes;
        boolean used;

        Page(Shelf shelf, int number, byte[] bytes) {
            this.shelf = shelf;
            this.number = number;
            this.bytes = bytes;
        }
    }

    private final int maxPages;
    private final Queue<Page> byAge = new ArrayDeque<>();

    public PageCache(int maxPages) {
        this.maxPages = maxPages;
    }

    synchronized void add(Shelf shelf, int number, byte[] bytes) {
        if (shelf.pages[number] != null) return;
        for (int passed = 0; byAge.size() >= maxPages; passed++) {
            Page oldest = byAge.remove();
            if (oldest.used && passed < maxPages) byAge.add(oldest);
            else
                oldest.shelf.pages[oldest.number] = null;
            oldest.used = false;
        }
        Page page = new Page(shelf, number, bytes);
        shelf.pages[number] = page;
        byAge.add(page);
    }

    public synchronized int pages() {
        return byAge.size();
    }
}
