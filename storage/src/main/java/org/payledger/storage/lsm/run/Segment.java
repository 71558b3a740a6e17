package org.payledger.storage.lsm.run;

import java.util.HexFormat;
import java.util.List;

/**
 * A range of the journal's pages that every replica writes as the same bytes, under the same name. So a replica that
 * catches up, or a backup from another replica, copies only the segments that it lacks. Thirty-two small segments
 * are joined into a large one, which keeps the number of files small.
 *
 * <p>A segment's name ends with a digest of its file, so even replicas that disagree never share a name wrongly.
 */
public record Segment(long firstPage, long pages) {
    /** A small segment has 262,144 records. */
    public static final int PAGES = 1 << 12;

    private static final long[] SIZES = {PAGES, 32 * PAGES};
    private static final String PREFIX = "journal-sealed-";
    private static final int DIGEST_BYTES = 16;

    public static boolean isSealed(String file) {
        return file.startsWith(PREFIX);
    }

    /** The part of a run's name that is known before its bytes are. */
    static String stemOf(String file) {
        return isSealed(file) ? file.substring(0, file.lastIndexOf('-')) : file;
    }

    public static boolean endsWith(long position) {
        return position % (PAGES * JournalPage.RECORDS) == 0;
    }

    /** The pages of neighbouring runs, which are listed newest first. */
    public static Segment of(List<RunInfo> runs) {
        return new Segment(pageOf(runs.getLast().lowestPrefix()), runs.stream().mapToLong(RunInfo::rows).sum());
    }

    public static long pageOf(long prefix) {
        return prefix ^ Long.MIN_VALUE;
    }

    /**
     * Finds runs that make up exactly one segment, and are not yet that segment. A large one is made only of
     * sealed ones, whose blocks are the same everywhere.
     */
    static MergePolicy.Span due(List<RunInfo> runs) {
        for (long size : SIZES) {
            for (int from = 0; from < runs.size(); from++) {
                if ((pageOf(runs.get(from).highestPrefix()) + 1) % size != 0) continue;
                int to = from;
                long pages = 0;
                boolean sealed = true;
                for (; to < runs.size() && pages < size; to++) {
                    pages += runs.get(to).rows();
                    sealed &= isSealed(runs.get(to).file());
                }
                if (pages == size && (size == PAGES ? !sealed : sealed && to - from > 1))
                    return new MergePolicy.Span(from, to, true);
            }
        }
        return MergePolicy.Span.NONE;
    }

    String stem() {
        return PREFIX + firstPage + "-" + pages;
    }

    String name(byte[] digest) {
        return stem() + "-" + HexFormat.of().formatHex(digest, 0, DIGEST_BYTES) + RunInfo.SUFFIX;
    }
}
