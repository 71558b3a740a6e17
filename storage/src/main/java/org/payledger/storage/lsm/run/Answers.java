package org.payledger.storage.lsm.run;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.payledger.storage.lsm.bytes.Bytes;

/**
 * What a node's {@code SummaryFile}s have lately said, so that an entry whose keys a worker has looked up needs no disk when it
 * is applied. An <b>answer</b> lists the tags of the runs that may hold a key. Keeping that costs a two-hundredth of keeping
 * its page. The latest answers are all kept, in two generations. Thread-safe.
 */
public final class Answers {
    public static final long NO_RUN = 0;
    /** The file cannot tell, so each run must be asked. */
    public static final long ANY_RUN = -1;
    /** The file has yet to be asked. */
    public static final long UNKNOWN = -2;
    public static final int TAG_BITS = 11;
    private static final int TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int MAX_TAGS = 5;
    /** A slot is a file's number, a print and an answer. */
    private static final int WORDS = 3;

    private final AtomicLong files = new AtomicLong();
    private final int slots;
    private long[] young = {};
    private long[] old = {};
    private int count;

    Answers(int atLeast) {
        slots = 2 * atLeast;
    }

    public static long with(long answer, int tag) {
        return answer >>> ((MAX_TAGS - 1) * TAG_BITS) != 0 ? ANY_RUN : answer << TAG_BITS | (tag + 1);
    }

    /** For an answer that is a list. */
    public static boolean names(long answer, int tag) {
        for (long left = answer; left != 0; left >>>= TAG_BITS) {
            if ((left & TAG_MASK) == tag + 1) return true;
        }
        return false;
    }

    public long numberFile() {
        return files.incrementAndGet();
    }

    /** An answer that is recalled counts as new. */
    public synchronized long recall(long file, long print) {
        if (young.length == 0) return UNKNOWN;
        int at = placeOf(young, file, print);
        if (young[at] != 0) return young[at + 2];
        at = placeOf(old, file, print);
        if (old[at] == 0) return UNKNOWN;
        long answer = old[at + 2];
        keep(file, print, answer);
        return answer;
    }

    public synchronized void keep(long file, long print, long answer) {
        if (young.length == 0) {
            young = new long[WORDS * slots];
            old = new long[WORDS * slots];
        } else if (count == slots / 2) {
            long[] emptied = old;
            Arrays.fill(emptied, 0);
            old = young;
            young = emptied;
            count = 0;
        }
        int at = placeOf(young, file, print);
        if (young[at] == 0) count++;
        young[at] = file;
        young[at + 1] = print;
        young[at + 2] = answer;
    }

    /** That of an answer, or else of the empty slot that it would take. */
    private int placeOf(long[] table, long file, long print) {
        int at = WORDS * (int) Math.unsignedMultiplyHigh(Bytes.HASHER.hashLongLongToLong(file, print), slots);
        while (table[at] != 0 && (table[at] != file || table[at + 1] != print))
            at = (at + WORDS) % table.length;
        return at;
    }
}
