package org.payledger.tools.lookup;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Times;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that shows a part of a list: a range of time, and so many rows. */
abstract class ListCommand implements Runnable {
    @Option(names = "--from", paramLabel = "TIME", converter = Times.class, description = "Start after this time. "
            + Times.HELP)
    @Nullable
    Instant from;

    @Option(names = "--to", paramLabel = "TIME", converter = Times.class, description = "End at this time, including it. Default: now")
    @Nullable
    Instant to;

    @Option(names = "--limit", paramLabel = "N", description = "Show at most this many rows. Default: 1000")
    private int limit = 1_000;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Output output;

    /** The first rows of a list. Says so on standard error if there are more. */
    <T> List<T> take(Iterable<T> list) {
        var rows = new ArrayList<T>();
        for (T row : list) {
            if (rows.size() >= limit) {
                output.err().println("Only the first " + rows.size() + " rows are shown. Use --from or --limit.");
                break;
            }
            rows.add(row);
        }
        return rows;
    }
}
