package org.payledger.tools.reconcile;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.payledger.client.model.Page;

/**
 * Reads a period of the feed, on several threads. Each partition begins as one slice of time. A reader that has many pages
 * ahead gives the later half to an idle one. Only a slice's last page reaches beyond it, so little is read in vain.
 */
final class FeedReader<T> {
    private static final int READERS = 8;
    private static final int PAGES_WORTH_SHARING = 8;

    /** A partition's pages. An empty one is its end. */
    interface Feed<T> {
        Page<T> from(int partition, Instant time);

        Page<T> after(int partition, Page<T> page);
    }

    private final Workers readers = new Workers(READERS);
    private final Feed<T> feed;
    private final Function<T, Instant> timeOf;
    private final Consumer<T> rows;

    /** @param rows is given each row once, in any order */
    FeedReader(Feed<T> feed, Function<T, Instant> timeOf, Consumer<T> rows) {
        this.feed = feed;
        this.timeOf = timeOf;
        this.rows = rows;
    }

    void read(int partitions, Instant from, Instant end) {
        for (int next = 0; next < partitions && from.isBefore(end); next++) {
            int partition = next;
            readers.run(() -> readSlice(partition, from, end));
        }
        readers.awaitAll();
    }

    private void readSlice(int partition, Instant since, Instant end) {
        Instant until = end;
        for (Page<T> page = feed.from(partition, since); !page.data().isEmpty(); page = feed.after(partition, page)) {
            until = share(partition, page.data(), until);
            for (T row : page.data()) {
                if (!timeOf.apply(row).isBefore(until)) return;
                rows.accept(row);
            }
        }
    }

    /** Returns where the slice ends now. */
    private Instant share(int partition, List<T> page, Instant until) {
        Instant reached = timeOf.apply(page.getLast());
        Duration perPage = Duration.between(timeOf.apply(page.getFirst()), reached).plusMillis(1);
        Duration left = Duration.between(reached, until);
        if (left.compareTo(perPage.multipliedBy(PAGES_WORTH_SHARING)) < 0) return until;
        Instant middle = reached.plus(left.dividedBy(2)).truncatedTo(ChronoUnit.MICROS);
        return readers.tryRun(() -> readSlice(partition, middle, until)) ? middle : until;
    }
}
