package org.payledger.tools.chaos;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.load.Crowd;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code chaos crowd} command. */
@Command(name = "crowd", description = "Fill a disposable cluster with greedy and stalled callers, over plain HTTP.")
final class CrowdCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--callers", description = "In all, shared evenly by the habits and the nodes. Default: 5000")
    private int callers = 5000;

    @Option(names = "--habits", split = ",", paramLabel = "HABIT", description = "Any of ${COMPLETION-CANDIDATES}. Default: all")
    private List<Crowd.Habit> habits = List.of(Crowd.Habit.values());

    @Option(names = "--seconds", description = "Default: 60")
    private int seconds = 60;

    @Override
    public Integer call() throws InterruptedException {
        if (!cluster.given()) throw new CommandFailure("name a disposable cluster with --dir or --cluster");
        if (callers < 1 || seconds < 1) throw new CommandFailure("--callers and --seconds must be positive");
        if (cluster.urls().stream().anyMatch(url -> !"http".equals(url.getScheme()) || url.getPort() < 0))
            throw new CommandFailure("each URL must be plain HTTP, with a port");
        try (var crowd = new Crowd(cluster.apiKey())) {
            habits.forEach(habit -> crowd.add(habit, Math.ceilDiv(callers, habits.size()), cluster.urls()));
            Thread.sleep(Duration.ofSeconds(seconds));
            spec.commandLine().getOut().println("made " + crowd.connected() + " connections");
        }
        return 0;
    }
}
