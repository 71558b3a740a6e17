package org.payledger.tools.everyday;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.payledger.tools.cluster.TestCluster;

/** Runs each example twice, as its comment says to. It must pay once. */
@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
record ExamplesTest(TestCluster cluster) {
    @Test
    void java() throws Exception {
        String[] command = {System.getProperty("java.home") + "/bin/java", "-XX:TieredStopAtLevel=1", "--source", "17",
                "-cp", System.getProperty("java.class.path"), "../examples/Pay.java"};
        assertThat(run(command)).contains("paid pay_", "balance 2425").doesNotContain("already");
        assertThat(run(command)).contains("already paid pay_", "balance 2425");
    }

    @Test
    void node() throws Exception {
        String[] command = {Programs.find("node").toString(), "../examples/pay.mjs"};
        assertThat(run(command)).contains("paid pay_", "balance 2425").doesNotContain("already");
        // This takes the balance to 2^53 + 1, which no double holds.
        cluster.run("transfer", "funding:USD", "node-shop", "9007199254738568", "USD");
        assertThat(run(command)).contains("already paid pay_", "balance 9007199254740993");
    }

    @Test
    void curl() throws Exception {
        Programs.find("curl");
        assertThat(run("bash", "../examples/pay.sh")).contains("\"balance\":2425")
                .isEqualTo(run("bash", "../examples/pay.sh"));
    }

    private String run(String... command) throws IOException, InterruptedException {
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().remove("PAYLEDGER_CA");
        // The first URL has a path that leads nowhere, so the example must keep it, and go on to the second.
        URI url = cluster.nodes().urls().getFirst();
        builder.environment().put("PAYLEDGER_URL", url + "/elsewhere," + url + "/");
        builder.environment().put("PAYLEDGER_API_KEY", cluster.nodes().apiKey());
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
