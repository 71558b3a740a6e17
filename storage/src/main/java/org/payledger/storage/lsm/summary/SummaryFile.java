package org.payledger.storage.lsm.summary;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.payledger.codec.Codec;
import org.payledger.codec.MalformedException;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.bytes.Counted;
import org.payledger.storage.lsm.run.Answers;
import org.payledger.storage.lsm.run.IndexMemory;
import org.payledger.storage.lsm.run.PageSums;
import org.payledger.storage.lsm.run.Readers;
import org.payledger.storage.lsm.run.Region;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunFile;
import org.payledger.storage.lsm.run.RunInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which of some runs may hold a key, for one range of {@linkplain Shape#printOf prints}. An <b>entry</b> is a print
 * above a <b>tag</b>, which is a run's place in the footer. Runs are known by their names, so the file is right in any store,
 * for whichever of them that has. If it fails a check, it is <b>condemned</b>: it rules out no run from then on. Thread-safe.
 *
 * <pre>{@link SummaryPage}s of entries | each page's first print | the footer | its length | its checksum</pre>
 */
public final class SummaryFile extends Counted {
    public static final String SUFFIX = ".keys";
    static final int VERSION = 1;
    public static final int MAX_RUNS = (1 << Answers.TAG_BITS) - 1;
    static final int TAIL_BYTES = 2 * Integer.BYTES;
    static final Codec<Footer> FOOTER = Codec.of(Footer.class);

    private static final Logger LOG = LoggerFactory.getLogger(SummaryFile.class);
    private static final int MAX_FOOTER_BYTES = 1 << 24;
    private static final int PAGES_PER_READ = 64;

    /** @param sum of its entries' prints */
    record Member(String run, long sum) {}

    /**
     * @param to the first print after its range
     * @param firstPrintSums the {@link PageSums} of the pages' first prints
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Footer(int version, String tree, long from, long to, int pages, List<Member> members,
            byte[] firstPrintSums) {}

    public final RunFile file;
    public final Footer footer;
    public final long fileBytes;
    final int tagBits;
    public final Region firstPrints;
    private final String name;
    private final Map<String, Integer> tags = new HashMap<>();
    private final Answers answers;
    private final long number;
    private final Consumer<SummaryFile> whenUnused;
    private volatile boolean condemned;
    private volatile boolean replaced;

    public SummaryFile(Path path, IndexMemory memory, Consumer<SummaryFile> whenUnused) throws IOException {
        this.whenUnused = whenUnused;
        name = path.getFileName().toString();
        fileBytes = Files.size(path);
        footer = readFooter(new RunFile(path, false, () -> {}));
        file = new RunFile(path, true, () -> {});
        tagBits = tagBitsFor(footer.members.size());
        footer.members.forEach(member -> tags.put(member.run, tags.size()));
        PageSums sums = sumsOfFirstPrints(footer.pages);
        sums.read(ByteBuffer.wrap(footer.firstPrintSums));
        firstPrints = new Region(file, (long) footer.pages * SummaryPage.BYTES, sums, memory.pages);
        answers = memory.answers;
        number = answers.numberFile();
    }

    static int tagBitsFor(int runs) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(runs - 1);
    }

    static PageSums sumsOfFirstPrints(int pages) {
        return new PageSums((long) pages * Long.BYTES, pages);
    }

    static int checksumOfFooter(String file, byte[] footer) {
        return RunInfo.blockChecksum(file, -1, footer, 0, footer.length);
    }

    private Footer readFooter(RunFile from) {
        if (fileBytes < TAIL_BYTES) throw from.damaged("the file is cut short");
        ByteBuffer tail = ByteBuffer.allocate(TAIL_BYTES);
        from.read(fileBytes - TAIL_BYTES, tail);
        int length = tail.getInt(0);
        if (length < 0 || length > Math.min(MAX_FOOTER_BYTES, fileBytes - TAIL_BYTES))
            throw from.damaged("it has no footer");
        byte[] bytes = new byte[length];
        from.read(fileBytes - TAIL_BYTES - length, ByteBuffer.wrap(bytes));
        if (tail.getInt(Integer.BYTES) != checksumOfFooter(name, bytes))
            throw from.damaged("its footer fails its checksum");
        try {
            Footer read = FOOTER.decode(bytes);
            if (read.version != VERSION) throw from.damaged("it has version " + read.version);
            return read;
        } catch (MalformedException e) {
            throw from.damaged("its footer is malformed: " + e.getMessage());
        }
    }

    /** Negative if the file says nothing of the run. */
    int tagOf(Run run) {
        return tags.getOrDefault(run.info.file(), -1);
    }

    /** The {@linkplain Answers answer} for a print, if that needs no disk. */
    public long recall(long print) {
        if (condemned) return Answers.ANY_RUN;
        return footer.pages == 0 ? Answers.NO_RUN : answers.recall(number, print);
    }

    /** The answer for a print, which may take one read. */
    public long ask(long print) {
        long answer = recall(print);
        if (answer != Answers.UNKNOWN) return answer;
        byte[] bytes = new byte[SummaryPage.BYTES];
        if (!attempt(() -> read(file, firstPrints.floor(print), 1, bytes))) return Answers.ANY_RUN;
        SummaryPage page = new SummaryPage().open(bytes, 0);
        page.approach(print << tagBits);
        answer = Answers.NO_RUN;
        for (long entry = page.next(); entry != SummaryPage.END && entry >>> tagBits <= print; entry = page.next()) {
            if (entry >>> tagBits == print) answer = Answers.with(answer, tagIn(entry));
        }
        answers.keep(number, print, answer);
        return answer;
    }

    /** Has the disk begin on the pages of some prints. */
    public void expect(List<Long> prints) {
        attempt(() -> ReadHints.expect(file.path, prints.stream().map(firstPrints::floor).toList()));
    }

    /** Loads the pages' first prints, if they are to be held. */
    public void load(Readers readers) {
        attempt(() -> firstPrints.load(readers));
    }

    int tagIn(long entry) {
        return (int) entry & ((1 << tagBits) - 1);
    }

    /** Reads and checks some pages, from one on, and returns how many. It gives 0 once the file is condemned. */
    public int readSome(RunFile through, int first, byte[] into) {
        int count = Math.min(into.length / SummaryPage.BYTES, footer.pages - first);
        return !condemned && attempt(() -> read(through, first, count, into)) ? count : 0;
    }

    public byte[] newBuffer() {
        return new byte[Math.min(PAGES_PER_READ, footer.pages) * SummaryPage.BYTES];
    }

    private void read(RunFile through, int first, int count, byte[] into) {
        through.read((long) first * SummaryPage.BYTES, ByteBuffer.wrap(into, 0, count * SummaryPage.BYTES));
        for (int i = 0; i < count; i++) {
            if (!SummaryPage.isSound(into, i * SummaryPage.BYTES, name, first + i))
                throw file.damaged("page " + (first + i) + " fails its checksum");
        }
    }

    /** Returns false, and condemns the file, if some reads of it fail. */
    boolean attempt(Runnable reads) {
        try {
            reads.run();
            return true;
        } catch (DamagedStore | UncheckedIOException e) {
            // An interrupt fails any read.
            if (Thread.currentThread().isInterrupted()) throw e;
            condemn(e);
            return false;
        }
    }

    public void condemn(RuntimeException reason) {
        if (!condemned && !replaced && !unused())
            LOG.warn("A summary of keys will be made again from its runs: {}", reason.getMessage());
        condemned = true;
    }

    public boolean isCondemned() {
        return condemned;
    }

    /** Has the file deleted once nobody uses it. */
    public void markReplaced() {
        replaced = true;
    }

    public boolean isReplaced() {
        return replaced;
    }

    @Override
    protected void dispose() {
        whenUnused.accept(this);
    }
}
