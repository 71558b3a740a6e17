package org.payledger.tools.lookup;

import java.time.Instant;
import java.util.ArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.client.model.ListOrder;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Times;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that shows a part of a list: a range of time, and so many rows. */
abstract class ListCommand implements Runnable {
    @Option(names = "--from", paramLabel = "TIME", converter = Times.UpTo.class, description = "Start after this time. "
            + Times.UpTo.HELP)
    @Nullable
    Instant from;

    @Option(names = "--to", paramLabel = "TIME", converter = Times.UpTo.class, description = "End at this time, including it. Default: now")
    @Nullable
    Instant to;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many rows, and any more with the same time as the last. Default: all")
    private @Nullable Integer limit;

    @Option(names = "--newest-first", description = "Start with the latest row. Default: oldest first")
    boolean newestFirst;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Output output;

    /**
     * The rows to show, which are read as they are shown if there is no limit.
     *
     * @param cut the time at which the range is divided, if the limit left some out
     */
    record Rows<T>(Iterable<T> rows, @Nullable Instant cut) {}

    ListOrder order() {
        return newestFirst ? ListOrder.NEWEST_FIRST : ListOrder.OLDEST_FIRST;
    }

    /** Batched rows share a time, and {@code --from} cannot start among them. So the limit never falls among them. */
    <T> Rows<T> take(Iterable<T> list, Function<T, Instant> time) {
        if (limit == null) return new Rows<>(list, null);
        if (limit < 1) throw new CommandFailure("--limit must be at least 1", CommandLine.ExitCode.USAGE);
        var rows = new ArrayList<T>();
        for (T row : list) {
            if (rows.size() >= limit && !time.apply(row).equals(time.apply(rows.getLast()))) {
                // A range includes its end and not its start, so the cut is the time of the older row.
                Instant cut = time.apply(newestFirst ? row : rows.getLast());
                output.err().println(
                        "There is more after these " + rows.size() + " rows. Go on with "
                                + (newestFirst ? "--to " : "--from ") + Json.time(cut));
                return new Rows<>(rows, cut);
            }
            rows.add(row);
        }
        return new Rows<>(rows, null);
    }
}
