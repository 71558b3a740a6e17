package org.payledger.tools.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.processor.Mischief;
import org.payledger.tools.processor.Processor;

/** Runs the TypeScript client's {@code marketplace.ts} while a node is killed. {@code -Dmarketplace.sales} sets its size. */
@Isolated
@Timeout(1800)
class MarketplaceTest {
    private static final int SALES = Integer.getInteger("marketplace.sales", 6000);
    private static final int VICTIM = 1;

    @Test
    void aMarketplacesMonthEndsWithTheProcessorsTotalAndNoUnconfirmedPayout(@TempDir Path dir)
            throws IOException, InterruptedException {
        Path source = Language.copySource("typescript", dir);
        Shell.installPackages(source);
        Shell.run(source, source + "/node_modules/.bin/tsc");
        try (var nodes = LocalCluster.create(dir.resolve("cluster"), 3, 3, 0);
                var processor = new Processor(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        Mischief.of("--batch", "100", "--outage", "2", "--outage-every", "10"),
                        LoadSettings.of(nodes.urls(), null), nodes.webhookSecret())) {
            for (int node : nodes.nodes()) {
                nodes.directory(node).editConfig(json -> json.putObject("healing")
                        .put("url", processor.url().toString()).put("quick_seconds", 3).put("thorough_seconds", 15)
                        .put("backfill_seconds", 30));
            }
            nodes.startAll();
            List<String> output = playTheMonth(nodes, new ProcessBuilder("node", source + "/dist/test/marketplace.js",
                    nodes.root() + "/cluster.json", processor.url().toString(), String.valueOf(SALES)));
            assertThat(String.join("\n", output)).contains("The books are right", "account_blocked", "payouts:");
            output.stream().filter(line -> !line.startsWith("day ")).forEach(System.out::println);
            var cluster = new TestCluster(nodes);
            cluster.run("cluster", "wait");
            cluster.run("verify");
        }
    }

    private static List<String> playTheMonth(LocalCluster nodes, ProcessBuilder program) throws IOException {
        Process month = program.redirectErrorStream(true).start();
        List<String> output = new ArrayList<>();
        try (var lines = month.inputReader()) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                output.add(line);
                if (line.equals("day 10")) nodes.kill(VICTIM);
                if (line.equals("day 20")) nodes.start(VICTIM);
            }
        } finally {
            month.destroyForcibly();
        }
        return output;
    }
}
