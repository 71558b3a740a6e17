package org.payledger.tools.everyday;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the optional programs that tests drive. */
public final class Programs {
    private Programs() {}

    /** The first of these on the PATH. With none, the test is skipped, or fails under payledger.requirePrograms. */
    public static Path find(String... names) {
        Optional<Path> found = Stream.of(names)
                .flatMap(name -> Stream.of(System.getenv("PATH").split(File.pathSeparator))
                        .map(directory -> Path.of(directory, name)))
                .filter(Files::isExecutable).findFirst();
        assumeTrue(found.isPresent() || Boolean.getBoolean("payledger.requirePrograms"),
                names[0] + " is not installed");
        return found.orElseThrow(() -> new AssertionError(names[0] + " is not installed"));
    }
}
