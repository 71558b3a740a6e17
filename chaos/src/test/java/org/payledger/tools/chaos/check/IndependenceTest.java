package org.payledger.tools.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndependenceTest {
    /** A mistake in shared code would be made on both sides, and so pass. */
    @ParameterizedTest
    @ValueSource(strings = {"check", "history"})
    void theModelUsesNoOtherPartOfTheProject(String name) throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/main/java/org/payledger/tools/chaos", name))) {
            List<Path> sources = files.toList();
            assertThat(sources).isNotEmpty();
            for (Path source : sources) {
                assertThat(Files.readString(source)).as("%s", source)
                        .doesNotContainPattern("org\\.payledger\\.(?!tools\\.chaos\\.(check|history))");
            }
        }
    }
}
