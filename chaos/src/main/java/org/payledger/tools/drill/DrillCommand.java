package org.payledger.tools.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Housekeeping;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.processor.Mischief;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code payledger processor drill}. */
@Command(name = "drill", sortOptions = false, description = {
        "Check a new local cluster against the simulated processor.",
        "Midway it kills and restarts the node that heals. Then it compares every payment and balance with the "
                + "processor's records, and reconciles a report with planted differences. It exits with 1 if "
                + "anything is wrong, and then keeps the cluster's files."})
public final class DrillCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Option(names = "--payments", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}")
    private int payments = 1_000_000;

    @Option(names = "--rate", paramLabel = "N", description = "The most payments a second. Default: ${DEFAULT-VALUE}")
    private int rate = 25_000;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}")
    private int nodes = 3;

    @Option(names = "--shards", paramLabel = "N", description = "Default: to suit the machine")
    private @Nullable Integer shards;

    @Option(names = "--port", paramLabel = "P", description = "The first of 2N+1 ports. Default: free ones")
    private int port;

    @Option(names = "--down", paramLabel = "SECONDS", description = "How long the node stays dead. Default: ${DEFAULT-VALUE}")
    private int downSeconds = 5;

    @Option(names = "--keep", paramLabel = "D", description = "Put the cluster in this new directory, and keep it.")
    private @Nullable Path keep;

    @Mixin
    private Mischief mischief;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        mischief.validate();
        if (payments < 1 || rate < 1 || downSeconds < 0) {
            throw new CommandFailure("--payments and --rate must be positive, and --down not negative",
                    CommandLine.ExitCode.USAGE);
        }
        if (keep != null && Files.exists(keep)) throw new CommandFailure(keep + " exists already");
        Path dir = keep == null ? Files.createTempDirectory("payledger-drill") : keep;
        var out = command.commandLine().getOut();
        try (var cluster = LocalCluster.create(dir, nodes, shards, port)) {
            out.println("Cluster in " + dir);
            long faults = new Drill(cluster, new Script(mischief.fates().seed(), payments), out,
                    command.commandLine().getErr()).run(port == 0 ? 0 : port + 2 * nodes, mischief, rate, downSeconds);
            out.println(faults == 0 ? "PASSED" : "FAILED: " + faults + " wrong");
            if (faults == 0 && keep == null)
                Housekeeping.attempt("delete the cluster", command.commandLine().getErr()::println, cluster::destroy);
            return faults == 0 ? 0 : 1;
        }
    }
}
