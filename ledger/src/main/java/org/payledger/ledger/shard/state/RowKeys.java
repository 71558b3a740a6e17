package org.payledger.ledger.shard.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Move;

/** The keys of each table's rows. They are big-endian, so that byte order is numeric order. */
@SuppressWarnings("MutablePublicArray") // They are never written to, and a copy for each look-up would be garbage.
public final class RowKeys {
    public static final byte[] FIRST = new byte[0];
    static final byte[] HEADER = {'h'};
    static final byte[] TERRITORY = {'t'};
    public static final byte[] DOUBT = {'d'};
    public static final byte[] LEAP = {'l'};
    public static final byte[] LAG = {'L'};
    public static final byte[] TIE = {'='};
    public static final byte[] CLOCK_STEPS = {'~'};
    public static final byte[] HOLDS_DATED = {'D'};
    public static final byte[] WITNESSED = {'W'};
    public static final byte[] SLOWING = {'w'};
    public static final byte[] LAST_SLOWED = {'v'};
    public static final byte[] HOLDS_INDEXED = {'H'};
    public static final byte[] HOLDS_AGED = {'H', 'a'};
    public static final byte[] HOLD_CLOCK = {'H', 'c'};
    public static final byte[] END_OF_LEAPS = {'H', 'e'};
    /** Among the deadlines, this sorts after every time. */
    public static final byte[] HOLDS_BY_ACCOUNT = {'h'};
    public static final byte[] HOLDS_BY_DATE = {'i'};
    public static final byte[] HOLDS_BY_EXPIRY = {'j'};
    public static final byte[] HOLDS_BY_LEAST_AGE = {'k'};
    public static final byte[] HOLDS_BY_GREATEST_AGE = {'l'};
    public static final byte[] FENCES = {'F'};
    public static final byte[] ARRIVED = {'a'};
    public static final byte[] MOVES = {'M'};
    public static final byte[] FORCINGS = {'m', 'f'};
    public static final byte[] HANDOVERS = {'m', 'h'};
    public static final byte[] ENDING = {'m', 'e'};
    public static final byte[] INTAKES = {'m', 'i'};
    public static final byte[] DUTY = {'m', 'd'};
    public static final byte[] FORCED_TIMES = {'m', 't'};
    public static final byte[] FORMER_HOMES = {'K'};
    public static final byte[] PERIODS = {'u'};
    public static final byte[] TURN = {'T'};
    public static final byte[] PACKED = {'p'};
    /** The first of the packed rows that the end of a move has yet to delete. */
    public static final byte[] PACKED_LEFT = {'Q'};
    public static final byte[] BACKFILL = {'B'};
    public static final byte[] BACKFILL_WAIT = {'B', 'w'};
    /** The shard's first time, before which it wrote no row. */
    public static final byte[] BORN = {'b'};
    /** The last position from before cluster version 6, if the shard had any. */
    public static final byte[] UNINDEXED = {'I'};
    public static final byte[] UNINDEXED_AT_VERSION_7 = {'I', 'h'};
    /** The first time of cluster version 8, if the shard had earlier records. */
    public static final byte[] SALES_SINCE = {'S'};
    public static final byte[] PENDING_FEES = {'S', 'p'};
    public static final byte[] DAY_NUMBERS = {'S', 'd'};
    public static final byte[] FALSE_TIME = {'S', 't'};
    public static final byte[] RIVAL_DEBITS = {'T', 'r'};
    public static final byte[] PASSED_RESERVATIONS = {'P'};
    public static final byte[] WAITED_FAILURES = {'f'};
    public static final byte[] OPEN_CLAIMS = {'C'};
    static final byte[] FLOOR = {'V', 'f'};
    static final byte[] VOLUMES = {'V', 'v'};
    public static final byte[] CLOSING_SUMS = {'V', 'c'};
    /** The index of the first period that has rows of uses, or the last of those rows that has been packed. */
    public static final byte[] FIRST_USE = {'V', 'u'};
    public static final byte[] PACKING = {'V', 'p'};
    public static final byte[] CELL_DEPTHS = {'V', 'd'};
    public static final byte[] WATCHED_THAWED = {'V', 'w'};

    public static final int SLOT_BYTES = 2;
    public static final int KEY_BYTES = 18;
    public static final int RESULT_BYTES = 24;
    public static final int POSITION_BYTES = 6;
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private RowKeys() {}

    public static byte[] slot(int slot) {
        return account(slot, "");
    }

    public static int slotOf(byte[] key) {
        return (key[0] & 0xFF) << Byte.SIZE | (key[1] & 0xFF);
    }

    public static byte[] account(String id) {
        return account(SlotMap.slotOf(id), id);
    }

