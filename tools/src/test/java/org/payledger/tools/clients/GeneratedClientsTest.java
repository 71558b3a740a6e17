package org.payledger.tools.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.clients.Shell.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewTransfer;
import org.payledger.tools.cluster.TestCluster;

/** Stock generators, with no options, must make clients of the OpenAPI file that compile, pay, and read any balance. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GeneratedClientsTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath();
    private static final Path PROGRAMS = ROOT.resolve("clients/generated");
    private static final Path GENERATOR = ROOT.resolve("tools/target/generator");
    private static final String FILE = ROOT.resolve("server/src/main/resources/openapi.yaml").toString();
    private static final String JAVA = System.getProperty("java.home") + "/bin/java";
    private static final String JAVAC = System.getProperty("java.home") + "/bin/javac";
    private static final String REPORT = """
            paid 9007199254740991
            refunded 5000000000
            balance 18455751272964290559
            exceptions 0
            """;

    private TestCluster cluster;

    @BeforeAll
    void startANodeWithABalanceBeyond64Bits(@TempDir Path dir) throws IOException, InterruptedException {
        cluster = TestCluster.start(dir, 1, 1);
        LedgerClient ledger = cluster.client().build();
        ledger.createAccount(NewAccount.merchant("rich", "USD")).join().orThrow();
        var largest = new NewTransfer("funding:USD", "rich", (1L << 53) - 1, "USD");
        IntStream.range(0, 2_049).mapToObj(i -> ledger.transfer("top-up-" + i, largest)).toList()
                .forEach(transfer -> transfer.join().orThrow());
    }

    @AfterAll
    void stopTheNode() throws IOException {
        cluster.close();
    }

    @Test
    void aGeneratedJavaClientCompilesAndPays(@TempDir Path dir) throws IOException, InterruptedException {
        generate(dir, "java");
        List<Path> sources;
        try (Stream<Path> files = Files.walk(dir.resolve("generated/src/main/java"))) {
            sources = files.filter(Files::isRegularFile).toList();
        }
        for (Path source : sources) {
            assertThat(Files.readAllLines(source)).as("32-bit money in %s", source.getFileName())
                    .noneMatch(line -> line.matches("(?i) *private Integer \\w*(amount|balance|fee|creditLimit).*"));
        }
        Files.write(dir.resolve("sources"), sources.stream().map(source -> dir.relativize(source).toString()).toList());
        String classPath = "classes:" + GENERATOR + "/lib/*";
        run(dir, JAVAC, "-cp", classPath, "-d", "classes", "@sources", PROGRAMS + "/Pay.java");
        assertThat(run(dir, JAVA, "-cp", classPath, "Pay", url(), cluster.nodes().apiKey()))
                .contains("opened java-shop\n" + REPORT);
    }

    @Test
    void aGeneratedTypeScriptClientPassesStrictChecksAndPays(@TempDir Path dir)
            throws IOException, InterruptedException {
        for (String file : List.of("package.json", "package-lock.json", "pay.ts"))
            Files.copy(PROGRAMS.resolve(file), dir.resolve(file));
        Shell.installPackages(dir);
        generate(dir, "typescript-fetch");
        run(dir, "node_modules/.bin/openapi-typescript", FILE, "--output", "schema.ts");
        run(dir, "node_modules/.bin/tsc", "--strict", "--target", "es2022", "--module", "commonjs", "pay.ts");
        assertThat(run(dir, "node", "pay.js", url(), cluster.nodes().apiKey())).contains("opened ts-shop\n" + REPORT);
    }

    private String url() {
        return cluster.nodes().urls().getFirst().toString();
    }

    private static void generate(Path dir, String generator) throws IOException, InterruptedException {
        assertThat(
                run(dir, JAVA, "-XX:TieredStopAtLevel=1", "-jar", GENERATOR + "/openapi-generator-cli.jar", "generate",
                        "-i", FILE, "-g", generator, "-o", "generated"))
                .doesNotContain("ERROR");
    }
}
