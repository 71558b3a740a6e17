package org.payledger.tools.everyday;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.tools.Main;
import org.payledger.tools.cluster.TestCluster;

/** An import creates exactly the accounts that it has checked. */
@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
record ImportSendingTest(TestCluster cluster) {
    @Test
    void anInternalAccountMayBeAllowedToGoNegative(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("accounts.csv"),
                "id,kind,currency,allow_negative\nimported-bank,internal,NOK,TRUE\nimported-till,internal,NOK,\n");
        cluster.run("account", "import", file.toString());
        assertThat(cluster.run("show", "imported-bank", "--json")).containsPattern("allow_negative\\W+true");
        assertThat(cluster.run("show", "imported-till", "--json")).doesNotContainPattern("allow_negative\\W+true");
    }

    @ParameterizedTest
    @CsvSource({"shorter,500,0", "longer,511,0", "edited,510,7", "broken,510,x"})
    void aFileThatChangesAfterItsCheckStopsTheImport(String name, int rows, String limit, @TempDir Path dir)
            throws IOException {
        Path file = Files.writeString(dir.resolve("accounts.csv"), accounts(name, 510, "0"));
        var err = new StringWriter() {
            @Override
            public void flush() {
                try {
                    if (toString().contains("510 rows checked")) Files.writeString(file, accounts(name, rows, limit));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
        int status = Main.commandLine().setOut(new PrintWriter(new StringWriter())).setErr(new PrintWriter(err, true))
                .execute("account", "import", file.toString(), "--dir", cluster.nodes().root().toString());
        assertThat(status).as(err.toString()).isEqualTo(3);
        assertThat(err.toString()).contains("has changed");

        // A changed row that had been sent would now be refused.
        Files.writeString(file, accounts(name, 510, "0"));
        assertThat(cluster.run("account", "import", file.toString())).containsPattern("unfinished +0");
    }

    private static String accounts(String name, int rows, String limit) {
        return IntStream.range(0, rows).mapToObj(i -> name + i + ",customer,NOK," + limit + "\n")
                .collect(joining("", "id,kind,currency,credit_limit\n", ""));
    }
}
