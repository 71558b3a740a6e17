package org.payledger.server.audit;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/**
 * Shows that no key was paid twice. A key has one reservation, on its slot's owner, and a reservation leads to at most one
 * transaction. So it is enough that some reservation leads to every keyed transaction: a second payment would be left over.
 * Only a mending can give a key more reservations, which {@link RepeatedKeys} sees through.
 * This notes the position of each transaction whose key is retained, and of each that a reservation leads to, in {@link Piles}.
 * Reservations come in the order of their hashes, and results are stored in that of their times. So reservations are first piled by time too,
 * or each would cost a read of the disk.
 */
final class KeyCheck implements AutoCloseable {
    private static final Codec<KeyResult> RESULT = Codec.of(KeyResult.class);
    /** A reservation is sent as the key of its result, and then its slot. */
    private static final int RESULT_KEY_BYTES = 24;
    private static final int SENT_BYTES = RESULT_KEY_BYTES + Character.BYTES;
    /** The notes on a page of so many bits of positions share a pile. */
    private static final int PAGE_BITS = 16;
    private static final int NOTES_PER_PILE = 1 << 22;
    /** The reservations of so many bits of microseconds share a pile. */
    private static final int PERIOD_BITS = 20;
    private static final int RESERVATIONS_PER_PILE = 1 << 17;
    private static final int MAX_NAMED = 100;
    /** A note is a position above one of the three kinds below. */
    private static final int NOTE_BITS = 2;
    private static final int KEYED = 0;
    private static final int RESERVED = 1;
    private static final int TAKEN_BACK = 2;

    private final long retainedAfter;
    private final Piles notes;
    private final Piles reservations;
    private long keyed;
    private int named;

    /** Checks the transactions later than a time. */
    KeyCheck(long retainedAfter, Path scratch) {
        this.retainedAfter = retainedAfter;
        notes = new Piles(scratch, Long.BYTES, NOTES_PER_PILE,
                note -> note.getLong(note.position()) >>> (NOTE_BITS + PAGE_BITS));
        reservations = new Piles(scratch.resolveSibling(scratch.getFileName() + "-claims"), SENT_BYTES,
                RESERVATIONS_PER_PILE,
                reservation -> reservation.getLong(reservation.position()) >>> PERIOD_BITS);
    }

    /**
     * Makes a parcel of each reservation that a shard owns: the key of the result that it allows, for the executing shard.
     * One whose row is its result on this shard is struck off at once.
     */
    RowParcels.Packer packer(int shard, SlotMap slots) {
        return (key, value) -> {
            int slot = RowKeys.slotOf(key);
            if (slot != KeyHash.UNKNOWN_SLOT && slots.shardOf(slot) != shard) return null;
            ReservationRow row = ReservationRow.CODEC.decode(value);
            KeyReservation reservation = row.reservation();
            if (reservation.shard() == shard && row.position() > 0) {
                note(row.position(), RESERVED);
                return null;
            }
            return new RowParcels.Parcel(reservation.shard(), ByteBuffer.allocate(SENT_BYTES)
                    .put(RowKeys.result(reservation.time(), RowKeys.digestOf(key))).putChar((char) slot).array());
        };
    }

    /** Shown each of the shard's records, before any reservation arrives. */
    void observe(long position, long time, Cause cause) {
        if (!needsKey(cause) || time <= retainedAfter) return;
        note(position, KEYED);
        keyed++;
    }

    static boolean needsKey(Cause cause) {
        return switch (cause) {
            case Cause.Payment _,Cause.Transfer _,Cause.Legs _,Cause.Refund _,Cause.Hold _,Cause.Reversal _,Cause.Update _ ->
                true;
            case Cause.HoldEnd end -> !end.expired();
            case Cause.Administration _,Cause.Creation _,Cause.Opening _,Cause.Notification _,Cause.Reported _,Cause.Shortfall _,Cause.Repayment _,Cause.Seal _ ->
                false;
        };
    }

    long keyed() {
        return keyed;
    }

