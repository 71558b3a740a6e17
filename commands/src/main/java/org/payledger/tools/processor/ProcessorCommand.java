package org.payledger.tools.processor;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.load.LoadSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code payledger processor}. */
@Command(name = "processor", sortOptions = false, description = {
        "Run a simulated card processor.",
        "It takes charges at POST /v1/charges and notifies the cluster of their fate, unreliably. It serves "
                + "/v1/events, /v1/settlement.csv and /v1/status, without credentials. It forgets everything when it "
                + "stops. Never aim it at a ledger that holds real money."})
public final class ProcessorCommand implements Callable<Integer> {
    private static final Duration REPORT_EVERY = Duration.ofSeconds(5);

    @Spec
    private CommandSpec command;

    @Option(names = "--host", description = "The address to listen on. Default: loopback")
    private InetAddress host = InetAddress.getLoopbackAddress();

    @Option(names = "--port", description = "Default: ${DEFAULT-VALUE}")
    private int port = 7390;

    @Mixin
    private Mischief mischief;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (port < 0 || port > 65_535) throw new CommandFailure("--port is from 0 to 65535");
        PrintWriter out = command.commandLine().getOut();
        var processor = new Processor(new InetSocketAddress(host, port), mischief,
                LoadSettings.of(cluster.urls(), null).trusting(cluster.ca().orElse(null)), cluster.webhookSecret());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> out.println(processor.status())));
        out.println("ready " + processor.url());
        for (Processor.Status shown = processor.status();;) {
            Thread.sleep(REPORT_EVERY);
            Processor.Status status = processor.status();
            if (!status.equals(shown)) out.println(status);
            shown = status;
        }
    }
}
