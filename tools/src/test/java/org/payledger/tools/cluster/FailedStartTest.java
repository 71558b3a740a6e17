package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.tools.Main;

/** {@code node --dir D} is run without the parser of options, and must fail as any other spelling does. */
@Timeout(120)
class FailedStartTest {
    @Test
    void aNodeThatCannotStartSaysWhyInOneLine(@TempDir Path dir) throws IOException, InterruptedException {
        Files.writeString(dir.resolve("node.json"), "{");
        assertThat(failureOf("--dir", dir.toString())).startsWith("payledger node: ").contains("node.json")
                .isEqualTo(failureOf("--dir=" + dir));
    }

    private static String failureOf(String... options) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED", "-cp", System.getProperty("java.class.path"),
                        Main.class.getName(), "node"));
        command.addAll(List.of(options));
        Process node = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(node.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(node.waitFor()).as(output).isOne();
        return output.strip().lines().toList().getLast();
    }
}