    /** Takes parcels of reservations, one after another. Several threads may call it. */
    void add(byte[] parcels) {
        for (ByteBuffer in = ByteBuffer.wrap(parcels); in.hasRemaining();)
            reservations.add(in);
    }

    /** Gives the reservations that have been added, for {@link #match}, with those of about the same time together. */
    void forEachPileOfReservations(Consumer<byte[]> visitor) {
        reservations.forEachPile(pile -> {
            var parcels = new ByteArrayOutputStream();
            pile.forEach(reservation -> parcels.write(reservation.array(),
                    reservation.arrayOffset() + reservation.position(), SENT_BYTES));
            visitor.accept(parcels.toByteArray());
        });
    }

    /** Strikes off the transactions that these reservations led to. */
    void match(StoreReader view, byte[] resultKeys) {
        long[] positions = IntStream.range(0, resultKeys.length / SENT_BYTES)
                .mapToObj(i -> Arrays.copyOfRange(resultKeys, i * SENT_BYTES, (i + 1) * SENT_BYTES))
                .sorted(Arrays::compareUnsigned).mapToLong(reservation -> positionOf(view, reservation)).toArray();
        for (long position : positions) {
            if (position > 0 && position <= view.lastPosition()) note(position, RESERVED);
        }
    }

    /** Takes back a transaction whose key has made a later one. */
    void takeBack(long position) {
        note(position, TAKEN_BACK);
    }

    /** Gives the positions that no reservation has led to, a page at a time. */
    void forEachUnreserved(Consumer<long[]> visitor) {
        notes.forEachPile(pile -> {
            Map<Long, BitSet> pages = new TreeMap<>();
            pile.forEach(bytes -> {
                long note = bytes.getLong();
                pages.computeIfAbsent(note >>> (NOTE_BITS + PAGE_BITS), _ -> new BitSet())
                        .set((int) note & ((1 << (NOTE_BITS + PAGE_BITS)) - 1));
            });
            pages.forEach((page, known) -> {
                long[] left = known.stream().filter(bit -> isUnreserved(known, bit))
                        .mapToLong(bit -> page << PAGE_BITS | bit >>> NOTE_BITS).distinct().toArray();
                if (left.length > 0 && named < MAX_NAMED) visitor.accept(left);
            });
        });
    }

    private static boolean isUnreserved(BitSet known, int bit) {
        int note = bit & ((1 << NOTE_BITS) - 1);
        return note == TAKEN_BACK || (note == KEYED && !known.get(bit - note + RESERVED));
    }

    /** Leaves out what is no later than a time, since those keys may have expired while the check ran. */
    void name(StoreReader view, long[] unreserved, long stillRetainedAfter, Findings findings) {
        long floor = new Catalogue(view).floor();
        List<Recorded> left = LongStream.of(unreserved).filter(position -> position > floor)
                .mapToObj(position -> JournalReader.recordAt(view, findings.shard(), position))
                .filter(Objects::nonNull).filter(recorded -> recorded.time() > stillRetainedAfter)
                .limit(MAX_NAMED - named).toList();
        named += left.size();
        left.forEach(recorded -> findings.addTransaction(Finding.Kind.KEY, recorded,
                "is not the result of any key, so it may be a key's second payment"));
    }

    /** That of the transaction that a reservation led to on this shard, or 0. */
    private static long positionOf(StoreReader view, byte[] reservation) {
        byte[] key = Arrays.copyOf(reservation, RESULT_KEY_BYTES);
        ByteBuffer sent = ByteBuffer.wrap(reservation);
        KeyHash hash = new KeyHash(sent.getChar(RESULT_KEY_BYTES), RowKeys.digestOf(key));
        byte[] stored = view.get(Table.RESULTS, key);
        if (stored != null) return RESULT.decode(stored).position();
        byte[] row = view.get(Table.CLAIMS, RowKeys.key(hash));
        return row == null ? 0 : ReservationRow.CODEC.decode(row).positionFor(sent.getLong());
    }

    private void note(long position, int note) {
        notes.add(ByteBuffer.allocate(Long.BYTES).putLong(0, position << NOTE_BITS | note));
    }

    @Override
    public void close() {
        notes.close();
        reservations.close();
    }
}
