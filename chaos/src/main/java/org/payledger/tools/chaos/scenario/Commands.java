package org.payledger.tools.chaos.scenario;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs {@code payledger} commands as an operator would, each in its own process, and keeps what they print in a log. */
record Commands(Path log) {
    Process start(List<String> arguments) throws IOException {
        return start(arguments, Map.of());
    }

    Process start(List<String> arguments, Map<String, String> environment) throws IOException {
        Files.writeString(log, "$ payledger " + String.join(" ", arguments) + "\n", StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
        Stream<String> java = Stream.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp", System.getProperty("java.class.path"), "org.payledger.tools.Main");
        var builder = new ProcessBuilder(Stream.concat(java, arguments.stream()).toList());
        builder.environment().putAll(environment);
        return builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile())).start();
    }

    /** What the commands have printed so far. */
    String printed() {
        try {
            return Files.readString(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<String> printedKeys() {
        return Pattern.compile("plk_[0-9a-f]{48}").matcher(printed()).results().map(MatchResult::group).toList();
    }

    /** Runs a command that must succeed. */
    void run(List<String> arguments) throws IOException, InterruptedException, TimeoutException {
        if (exitCode(start(arguments)) != 0) throw new IOException(arguments + " failed: see " + log);
    }

    /** Repeats a command that fails until the cluster is ready for it. */
    void insist(List<String> arguments, Map<String, String> environment)
            throws IOException, InterruptedException, TimeoutException {
        long deadline = System.nanoTime() + Stage.PATIENCE.toNanos();
        while (exitCode(start(arguments, environment)) != 0) {
            if (System.nanoTime() - deadline > 0) throw new TimeoutException(arguments + " to succeed: see " + log);
        }
    }

    int exitCode(Process command) throws InterruptedException, TimeoutException {
        if (command.waitFor(Stage.PATIENCE.toSeconds(), TimeUnit.SECONDS)) return command.exitValue();
        command.destroyForcibly();
        throw new TimeoutException("a command did not end: see " + log);
    }
}
