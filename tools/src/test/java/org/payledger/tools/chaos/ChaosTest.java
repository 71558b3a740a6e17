package org.payledger.tools.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.tools.Main;

@Isolated
class ChaosTest {
    @Test
    void everyPromiseHoldsThroughAShortRunOfFaults(@TempDir Path directory) {
        var output = new StringWriter();
        int exitCode = Main.commandLine().setOut(new PrintWriter(output)).setErr(new PrintWriter(output)).execute(
                "chaos",
                "--out", directory.toString(), "--seconds=0", "--warm-up=2", "--rate=50", "--races=30",
                "--customers=500",
                "--shards=2",
                "--faults=kill-all,pause,partition,cut-requests,empty-disk");

        assertThat(exitCode).as("%s", output).isZero();
        assertThat(output.toString()).doesNotContainPattern("(?m)^ +0 +0  ");
        assertThat(directory.resolve("timeline.svg")).content().contains("kill-all", "payments/s");
    }
}
