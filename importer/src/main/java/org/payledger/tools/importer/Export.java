package org.payledger.tools.importer;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Hashes;
import org.payledger.server.objects.ObjectStore;

/** The files that the old system writes: {@code 1.jsonl}, {@code 2.jsonl} and so on. */
record Export(ObjectStore store) {
    static final int LONGEST_LINE_BYTES = 1 << 20;
    /** A batch never spans two blocks, so this decides when the janitor's work is done. No id depends on it. */
    static final int BLOCK_BYTES = 4 << 20;
    private static final Pattern NAME = Pattern.compile("[1-9][0-9]{0,8}\\.jsonl");
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    /** What a listing tells of a file. */
    record Stamp(long bytes, long modifiedMillis) {
        /** Equals that of no file. */
        static final Stamp UNKNOWN = new Stamp(-1, 0);
        /** Some stores count whole seconds. */
        private static final long SETTLED_MILLIS = 2_000;

        /** Itself, unless the file is so new that another change could leave it the same. Call it before reading the file. */
        Stamp ifSettled() {
            return Math.abs(System.currentTimeMillis() - modifiedMillis) > SETTLED_MILLIS ? this : UNKNOWN;
        }
    }

    /** Whole lines. */
    @SuppressWarnings("ArrayRecordComponent") // It is handed from one thread to the next, and never compared.
    record Block(byte[] bytes, long firstLine) {}

    static BadLine tooLong(long line) {
        return new BadLine(line, "the line is longer than " + LONGEST_LINE_BYTES + " bytes");
    }

    static String nameOf(int file) {
        return file + ".jsonl";
    }

    String describe(int file) {
        return store.describe(nameOf(file));
    }

    NavigableMap<Integer, Stamp> list() throws IOException {
        NavigableMap<Integer, Stamp> files = new TreeMap<>();
        for (ObjectStore.Listed each : store.list("")) {
            if (NAME.matcher(each.name()).matches()) {
                files.put(Integer.valueOf(each.name().substring(0, each.name().indexOf('.'))),
                        new Stamp(each.bytes(), each.modifiedMillis()));
            }
        }
        return files;
    }

    /** @param bytes the file's size, as it was listed */
    Reader read(int file, long bytes) {
        return new Reader(store, nameOf(file), bytes);
    }

    String fingerprintOf(int file, long bytes) throws IOException {
        return read(file, bytes).fingerprint();
    }

    /** Reads a file once. Its fingerprint is that of the very bytes that it has handed out. */
    static final class Reader {
        private final ObjectStore store;
        private final String name;
        private final long bytes;
        private final MessageDigest sha256 = Hashes.sha256();
        private byte[] unfinished = {};
        private long offset;
        private long line = 1;

        private Reader(ObjectStore store, String name, long bytes) {
            this.store = store;
            this.name = name;
            this.bytes = bytes;
        }

        /** Null at the file's end. */
        @Nullable
        Block next() throws IOException {
            if (unfinished.length > LONGEST_LINE_BYTES) throw tooLong(line);
            boolean isFirst = offset == 0;
            byte[] more = fetch();
            if (isFirst) requireUtf8(more);
            int mark = BYTE_ORDER_MARK.length;
            int from = isFirst && more.length >= mark && Arrays.equals(more, 0, mark, BYTE_ORDER_MARK, 0, mark)
                    ? mark
                    : 0;
            if (more.length == 0 && unfinished.length == 0) return null;
            byte[] all = Arrays.copyOf(unfinished, unfinished.length + more.length - from);
            System.arraycopy(more, from, all, unfinished.length, more.length - from);
            int end = all.length;
            boolean isLast = more.length == 0 || offset >= bytes;
            while (!isLast && end > 0 && all[end - 1] != '\n')
                end--;
            unfinished = Arrays.copyOfRange(all, end, all.length);
            var block = new Block(Arrays.copyOf(all, end), line);
            for (byte each : block.bytes)
                line += each == '\n' ? 1 : 0;
            return block;
        }

        /** No line of JSON in UTF-8 begins with any of these. */
        private static void requireUtf8(byte[] start) {
            if (start.length < 2) return;
            int first = (start[0] & 0xff) << 8 | (start[1] & 0xff);
            if (first == 0x1f8b) throw new BadLine(1, "the file is compressed with gzip, so unpack it");
            if (first == 0xfffe || first == 0xfeff || (start[0] == 0) != (start[1] == 0))
                throw new BadLine(1, "the file is in UTF-16, so convert it to UTF-8");
        }

        /** It reads whatever is left. */
        String fingerprint() throws IOException {
            for (boolean more = true; more;)
                more = fetch().length > 0;
            return HexFormat.of().formatHex(sha256.digest());
        }

        private byte[] fetch() throws IOException {
            byte[] more = offset >= bytes ? new byte[0] : store.read(name, offset, BLOCK_BYTES);
            offset += more.length;
            sha256.update(more);
            return more;
        }
    }
}
