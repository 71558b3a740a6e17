package org.payledger.ledger.shard.keys;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * A lasting row for each use of a key, which outlives its reservation. Time is cut into <b>periods</b> of a key's life, so two
 * uses of one key are never in the same period, and a row can be written without reading any.
 *
 * <p>The uses from before cluster version 5 are {@linkplain org.payledger.ledger.shard.payments.Backfill found later}, each perhaps more than once, and with
 * only their key's prefix and a time near their reservation's. They have <b>old periods</b>, which are negative. Those are so
 * short that one tells whether a use came before the key's present reservation.
 *
 * <p>Where history leaves the nodes, the rows of the oldest periods give way to {@link PackedUses}.
 */
public final class KeyUses {
    private static final int ROW_BYTES = 12;
    private static final int FILTERS_PER_PAGE = 100;
    /** Begins a move's cursor among the filters. No slot and no period's index does. */
    private static final byte[] AMONG_FILTERS = {-1, -1};

    private record Stored(List<Long> periods, @Since(6) @Nullable Long backfilled) {}

    /**
     * Where a key's uses are looked for. It never changes, so any thread may use it.
     *
     * @param periods those that have rows, in the order of their first. A row names its period by the index here.
     *        A period that gets a row after its packing has begun is listed again
     * @param backfilled when a backfill or a mending last showed an ended use, from version 6; otherwise 0
     * @param first the index of the first period that still has its rows
     * @param depths those of the packed uses' cells
     */
    record Past(LedgerRules rules, List<Long> periods, long backfilled, int first, long depths) {
        /**
         * @param reservation the key's present one
         * @param packed the periods of its packed uses
         */
        boolean hasEnded(KeyHash key, @Nullable KeyReservation reservation, List<Long> packed,
                Predicate<byte[]> hasRow) {
            long own = reservation == null ? Long.MAX_VALUE : periodOf(rules, reservation.time());
            Set<Long> used = new HashSet<>(packed);
            used.removeIf(period -> isOldTraceOf(reservation, period));
            for (int index = first; index < periods.size() && !showEnd(used, reservation); index++) {
                long period = periods.get(index);
                if (period != own && !isOldTraceOf(reservation, period) && hasRow.test(rowOf(key, index)))
                    used.add(period);
            }
            // A reservation that was renewed may have its row in an earlier period than its own.
            return showEnd(used, reservation) || (!used.isEmpty() && IntStream.range(first, periods.size())
                    .anyMatch(index -> periods.get(index) == own && hasRow.test(rowOf(key, index))));
        }

        private static boolean showEnd(Set<Long> used, @Nullable KeyReservation reservation) {
            return !used.isEmpty() && (reservation == null || used.size() > 1 || Collections.min(used) < 0);
        }

        private boolean isOldTraceOf(@Nullable KeyReservation reservation, long period) {
            long oldPeriod = oldPeriodMicros(rules);
            return period < 0 && reservation != null && -period * oldPeriod > reservation.time() - oldPeriod / 2;
        }

        private byte[] rowOf(KeyHash key, int index) {
            return key(index, key.slot(), asKept(key, periods.get(index)));
        }
    }

    public final PackedUses packed;
    private final Rows<Rows.Present> rows;
    private final Rows<Stored> register;
    private final LedgerRules rules;
    private final Header header;
    private final byte[] row = new byte[ROW_BYTES];
    private final ByteBuffer rowWriter = ByteBuffer.wrap(row);
    private Past past;
    /** The value of {@link RowKeys#FIRST_USE}. */
    private byte[] packedUpTo;
    /** The index of the period that was written last. */
    private int latest;

    public KeyUses(Store store, LedgerRules rules, Header header) {
        rows = new Rows<>(store, Table.KEY_USES, Rows.Present.class);
        register = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.rules = rules;
        this.header = header;
        Stored stored = Objects.requireNonNullElse(register.get(RowKeys.PERIODS), new Stored(List.of(), null));
        packed = new PackedUses(store);
        packedUpTo = Objects.requireNonNullElse(store.get(Table.REGISTERS, RowKeys.FIRST_USE),
                new byte[Character.BYTES]);
        past = pastOf(stored.periods, Objects.requireNonNullElse(stored.backfilled, 0L));
    }

    /** How the rows begin of each period that lies wholly after a time. */
    public static List<byte[]> prefixesAfter(StoreReader view, LedgerRules rules, long time) {
        byte[] stored = view.get(Table.REGISTERS, RowKeys.PERIODS);
        List<Long> periods = stored == null ? List.of() : Codec.of(Stored.class).decode(stored).periods;
        return IntStream.range(0, periods.size())
                .filter(index -> periods.get(index) >= 0 && periods.get(index) * rules.keyLifeMicros() > time)
                .mapToObj(index -> Arrays.copyOf(key(index, 0, 0), Character.BYTES)).toList();
    }

    /** As much of a key as a use in a period has. */
    static long asKept(KeyHash key, long period) {
        return (period < 0 ? KeyHash.firstWith(key.prefix()) : key).digest().high();
    }

    public boolean areKept() {
        return header.follows(RuleVersion.V0_5) && rules.retentionMicros() != LedgerRules.FOR_EVER;
    }

    /** The period of the use that begins with a reservation of this time. */
    public long periodOf(long reservationTime) {
        return periodOf(rules, reservationTime);
    }

    private static long periodOf(LedgerRules rules, long reservationTime) {
        return reservationTime / rules.keyLifeMicros();
    }

