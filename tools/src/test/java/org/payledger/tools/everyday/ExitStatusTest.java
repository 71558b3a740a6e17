package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.tools.Main;
import org.payledger.tools.cluster.TestCluster;
import org.payledger.tools.cluster.TestCluster.Run;

/** A script can act on a command's exit status alone. */
@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
record ExitStatusTest(TestCluster cluster) {
    @ParameterizedTest
    @ValueSource(strings = {"-Vb7Tq", "-h91xk", "-hV"})
    void anIdIsNotTakenForARequestForHelp(String id) {
        assertThat(TestCluster.command(line("account create", "--", id, "customer", "RON")).status()).isZero();
        assertThat(TestCluster.command(line("account block", id))).returns(2, Run::status).extracting(Run::err)
                .asString().contains("put -- before");
        assertThat(TestCluster.command(line("account block", "--", id)).out()).contains("blocked");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-V=true", "-h=true", "--version=true", "--help=true", "-V", "-h"})
    void aFlagThatMayBeAnIdDoesNotMakeACommandSucceed(String id) {
        assertThat(TestCluster.command(line("account block", id))).returns(2, Run::status).extracting(Run::err)
                .asString().contains("put -- before");
        assertThat(TestCluster.command("account", "block", id).status()).isEqualTo(id.contains("=") ? 2 : 0);
    }

    @Test
    void aKeyThatCannotBePrintedIsNotSent() {
        cluster.run("account", "create", "unprinted", "customer", "RON");
        assertThat(Main.commandLine().setOut(full()).setErr(full())
                .execute(line("transfer", "funding:RON", "unprinted", "100", "RON"))).isEqualTo(2);
        assertThat(cluster.run("show", "unprinted")).containsPattern("balance +0.00 RON");
    }

    @Test
    void aReportThatCannotBePrintedIsNoFinding() {
        assertThat(Main.commandLine().setOut(full()).setErr(full()).execute(line("verify"))).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--cluster=other.json", "--url=ftp://127.0.0.1", "--url=http://[", "--timeout=0"})
    void aWrongOptionIsAWrongCommandLine(String option) {
        assertThat(TestCluster.command(line("snapshot", option)).status()).isEqualTo(2);
        assertThat(TestCluster.command(line("verify", option)).status()).isEqualTo(2);
    }

    private String[] line(String command, String... arguments) {
        return Stream.of(command.split(" "), new String[]{"--dir", cluster.nodes().root().toString()}, arguments)
                .flatMap(Stream::of).toArray(String[]::new);
    }

    private static PrintWriter full() {
        var writer = new PrintWriter(Writer.nullWriter());
        writer.close();
        return writer;
    }
}
