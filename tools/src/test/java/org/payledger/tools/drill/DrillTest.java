package org.payledger.tools.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.tools.Main;

@Isolated
class DrillTest {
    @Test
    @Timeout(300)
    void theLedgerEndsUpAgreeingWithAMischievousProcessor() {
        var out = new StringWriter();
        int status = Main.commandLine().setOut(new PrintWriter(out, true)).execute("processor", "drill",
                "--payments=3000", "--rate=1000", "--shards=3", "--down=0", "--max-delay=500", "--gap=100",
                "--batch=10");
        assertThat(out.toString()).contains("Killed node", "PASSED").containsPattern("early=[1-9]")
                .containsPattern("never_pushed=[1-9]")
                .containsPattern("[1-9]\\d* planted differences");
        assertThat(status).isZero();
    }
}
