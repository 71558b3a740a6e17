package org.payledger.ledger.shard.state;

import java.util.Arrays;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.store.Table;

/** The keys of {@link Table#THAWED}: a position alone for its record, or followed by the key of a {@link Subject.Row}. */
public final class ThawedKeys {
    private static final byte PART = 'p';
    private static final byte STATE = 's';
    private static final byte USES = 'u';
    private static final byte[] PROGRESS = {'#'};

    private ThawedKeys() {}

    /** The key of a {@link Subject.Row}, from that of a row in a table that goes by position. */
    public static byte[] inSubject(Table table, byte[] key) {
        byte[] within = Arrays.copyOfRange(key, RowKeys.POSITION_BYTES - 1, key.length);
        within[0] = table == Table.STATES ? STATE : table == Table.USE_LISTS ? USES : PART;
        return within;
    }

    /** Whether it stands for a row of {@link Table#STATES}. */
    public static boolean isState(byte[] thawed) {
        return thawed.length > RowKeys.POSITION_BYTES && thawed[RowKeys.POSITION_BYTES] == STATE;
    }

    /** The key that a row has in its own table. */
    public static byte[] original(byte[] thawed) {
        return RowKeys.concat(Arrays.copyOf(thawed, RowKeys.POSITION_BYTES),
                Arrays.copyOfRange(thawed, RowKeys.POSITION_BYTES + 1, thawed.length));
    }

    static byte[] of(Table table, byte[] key) {
        return of(RowKeys.leadingPosition(key, 0), inSubject(table, key));
    }

    static byte[] of(long position, byte[] inSubject) {
        return RowKeys.concat(RowKeys.position(position), inSubject);
    }

    /** Where a thaw that has more pages to come counts its rows. */
    static byte[] progress(long position) {
        return of(position, PROGRESS);
    }
}
