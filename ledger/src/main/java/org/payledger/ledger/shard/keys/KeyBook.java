package org.payledger.ledger.shard.keys;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.flat.KeyedCommand;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.PageEnds;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Reservations and results: the two records that make a keyed request happen once. They share a {@link ReservationRow} where they
 * are made together.
 *
 * <p>A result from before 0.3.0 does not tell its key's tag. If a forced quorum may have lost its reservation, that is kept under
 * {@link KeyHash#UNKNOWN_SLOT}, where every tagged key is looked for. Such reservations go along with every move.
 */
public final class KeyBook {
    private static final int POSTED = Codec.tagOf(KeyResult.Posted.class);
    /** Its reservation bears the time when the last reservation of an unknown slot was rebuilt. */
    private static final KeyHash REBUILT = new KeyHash(KeyHash.UNKNOWN_SLOT, new Digest(0, 0));

    public final Rows<ReservationRow> reservations;
    public final LiveReservations live;
    public final Rows<KeyResult> results;
    private final LedgerRules rules;
    private final Header header;
    private final OwnedSlots ownedSlots;
    private final byte[] reservationRow = new byte[RowKeys.KEY_BYTES];
    private final byte[] resultRow = new byte[RowKeys.RESULT_BYTES];
    private long rebuiltAt;

    public KeyBook(Store store, LedgerRules rules, Header header, OwnedSlots ownedSlots, PageEnds pageEnds) {
        this.ownedSlots = ownedSlots;
        reservations = new Rows<>(store, Table.CLAIMS, ReservationRow.CODEC);
        results = new Rows<>(store, Table.RESULTS, KeyResult.class);
        this.rules = rules;
        this.header = header;
        ReservationRow rebuilt = header.follows(RuleVersion.V0_5) ? reservations.get(RowKeys.key(REBUILT)) : null;
        rebuiltAt = rebuilt == null ? 0 : rebuilt.reservation().time();
        live = new LiveReservations(this, pageEnds);
    }

    /** Whether a reservation of this time, or its result, may have left the store. Such rows count as gone either way. */
    public boolean forgotten(long reservationTime) {
        return reservationTime < horizon();
    }

    public long horizon() {
        return header.ageing.horizon(header.clock);
    }

    public boolean pastWindow(long reservationTime) {
        return header.clock - reservationTime > rules.windowMicros();
    }

    /** Whether the window has passed even without downtime and jumps of the clock. */
    public boolean reallyPastWindow(long reservationTime) {
        return header.ageing.leastSince(reservationTime, header.clock) > rules.windowMicros();
    }

    public boolean hasReservationsOfUnknownSlots() {
        return rebuiltAt != 0 && !forgotten(rebuiltAt);
    }

    /** A rebuilt reservation has a result, so only one that was made since then takes its place. */
    public @Nullable KeyReservation reservation(byte[] key) {
        KeyReservation own = stored(key);
        if (!hasReservationsOfUnknownSlots() || (own != null && own.time() > rebuiltAt)) return own;
        KeyHash hash = RowKeys.keyOf(key);
        KeyReservation rebuilt = hash.slot() == KeyHash.untaggedSlot(hash.digest())
                ? null
                : stored(RowKeys.key(new KeyHash(KeyHash.UNKNOWN_SLOT, hash.digest())));
        if (rebuilt == null || own == null) return rebuilt == null ? own : rebuilt;
        // Release 0.5.0 kept only the time of the last one.
        KeyReservation dated = stored(RowKeys.key(dateOf(hash.digest())));
        return dated != null && own.time() > dated.time() ? own : rebuilt;
    }

    /** Its reservation bears the time when a key's was last rebuilt. It sorts just before that, so a move brings it first. */
    private static KeyHash dateOf(Digest rebuilt) {
        return new KeyHash(KeyHash.UNKNOWN_SLOT, new Digest(rebuilt.high(), rebuilt.low() - 1));
    }

    /**
     * Has a rebuilt reservation follow its key's later one, and returns it. Its own result has then been lost, and after the next
     * search it would hide the later reservation.
     */
    public Parcel.@Nullable OfReservation updateRebuilt(KeyHash key, KeyReservation later) {
        if (!hasReservationsOfUnknownSlots() || !header.follows(RuleVersion.V0_6)) return null;
        KeyHash unknown = new KeyHash(KeyHash.UNKNOWN_SLOT, key.digest());
        if (stored(RowKeys.key(unknown)) == null) return null;
        adopt(unknown, later);
        return new Parcel.OfReservation(unknown, later);
    }

    private @Nullable KeyReservation stored(byte[] key) {
        ReservationRow row = reservations.get(key);
        return row == null || forgotten(row.reservation().time()) ? null : row.reservation();
    }

    public @Nullable KeyReservation reservation(KeyedCommand command) {
        return reservation(reservationRow(command));
    }

    /** Stores the {@link ReservationRow} of a key that has no reservation, at the present time. */
    public void putReservation(KeyedCommand command, long position) {
        Encoder out = reservations.encoder();
        out.writeFixed(command.fingerprintHigh);
        out.writeFixed(command.fingerprintLow);
        out.writeInt(command.shard);
        out.writeLong(header.clock);
        if (position != 0) out.writeLong(position);
        reservations.putEncoded(reservationRow(command));
    }

    /** Stores a reservation in place of the key's last one, whose result is kept. */
    public void replace(KeyHash key, KeyReservation reservation) {
        ReservationRow old = reservations.get(RowKeys.key(key));
        if (old != null && old.position() != 0 && !forgotten(old.reservation().time())) {
            results.put(RowKeys.result(old.reservation().time(), key.digest()), new KeyResult.Posted(old.position()));
        }
        reservations.put(RowKeys.key(key), new ReservationRow(reservation, 0));
        if (key.equals(REBUILT)) rebuiltAt = reservation.time();
    }

    /** Takes a reservation that was made elsewhere or before, unless the key has a later one. */
    public void adopt(KeyHash key, KeyReservation reservation) {
        KeyReservation known = stored(RowKeys.key(key));
        if (known == null || known.time() < reservation.time()) replace(key, reservation);
    }

    /** Takes a reservation that was rebuilt under {@link KeyHash#UNKNOWN_SLOT}. */
    public void adoptRebuilt(KeyHash key, KeyReservation reservation) {
        adopt(key, reservation);
        KeyReservation now = new KeyReservation(REBUILT.digest(), ownedSlots.shard, header.clock);
        if (header.follows(RuleVersion.V0_6)) adopt(dateOf(key.digest()), now);
        adopt(REBUILT, now);
    }

    /** From cluster version 6, whether a key may have expired between two of its reservations. */
    public boolean areOfTwoUses(KeyReservation one, KeyReservation other) {
        return header.follows(RuleVersion.V0_6) && Math.abs(one.time() - other.time()) > rules.keyLifeMicros();
    }

    /** Whether the search for a doubt's reservations has already brought that of the key's next use. The shard made none so late. */
    public boolean hasNextUse(Doubt doubt, KeyHash key, KeyReservation reservation) {
        KeyReservation known = header.follows(RuleVersion.V0_6) ? stored(RowKeys.key(key)) : null;
        return known != null && known.time() > Math.max(doubt.after(), reservation.time() + rules.keyLifeMicros());
    }

    /**
     * Takes a reservation that has a result. A later one can only be from a log entry that the lost replicas never had, unless
     * the key had expired.
     *
     * @return false if a later reservation stays in its place, as it must under the rules of version 4, and has no result here
     */
    public boolean adoptExecuted(KeyHash key, KeyReservation reservation) {
        adopt(key, reservation);
        KeyReservation known = stored(RowKeys.key(key));
        boolean mayHaveExpired = header.ageing.leastSince(reservation.time(), header.clock) > rules.keyLifeMicros()
                - rules.windowMicros();
        if (known == null || known.equals(reservation) || mayHaveExpired || forgotten(reservation.time())) return true;
        if (!header.follows(RuleVersion.V0_5))
            return known.time() == reservation.time() || result(key, known.time()) != null;
        replace(key, reservation);
        return true;
    }

    public @Nullable KeyResult result(KeyHash key, long reservationTime) {
        return result(key.slot(), key.digest().high(), key.digest().low(), reservationTime);
    }

    public @Nullable KeyResult result(int slot, long keyHigh, long keyLow, long reservationTime) {
        if (ownedSlots.tenure().mayHaveOwned(slot, reservationTime)) {
            ReservationRow row = reservations.get(RowKeys.key(reservationRow, slot, keyHigh, keyLow));
            if (row != null && row.positionFor(reservationTime) != 0) return new KeyResult.Posted(row.position());
        }
        return results.get(RowKeys.result(resultRow, reservationTime, keyHigh, keyLow));
    }

    /** The key's row, if it was reserved and posted here within the window before another reservation, and so for the same use. */
    public @Nullable ReservationRow postedShortlyBefore(KeyedCommand command, long reservationTime) {
        ReservationRow row = ownedSlots.tenure().mayHaveOwned(command.slot, reservationTime)
                ? reservations.get(reservationRow(command))
                : null;
        if (row == null || row.position() == 0 || forgotten(row.reservation().time())) return null;
        long apart = reservationTime - row.reservation().time();
        return apart > 0 && apart <= rules.windowMicros() ? row : null;
    }

    public void putResult(KeyedCommand command, long reservationTime, KeyResult result) {
        results.put(resultRow(command, reservationTime), result);
    }

    /** Stores a {@link KeyResult.Posted}. */
    public void putPosted(KeyedCommand command, long reservationTime, long position) {
        results.encoder().writeByte(POSTED);
        results.encoder().writeLong(position);
        results.putEncoded(resultRow(command, reservationTime));
    }

    private byte[] reservationRow(KeyedCommand command) {
        return RowKeys.key(reservationRow, command.slot, command.keyHigh, command.keyLow);
    }

    private byte[] resultRow(KeyedCommand command, long reservationTime) {
        return RowKeys.result(resultRow, reservationTime, command.keyHigh, command.keyLow);
    }
}