    /** A use from before version 5, from the time of its reservation or of its payment. */
    public Parcel.OfUse old(long keyPrefix, long time) {
        KeyHash key = KeyHash.firstWith(keyPrefix);
        return new Parcel.OfUse(key.slot(), key.digest().high(), ~(time / oldPeriodMicros(rules)));
    }

    /** An earlier use's payment is more than the retention before a reservation, so its period ends over one period before. */
    private static long oldPeriodMicros(LedgerRules rules) {
        return Math.ceilDiv(rules.retentionMicros(), 2);
    }

    /** Every payment comes here, so this allocates nothing. */
    public void add(int slot, long keyHigh, long period) {
        int open = past.first + (packedUpTo.length == ROW_BYTES ? 1 : 0);
        if (past.periods.isEmpty() || past.periods.get(latest) != period || latest < open) {
            if (past.periods.lastIndexOf(period) < open) {
                save(Stream.concat(past.periods.stream(), Stream.of(period)).toList(), past.backfilled);
            }
            latest = past.periods.lastIndexOf(period);
        }
        if (period < 0) outdateFindings();
        write(rowWriter.clear(), latest, slot, keyHigh);
        rows.putEncoded(row);
    }

    public void take(Parcel.OfPackedUses parcel) {
        packed.take(parcel);
        past = pastOf(past.periods, past.backfilled);
        if (parcel.period() < 0) outdateFindings();
    }

    /** Says that some key has an ended use which {@link EarlierUses} may have missed. */
    public void outdateFindings() {
        if (past.backfilled < header.clock && header.follows(RuleVersion.V0_6)) save(past.periods, header.clock);
    }

    public Past past() {
        return past;
    }

    /** By the uses that have not been packed, as none is before version 6. */
    public boolean hasEnded(KeyHash key, @Nullable KeyReservation reservation) {
        return hasEnded(key, reservation, List.of());
    }

    /** See {@link Past#hasEnded}. */
    boolean hasEnded(KeyHash key, @Nullable KeyReservation reservation, List<Long> packedPeriods) {
        // Nothing is read until a period has passed.
        if (packedPeriods.isEmpty() && past.periods.size() == 1 && past.periods.getFirst() == periodOf(header.clock))
            return false;
        return past.hasEnded(key, reservation, packedPeriods, use -> rows.get(use) != null);
    }

    /** The period that is packed next, if any has rows. */
    @Nullable
    Long firstPeriod() {
        return past.first < past.periods.size() ? past.periods.get(past.first) : null;
    }

    /** Null until the packing of that period has begun. */
    Parcel.@Nullable OfUse lastPacked() {
        return packedUpTo.length == ROW_BYTES ? useOf(packedUpTo) : null;
    }

    /** The next so many of that period, or all that are left. */
    List<Parcel.OfUse> unpacked(int limit) {
        return rows.page(Arrays.copyOf(packedUpTo, packedUpTo.length + 1), key -> indexOf(key) == past.first, limit)
                .map(use -> useOf(use.key()));
    }

    void packedUpTo(Parcel.OfUse last) {
        savePacked(key(past.first, last.slot(), last.keyHigh()));
    }

    void endFirstPeriod() {
        savePacked(Arrays.copyOf(key(past.first + 1, 0, 0), Character.BYTES));
    }

    private void savePacked(byte[] upTo) {
        packedUpTo = upTo;
        register.store().put(Table.REGISTERS, RowKeys.FIRST_USE, upTo);
        past = pastOf(past.periods, past.backfilled);
    }

    private Past pastOf(List<Long> periods, long backfilled) {
        return new Past(rules, periods, backfilled, indexOf(packedUpTo), packed.depths());
    }

    private void save(List<Long> periods, long backfilled) {
        past = pastOf(periods, backfilled);
        register.put(RowKeys.PERIODS, new Stored(periods, backfilled == 0 ? null : backfilled));
    }

    /** Where the uses of a move's slots begin, or empty if there are none. */
    public byte[] firstCursor(Move move) {
        return cursor(move, past.first);
    }

    public static boolean isCursor(byte[] cursor) {
        return cursor.length == ROW_BYTES || RowKeys.startsWith(cursor, AMONG_FILTERS);
    }

    /** The rows come first, and then the filters. */
    public Reply page(Move move, byte[] cursor, int mostRows) {
        if (RowKeys.startsWith(cursor, AMONG_FILTERS)) {
            Reply.Parcels page = packed.page(move, Arrays.copyOfRange(cursor, AMONG_FILTERS.length, cursor.length),
                    FILTERS_PER_PAGE);
            return page.cursor().length == 0
                    ? page
                    : new Reply.Parcels(page.parcels(), RowKeys.concat(AMONG_FILTERS, page.cursor()));
        }
        int index = indexOf(cursor);
        Rows.Page<Rows.Present> page = rows.page(cursor,
                key -> index >= past.first && indexOf(key) == index && move.covers(slotOf(key)), mostRows);
        return new Reply.Parcels(page.map(use -> useOf(use.key())),
                page.isLast() ? cursor(move, index + 1) : page.next());
    }

    private byte[] cursor(Move move, int index) {
        if (index < past.periods.size()) return key(index, move.from(), 0);
        return past.depths == 0 ? RowKeys.FIRST : RowKeys.concat(AMONG_FILTERS, RowKeys.slot(move.from()));
    }

    private Parcel.OfUse useOf(byte[] key) {
        return new Parcel.OfUse(slotOf(key), ByteBuffer.wrap(key).getLong(2 * Character.BYTES),
                past.periods.get(indexOf(key)));
    }

    private static int indexOf(byte[] key) {
        return ByteBuffer.wrap(key).getChar();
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
