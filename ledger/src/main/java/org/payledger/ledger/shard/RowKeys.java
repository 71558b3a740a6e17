package org.payledger.ledger.shard;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Move;

/** The keys of each table's rows. They are big-endian, so that byte order is numeric order. */
public final class RowKeys {
    static final byte[] FIRST = new byte[0];
    static final byte[] HEADER = {'h'};
    static final byte[] TERRITORY = {'t'};
    static final byte[] DOUBT = {'d'};
    static final byte[] LEAP = {'l'};
    static final byte[] LAG = {'L'};
    static final byte[] TIE = {'='};
    static final byte[] CLOCK_STEPS = {'~'};
    static final byte[] HOLDS_DATED = {'D'};
    static final byte[] WITNESSED = {'W'};
    static final byte[] SLOWING = {'w'};
    static final byte[] LAST_SLOWED = {'v'};
    static final byte[] HOLDS_INDEXED = {'H'};
    static final byte[] HOLDS_AGED = {'H', 'a'};
    static final byte[] HOLD_CLOCK = {'H', 'c'};
    static final byte[] END_OF_LEAPS = {'H', 'e'};
    /** Among the deadlines, this sorts after every time. */
    static final byte[] HOLDS_BY_ACCOUNT = {'h'};
    static final byte[] HOLDS_BY_DATE = {'i'};
    static final byte[] HOLDS_BY_EXPIRY = {'j'};
    static final byte[] HOLDS_BY_LEAST_AGE = {'k'};
    static final byte[] HOLDS_BY_GREATEST_AGE = {'l'};
    static final byte[] FENCES = {'F'};
    static final byte[] ARRIVED = {'a'};
    static final byte[] MOVES = {'M'};
    static final byte[] FORCINGS = {'m', 'f'};
    static final byte[] HANDOVERS = {'m', 'h'};
    static final byte[] ENDING = {'m', 'e'};
    static final byte[] INTAKES = {'m', 'i'};
    static final byte[] DUTY = {'m', 'd'};
    static final byte[] FORMER_HOMES = {'K'};
    static final byte[] PERIODS = {'u'};
    static final byte[] TURN = {'T'};
    static final byte[] PACKED = {'p'};
    static final byte[] BACKFILL = {'B'};
    static final byte[] BACKFILL_WAIT = {'B', 'w'};
    /** The shard's first time, before which it wrote no row. */
    static final byte[] BORN = {'b'};
    static final byte[] PASSED_CLAIMS = {'P'};
    static final byte[] WAITED_FAILURES = {'f'};

    static final int SLOT_BYTES = 2;
    static final int KEY_BYTES = 18;
    static final int RESULT_BYTES = 24;
    static final int POSITION_BYTES = 6;
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private RowKeys() {}

    static byte[] slot(int slot) {
        return account(slot, "");
    }

    public static int slotOf(byte[] key) {
        return (key[0] & 0xFF) << Byte.SIZE | (key[1] & 0xFF);
    }

    public static byte[] account(String id) {
        return account(SlotMap.slotOf(id), id);
    }

    static byte[] account(int slot, String id) {
        byte[] name = id.getBytes(StandardCharsets.UTF_8);
        return account(new byte[SLOT_BYTES + name.length], slot, name, 0, name.length);
    }

    /** Like the other methods that take an array first, this writes the key at its start and returns it. */
    static byte[] account(byte[] key, int slot, byte[] id, int from, int length) {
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

    static byte[] key(byte[] key, int slot, long high, long low) {
        CHARS.set(key, 0, (char) slot);
        return withDigest(key, SLOT_BYTES, high, low);
    }

    /** The time comes first, so that a new key's result is known to be absent from every older file. */
    public static byte[] result(long claimTime, Digest key) {
        return result(new byte[RESULT_BYTES], claimTime, key.high(), key.low());
    }

    static byte[] result(byte[] key, long claimTime, long high, long low) {
        LONGS.set(key, 0, claimTime);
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

    static byte[] anomaly(Digest digest) {
        return ByteBuffer.allocate(17).put((byte) 'a').putLong(digest.high()).putLong(digest.low()).array();
    }

    /** An anomaly's place in the list of open or of closed ones. */
    static byte[] ranked(boolean open, Anomaly.Rank rank) {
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

    static byte[] position(byte[] key, long position) {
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

    /** A prefix, then a time, then a position. */
    static byte[] timed(byte[] prefix, long time, long position) {
        return ByteBuffer.allocate(prefix.length + Long.BYTES + POSITION_BYTES).put(prefix).putLong(time)
                .put(position(position)).array();
    }

    /** Writes the key of a mark, which is {@link #marks} and then as for {@link #timed}. */
    static void mark(Encoder out, byte[] accountKey, int keyLength, long time, long position) {
        out.writeRaw(accountKey, SLOT_BYTES, keyLength - SLOT_BYTES);
        out.writeByte(0);
        out.writeFixed(time);
        out.writeFixed(position << ((Long.BYTES - POSITION_BYTES) * Byte.SIZE));
        out.truncate(out.size() - (Long.BYTES - POSITION_BYTES));
    }

    /** What the keys of an account's marks start with. */
    static byte[] marks(String account) {
        return (account + '\0').getBytes(StandardCharsets.UTF_8);
    }

    public static byte[] register(String name) {
        return ('r' + name).getBytes(StandardCharsets.UTF_8);
    }

    static byte[] arrived(Move move) {
        return timed(ARRIVED, move.started(), move.source());
    }

    static byte[] concat(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
    }

    static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
