package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Examination;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.StateMachine;
import org.payledger.runtime.Loop;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.CheckedFiles;
import org.payledger.storage.files.Disk;

/** A state machine that lists its entries. Its checkpoints are files of a fixed number of lines, so most recur. */
final class Diary implements StateMachine<Diary.Receipt> {
    /** Whoever waits for an entry. */
    interface Receipt {
        void applied(Diary diary);

        void abandoned();
    }

    static final int LINES_PER_FILE = 10;

    /** Is thrown by the next entry, once. */
    @Nullable
    RuntimeException failure;
    /** Whether it finds damage in the next checkpoints that it restores, until it has started afresh. */
    boolean findsRot;
    /** It meets damage whenever it has added the line with this number, until it has started afresh. */
    int rottenLine;
    /** Whether its entries leave nothing by which two histories could be told apart. */
    boolean hidesEnding;
    boolean hasRottenEnding;
    /** While it is set, no entry is ready. */
    boolean stalled;
    /** While it is set, checkpoints wait for it before they write. */
    @Nullable
    CompletableFuture<Void> gate;
    /** What a checkpoint waits for after it has written. */
    Supplier<CompletableFuture<?>> afterWriting = () -> CompletableFuture.completedFuture(null);
    Runnable wake = () -> {};
    int restores;
    /** Spaces that follow each line in a checkpoint's files. */
    String padding = "";
    final List<String> verified = new ArrayList<>();
    long readingNanos;
    /** The indexes of the entries that it has been told to expect. */
    final List<Long> expected = new ArrayList<>();
    long logCacheBytes = Long.MAX_VALUE;
    long logWantedAfter = Long.MAX_VALUE;

    /** Checks a force request, given the ids that came with it. */
    @Nullable
    Function<List<Long>, Examination> examiner;

    private final Loop loop;
    private final Consumer<Diary> onEntry;
    private final Consumer<ReplicaStatus> onChange;
    private final List<String> lines = new ArrayList<>();
    /** The hash of each prefix, the empty one first. */
    private final List<Long> hashes = new ArrayList<>(List.of(0L));

    Diary(Loop loop, Consumer<Diary> onEntry, Consumer<ReplicaStatus> onChange) {
        this.loop = loop;
        this.onEntry = onEntry;
        this.onChange = onChange;
    }

    List<String> lines() {
        return lines;
    }

    long hash(int count) {
        return hashes.get(count);
    }

    @Override
    public long restore(@Nullable Path checkpoint) throws IOException {
        if (checkpoint == null) rottenLine = 0;
        restores++;
        lines.clear();
        hashes.subList(1, hashes.size()).clear();
        findsRot &= checkpoint != null;
        if (checkpoint == null) return 0;
        if (findsRot) throw new DamagedStore(checkpoint, "planted");
        long index = 0;
        for (Path file : Disk.list(checkpoint)) {
            if (file.endsWith(CheckedFiles.NAME)) continue;
            List<String> found = read(file);
            if (file.endsWith("index")) index = Long.parseLong(found.getFirst());
            else
                found.forEach(line -> add(line.strip()));
        }
        return index;
    }

    @Override
    public void verify(Path checkpoint, String file) throws IOException {
        verified.add(file);
        read(checkpoint.resolve(file));
    }

    @Override
    public Ending ending() {
        if (lines.isEmpty() || hidesEnding) return _ -> true;
        if (hasRottenEnding) return checkpoint -> {
            throw new DamagedStore(checkpoint, "planted");
        };
        int last = lines.size() - 1;
        String line = lines.getLast();
        return checkpoint -> {
            Path file = checkpoint.resolve(nameOfFile(last - last % LINES_PER_FILE));
            return Files.exists(file)
                    && read(file).stream().map(String::strip).toList().indexOf(line) == last % LINES_PER_FILE;
        };
    }

    @Override
    public void expect(long index, ByteBuffer entry) {
        expected.add(index);
    }

    @Override
    public long readingNanos() {
        return readingNanos;
    }

    @Override
    public boolean isReadyFor(long index, ByteBuffer entry, Runnable whenReady) {
        wake = whenReady;
        return !stalled;
    }

    @Override
    public void apply(long index, ByteBuffer entry, @Nullable Receipt receipt) {
        add(StandardCharsets.UTF_8.decode(entry).toString().strip());
        RuntimeException planted = lines.size() == rottenLine ? new DamagedStore(Path.of("lines"), "planted") : failure;
        if (planted != null) {
            failure = null;
            if (receipt != null) receipt.abandoned();
            throw planted;
        }
        onEntry.accept(this);
        if (receipt != null) receipt.applied(this);
    }

    @Override
    public CompletableFuture<?> checkpoint(long index, Path directory) {
        List<String> captured = List.copyOf(lines);
        CompletableFuture<Void> start = gate == null ? CompletableFuture.completedFuture(null) : gate;
        return start.thenCompose(_ -> loop.offload(Loop.Workers.BACKGROUND, () -> {
            Files.createDirectories(directory);
            for (int from = 0; from < captured.size(); from += LINES_PER_FILE) {
                write(directory.resolve(nameOfFile(from)),
                        captured.subList(from, Math.min(captured.size(), from + LINES_PER_FILE)).stream()
                                .map(line -> line + padding).toList());
            }
            write(directory.resolve("index"), List.of(Long.toString(index)));
            return true;
        })).thenCompose(_ -> afterWriting.get());
    }

    @Override
    public long logWantedAfter() {
        return logWantedAfter;
    }

    @Override
    public long logCacheBytes() {
        return logCacheBytes;
    }

    @Override
    public Examination examine(List<Long> forceRequests, List<ByteBuffer> tail) {
        return examiner == null ? StateMachine.super.examine(forceRequests, tail) : examiner.apply(forceRequests);
    }

    @Override
    public void abandon(Receipt receipt) {
        receipt.abandoned();
    }

    @Override
    public void changed(ReplicaStatus status) {
        onChange.accept(status);
    }

    static void write(Path file, List<String> content) throws IOException {
        String text = String.join("\n", content);
        Files.writeString(file, text + "\n" + text.hashCode());
        Disk.sync(file);
    }

    private static String nameOfFile(int firstLine) {
        return "lines-" + (1_000_000 + firstLine);
    }

    private static List<String> read(Path file) throws IOException {
        String text = new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1);
        String content = text.substring(0, Math.max(0, text.lastIndexOf('\n')));
        if (!text.equals(content + "\n" + content.hashCode())) throw new DamagedStore(file, "it fails its checksum");
        return content.lines().toList();
    }

    private void add(String line) {
        lines.add(line);
        hashes.add(hashes.getLast() * 1_000_003 + line.hashCode());
    }
}
