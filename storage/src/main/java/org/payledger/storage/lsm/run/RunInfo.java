package org.payledger.storage.lsm.run;

import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * What the manifest says of a run. Its file is the blocks, then its <b>trailer</b>: the filter and the index.
 *
 * @param tree the name of its table, or of the journal
 * @param file its name, which fixes its contents in all stores
 * @param trailerChecksum the CRC-32C of the filter and the index
 * @param newestMicros the ledger's time at or after its last write
 */
public record RunInfo(String tree, String file, long rows, int blocks, boolean compressed, long blockBytes,
        long filterBytes,
        Filter.Kind filterKind, long indexBytes, int trailerChecksum, long lowestPrefix, long highestPrefix,
        long newestMicros) {
    public static final String SUFFIX = ".run";

    private static final Pattern FILE = Pattern.compile("[a-z0-9_-]+" + Pattern.quote(SUFFIX));
    private static final long MAX_BYTES = 1L << 50;

    public RunInfo {
        if (!FILE.matcher(file).matches() || rows < 1 || blocks < 1 || blockBytes < blocks || filterBytes < 0
                || indexBytes < (long) blocks * BlockIndex.FIXED_BYTES_PER_BLOCK
                || (blockBytes | filterBytes | indexBytes) >= MAX_BYTES) {
            throw new IllegalArgumentException("impossible run " + file);
        }
    }

    public long trailerBytes() {
        return filterBytes + indexBytes;
    }

    public long fileBytes() {
        return blockBytes + trailerBytes();
    }

    public int blockChecksum(int block, byte[] bytes, int offset, int length) {
        return blockChecksum(Segment.stemOf(file), block, bytes, offset, length);
    }

    /** A block's CRC-32C, mixed with its file and number so that an intact block in the wrong place fails too. */
    public static int blockChecksum(String stem, int block, byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue() ^ (stem.hashCode() + block);
    }
}
