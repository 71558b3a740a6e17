package org.payledger.tools.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.tools.Main;

/** The other scenarios wait too long for the suite. This one needs no speed, so it may run beside other tests. */
class ScenarioTest {
    @Test
    void anOrderGivenOnAStoppedNodeLosesNothing(@TempDir Path directory) {
        var output = new StringWriter();
        int exitCode = Main.commandLine().setOut(new PrintWriter(output)).setErr(new PrintWriter(output))
                .execute("chaos", "scenario", "--out", directory.toString(), "overtaken-order");

        assertThat(exitCode).as("%s", output).isZero();
        assertThat(directory.resolve("overtaken-order/report.txt")).content()
                .containsPattern("[1-9]\\d+ +0  Every acknowledged write");
    }
}
