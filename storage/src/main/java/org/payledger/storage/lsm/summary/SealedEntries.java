package org.payledger.storage.lsm.summary;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.BlockCache;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.Shape;

/**
 * The entries of one slice of a summary, in order. Those that its old file has are copied, and the rest are read from their
 * runs. If that file turns out to be damaged, it is condemned and the entries end too soon.
 */
public final class SealedEntries {
    /** The runs by their tags. Those that the old file names keep their order, so that its entries do. */
    public final List<Run> runs;
    public final int tagBits;
    /** The run whose damage was thrown, if any was. */
    @Nullable
    public Run damaged;

    private final Shape shape;
    private final long from;
    private final long to;
    private final @Nullable Copy copy;
    private final PriorityQueue<Source> sources = new PriorityQueue<>(Comparator.comparingLong(source -> source.entry));
    private int opened;
    private long copied = SummaryPage.END;

    public SealedEntries(Shape shape, Summary.Slice slice, List<Run> wanted) {
        this.shape = shape;
        from = slice.from;
        to = slice.to;
        SummaryFile old = slice.file == null || slice.file.isCondemned() ? null : slice.file;
        List<Run> kept = old == null
                ? List.of()
                : wanted.stream().filter(run -> old.tagOf(run) >= 0).sorted(Comparator.comparingInt(old::tagOf))
                        .toList();
        runs = Stream.concat(kept.stream(), wanted.stream().filter(run -> !kept.contains(run))).toList();
        tagBits = SummaryFile.tagBitsFor(runs.size());
        opened = kept.size();
        copy = old == null ? null : new Copy(old, kept);
    }

    /** Reads the first rows of every new run. */
    public void start() {
        for (; opened < runs.size(); opened++) {
            Run run = runs.get(opened);
            damaged = run;
            for (int group = shape.groupOf(run.info.lowestPrefix()); group <= shape
                    .groupOf(run.info.highestPrefix()); group++) {
                Source source = new Source(run, opened, group);
                if (source.advance()) sources.add(source);
            }
        }
        damaged = null;
        if (copy != null) copied = copy.next();
    }

    /** The next entry, or {@link SummaryPage#END}. One may be repeated. */
    public long next() {
        Source least = sources.peek();
        if (least == null || copied < least.entry) {
            long entry = copied;
            if (copy != null && entry != SummaryPage.END) copied = copy.next();
            return entry;
        }
        long entry = sources.remove().entry;
        if (least.advance()) sources.add(least);
        return entry;
    }

    /** Whether what it has given may lack entries or hold wrong ones. */
    public boolean isSpoilt() {
        return copy != null && copy.file.isCondemned();
    }

    /** One group of one run. */
    private final class Source {
        private final Run run;
        private final int tag;
        private final int group;
        private final Cursor rows;
        private long entry;

        Source(Run run, int tag, int group) {
            this.run = run;
            this.tag = tag;
            this.group = group;
            rows = run.cursor(shape.firstKeyOf(group, from), BlockCache.NONE);
        }

        boolean advance() {
            Row row;
            try {
                row = rows.next();
            } catch (DamagedStore e) {
                damaged = run;
                throw e;
            }
            if (row == null || shape.groupOf(row.prefix()) != group) return false;
            long print = shape.printOf(row.key, row.keyOffset, row.keyLength);
            entry = print << tagBits | tag;
            return print < to;
        }
    }

    /** Reads all of the old file, so that it can check each run's sum. That finds what was wrong before it had a checksum. */
    private final class Copy {
        private final SummaryFile file;
        private final int[] newTags;
        private final long[] sums;
        private final byte[] buffer;
        private final SummaryPage page = new SummaryPage();
        private int pagesRead;
        private int buffered;
        private int inBuffer;

        Copy(SummaryFile file, List<Run> kept) {
            this.file = file;
            buffer = file.newBuffer();
            sums = new long[1 << file.tagBits];
            newTags = new int[sums.length];
            Arrays.fill(newTags, -1);
            for (int tag = 0; tag < kept.size(); tag++)
                newTags[file.tagOf(kept.get(tag))] = tag;
        }

        long next() {
            while (true) {
                long entry = page.next();
                if (entry == SummaryPage.END) {
                    if (turnPage()) continue;
                    checkSums();
                    return entry;
                }
                long print = entry >>> file.tagBits;
                int tag = file.tagIn(entry);
                sums[tag] += print;
                if (newTags[tag] >= 0 && print >= from && print < to) return print << tagBits | newTags[tag];
            }
        }

        private boolean turnPage() {
            if (inBuffer == buffered) {
                if (pagesRead == file.footer.pages()) return false;
                buffered = file.readSome(file.file, pagesRead, buffer);
                pagesRead += buffered;
                inBuffer = 0;
                if (buffered == 0) return false;
            }
            page.open(buffer, inBuffer++ * SummaryPage.BYTES);
            return true;
        }

        private void checkSums() {
            List<SummaryFile.Member> members = file.footer.members();
            for (int tag = 0; tag < members.size(); tag++) {
                if (sums[tag] != members.get(tag).sum())
                    file.condemn(file.file.damaged("its entries of " + members.get(tag).run() + " do not add up"));
            }
        }
    }
}
