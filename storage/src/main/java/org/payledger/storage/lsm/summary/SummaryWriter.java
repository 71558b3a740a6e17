package org.payledger.storage.lsm.summary;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.NamedOutputStream;
import org.payledger.storage.lsm.run.PageSums;

/** Writes one {@link SummaryFile}. Closing it before it is finished deletes the file. */
public final class SummaryWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 16;

    public final Path path;
    private final String name;
    private final String tree;
    private final long from;
    private final List<String> runs;
    private final int tagBits;
    private final FileChannel file;
    private final OutputStream out;
    private final long[] sums;
    private final ByteArrayOutputStream firstPrints = new ByteArrayOutputStream();
    private final long[] waiting = new long[SummaryPage.MAX_NUMBERS];
    private int count;
    /** Where the entries of the latest print begin. They must share a page. */
    private int latest;
    private int pages;
    private boolean finished;

    /** @param from the first print of its range */
    public SummaryWriter(Path path, String tree, long from, List<String> runs) throws IOException {
        this.path = path;
        this.tree = tree;
        this.from = from;
        this.runs = runs;
        name = path.getFileName().toString();
        tagBits = SummaryFile.tagBitsFor(runs.size());
        sums = new long[runs.size()];
        file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        out = new BufferedOutputStream(new NamedOutputStream(path, Channels.newOutputStream(file)), BUFFER_BYTES);
    }

    /** Whether it has begun so many pages, and one more entry would end the last of them. */
    public boolean isFullBefore(long entry, int maxPages) {
        return pages + 1 >= maxPages && count > 0 && entry >>> tagBits != waiting[count - 1] >>> tagBits
                && (pages >= maxPages || !SummaryPage.fits(count + 1, entry - waiting[0]));
    }

    /** Entries come in ascending order. One that is repeated is dropped. */
    public void add(long entry) throws IOException {
        if (count > 0 && entry <= waiting[count - 1]) {
            if (entry == waiting[count - 1]) return;
            throw new IllegalStateException("entries out of order in " + name);
        }
        if (count > 0 && entry >>> tagBits != waiting[count - 1] >>> tagBits) latest = count;
        sums[(int) entry & ((1 << tagBits) - 1)] += entry >>> tagBits;
        waiting[count++] = entry;
        if (!SummaryPage.fits(count, entry - waiting[0])) writePage(latest);
    }

    private void writePage(int entries) throws IOException {
        out.write(SummaryPage.encode(waiting, entries, name, pages++));
        firstPrints.write(
                ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(waiting[0] >>> tagBits).array());
        count -= entries;
        latest = 0;
        System.arraycopy(waiting, entries, waiting, 0, count);
        if (pages % (Disk.SYNC_BYTES / SummaryPage.BYTES) == 0) file.force(true);
    }

    /**
     * Completes the file and syncs it.
     *
     * @param to the first print after its range
     */
    public void finish(long to) throws IOException {
        if (count > 0) writePage(count);
        firstPrints.writeTo(out);
        PageSums pageSums = SummaryFile.sumsOfFirstPrints(pages);
        pageSums.note(0, firstPrints.toByteArray(), firstPrints.size());
        ByteBuffer encoded = ByteBuffer.allocate(pageSums.encodedBytes());
        pageSums.write(encoded);
        byte[] footer = SummaryFile.FOOTER.encode(new SummaryFile.Footer(SummaryFile.VERSION, tree, from, to, pages,
                IntStream.range(0, sums.length).mapToObj(tag -> new SummaryFile.Member(runs.get(tag), sums[tag]))
                        .toList(),
                encoded.array()));
        out.write(footer);
        out.write(ByteBuffer.allocate(SummaryFile.TAIL_BYTES).putInt(footer.length)
                .putInt(SummaryFile.checksumOfFooter(name, footer)).array());
        out.flush();
        file.force(true);
        finished = true;
    }

    @Override
    public void close() throws IOException {
        file.close();
        if (!finished) Files.deleteIfExists(path);
    }
}
