package org.payledger.tools.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.payledger.tools.cli.CommandFailure;

/** Tells why a node's process has ended, from its exit status and its log. */
final class LastWords {
    /** A process that a signal ends has this status, plus the signal's number. */
    private static final int SIGNALLED = 128;
    private static final int SIGKILL = 9;
    private static final int MOST_BYTES = 256 << 10;
    private static final String CRASH = "A fatal error has been detected by the Java Runtime Environment";

    private LastWords() {}

    /** @param earlierBytes how much of the log is from earlier runs */
    static String of(int status, Path log, long earlierBytes) {
        if (status == SIGNALLED + SIGKILL) return "it was killed, perhaps by the system for want of memory";
        try (InputStream in = Files.newInputStream(log)) {
            long size = Files.size(log);
            // A log that has been rotated is shorter.
            in.skipNBytes(Math.max(size < earlierBytes ? 0 : earlierBytes, size - MOST_BYTES));
            return of(status, new String(in.readAllBytes(), StandardCharsets.UTF_8).strip());
        } catch (IOException e) {
            return CommandFailure.describe(e);
        }
    }

    private static String of(int status, String end) {
        // A node that stops in good order logs more after its reason.
        int reason = end.lastIndexOf(NodeCommand.STOPS);
        if (reason >= 0) return end.substring(reason + NodeCommand.STOPS.length()).split("[\"\n]", 2)[0];
        if (end.contains(CRASH)) return "Java crashed, and the log names its report";
        if (status > SIGNALLED) return "it was sent signal " + (status - SIGNALLED);
        return end.isEmpty() ? "it logged nothing" : end.substring(end.lastIndexOf('\n') + 1);
    }
}
