package org.payledger.ledger.shard.payments;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.protocol.Parked;
import org.payledger.ledger.protocol.ParkedPage;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** The notices that wait under each key on this shard. Each has its own rows, so one more costs the same as the first. */
public final class ParkedNotices {
    static final int PAGE = 500;
    private static final int KEYS_PER_PAGE = 200;
    /** The last rows of the table, so that a scan of them ends without passing over deleted notices. */
    private static final byte[] KEYS = {'w'};

    /**
     * A key that has notices.
     *
     * @param reservationTime the time of the reservation by which this shard executes the key, or 0 if it is not known to
     * @param since when those notices came that have no time of their own. Before version 5 none has, and a new one moves this
     * @param touched when anything last came, new or not, or left
     * @param first the number of the first notice that is left
     * @param next the number of the next notice, which is also how many have come
     * @param disputed whether one is about a dispute
     */
    public record Queue(String key, long reservationTime, long since, long touched, int first, int next,
            boolean disputed) {}

    final WaitedFailures failures;
    final Bundles bundles;

    private final Rows<Queue> queues;
    private final Rows<Notice> notices;
    private final Rows<Rows.Present> seen;
    private final Rows<Long> arrivals;
    private final Header header;
    private final OldParkedFacts old;
    private final MessageDigest sha256 = Hashes.sha256();

    public ParkedNotices(Store store, Header header, OldParkedFacts old, Bundles bundles) {
        queues = new Rows<>(store, Table.NOTICES, Queue.class);
        notices = new Rows<>(store, Table.NOTICES, Notice.class);
        seen = new Rows<>(store, Table.NOTICES, Rows.Present.class);
        arrivals = new Rows<>(store, Table.NOTICES, Long.class);
        failures = new WaitedFailures(store);
        this.header = header;
        this.old = old;
        this.bundles = bundles;
    }

    /** For a command: it first takes over the key's bundle, and whatever an earlier release parked under it. */
    @Nullable
    Queue open(KeyHash key) {
        bundles.open(key).forEach(page -> add(key, page, 0));
        if (header.parkedKeys == 0) return null;
        Parked parked = old.take(key);
        if (parked != null) add(key, pageOf(parked), 0);
        return get(key);
    }

    /** Takes over some of what an earlier release parked. Returns whether any is left. */
    boolean inherit() {
        List<KeyHash> keys = old.firstKeys(KEYS_PER_PAGE);
        keys.forEach(this::open);
        return !keys.isEmpty();
    }

    /** Opens some of the bundles that have arrived in some slots. Returns whether it found any. */
    boolean openBundles(int fromSlot, int toSlot) {
        List<KeyHash> keys = bundles.arrived(fromSlot, toSlot);
        keys.forEach(this::open);
        return !keys.isEmpty();
    }

    /** Turns all of a key's notices into a bundle. */
    void bundle(KeyHash key, Queue queue) {
        List<ParkedPage> pages = new ArrayList<>();
        drain(key, queue, pages::add);
        bundles.make(key, pages);
    }

    static ParkedPage pageOf(Parked parked) {
        return new ParkedPage(parked.key(), parked.since(), parked.facts().stream().map(Notice::of).toList());
    }

    @Nullable
    Queue get(KeyHash key) {
        return queues.get(queueKey(key));
    }

    boolean has(KeyHash key, Notice notice) {
        return seen.get(seenKey(key, notice)) != null;
    }

    /** When a notice that is here began to wait. */
    long arrival(KeyHash key, Queue queue, int number) {
        Long own = hasOwnTimes() ? arrivals.get(arrivalKey(key, number)) : null;
        return own == null ? queue.since : own;
    }

    /** How many count towards a key's limit. From version 5, those that have had their day make room. */
    int count(Queue queue) {
        return hasOwnTimes() ? queue.next - queue.first : queue.next;
    }

    /** A notice that is here already keeps its time. */
    void add(KeyHash key, ParkedPage page, long reservationTime) {
        Queue queue = get(key);
        if (queue == null) {
            if (page.notices().isEmpty()) return;
            queue = new Queue(page.key(), 0, hasOwnTimes() ? page.arrival(0) : 0, 0, 0, 0, false);
            header.parkedKeys++;
        }
        int next = queue.next;
        boolean disputed = queue.disputed;
        for (int index = 0; index < page.notices().size(); index++) {
            Notice notice = page.notices().get(index);
            byte[] seenKey = seenKey(key, notice);
            if (seen.get(seenKey) != null) continue;
            seen.put(seenKey, new Rows.Present());
            if (hasOwnTimes() && page.arrival(index) != queue.since) {
                arrivals.put(arrivalKey(key, next), page.arrival(index));
            }
            notices.put(noticeKey(key, next++), notice);
            disputed |= notice.isDispute();
        }
        long since = hasOwnTimes() || next == queue.next ? queue.since : Math.max(queue.since, page.since());
        queues.put(queueKey(key),
                new Queue(queue.key, Math.max(queue.reservationTime, reservationTime), since, header.clock,
                        queue.first, next, disputed));
    }

