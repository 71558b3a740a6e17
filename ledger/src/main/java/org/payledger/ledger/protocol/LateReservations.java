package org.payledger.ledger.protocol;

/** How a driver asks, with {@link Query.Reservations}, for the reservations that were made since its move began. */
public final class LateReservations {
    /** A page with fewer parcels has reached the present. */
    public static final int PER_PAGE = 1000;

    private LateReservations() {}

    /** It is also the prefix of their rows, which are the first that a source packs. */
    public static byte[] firstCursor() {
        return new byte[]{'p', 'a'};
    }
}
