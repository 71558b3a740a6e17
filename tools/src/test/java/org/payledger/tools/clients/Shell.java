package org.payledger.tools.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.payledger.tools.everyday.Programs;

/** Runs other languages' tools. */
final class Shell {
    private Shell() {}

    /** Runs a command, which must succeed, and returns its output. An interrupt ends it. */
    static String run(Path directory, String... command) throws IOException, InterruptedException {
        Path log = Files.createTempFile("command", ".log");
        Process process = new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true)
                .redirectOutput(log.toFile()).start();
        try {
            int status = process.waitFor();
            String output = Files.readString(log);
            assertThat(status).as("%s: %s", List.of(command), output).isZero();
            return output;
        } finally {
            process.destroyForcibly();
            Files.delete(log);
        }
    }

    /** Installs what the directory's lock file names. */
    static void installPackages(Path directory) throws IOException, InterruptedException {
        run(directory, Programs.find("npm").toString(), "ci", "--prefer-offline", "--ignore-scripts", "--no-audit",
                "--no-fund");
    }
}
