package org.payledger.tools.keys;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Times;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code payledger admin-log}. */
@Command(name = "admin-log", description = "List who changed keys, accounts' statuses, exceptions and the cluster, oldest first."
        + " Needs an admin key.")
public final class AdminLogCommand implements Runnable {
    @Option(names = "--from", paramLabel = "TIME", converter = Times.UpTo.class, description = "Start after this time. "
            + Times.UpTo.HELP)
    private @Nullable Instant from;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public void run() {
        output.list(List.of("time", "actor", "action", "subject", "clock"), cluster.client().adminLog(from),
                entry -> List.of(entry.time(), Objects.requireNonNullElse(entry.actor(), ""), entry.action(),
                        entry.subject(), Objects.requireNonNullElse(entry.clock(), "")));
    }
}