    public static byte[] account(int slot, String id) {
        byte[] name = id.getBytes(StandardCharsets.UTF_8);
        return account(new byte[SLOT_BYTES + name.length], slot, name, 0, name.length);
    }

    /** Like the other methods that take an array first, this writes the key at its start and returns it. */
    public static byte[] account(byte[] key, int slot, byte[] id, int from, int length) {
        CHARS.set(key, 0, (char) slot);
        System.arraycopy(id, from, key, SLOT_BYTES, length);
        return key;
    }

    public static String accountOf(byte[] key) {
        return new String(key, 2, key.length - 2, StandardCharsets.UTF_8);
    }

    public static byte[] key(KeyHash key) {
        return key(new byte[KEY_BYTES], key.slot(), key.digest().high(), key.digest().low());
    }

    public static byte[] key(byte[] key, int slot, long high, long low) {
        CHARS.set(key, 0, (char) slot);
        return withDigest(key, SLOT_BYTES, high, low);
    }

    /** The time comes first, so that a new key's result is known to be absent from every older file. */
    public static byte[] result(long reservationTime, Digest key) {
        return result(new byte[RESULT_BYTES], reservationTime, key.high(), key.low());
    }

    public static byte[] result(byte[] key, long reservationTime, long high, long low) {
        LONGS.set(key, 0, reservationTime);
        return withDigest(key, Long.BYTES, high, low);
    }

    private static byte[] withDigest(byte[] key, int at, long high, long low) {
        LONGS.set(key, at, high);
        LONGS.set(key, at + Long.BYTES, low);
        return key;
    }

    public static KeyHash keyOf(byte[] key) {
        return new KeyHash(slotOf(key), digestOf(key));
    }

    public static byte[] raised(Digest digest) {
        return ByteBuffer.allocate(17).put((byte) 'a').putLong(digest.high()).putLong(digest.low()).array();
    }

    /** A case's place in the list of open or of closed ones. */
    public static byte[] ranked(boolean open, Case.Rank rank) {
        return ByteBuffer.allocate(25).put((byte) (open ? 'o' : 'c')).putLong(rank.created())
                .putLong(rank.digest().high()).putLong(rank.digest().low()).array();
    }

    /** The digest that a key ends with. */
    public static Digest digestOf(byte[] key) {
        ByteBuffer buffer = ByteBuffer.wrap(key, key.length - 16, 16);
        return new Digest(buffer.getLong(), buffer.getLong());
    }

    public static byte[] position(long position) {
        return position(new byte[POSITION_BYTES], position);
    }

    public static byte[] position(byte[] key, long position) {
        CHARS.set(key, 0, (char) (position >>> 32));
        CHARS.set(key, 2, (char) (position >>> 16));
        CHARS.set(key, 4, (char) position);
        return key;
    }

    /** The position that a key ends with. */
    public static long positionOf(byte[] key) {
        ByteBuffer buffer = ByteBuffer.wrap(key, key.length - POSITION_BYTES, POSITION_BYTES);
        return (long) buffer.getChar() << 32 | Integer.toUnsignedLong(buffer.getInt());
    }

    /** The position that a key starts with. */
    public static long leadingPosition(byte[] key, int offset) {
        return (long) (char) CHARS.get(key, offset) << 32 | (long) (char) CHARS.get(key, offset + 2) << 16
                | (char) CHARS.get(key, offset + 4);
    }

    /** A prefix, then a time, then a position. */
    public static byte[] timed(byte[] prefix, long time, long position) {
        return ByteBuffer.allocate(prefix.length + Long.BYTES + POSITION_BYTES).put(prefix).putLong(time)
                .put(position(position)).array();
    }

    /** Writes the key of a mark, which is {@link #marks} and then as for {@link #timed}. */
    public static void mark(Encoder out, byte[] accountKey, int keyLength, long time, long position) {
        out.writeRaw(accountKey, SLOT_BYTES, keyLength - SLOT_BYTES);
        out.writeByte(0);
        out.writeFixed(time);
        out.writeFixed(position << ((Long.BYTES - POSITION_BYTES) * Byte.SIZE));
        out.truncate(out.size() - (Long.BYTES - POSITION_BYTES));
    }

    /** What the keys of an account's marks start with. */
    public static byte[] marks(String account) {
        return (account + '\0').getBytes(StandardCharsets.UTF_8);
    }

    /** For the name of a register in the index of charges. */
    public static byte[] charge(String register) {
        return register.substring(Register.CHARGES.length()).getBytes(StandardCharsets.UTF_8);
    }

    public static byte[] register(String name) {
        return ('r' + name).getBytes(StandardCharsets.UTF_8);
    }

    public static byte[] arrived(Move move) {
        return timed(ARRIVED, move.started(), move.source());
    }

    public static byte[] concat(byte[] first, byte[] second) {
        byte[] both = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        return both;
    }

    public static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
