package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryClusterTest {
    /** Were it not refused, each command would fail for its last argument or its empty directory, and so start nothing. */
    @Test
    void noLedgerIsKeptWhereTheNextTemporaryOneWouldDeleteIt(@TempDir Path root) throws IOException {
        Path mark = Files.writeString(root.resolve("payledger-temporary"), "This cluster is deleted when it stops.\n");
        String dir = root.toString();
        assertThat(TestCluster.command("up", "--dir", dir, "--nodes", "0").err()).contains("delete " + mark);
        assertThat(TestCluster.command("node", "--dir", dir + "/node-0").err()).contains("delete " + mark);
        assertThat(TestCluster.command("init", "--dir", dir, "127.0.0.1:1").err()).contains("delete " + mark);
        assertThat(root.resolve("node-0")).doesNotExist();
    }

    /** A process that has been killed keeps its id until its parent waits for it, but not its locks. */
    @Test
    void aCopyOfTheMarkOfAProcessThatIsStillListedCountsAsLeftOver(@TempDir Path own, @TempDir Path left)
            throws IOException {
        new TemporaryCluster(own).reset();
        Files.copy(own.resolve("payledger-temporary"), left.resolve("payledger-temporary"));
        assertThat(TestCluster.command("init", "--dir", left.toString(), "127.0.0.1:1").err()).contains("is left from");
    }

    @Test
    void theProcessThatMadeItMayUseIt(@TempDir Path root) throws IOException {
        new TemporaryCluster(root).reset();
        assertThat(TestCluster.command("init", "--dir", root.toString(), "127.0.0.1:1").status()).isZero();
    }
}
