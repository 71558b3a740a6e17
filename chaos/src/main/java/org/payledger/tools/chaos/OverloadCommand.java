package org.payledger.tools.chaos;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.payledger.tools.chaos.load.Flood;
import org.payledger.tools.chaos.load.Population;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.load.LoadSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code chaos overload} command. */
@Command(name = "overload", description = {
        "Offer a disposable cluster payments at one rate after another, with no retries.",
        "Prints each second's answers. Exits with 1 if one is neither a payment nor retryable."})
final class OverloadCommand implements Callable<Integer> {
    private static final Population PEOPLE = new Population(100_000, 4000);
    private static final int MAX_RATE = 10_000_000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Parameters(arity = "1..*", paramLabel = "RATE", description = "Payments a second.")
    private List<Integer> rates;

    @Option(names = "--seconds", description = "How long each rate lasts. Default: 10")
    private int seconds = 10;

    @Option(names = "--connections", description = "The most to each node. Default: 2048")
    private int connections = 2048;

    @Option(names = "--pipeline", description = "The most requests in flight on one connection. Default: 16")
    private int pipeline = 16;

    @Option(names = "--client", description = "Make one call of the Java client for each, which does retry.")
    private boolean client;

    @Override
    public Integer call() throws InterruptedException {
        if (!cluster.given()) throw new CommandFailure("name a disposable cluster with --dir or --cluster");
        if (rates.stream().anyMatch(rate -> rate < 0 || rate > MAX_RATE))
            throw new CommandFailure("a rate is from 0 to " + MAX_RATE);
        if (connections < 1 || pipeline < 1) throw new CommandFailure("--connections and --pipeline must be positive");
        int threads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 3);
        LoadSettings settings = LoadSettings.of(cluster.urls(), cluster.apiKey()).trusting(cluster.ca().orElse(null))
                .withConnections(Math.ceilDiv(connections, threads), pipeline).withTimeout(Duration.ofSeconds(3));
        PrintWriter out = spec.commandLine().getOut();
        long wrong = 0;
        try (var flood = new Flood(settings, client ? cluster.client() : null, PEOPLE, threads)) {
            if (!flood.openAccounts(PEOPLE, Duration.ofSeconds(30)))
                throw new CommandFailure("could not open the accounts");
            out.println(" offered  applied  p99 ms  refused  p99 ms  longest  unanswered  wrong");
            for (int second = 0; second < seconds * rates.size(); second++) {
                int rate = rates.get(second / seconds);
                flood.setRate(rate);
                Thread.sleep(1000);
                Flood.Tally tally = flood.tally();
                wrong += tally.wrong();
                out.printf(Locale.ROOT, "%8d %8d %7d %8d %7d %8d %11d %6d%n", rate, tally.applied().getTotalCount(),
                        tally.applied().getValueAtPercentile(99) / 1000, tally.refused().getTotalCount(),
                        tally.refused().getValueAtPercentile(99) / 1000,
                        Math.max(tally.applied().getMaxValue(), tally.refused().getMaxValue()) / 1000,
                        tally.unanswered(), tally.wrong());
            }
        }
        return wrong == 0 ? 0 : 1;
    }
}
