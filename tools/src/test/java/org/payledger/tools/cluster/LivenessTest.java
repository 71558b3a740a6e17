package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.net.Address;
import org.payledger.server.cluster.Member;

/** A JVM reads its file of host names only as it starts, so the look is taken by a second one. */
@Timeout(60)
class LivenessTest {
    @Test
    void aNodeThatListensOnlyOnTheSecondAddressOfItsNameIsRunning(@TempDir Path dir) throws IOException {
        Path hosts = Files.writeString(dir.resolve("hosts"), "127.0.0.2 ledger.test\n127.0.0.1 ledger.test\n");
        try (var listening = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"))) {
            Process look = new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Djdk.net.hosts.file=" + hosts, "-cp", System.getProperty("java.class.path"),
                    LivenessTest.class.getName(), "ledger.test:" + listening.getLocalPort()).redirectErrorStream(true)
                    .start();
            assertThat(look.inputReader().readAllLines()).endsWith(Liveness.RUNNING.name());
        }
    }

    static void main(String[] arguments) throws InterruptedException {
        Address address = Address.parse(arguments[0]);
        var node = new Member(1, "http://" + address, address, "", Member.State.ACTIVE, 0, null);
        System.out.println(Liveness.of(List.of(node), Map.of()).get(1));
    }
}
