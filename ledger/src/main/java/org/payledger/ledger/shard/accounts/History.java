package org.payledger.ledger.shard.accounts;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Walk;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.journal.TransactionPage;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.PageEnds;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * A part's past. Each entry points back to the one before, and every 32nd leaves a <b>mark</b> with the balance after
 * it. So any moment is one seek and a short walk away, and most entries cost no index row.
 */
public final class History {
    private static final int ENTRIES_PER_MARK = Walk.MOST_STEPS;
    private static final int FEW_ENTRIES = ENTRIES_PER_MARK / 2;
    private static final long LAST_POSITION = (1L << 48) - 1;

    private record Mark(long time, long position, Exact balance) {}

    private final Rows<Exact> marks;
    private final Journal journal;
    private final Encoder key = new Encoder(64);

    public History(Store store, Journal journal) {
        marks = new Rows<>(store, Table.MARKS, Exact.class);
        this.journal = journal;
    }

    /** Makes an entry the account's latest. Its amount is already in the account's sums. */
    void extend(Account account, long position, long time) {
        Checks.invariant(account.unmarked >= 0 && account.unmarked < ENTRIES_PER_MARK, "no mark is passed over",
                account);
        account.lastPosition = position;
        account.lastTime = time;
        account.touched = true;
        if (++account.unmarked == ENTRIES_PER_MARK) {
            account.unmarked = 0;
            key.truncate(0);
            RowKeys.mark(key, account.bytes, account.keyLength, time, position);
            account.writeBalance(marks.encoder());
            marks.putEncoded(key.array(), key.size());
        }
    }

    PageEnds.Limit effort() {
        return journal.effort();
    }

    /** Whether some record after a time has left the nodes. */
    boolean isEvicted(long time) {
        return time > 0 && time < journal.timeOf(journal.floor());
    }

    Exact balanceAt(Account account, long time) {
        if (account.lastTime <= time) return account.balance();
        String id = account.id();
        long boundary = journal.knownBoundaryOf(time);
        List<Recorded> few = boundary == 0 ? null : fewAbove(id, account.lastPosition, boundary);
        if (few != null) return without(few, id, account.balance());
        Mark mark = marksAfter(account, time, LAST_POSITION, 1).getFirst();
        return without(walkBack(id, mark.position, boundary, time, LAST_POSITION), id, mark.balance);
    }

    private static Exact without(List<Recorded> entries, String account, Exact balance) {
        Exact left = balance;
        for (Recorded entry : entries) {
            left = left.subtract(Exact.valueOf(entry.transaction().entryOf(account).amount()));
        }
        return left;
    }

    /** The account's entries above a position, or null as soon as their pace shows that a mark would be nearer. */
    private @Nullable List<Recorded> fewAbove(String account, long last, long boundary) {
        List<Recorded> found = new ArrayList<>();
        for (long position = last; position > boundary; position = before(account, found.getLast())) {
            if ((last - position) * FEW_ENTRIES < (last - boundary) * found.size()) return null;
            found.add(journal.read(position));
        }
        return found;
    }

    /** See {@link Reply.Trace#hash}. */
    long trace(@Nullable Account part, Query.BalanceAt.Tracing tracing, long asOf) {
        long position = tracing.wholeShard() ? journal.boundaryOf(asOf) : part == null ? 0 : lastUpTo(part, asOf);
        if (position == 0 || journal.isEvictedBefore(position, tracing.after())) return 0;
        long time = journal.timeOf(position, asOf);
        return time <= tracing.after() ? 0 : Hashes.mix(Hashes.mix(Hashes.mix(time) + position) + journal.shard);
    }

    /** The position of the account's last entry that is not later than a time, or 0. */
    private long lastUpTo(Account account, long time) {
        if (account.lastTime <= time) return account.lastPosition;
        long mark = marksAfter(account, time, LAST_POSITION, 1).getFirst().position;
        List<Recorded> later = walkBack(account.id(), mark, 0, time, LAST_POSITION);
        return later.isEmpty() ? mark : before(account.id(), later.getFirst());
    }

