package org.payledger.tools.everyday;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the optional programs that tests drive. */
public final class Programs {
    private Programs() {}

    /** The first of these on the PATH. With none, the test is skipped, or fails under payledger.requirePrograms. */
    public static Path find(String... names) {
        return require(onPath(names).findFirst(), names[0]);
    }

    /** Likewise the first Python, from 3.11, that has these modules. A version manager's may hide the system's, and lack them. */
    public static Path findPython(String... modules) throws IOException, InterruptedException {
        String check = "import sys; from importlib.util import find_spec; "
                + "sys.exit(sys.version_info < (3, 11) or not all(map(find_spec, sys.argv[1].split())))";
        for (Path python : onPath("python3").toList()) {
            if (new ProcessBuilder(python.toString(), "-c", check, String.join(" ", modules))
                    .redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor() == 0)
                return python;
        }
        return require(Optional.empty(), "Python 3.11 with " + String.join(", ", modules));
    }

    private static Stream<Path> onPath(String... names) {
        return Stream.of(names)
                .flatMap(name -> Stream.of(System.getenv("PATH").split(File.pathSeparator))
                        .map(directory -> Path.of(directory, name)))
                .filter(Files::isExecutable);
    }

    private static Path require(Optional<Path> found, String name) {
        assumeTrue(found.isPresent() || Boolean.getBoolean("payledger.requirePrograms"),
                name + " is not installed");
        return found.orElseThrow(() -> new AssertionError(name + " is not installed"));
    }
}
