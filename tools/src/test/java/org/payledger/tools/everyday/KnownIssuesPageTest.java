package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.payledger.storage.files.Disk;

class KnownIssuesPageTest {
    private static final Pattern MARKED = Pattern.compile("^ *@KnownIssue\\(.*?^ *void (\\w+)",
            Pattern.DOTALL | Pattern.MULTILINE);
    private static final Pattern NAMED = Pattern.compile("\\(`(?:\\w+Test\\.)?([a-z]+[A-Z]\\w+)`\\)");

    @Test
    void theKnownIssuesNameExactlyTheTestsThatAreExpectedToFail() throws IOException {
        List<String> marked = new ArrayList<>();
        List<Path> modules = new ArrayList<>(Disk.list(Path.of("..")));
        modules.add(Path.of("../clients/java"));
        for (Path module : modules) {
            Path tests = module.resolve("src/test/java");
            if (!Files.isDirectory(tests)) continue;
            try (Stream<Path> files = Files.walk(tests)) {
                for (Path file : files.filter(each -> each.toString().endsWith(".java")).toList())
                    marked.addAll(find(MARKED, file));
            }
        }
        assertThat(find(NAMED, Path.of("../docs/known-issues.md"))).containsExactlyInAnyOrderElementsOf(marked);
    }

    private static List<String> find(Pattern names, Path file) throws IOException {
        return names.matcher(Files.readString(file)).results().map(name -> name.group(1)).toList();
    }
}
