package org.payledger.server.audit;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * Proves marks right while the journal is read in order, which spares {@link Marks} a random read for every entry. It
 * first subtracts a random hash of each stored mark from one of some sums. Then it follows those accounts' balances and
 * links, and adds the hash of each mark that is due. It finds nothing wrong itself: an account whose sum does not come
 * to zero is left unproved. It follows as many accounts as it has room for, in the order of their keys, and leaves the rest
 * to the {@linkplain #rest next one}, which reads the journal again. If old history has left the nodes, each account is
 * followed from its first mark after that, which is unproved too.
 */
final class RunningBalances {
    private static final Codec<Exact> BALANCE = Codec.of(Exact.class);
    private static final int ENTRIES_PER_MARK = 32;
    private static final int SUMS = 1 << 12;
    private static final int ROWS_PER_CLOCK_READING = 1024;

    // An account's words in the table. The first is its hash, which is never 0.
    private static final int SO_FAR = 1;
    /** The position of its last entry, times the entries for a mark, plus its entries since the last mark. */
    private static final int LAST = 2;
    private static final int WORDS = 3;

    private final long seed = new SecureRandom().nextLong();
    private final long upTo;
    private final long mostBytes;
    private final LongSupplier position;
    private final long[] sums = new long[SUMS];
    private final BitSet spoiled = new BitSet(SUMS);
    private long[] table = new long[WORDS * 16];
    private int accounts;
    private byte[] cursor = {};
    /** The first mark for whose account there was no room. */
    private byte @Nullable [] end;
    private long floor;
    private boolean isBegun;
    private boolean loaded;
    private int selected;

    /**
     * @param upTo the last position whose marks it sees to
     * @param position that of the record whose figures it is being given
     */
    RunningBalances(long upTo, long mostBytes, LongSupplier position) {
        this.upTo = upTo;
        this.mostBytes = mostBytes;
        this.position = position;
        loaded = upTo <= 0;
    }

    /** Reads stored marks until about a deadline, and returns whether it has all, as it must before any figure. */
    boolean load(StoreReader view, long deadlineNanos) {
        if (loaded) return true;
        if (!isBegun) floor = new HotReader(view).catalogue.floor();
        isBegun = true;
        int[] rows = {0};
        boolean[] late = {false};
        view.scan(Table.MARKS, cursor, (key, value) -> {
            late[0] = ++rows[0] % ROWS_PER_CLOCK_READING == 0 && System.nanoTime() - deadlineNanos >= 0;
            if (late[0]) return false;
            if (RowKeys.positionOf(key) > floor && RowKeys.positionOf(key) <= upTo && !expect(key, value)) {
                end = key;
                return false;
            }
            cursor = Arrays.copyOf(key, key.length + 1);
            return true;
        });
        loaded = !late[0];
        return loaded;
    }

    /** Whether a mark is among those that it had room for, or before them. */
    boolean reaches(byte[] key) {
        return end == null || Arrays.compareUnsigned(key, end) < 0;
    }

    /** Gives up its memory, and returns one for the accounts that it had no room for. */
    RunningBalances rest(LongSupplier nextPosition) {
        var rest = new RunningBalances(upTo, mostBytes, nextPosition);
        rest.cursor = Objects.requireNonNull(end);
        table = new long[WORDS];
        return rest;
    }

    /** A sink that passes figures to another as well. */
    Figure.Sink beside(Figure.Sink other) {
        return accounts == 0 ? other : new Figure.Sink() {
            @Override
            public void select(Slice account, String currency) {
                other.select(account, currency);
                selected = placeOf(hash(account.bytes, account.offset, account.length));
            }

            @Override
            public void add(Figure figure, long amount) {
                other.add(figure, amount);
                follow(figure, amount);
            }
        };
    }

    /**
     * Whether the mark with this key is right. Ask only once the journal has been read.
     *
     * @param previous the position of the account's mark before it, or 0
     */
    boolean proves(byte[] key, long previous) {
        if (floor > 0 && previous <= floor) return false;
        long account = hash(key, 0, Marks.idLength(key));
        return RowKeys.positionOf(key) <= upTo && table[placeOf(account)] != 0 && sums[sumOf(account)] == 0
                && !spoiled.get(sumOf(account));
    }

    private void follow(Figure figure, long amount) {
        long here = position.getAsLong();
        if (table[selected] == 0 || here > upTo || here <= table[selected + LAST] / ENTRIES_PER_MARK) return;
        switch (figure) {
            case CREDITS -> post(amount);
            case DEBITS -> post(-amount);
            case LAST_POSITION -> link(amount);
            case RESERVED, RELEASED, PENDING -> {
            }
        }
    }

    private void post(long amount) {
        long before = table[selected + SO_FAR];
        long after = before + amount;
        boolean overflows = ((before ^ after) & (amount ^ after)) < 0;
        if (overflows) spoiled.set(sumOf(table[selected]));
        table[selected + SO_FAR] = after;
    }

    private void link(long distance) {
        long account = table[selected];
        long here = position.getAsLong();
        long last = table[selected + LAST];
        if (last / ENTRIES_PER_MARK + distance != here) spoiled.set(sumOf(account));
        long unmarked = (last + 1) % ENTRIES_PER_MARK;
        if (unmarked == 0) sums[sumOf(account)] += hashOfMark(account, here, table[selected + SO_FAR]);
        table[selected + LAST] = here * ENTRIES_PER_MARK + unmarked;
    }

    /** Returns whether there was room. */
    private boolean expect(byte[] key, byte[] value) {
        long account = hash(key, 0, Marks.idLength(key));
        boolean isFirst = table[placeOf(account)] == 0;
        if (isFirst && !admit(account)) return false;
        try {
            Exact stored = BALANCE.decode(value);
            if (!stored.fitsLong()) spoiled.set(sumOf(account));
            if (isFirst && floor > 0) {
                table[placeOf(account) + SO_FAR] = stored.low();
                table[placeOf(account) + LAST] = RowKeys.positionOf(key) * ENTRIES_PER_MARK;
            } else {
                sums[sumOf(account)] -= hashOfMark(account, RowKeys.positionOf(key), stored.low());
            }
        } catch (MalformedException _) {
            spoiled.set(sumOf(account));
        }
        return true;
    }

    /** Keeps the table at most three quarters full. */
    private boolean admit(long account) {
        if (accounts >= table.length / WORDS / 4 * 3) {
            if (2L * table.length * Long.BYTES > mostBytes) return false;
            long[] old = table;
            table = new long[2 * old.length];
            for (int at = 0; at < old.length; at += WORDS) {
                if (old[at] != 0) System.arraycopy(old, at, table, placeOf(old[at]), WORDS);
            }
        }
        table[placeOf(account)] = account;
        accounts++;
        return true;
    }

    /** Where the account is, or else the free place where it would be. */
    private int placeOf(long account) {
        int mask = table.length / WORDS - 1;
        int index = (int) (account >>> Integer.SIZE) & mask;
        while (table[index * WORDS] != account && table[index * WORDS] != 0)
            index = (index + 1) & mask;
        return index * WORDS;
    }

    private static int sumOf(long account) {
        return (int) (account >>> 1) & (SUMS - 1);
    }

    private long hash(byte[] id, int offset, int length) {
        return Hashes.mix(seed ^ Hashes.quick(id, offset, length)) | 1;
    }

    private static long hashOfMark(long account, long at, long balance) {
        return Hashes.mix(Hashes.mix(account + at) + balance);
    }
}
