package org.payledger.tools.everyday;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.tools.cluster.TestCluster;

/** Runs docs/cookbook.md against a real node. */
class CookbookTest {
    private static final Pattern BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);
    private static final String PRINTS = "# → ";

    @Test
    void everyRecipePrintsWhatThePageSays(@TempDir Path dir) throws IOException, InterruptedException {
        Stream.of("curl", "jq", "openssl").forEach(Programs::find);
        String script = BLOCK.matcher(Files.readString(Path.of("../docs/cookbook.md"))).results()
                .map(block -> block.group(1)).collect(Collectors.joining());
        List<String> expected = script.lines().filter(line -> line.startsWith(PRINTS))
                .map(line -> line.substring(PRINTS.length())).toList();
        Path file = Files.writeString(dir.resolve("cookbook.sh"), script);
        try (var cluster = TestCluster.start(dir.resolve(".payledger"), 1, 3)) {
            Process bash = new ProcessBuilder("bash", "-eo", "pipefail", file.toString()).directory(dir.toFile())
                    .redirectErrorStream(true).start();
            assertThat(new String(bash.getInputStream().readAllBytes(), UTF_8).lines()).isNotEmpty()
                    .containsExactlyElementsOf(expected);
            assertThat(bash.waitFor()).isZero();
            cluster.run("verify");
        }
    }
}
