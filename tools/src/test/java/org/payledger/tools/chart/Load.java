package org.payledger.tools.chart;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.payledger.client.LedgerClient;
import org.payledger.tools.cluster.ClusterDirectory;
import org.payledger.tools.cluster.Shoppers;

/** {@link Shoppers} in a JVM of their own, since only a new JVM can be given the pods' hosts file. */
final class Load implements AutoCloseable {
    private static final String DONE = "done";

    private final Path errors;
    private final Process process;

    Load(Path hosts, Path cluster) throws IOException {
        errors = cluster.resolveSibling("load.log");
        process = new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xmx300m",
                "-XX:TieredStopAtLevel=1", "-Djdk.net.hosts.file=" + hosts, "-Dsun.net.inetaddr.ttl=1", "-cp",
                System.getProperty("java.class.path"), Load.class.getName(), cluster.toString())
                .redirectError(errors.toFile()).start();
    }

    static void main(String[] arguments) throws IOException, InterruptedException {
        var directory = new ClusterDirectory(Path.of(arguments[0]));
        LedgerClient client = LedgerClient.builder(directory.access().urls().stream().map(URI::create).toList(),
                directory.access().apiKey()).trust(directory.root().resolve("ca.pem")).timeout(Duration.ofSeconds(30))
                .build();
        var shoppers = new Shoppers(client);
        var requests = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String request = requests.readLine(); request != null; request = requests.readLine()) {
            if (request.equals("progress")) {
                shoppers.awaitProgress();
            } else {
                shoppers.stop();
                shoppers.verify(client);
            }
            System.out.println(DONE);
        }
    }

    void awaitProgress() throws IOException {
        ask("progress");
    }

    void verify() throws IOException {
        ask("verify");
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private void ask(String request) throws IOException {
        new PrintStream(process.getOutputStream(), true, UTF_8).println(request);
        String answer = process.inputReader(UTF_8).readLine();
        assertThat(answer).as("%s", Files.readString(errors)).isEqualTo(DONE);
    }
}
