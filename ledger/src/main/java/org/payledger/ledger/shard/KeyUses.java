package org.payledger.ledger.shard;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * A lasting row for each use of a key, which outlives its claim. Time is cut into <b>periods</b> of a key's life, so two
 * uses of one key are never in the same period, and a row can be written without reading any.
 *
 * <p>The uses from before cluster version 5 are {@linkplain Backfill found later}, each perhaps more than once, and with
 * only their key's prefix and a time near their claim's. They have <b>old periods</b>, which are negative. Those are so
 * short that one tells whether a use came before the key's present claim.
 */
final class KeyUses {
    private static final int ROW_BYTES = 12;
    private static final int ROWS_PER_PAGE = 1000;

    /** @param periods those that have rows, in the order of their first. A row names its period by the index here */
    private record Stored(List<Long> periods) {}

    private final Rows<Rows.Present> rows;
    private final Rows<Stored> register;
    private final LedgerRules rules;
    private final Header header;
    private final byte[] row = new byte[ROW_BYTES];
    private final ByteBuffer rowWriter = ByteBuffer.wrap(row);
    private List<Long> periods;
    /** The index of the period that was written last. */
    private int latest;

    KeyUses(Store store, LedgerRules rules, Header header) {
        rows = new Rows<>(store, Table.KEY_USES, Rows.Present.class);
        register = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.rules = rules;
        this.header = header;
        periods = Objects.requireNonNullElse(register.get(RowKeys.PERIODS), new Stored(List.of())).periods;
    }

    boolean areKept() {
        return header.follows(RuleVersion.V0_5) && rules.retentionMicros() != LedgerRules.FOR_EVER;
    }

    /** The period of the use that begins with a claim of this time. */
    long periodOf(long claimTime) {
        return claimTime / rules.keyLifeMicros();
    }

    /** A use from before version 5, from the time of its claim or of its payment. */
    Parcel.OfUse old(long keyPrefix, long time) {
        KeyHash key = KeyHash.firstWith(keyPrefix);
        return new Parcel.OfUse(key.slot(), key.digest().high(), ~(time / oldPeriodMicros()));
    }

    /** An earlier use's payment is more than the retention before a claim, so its period ends over one period before. */
    private long oldPeriodMicros() {
        return Math.ceilDiv(rules.retentionMicros(), 2);
    }

    /** Every payment comes here, so this allocates nothing. */
    void add(int slot, long keyHigh, long period) {
        if (periods.isEmpty() || periods.get(latest) != period) {
            if (!periods.contains(period)) {
                periods = Stream.concat(periods.stream(), Stream.of(period)).toList();
                register.put(RowKeys.PERIODS, new Stored(periods));
            }
            latest = periods.indexOf(period);
        }
        write(rowWriter.clear(), latest, slot, keyHigh);
        rows.putEncoded(row);
    }

    /** All that the next entry may look in, since the first may end with it. */
    List<Long> periods() {
        return periods;
    }

    /** @param claim the key's present one */
    boolean hasEnded(KeyHash key, @Nullable Claim claim) {
        // Nothing is read until a period has passed.
        if (periods.size() == 1 && periods.getFirst() == periodOf(header.clock)) return false;
        long presentSince = claim == null ? Long.MAX_VALUE : claim.time() - oldPeriodMicros() / 2;
        int others = claim == null ? 0 : -1;
        for (int index = 0; index < periods.size(); index++) {
            long period = periods.get(index);
            if (period < 0 && -period * oldPeriodMicros() > presentSince) continue;
            if (rows.get(rowOf(key, index, period)) != null && (period < 0 || ++others > 0)) return true;
        }
        return false;
    }

    static Stream<byte[]> rowsOf(KeyHash key, List<Long> periods) {
        return IntStream.range(0, periods.size()).mapToObj(index -> rowOf(key, index, periods.get(index)));
    }

    private static byte[] rowOf(KeyHash key, int index, long period) {
        return key(index, key.slot(), (period < 0 ? KeyHash.firstWith(key.prefix()) : key).digest().high());
    }

    /** Where the uses of a move's slots begin, or empty if there are none. */
    byte[] firstCursor(Move move) {
        return cursor(move, 0);
    }

    static boolean isCursor(byte[] cursor) {
        return cursor.length == ROW_BYTES;
    }

    Reply page(Move move, byte[] cursor) {
        int index = ByteBuffer.wrap(cursor).getChar();
        Rows.Page<Rows.Present> page = rows.page(cursor,
                key -> ByteBuffer.wrap(key).getChar() == index && move.covers(slotOf(key)), ROWS_PER_PAGE);
        return new Reply.Parcels(page.map(use -> new Parcel.OfUse(slotOf(use.key()),
                ByteBuffer.wrap(use.key()).getLong(2 * Character.BYTES), periods.get(index))),
                page.isLast() ? cursor(move, index + 1) : page.next());
    }

    private byte[] cursor(Move move, int index) {
        return index < periods.size() ? key(index, move.from(), 0) : RowKeys.FIRST;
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