    List<Notice> all(KeyHash key, Queue queue) {
        return IntStream.range(queue.first, queue.next).mapToObj(number -> notice(key, number)).toList();
    }

    /** Some notices from a number on. They are read singly, as a scan would pass over every deleted row after them. */
    ParkedPage page(KeyHash key, Queue queue, int from) {
        List<Integer> numbers = IntStream.range(from, Math.min(queue.next, from + PAGE)).boxed().toList();
        List<Long> times = numbers.stream().map(number -> arrival(key, queue, number)).toList();
        long latest = arrival(key, queue, queue.next - 1);
        return new ParkedPage(queue.key, latest,
                numbers.stream().map(number -> notice(key, number)).toList(),
                times.stream().allMatch(time -> time == latest) ? null : times);
    }

    /**
     * Removes the first page of notices, for as long as each is due and is dealt with.
     *
     * @param due takes a notice's number
     * @return whether none is left
     */
    boolean removePage(KeyHash key, Queue queue, IntPredicate due, Predicate<Notice> dealtWith) {
        int first = queue.first;
        int end = Math.min(queue.next, first + PAGE);
        while (first < end && due.test(first)) {
            Notice notice = notice(key, first);
            if (!dealtWith.test(notice)) break;
            remove(key, first++, notice);
        }
        if (first == queue.next) {
            removeQueue(key);
            return true;
        }
        queues.put(queueKey(key),
                new Queue(queue.key, queue.reservationTime, queue.since, header.clock, first, queue.next,
                        queue.disputed));
        return false;
    }

    /** Removes all of a key's notices, and gives each page of them to an action. */
    void drain(KeyHash key, Queue queue, Consumer<ParkedPage> action) {
        for (int number = queue.first; number < queue.next;) {
            ParkedPage page = page(key, queue, number);
            for (Notice notice : page.notices()) {
                remove(key, number++, notice);
            }
            action.accept(page);
        }
        removeQueue(key);
    }

    /** The keys from a cursor on, or from a slot if the cursor is empty, up to but without another slot. */
    Rows.Page<Queue> keys(byte[] cursor, int fromSlot, int toSlot) {
        return keys(cursor, fromSlot, toSlot, KEYS_PER_PAGE);
    }

    Rows.Page<Queue> keys(byte[] cursor, int fromSlot, int toSlot, int limit) {
        return queues.page(cursor.length == 0 ? cursorAt(fromSlot) : cursor,
                row -> row[0] == KEYS[0] && keyOf(row).slot() < toSlot, limit);
    }

    static byte[] cursorAt(int slot) {
        return RowKeys.concat(KEYS, RowKeys.slot(slot));
    }

    /** No row that starts with a slot can pass for one. */
    public static boolean isCursor(byte[] cursor) {
        return RowKeys.startsWith(cursor, KEYS);
    }

    /** The key that a row of {@link #keys} is about. */
    static KeyHash keyOf(byte[] row) {
        return new KeyHash(ByteBuffer.wrap(row).getChar(1), RowKeys.digestOf(row));
    }

    private boolean hasOwnTimes() {
        return header.follows(RuleVersion.V0_5);
    }

    private Notice notice(KeyHash key, int number) {
        return Objects.requireNonNull(notices.get(noticeKey(key, number)));
    }

    private void remove(KeyHash key, int number, Notice notice) {
        notices.delete(noticeKey(key, number));
        seen.delete(seenKey(key, notice));
        byte[] arrival = arrivalKey(key, number);
        if (hasOwnTimes() && arrivals.get(arrival) != null) arrivals.delete(arrival);
    }

    private void removeQueue(KeyHash key) {
        queues.delete(queueKey(key));
        header.parkedKeys--;
    }

    private byte[] seenKey(KeyHash key, Notice notice) {
        return RowKeys.concat(prefix('s', key), RowKeys.raised(Digest.of(sha256, notices.codec().encode(notice))));
    }

    private static byte[] noticeKey(KeyHash key, int number) {
        return RowKeys.concat(prefix('n', key), RowKeys.position(number));
    }

    private static byte[] arrivalKey(KeyHash key, int number) {
        return RowKeys.concat(prefix('a', key), RowKeys.position(number));
    }

    public static byte[] queueKey(KeyHash key) {
        return RowKeys.concat(KEYS, RowKeys.key(key));
    }

    private static byte[] prefix(char kind, KeyHash key) {
        return RowKeys.concat(new byte[]{(byte) kind}, RowKeys.key(key));
    }
}
