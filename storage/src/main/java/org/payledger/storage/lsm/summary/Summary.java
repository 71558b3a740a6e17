package org.payledger.storage.lsm.summary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.Shape;

/**
 * The {@link SummaryFile}s that answer for a tree's runs, each for a <b>slice</b> of the prints. A run is <b>sealed</b> once
 * every slice names it. No manifest lists these files: whatever they do not say is found from the runs themselves. Immutable.
 */
public final class Summary {
    /** The prints from one up to, but not including, another. */
    public static final class Slice {
        public final long from;
        public final long to;
        public final @Nullable SummaryFile file;
        /** Each run's tag in the file, or -1. */
        public final int[] tags;

        private Slice(long from, long to, @Nullable SummaryFile file, List<Run> runs) {
            this.from = from;
            this.to = to;
            tags = runs.stream().mapToInt(run -> file == null ? -1 : file.tagOf(run)).toArray();
            this.file = Arrays.stream(tags).anyMatch(tag -> tag >= 0) ? file : null;
        }

        /** Whether it can say which keys a run holds. */
        public boolean answersFor(int run) {
            return file != null && !file.isCondemned() && tags[run] >= 0;
        }
    }

    /** In order, with no gaps. */
    public final List<Slice> slices;
    public final List<SummaryFile> files;
    private final List<Run> runs;
    private final long[] starts;

    private Summary(List<Slice> pieces, List<Run> runs) {
        this.runs = runs;
        List<Slice> joined = new ArrayList<>();
        for (Slice piece : pieces) {
            boolean continues = !joined.isEmpty() && Objects.equals(joined.getLast().file, piece.file);
            joined.add(continues ? new Slice(joined.removeLast().from, piece.to, piece.file, runs) : piece);
        }
        slices = List.copyOf(joined);
        files = slices.stream().map(slice -> slice.file).filter(Objects::nonNull).distinct().toList();
        starts = slices.stream().mapToLong(slice -> slice.from).toArray();
    }

    /** Where files overlap, as after a crash or a copy, it takes the one that says the most about these runs. */
    public static Summary of(List<SummaryFile> files, List<Run> runs) {
        Summary summary = new Summary(List.of(new Slice(0, Shape.PRINTS, null, runs)), runs);
        Comparator<SummaryFile> worth = Comparator.comparingLong(
                file -> runs.stream().filter(run -> file.tagOf(run) >= 0).mapToLong(run -> run.info.rows()).sum());
        for (SummaryFile file : files.stream().sorted(worth).toList())
            summary = summary.with(file);
        return summary;
    }

    /** The same files, as far as they say anything about other runs. */
    public Summary over(List<Run> others) {
        List<Run> copy = List.copyOf(others);
        return new Summary(slices.stream().map(slice -> new Slice(slice.from, slice.to, slice.file, copy)).toList(),
                copy);
    }

    /** The same, with a file in place of all others in its range. */
    public Summary with(SummaryFile file) {
        long from = file.footer.from();
        long to = file.footer.to();
        List<Slice> pieces = new ArrayList<>(List.of(new Slice(from, to, file, runs)));
        for (Slice slice : slices) {
            if (slice.to <= from || slice.from >= to) {
                pieces.add(slice);
                continue;
            }
            if (slice.from < from) pieces.add(new Slice(slice.from, from, slice.file, runs));
            if (slice.to > to) pieces.add(new Slice(to, slice.to, slice.file, runs));
        }
        pieces.sort(Comparator.comparingLong(slice -> slice.from));
        return new Summary(pieces, runs);
    }

    public boolean isEmpty() {
        return files.isEmpty();
    }

    public Slice sliceOf(long print) {
        int found = Arrays.binarySearch(starts, print);
        return slices.get(found >= 0 ? found : -found - 2);
    }

    public boolean isSealed(int run) {
        return slices.stream().allMatch(slice -> slice.tags[run] >= 0);
    }

    /** Whether a run is sealed, or on its way to that. */
    public boolean names(int run) {
        return slices.stream().anyMatch(slice -> slice.tags[run] >= 0);
    }
}
