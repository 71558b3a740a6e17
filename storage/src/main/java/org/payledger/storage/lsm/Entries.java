package org.payledger.storage.lsm;

import java.util.Arrays;

/**
 * A memtable's entries, packed into chunks. An entry is one version of a row, and its <b>address</b> grows with its
 * age. One thread appends; others may read the entries whose addresses were safely published to them.
 *
 * <pre>
 * int32 address of the version before | int32 value length | uint16 key length | uint8 spare bytes | uint8 replaced
 * key | value | spare bytes
 * </pre>
 */
final class Entries {
    static final int NONE = 0;
    static final int ADDRESS_BITS = 28;
    static final int MAX_KEY_BYTES = 0xFFFF;

    private static final int VALUE_LENGTH = 4;
    private static final int KEY_LENGTH = 8;
    private static final int SPARE = 10;
    private static final int REPLACED = 11;
    private static final int HEADER_BYTES = 12;
    private static final int ALIGNMENT = 4;
    private static final int SMALL_CHUNKS = 16;
    private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(ChunkPool.CHUNK_BYTES / ALIGNMENT);

    private final ChunkPool pool;
    /** Chunk 0 is never used, so that no entry has the address {@link #NONE}. */
    private volatile byte[][] chunks = new byte[16][];
    private int lastChunk;
    private int used = ChunkPool.CHUNK_BYTES;
    private int room;
    private long bytes;

    Entries(ChunkPool pool) {
        this.pool = pool;
    }

    long bytes() {
        return bytes;
    }

    /** Whether half of the addresses are taken. */
    boolean crowded() {
        return lastChunk >= 1 << (ADDRESS_BITS - OFFSET_BITS - 1);
    }

    /** Above every address so far, and at most the next one. */
    int end() {
        return (lastChunk << OFFSET_BITS) + Math.min(used, ChunkPool.CHUNK_BYTES) / ALIGNMENT;
    }

    int append(int previous, byte[] key, int keyLength, byte[] value, int valueOffset, int valueLength) {
        int stored = Math.max(valueLength, 0);
        int needed = HEADER_BYTES + keyLength + stored;
        // A row that was rewritten once will be again, and its varints grow.
        int size = (needed + (previous == NONE ? 0 : Long.BYTES) + ALIGNMENT - 1) & -ALIGNMENT;
        if (size > room) addChunk(size);
        byte[] chunk = chunks[lastChunk];
        int at = used;
        Bytes.putInt(chunk, at, previous);
        Bytes.putInt(chunk, at + VALUE_LENGTH, valueLength);
        Bytes.putInt(chunk, at + KEY_LENGTH, keyLength | (size - needed) << Short.SIZE);
        System.arraycopy(key, 0, chunk, at + HEADER_BYTES, keyLength);
        System.arraycopy(value, valueOffset, chunk, at + HEADER_BYTES + keyLength, stored);
        if (previous != NONE) chunk(previous)[offset(previous) + REPLACED] = 1;
        used += size;
        room -= size;
        bytes += size;
        return lastChunk << OFFSET_BITS | at / ALIGNMENT;
    }

    private void addChunk(int minBytes) {
        bytes += room;
        if (++lastChunk == chunks.length) chunks = Arrays.copyOf(chunks, 2 * lastChunk);
        room = Math.max(minBytes, lastChunk <= SMALL_CHUNKS ? ChunkPool.SMALL_CHUNK_BYTES : ChunkPool.CHUNK_BYTES);
        chunks[lastChunk] = pool.take(room);
        used = 0;
    }

    /** Changes an entry's value in place, if it fits. */
    boolean overwrite(int address, byte[] value, int valueOffset, int valueLength) {
        byte[] chunk = chunk(address);
        int at = offset(address);
        int stored = Math.max(valueLength, 0);
        int spare = Math.max(Bytes.getInt(chunk, at + VALUE_LENGTH), 0) + (chunk[at + SPARE] & 0xFF) - stored;
        if (spare < 0) return false;
        Bytes.putInt(chunk, at + VALUE_LENGTH, valueLength);
        chunk[at + SPARE] = (byte) Math.min(spare, 0xFF);
        System.arraycopy(value, valueOffset, chunk, at + HEADER_BYTES + keyLength(chunk, at), stored);
        return true;
    }

    /** Loads the first hundred bytes of some entries. */
    void prefetch(int[] addresses, int from, int to) {
        byte[][] all = chunks;
        long sum = 0;
        for (int i = from; i < to; i++) {
            byte[] chunk = all[addresses[i] >>> OFFSET_BITS];
            int at = offset(addresses[i]);
            sum += chunk[at] + chunk[Math.min(at + 48, chunk.length - 1)]
                    + chunk[Math.min(at + 96, chunk.length - 1)];
        }
        Prefetch.keep(sum);
    }

    int previous(int address) {
        return Bytes.getInt(chunk(address), offset(address));
    }

    boolean replaced(int address) {
        return chunk(address)[offset(address) + REPLACED] != 0;
    }

    boolean hasKey(int address, byte[] key, int keyOffset, int keyLength) {
        byte[] chunk = chunk(address);
        int at = offset(address);
        int from = at + HEADER_BYTES;
        return Arrays.equals(chunk, from, from + keyLength(chunk, at), key, keyOffset, keyOffset + keyLength);
    }

    void point(Row row, int address) {
        byte[] chunk = chunk(address);
        int at = offset(address);
        row.key = chunk;
        row.keyOffset = at + HEADER_BYTES;
        row.keyLength = keyLength(chunk, at);
        row.value = chunk;
        row.valueOffset = row.keyOffset + row.keyLength;
        row.valueLength = Bytes.getInt(chunk, at + VALUE_LENGTH);
    }

    /** Four bytes of the key, padded with zeros, then three bits for how many bytes are left there, up to five. */
    long digit(int address, int depth) {
        byte[] chunk = chunk(address);
        int at = offset(address);
        int left = keyLength(chunk, at) - depth;
        long word = Bytes.prefix(chunk, at + HEADER_BYTES + depth, left) ^ Long.MIN_VALUE;
        return word >>> Integer.SIZE << 3 | Math.min(left, Integer.BYTES + 1);
    }

    void recycle() {
        byte[][] taken = chunks;
        chunks = new byte[0][];
        for (int i = 1; i <= lastChunk; i++)
            pool.give(taken[i]);
    }

    private byte[] chunk(int address) {
        return chunks[address >>> OFFSET_BITS];
    }

    private static int offset(int address) {
        return (address & ((1 << OFFSET_BITS) - 1)) * ALIGNMENT;
    }

    private static int keyLength(byte[] chunk, int at) {
        return (chunk[at + KEY_LENGTH] & 0xFF) | (chunk[at + KEY_LENGTH + 1] & 0xFF) << Byte.SIZE;
    }
}
