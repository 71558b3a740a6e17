package org.payledger.tools.lookup;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.TrialBalance;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Times;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code payledger trial-balance}. */
@Command(name = "trial-balance", description = "Sum the debits and credits of each kind of account and currency.")
public final class TrialBalanceCommand implements Runnable {
    @Option(names = "--from", paramLabel = "TIME", converter = Times.UpTo.class, description = "Only what is later. "
            + Times.UpTo.HELP)
    private @Nullable Instant from;

    @Option(names = "--to", paramLabel = "TIME", converter = Times.UpTo.class, description = "Up to and including this past time. Default: now")
    private @Nullable Instant to;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public void run() {
        List<TrialBalance.Row> rows = cluster.client().trialBalance(from, to).data();
        output.table(List.of("kind", "opening", "debits", "credits", "closing", "pending"), rows.stream()
                .map(row -> Stream.concat(Stream.of(row.kind()),
                        Stream.of(row.opening(), row.debits(), row.credits(), row.closing(), row.pending())
                                .map(sum -> sum == null ? "" : Money.format(sum, row.currency())))
                        .toList())
                .toList(), rows);
    }
}