    Reply entries(Account account, Query.Entries query) {
        long afterPosition = Math.min(query.afterPosition(), LAST_POSITION);
        TransactionPage page = new TransactionPage(query.limit(), query.fullBytes(), effort());
        List<Mark> ahead = marksAfter(account, query.afterTime(), afterPosition, query.limit() / ENTRIES_PER_MARK + 2);
        IntFunction<List<Recorded>> stretch = index -> walkBack(account.id(), ahead.get(index).position,
                index == 0 ? 0 : ahead.get(index - 1).position, query.afterTime(), afterPosition);
        try {
            for (int index = 0; index < ahead.size(); index++) {
                for (Recorded next : stretch.apply(index)) {
                    if (next.time() > query.asOf()) return page.reply();
                    page.add(next);
                    if (page.full()) return page.reply();
                }
            }
        } catch (Evicted evicted) {
            throw evicted.foreseeing(
                    IntStream.range(1, ahead.size()).filter(index -> ahead.get(index - 1).time <= query.asOf()).boxed(),
                    index -> {
                        var _ = stretch.apply(index);
                    });
        }
        return page.reply();
    }

    Reply earlierEntries(Account account, Query.EarlierEntries query) {
        long time = query.beforeTime();
        long beforePosition = Math.min(query.beforePosition(), LAST_POSITION);
        TransactionPage page = new TransactionPage(query.limit(), query.share().fullBytes(), effort());
        long position = marksAfter(account, time, beforePosition, 1).getFirst().position;
        try {
            while (position > 0 && !page.full() && !journal.isEvictedBefore(position, query.after())) {
                Recorded next = step(account.id(), position, 0, query.after());
                if (next.time() <= query.after()) break;
                if (next.time() < time || (next.time() == time && position < beforePosition)) page.add(next);
                position = before(account.id(), next);
            }
        } catch (Evicted evicted) {
            List<Mark> behind = marksBefore(account, query.after(), time, query.limit() / ENTRIES_PER_MARK + 1);
            throw evicted.foreseeing(behind.reversed().stream(), mark -> {
                long at = mark.position;
                for (int left = ENTRIES_PER_MARK; left > 0 && at > 0; left--)
                    at = before(account.id(), step(account.id(), at, 0, query.after()));
            });
        }
        return page.reply();
    }

    /** Up to {@code count} of the last marks between two times. Rows can be sought only forwards. */
    private List<Mark> marksBefore(Account account, long after, long before, int count) {
        List<Mark> found = List.of();
        for (long low = after, high = before; low < high && found.size() < count;) {
            // The first look tells when the marks begin. A whole statement starts in 1970, some 20 halvings earlier.
            long middle = low == after ? low : low + (high - low) / 2;
            List<Mark> some = marksAfter(account, middle, 0, count + 1).stream().filter(mark -> mark.time < before)
                    .toList();
            if (some.size() > count) {
                low = Math.max(middle, some.getFirst().time) + 1;
            } else {
                high = middle;
                found = some;
            }
        }
        return found;
    }

    /** Up to {@code count} marks from a moment on. The latest entry serves as the last mark. */
    private List<Mark> marksAfter(Account account, long time, long position, int count) {
        List<Mark> found = new ArrayList<>();
        if (account.lastPosition > 0) {
            byte[] prefix = RowKeys.marks(account.id());
            found.addAll(
                    marks.page(RowKeys.timed(prefix, time, position), key -> RowKeys.startsWith(key, prefix), count)
                            .map(row -> new Mark(ByteBuffer.wrap(row.key()).getLong(prefix.length),
                                    RowKeys.positionOf(row.key()), row.value())));
        }
        if (found.size() < count) found.add(new Mark(account.lastTime, account.lastPosition, account.balance()));
        return found;
    }

    /** The account's entries from a position back to just above another, as far as they follow a time and position; oldest first. */
    private List<Recorded> walkBack(String account, long from, long above, long afterTime, long afterPosition) {
        List<Recorded> found = new ArrayList<>();
        for (long position = from; position > above && !journal.isEvictedBefore(position, afterTime);) {
            Recorded recorded = step(account, position, above, afterTime);
            if (recorded.time() < afterTime || (recorded.time() == afterTime && position <= afterPosition)) break;
            found.add(recorded);
            position = before(account, recorded);
        }
        return found.reversed();
    }

    /** Reads a record on the way of a {@link Walk}. */
    private Recorded step(String account, long position, long above, long afterTime) {
        try {
            return journal.read(position);
        } catch (Evicted evicted) {
            throw evicted.during(new Walk(account, position, above, afterTime));
        }
    }

    /** The position of the account's entry before one, or 0. */
    private static long before(String account, Recorded entry) {
        long back = entry.transaction().entryOf(account).back();
        return back == 0 ? 0 : entry.position() - back;
    }
}
