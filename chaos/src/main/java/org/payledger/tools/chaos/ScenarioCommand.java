package org.payledger.tools.chaos;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Findings;
import org.payledger.tools.chaos.scenario.Scenario;
import org.payledger.tools.chaos.scenario.Stage;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code chaos scenario} command. */
@Command(name = "scenario", showDefaultValues = true, description = {
        "Play scripted accidents, such as a restored machine or a stale force-quorum, each on a cluster of its own.",
        "Exits with 1 if a promise is broken."})
final class ScenarioCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--out", paramLabel = "D", description = "A new directory for the clusters and the evidence. Default: a temporary one")
    private @Nullable Path out;

    @Option(names = "--parallel", description = "Scenarios to play at once.")
    private int parallel = 1;

    @Parameters(paramLabel = "SCENARIO", description = "Any of ${COMPLETION-CANDIDATES}. Default: all")
    private @Nullable List<Scenario> scenarios;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (parallel < 1) throw new CommandFailure("--parallel must be positive");
        Path directory = ChaosCommand.newDirectory(out);
        List<Callable<Boolean>> plays = (scenarios != null ? scenarios : List.of(Scenario.values())).stream().distinct()
                .<Callable<Boolean>>map(scenario -> () -> play(scenario, directory.resolve(scenario.toString())))
                .toList();
        boolean passed = true;
        try (ExecutorService players = Executors.newFixedThreadPool(parallel)) {
            for (Future<Boolean> result : players.invokeAll(plays))
                passed &= result.get();
        }
        spec.commandLine().getOut().println((passed ? "Every promise held." : "FAILED.") + " See " + directory);
        return passed ? 0 : 1;
    }

    private boolean play(Scenario scenario, Path directory) throws IOException, InterruptedException, TimeoutException {
        long start = System.nanoTime();
        Findings findings = Stage.perform(scenario, directory);
        boolean passed = findings.broken().isEmpty();
        PrintWriter printer = spec.commandLine().getOut();
        printer.printf("%-26s %4d s  %s%n%s", scenario, Duration.ofNanos(System.nanoTime() - start).toSeconds(),
                passed ? "held" : "FAILED: " + findings.broken(), findings.evidence(1).indent(4));
        return passed;
    }
}
