package org.payledger.ledger.protocol;

/** How a driver asks, with {@link Query.Reservations}, for the reservations and bundles of notices that were made since its move began. */
public final class LateReservations {
    public static final int PER_PAGE = 1000;

    /** The cursor of a page that has reached the present names a time. Any other names a row, and is longer. */
    private static final int TIME_CURSOR_BYTES = 16;

    private LateReservations() {}

    /** Takes the cursor that follows a page. */
    public static boolean hasReachedThePresent(byte[] cursor) {
        return cursor.length <= TIME_CURSOR_BYTES;
    }

    /** It is also the prefix of their rows, which are the first that a source packs. */
    public static byte[] firstCursor() {
        return new byte[]{'p', 'a'};
    }
}
