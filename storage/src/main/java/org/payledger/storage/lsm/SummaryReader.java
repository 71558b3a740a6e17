package org.payledger.storage.lsm;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.payledger.ledger.store.Keys;
import org.payledger.storage.lsm.run.Answers;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.Shape;
import org.payledger.storage.lsm.summary.Summary;
import org.payledger.storage.lsm.summary.SummaryFile;

/** Asks the {@link Summary} of some layers about one key after another, for one thread. */
final class SummaryReader {
    private final Shape shape;
    private final Summary summary;
    private final Run[] runs;
    private Summary.Slice slice;
    private long print = -1;
    private long answer;

    SummaryReader(Shape shape, Layers layers) {
        this.shape = shape;
        summary = layers.summary;
        runs = layers.runs;
        slice = summary.slices.getFirst();
    }

    /** Turns to a key. The uses of one key in all periods have one print, so they share an answer. */
    void aim(byte[] key, int offset, int length) {
        long next = shape.printOf(key, offset, length);
        if (next == print) return;
        print = next;
        slice = summary.sliceOf(print);
        answer = Answers.UNKNOWN;
    }

    /** Whether a run may hold the key. It asks a filter in memory, or else the summary, or else a filter on disk. */
    boolean mayHold(int run, long prefix, long hash) {
        if (!runs[run].spans(prefix)) return false;
        if (slice.file != null && isLeftToSummary(run)) {
            if (answer == Answers.UNKNOWN) answer = slice.file.ask(print);
            if (answer != Answers.ANY_RUN) return Answers.names(answer, slice.tags[run]);
        }
        return runs[run].filter.mayHold(prefix, hash);
    }

    /** Whether a run is known to lack the key, without its filter and without the disk. */
    boolean rulesOut(int run, long prefix) {
        if (!runs[run].spans(prefix)) return true;
        if (slice.file == null || slice.tags[run] < 0) return false;
        if (answer == Answers.UNKNOWN) answer = slice.file.recall(print);
        return answer != Answers.UNKNOWN && answer != Answers.ANY_RUN && !Answers.names(answer, slice.tags[run]);
    }

    /** Has the disk begin on all the pages that some keys will need. */
    void expect(Keys keys) {
        Map<SummaryFile, List<Long>> wanted = new LinkedHashMap<>();
        for (int i = 0; i < keys.count(); i++) {
            long before = print;
            aim(keys.bytes(), keys.offset(i), keys.length(i));
            SummaryFile file = slice.file;
            if (file != null && (i == 0 || print != before) && isNeeded() && file.recall(print) == Answers.UNKNOWN)
                wanted.computeIfAbsent(file, _ -> new ArrayList<>()).add(print);
        }
        if (wanted.values().stream().mapToInt(List::size).sum() > 1) wanted.forEach(SummaryFile::expect);
    }

    private boolean isNeeded() {
        for (int run = runs.length - 1; run >= 0; run--) {
            if (isLeftToSummary(run)) return true;
        }
        return false;
    }

    private boolean isLeftToSummary(int run) {
        return slice.tags[run] >= 0 && !runs[run].hasFilterInMemory();
    }
}
