package org.payledger.tools.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code payledger processor stripe}. */
@Command(name = "stripe", description = {"Stand in for Stripe's API, for bench --stripe and chaos --against.",
        "It writes a stripe section for each node of a disposable cluster on this machine, and serves until it is "
                + "stopped. Start the nodes once it is ready."})
public final class StripeStandInCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Option(names = "--dir", description = "The cluster's directory. Default: ${DEFAULT-VALUE}")
    private Path dir = Path.of(".payledger");

    @Override
    public Integer call() throws IOException, InterruptedException {
        var directory = new ClusterDirectory(dir);
        for (int node : directory.nodes()) {
            var stripe = directory.node(node).readConfig().stripe();
            if (stripe != null && !stripe.apiKey().equals(StripeStandIn.API_KEY))
                throw new CommandFailure("node " + node + " has a stripe section of its own, which would be lost");
        }
        StripeStandIn.serve(dir);
        command.commandLine().getOut().println("ready");
        Thread.currentThread().join();
        return 0;
    }
}
