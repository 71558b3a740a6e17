package org.payledger.ledger.shard.keys;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * A lasting row for each use of a key, which outlives its claim. Time is cut into <b>periods</b> of a key's life, so two
 * uses of one key are never in the same period, and a row can be written without reading any.
 *
 * <p>The uses from before cluster version 5 are {@linkplain org.payledger.ledger.shard.payments.Backfill found later}, each perhaps more than once, and with
 * only their key's prefix and a time near their claim's. They have <b>old periods</b>, which are negative. Those are so
 * short that one tells whether a use came before the key's present claim.
 */
public final class KeyUses {
    private static final int ROW_BYTES = 12;
    private static final int ROWS_PER_PAGE = 1000;

    private record Stored(List<Long> periods, @Since(6) @Nullable Long backfilled) {}

    /**
     * Where a key's uses are looked for. It never changes, so any thread may use it.
     *
     * @param periods those that have rows, in the order of their first. A row names its period by the index here
     * @param backfilled when a backfill or a mending last showed an ended use, from version 6; otherwise 0
     */
    record Past(LedgerRules rules, List<Long> periods, long backfilled) {
        /** @param claim the key's present one */
        boolean hasEnded(KeyHash key, @Nullable Claim claim, Predicate<byte[]> hasRow) {
            long oldPeriod = oldPeriodMicros(rules);
            long presentSince = claim == null ? Long.MAX_VALUE : claim.time() - oldPeriod / 2;
            int own = claim == null ? -1 : periods.indexOf(periodOf(rules, claim.time()));
            boolean isAccountedFor = claim == null;
            for (int index = 0; index < periods.size(); index++) {
                long period = periods.get(index);
                if (index == own || (period < 0 && -period * oldPeriod > presentSince)) continue;
                if (!hasRow.test(rowOf(key, index))) continue;
                if (period < 0 || isAccountedFor) return true;
                isAccountedFor = true;
            }
            // A claim that was renewed may have its row in an earlier period than its own.
            return isAccountedFor && own >= 0 && hasRow.test(rowOf(key, own));
        }

        private byte[] rowOf(KeyHash key, int index) {
            return key(index, key.slot(),
                    (periods.get(index) < 0 ? KeyHash.firstWith(key.prefix()) : key).digest().high());
        }
    }

    private final Rows<Rows.Present> rows;
    private final Rows<Stored> register;
    private final LedgerRules rules;
    private final Header header;
    private final byte[] row = new byte[ROW_BYTES];
    private final ByteBuffer rowWriter = ByteBuffer.wrap(row);
    private Past past;
    /** The index of the period that was written last. */
    private int latest;

    public KeyUses(Store store, LedgerRules rules, Header header) {
        rows = new Rows<>(store, Table.KEY_USES, Rows.Present.class);
        register = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.rules = rules;
        this.header = header;
        Stored stored = Objects.requireNonNullElse(register.get(RowKeys.PERIODS), new Stored(List.of(), null));
        past = new Past(rules, stored.periods, Objects.requireNonNullElse(stored.backfilled, 0L));
    }

    public boolean areKept() {
        return header.follows(RuleVersion.V0_5) && rules.retentionMicros() != LedgerRules.FOR_EVER;
    }

    /** The period of the use that begins with a claim of this time. */
    public long periodOf(long claimTime) {
        return periodOf(rules, claimTime);
    }

    private static long periodOf(LedgerRules rules, long claimTime) {
        return claimTime / rules.keyLifeMicros();
    }

    /** A use from before version 5, from the time of its claim or of its payment. */
    public Parcel.OfUse old(long keyPrefix, long time) {
        KeyHash key = KeyHash.firstWith(keyPrefix);
        return new Parcel.OfUse(key.slot(), key.digest().high(), ~(time / oldPeriodMicros(rules)));
    }

    /** An earlier use's payment is more than the retention before a claim, so its period ends over one period before. */
    private static long oldPeriodMicros(LedgerRules rules) {
        return Math.ceilDiv(rules.retentionMicros(), 2);
    }

    /** Every payment comes here, so this allocates nothing. */
    public void add(int slot, long keyHigh, long period) {
        if (past.periods.isEmpty() || past.periods.get(latest) != period) {
            if (!past.periods.contains(period)) {
                save(Stream.concat(past.periods.stream(), Stream.of(period)).toList(), past.backfilled);
            }
            latest = past.periods.indexOf(period);
        }
        if (period < 0) outdateFindings();
        write(rowWriter.clear(), latest, slot, keyHigh);
        rows.putEncoded(row);
    }

    /** Says that some key has an ended use which {@link EarlierUses} may have missed. */
    public void outdateFindings() {
        if (past.backfilled < header.clock && header.follows(RuleVersion.V0_6)) save(past.periods, header.clock);
    }

    public Past past() {
        return past;
    }

    /** @param claim the key's present one */
    public boolean hasEnded(KeyHash key, @Nullable Claim claim) {
        // Nothing is read until a period has passed.
        if (past.periods.size() == 1 && past.periods.getFirst() == periodOf(header.clock)) return false;
        return past.hasEnded(key, claim, use -> rows.get(use) != null);
    }

    private void save(List<Long> periods, long backfilled) {
        past = new Past(rules, periods, backfilled);
        register.put(RowKeys.PERIODS, new Stored(periods, backfilled == 0 ? null : backfilled));
    }

    /** Where the uses of a move's slots begin, or empty if there are none. */
    public byte[] firstCursor(Move move) {
        return cursor(move, 0);
    }

    public static boolean isCursor(byte[] cursor) {
        return cursor.length == ROW_BYTES;
    }

    public Reply page(Move move, byte[] cursor) {
        int index = ByteBuffer.wrap(cursor).getChar();
        Rows.Page<Rows.Present> page = rows.page(cursor,
                key -> ByteBuffer.wrap(key).getChar() == index && move.covers(slotOf(key)), ROWS_PER_PAGE);
        return new Reply.Parcels(page.map(use -> new Parcel.OfUse(slotOf(use.key()),
                ByteBuffer.wrap(use.key()).getLong(2 * Character.BYTES), past.periods.get(index))),
                page.isLast() ? cursor(move, index + 1) : page.next());
    }

    private byte[] cursor(Move move, int index) {
        return index < past.periods.size() ? key(index, move.from(), 0) : RowKeys.FIRST;
    }

    /** The period comes first, so that a row is known to be absent from the files of all others. */
    private static void write(ByteBuffer into, int index, int slot, long keyHigh) {
        into.putChar((char) index).putChar((char) slot).putLong(keyHigh);
    }

    private static byte[] key(int index, int slot, long keyHigh) {
        byte[] key = new byte[ROW_BYTES];
        write(ByteBuffer.wrap(key), index, slot, keyHigh);
        return key;
    }

    private static int slotOf(byte[] key) {
        return ByteBuffer.wrap(key).getChar(Character.BYTES);
    }
}
