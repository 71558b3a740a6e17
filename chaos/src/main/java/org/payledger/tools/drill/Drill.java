package org.payledger.tools.drill;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.ExceptionCase;
import org.payledger.tools.cli.Progress;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.processor.Mischief;
import org.payledger.tools.processor.Processor;
import org.payledger.tools.processor.ProcessorClient;

/** One run of the drill on a cluster that has not been started. */
final class Drill {
    private static final int WATCHERS = 48;
    private static final int PLANTED = 400;
    /** Far shorter than the defaults, so that both passes run beside the payments. */
    private static final int QUICK_SECONDS = 3;
    private static final int THOROUGH_SECONDS = 15;
    private static final Duration HEALING = Duration.ofMinutes(1);

    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final LocalCluster cluster;
    private final Script script;
    private final PrintWriter out;
    private final PrintWriter err;
    private final Faults faults;
    private final LedgerClient ledger;
    private final Traffic traffic;
    private final long startNanos = System.nanoTime();

    Drill(LocalCluster cluster, Script script, PrintWriter out, PrintWriter err) {
        this.cluster = cluster;
        this.script = script;
        this.out = out;
        this.err = err;
        faults = new Faults(out);
        ledger = LedgerClient.builder(cluster.urls(), cluster.apiKey()).timeout(LookUps.PATIENCE).build();
        traffic = new Traffic(script, ledger, faults);
    }

    /** Returns how many things were wrong. */
    long run(int processorPort, Mischief mischief, int rate, int downSeconds)
            throws IOException, InterruptedException, ExecutionException {
        EventLoopGroup loops = LoadClient.newLoops(1);
        var settings = LoadSettings.of(cluster.urls(), cluster.apiKey());
        try (var processor = new Processor(new InetSocketAddress(InetAddress.getLoopbackAddress(), processorPort),
                mischief, LoadSettings.of(cluster.urls(), null), cluster.webhookSecret());
                var client = new ProcessorClient(processor.url());
                var reads = new LoadClient(loops.next(), settings.withConnections(64, 16))) {
            for (int node = 0; node < cluster.urls().size(); node++) {
                cluster.directory(node).editConfig(json -> json.putObject("healing")
                        .put("url", processor.url().toString()).put("quick_seconds", QUICK_SECONDS)
                        .put("thorough_seconds", THOROUGH_SECONDS).put("backfill_seconds", 2 * THOROUGH_SECONDS));
            }
            cluster.startAll();
            traffic.openAccounts();
            var lookUps = new LookUps(reads, traffic, faults);
            play(processor, client, lookUps, rate, downSeconds);
            say("The processor is done: %s", processor.status());
            check(client, lookUps);
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
        return faults.count();
    }

    private void play(Processor processor, ProcessorClient client, LookUps lookUps, int rate, int downSeconds)
            throws InterruptedException, ExecutionException {
        BooleanSupplier paying = () -> traffic.answered() < script.payments();
        var tasks = new ArrayList<Task>();
        tasks.add(() -> {
            try (var progress = new Progress(err, "payments")) {
                traffic.pay(rate, progress);
            }
            say("Every payment is answered, and the processor has %,d things left to do", processor.status().pending());
        });
        tasks.add(() -> {
            traffic.charge(client);
            while (processor.status().pending() > 0) {
                Thread.sleep(100);
            }
        });
        tasks.add(() -> traffic.payOut(paying));
        tasks.add(() -> killTheHealer(downSeconds));
        for (int i = 0; i < WATCHERS; i++) {
            long seed = script.seed() + i;
            tasks.add(() -> lookUps.watch(seed, paying));
        }
        var threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            var ended = new ExecutorCompletionService<Task>(threads);
            tasks.forEach(task -> ended.submit(() -> {
                task.run();
                return task;
            }));
            for (int i = 0; i < tasks.size(); i++) {
                ended.take().get();
            }
        } finally {
            threads.shutdownNow();
        }
    }

    private void killTheHealer(int downSeconds) throws IOException, InterruptedException {
        while (traffic.answered() < script.payments() / 2) {
            Thread.sleep(5);
        }
        int node = ledger.get("/v1/status").path("shards").path(0).path("leader").asInt(0);
        cluster.kill(node);
        say("Killed node %d after %,d payments", node, traffic.answered());
        Thread.sleep(Duration.ofSeconds(downSeconds));
        cluster.start(node);
        cluster.awaitReady();
        say("Node %d is back after %,d payments", node, traffic.answered());
    }

    private void check(ProcessorClient processor, LookUps lookUps) throws IOException, InterruptedException {
        var books = new Books(script, traffic, processor, faults);
        books.comparePayments(lookUps, HEALING);
        long made = books.made().count();
        say("Compared %,d payments; %,d more were refused for lack of funds", made, script.payments() - made);
        say("%s", lookUps.summary());
        say("Compared %s", books.compareBalances(ledger));
        Map<String, Long> exceptions = ledger.openExceptions().stream()
                .collect(Collectors.groupingBy(ExceptionCase::kind, TreeMap::new, Collectors.counting()));
        say("Exceptions: %s", exceptions);
        say("Reconciled %s", new PlantedReport(processor.settlement(), cluster.root().resolve("settlement.csv"),
                Math.max(50, script.payments() / PLANTED)).reconcile(cluster, books.excesses(), faults));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void say(String format, Object... values) {
        out.printf(Locale.ROOT, "%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9,
                String.format(Locale.ROOT, format, values));
    }
}
