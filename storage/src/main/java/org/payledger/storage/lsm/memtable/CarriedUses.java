package org.payledger.storage.lsm.memtable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.Probe;

/**
 * The rows of a memtable of uses that a memtable of claims <b>carries</b> for it. A use is a period and the <b>head</b> of its
 * claim's key, and has no value. So one that is written just after its claim is only a flag on that entry, and is neither
 * hashed, stored nor sorted. Readers and the flush see it as any other row, so no file or digest depends on this.
 *
 * <p>All these uses have one period. A flag is set before any mark sees its entry and is never cleared, and no two entries
 * with one head have it. A row that the memtable of uses holds itself is later than a flag, and hides it. The two memtables are
 * frozen together. One thread writes; others read at a mark.
 */
public final class CarriedUses {
    private static final int PERIOD_BYTES = Character.BYTES;
    private static final int USE_BYTES = PERIOD_BYTES + Probe.HEAD_BYTES;

    final Memtable claims;

    private final Probe.Placing placing;
    private final byte[] period;
    /** No flagged key has a lower prefix, so a scan need not pass over those that do. */
    private volatile long lowestPrefix = Long.MAX_VALUE;

    private CarriedUses(Memtable claims, Probe.Placing placing, byte[] use) {
        this.claims = claims;
        this.placing = placing;
        period = Arrays.copyOf(use, PERIOD_BYTES);
        claims.retain();
    }

    /** Whether a row with no value is the use of the claim that was added last, which no mark has seen yet. */
    public static boolean followsClaim(Memtable claims, byte[] key, int length) {
        int address = claims.newest();
        return length == USE_BYTES && address != Entries.NONE && claims.entries.isUnseen(address)
                && claims.entries.hasHead(address, key, PERIOD_BYTES);
    }

    /**
     * Has a use that {@linkplain #followsClaim follows its claim} carried, unless it must be put as usual.
     *
     * @param placing that of the claims
     * @param probe one for the uses
     */
    public static boolean carry(Memtable uses, Memtable claims, Probe.Placing placing, Probe probe, byte[] key) {
        if (uses.keys() > 0 && uses.locate(probe.set(key, 0, USE_BYTES)) != Entries.NONE) return false;
        CarriedUses carried = uses.carried;
        if (carried == null) uses.carried = carried = new CarriedUses(claims, placing, key);
        return carried.add(claims, key);
    }

    private boolean add(Memtable active, byte[] key) {
        if (!claims.equals(active))
            throw new IllegalStateException("claims were frozen without the uses that they carry");
        if (!isOfPeriod(key, 0) || carrierOf(key, 0) != Entries.NONE) return false;
        claims.entries.flag(claims.newest());
        long prefix = Bytes.prefix(key, PERIOD_BYTES, Probe.HEAD_BYTES);
        if (prefix < lowestPrefix) lowestPrefix = prefix;
        return true;
    }

    private boolean isOfPeriod(byte[] key, int offset) {
        return key[offset] == period[0] && key[offset + 1] == period[1];
    }

    private int carrierOf(byte[] key, int offset) {
        return claims.flaggedWith(placing.tagOfHead(key, offset + PERIOD_BYTES), key, offset + PERIOD_BYTES);
    }

    /** Points a row at a use's empty value, if it was carried at a mark. */
    boolean find(Probe use, long mark, Row row) {
        if (use.length != USE_BYTES || !isOfPeriod(use.bytes, use.offset)) return false;
        int address = carrierOf(use.bytes, use.offset);
        if (address == Entries.NONE || !claims.entries.readValue(address, mark, row)) return false;
        row.valueLength = 0;
        return true;
    }

    /** The sum of the carried uses at a mark, each as a look-up finds it. See {@link Memtable#addUp}. */
    public static long addUp(Changes uses, long mark, Probe.Placing placing, Runnable eachWindow) {
        Changes carriers = uses.carriers();
        if (carriers == null) return 0;
        Memtable own = uses.memtable();
        CarriedUses carried = Objects.requireNonNull(own.carried);
        Probe probe = new Probe(placing);
        Row claim = new Row();
        Row use = carried.newRow();
        long sum = 0;
        for (int i = 0; i < carriers.count(); i++) {
            if (i % Prefetch.ROWS == 0) eachWindow.run();
            int address = KeyList.addressOf(carriers.keys().item(i));
            if (!carried.claims.entries.isFlagged(address)) continue;
            carried.claims.entries.readKey(address, claim);
            derive(claim, use);
            probe.set(use.key, 0, USE_BYTES);
            if (!own.find(probe, mark, claim) && carried.find(probe, mark, claim)) sum += use.term();
        }
        return sum;
    }

    /** Opens cursors on some of a memtable's keys. */
    @FunctionalInterface
    public interface Opener {
        List<MemtableCursor> open(Changes rows, byte[] from);
    }

    /** The cursors on some changes from a key on, and after them those on any uses that are carried for them. */
    public static List<? extends Cursor> cursors(Changes rows, byte[] from, Opener opener) {
        Changes carriers = rows.carriers();
        if (carriers == null) return opener.open(rows, from);
        CarriedUses carried = Objects.requireNonNull(rows.memtable().carried);
        List<Cursor> cursors = new ArrayList<>(rows.count() == 0 ? List.of() : opener.open(rows, from));
        byte[] start = carried.firstClaimFrom(from);
        if (start != null) opener.open(carriers, start).forEach(claim -> cursors.add(carried.usesOf(claim, from)));
        return cursors;
    }

    /** A key that lies before every claim whose use is at least the given one, or null if there can be no such claim. */
    private byte @Nullable [] firstClaimFrom(byte[] use) {
        int order = Arrays.compareUnsigned(use, 0, Math.min(use.length, PERIOD_BYTES), period, 0, PERIOD_BYTES);
        if (order > 0) return null;
        return order < 0
                ? Bytes.ofPrefix(lowestPrefix)
                : Arrays.copyOfRange(use, PERIOD_BYTES, Math.min(use.length, USE_BYTES));
    }

    private Cursor usesOf(MemtableCursor carriers, byte[] from) {
        Row use = newRow();
        return () -> {
            for (Row claim; (claim = carriers.nextFlaggedKey()) != null;) {
                derive(claim, use);
                if (from.length <= USE_BYTES || use.compareKey(from, 0, from.length) >= 0) return use;
            }
            return null;
        };
    }

    private Row newRow() {
        Row use = new Row();
        use.key = Arrays.copyOf(period, USE_BYTES);
        use.keyLength = USE_BYTES;
        return use;
    }

    private static void derive(Row claim, Row use) {
        System.arraycopy(claim.key, claim.keyOffset, use.key, PERIOD_BYTES, Probe.HEAD_BYTES);
    }
}
