package org.payledger.ledger.shard.accounts;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.codec.ShortForm;

/**
 * The form of an {@link AccountRow} that has only ever been credited and debited, as most have. It is no smaller than the
 * full one, but nothing in it must be measured to find the rest. A full one starts with its kind, which is never this mark.
 *
 * <pre>
 * the mark, the kind, the currency, and then eight bytes for each of:
 *   a home's time of creation and opening balance, or another part's time of opening and epoch
 *   credits, debits, and the last entry's time
 *   the last entry's position (6 bytes), the entries since the last mark, and 0 for a home or else 1 more than the phase
 * </pre>
 */
public final class ShortAccountRow implements ShortForm.Reader {
    public static final int MARK = 0x40;
    /** How far the last position is shifted in its eight bytes. */
    public static final int POSITION_SHIFT = 2 * Byte.SIZE;

    /** Whether a stored row has this form, and is a home's. Such a home has no links. */
    static boolean isOfHome(byte[] row) {
        return row.length > Long.BYTES && row[0] == MARK
                && (new Decoder(row, row.length - Long.BYTES, Long.BYTES).readFixed() & 0xFF) == 0;
    }

    @Override
    public @Nullable AccountRow read(Decoder in) {
        if (!in.skipIf(MARK)) return null;
        Account account = new Account();
        account.loadShort(in);
        return account.row();
    }
}
