package org.payledger.ledger.shard.keys;

import org.payledger.codec.Codec;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.protocol.KeyReservation;

/**
 * A reservation as it is stored. If it was made and posted in one step, its row is its result too.
 *
 * @param position the transaction's in that case, and otherwise 0, which takes no bytes
 */
public record ReservationRow(KeyReservation reservation, long position) {
    private static final Codec<KeyReservation> RESERVATIONS = Codec.of(KeyReservation.class);

    public static final Codec<ReservationRow> CODEC = Codec.of(ReservationRow.class, (out, row) -> {
        RESERVATIONS.write(out, row.reservation);
        if (row.position != 0) out.writeLong(row.position);
    }, in -> new ReservationRow(RESERVATIONS.read(in), in.hasMore() ? in.readLong() : 0));

    /** Takes the place of a row that is discarded, since none can be deleted. It has always expired. */
    public static final ReservationRow VOID = new ReservationRow(
            new KeyReservation(new Digest(0, 0), 0, Long.MIN_VALUE / 2), 0);

    /** The position that the row holds for the reservation of a time, or 0. */
    public long positionFor(long reservationTime) {
        return reservation.time() == reservationTime ? position : 0;
    }
}
