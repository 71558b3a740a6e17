package org.payledger.server.objects;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;

/**
 * Programs that touch what a call to a directory is about to touch. They hang where the call would, but a process can be killed
 * there, and a thread cannot. Only their ending counts, and not their results.
 */
record Probe(List<List<String>> commands) {
    private static final int BLOCK_BYTES = 1 << 16;

    static Probe reading(Path file, long from, long mostBytes) {
        return new Probe(List.of(List.of("dd", "if=" + file, "bs=" + BLOCK_BYTES, "skip=" + from / BLOCK_BYTES,
                "count=" + Math.ceilDiv(from % BLOCK_BYTES + mostBytes, BLOCK_BYTES))));
    }

    /** @param isWhole whether every entry is looked at, which a folder with a month of log is too large for */
    static Probe listing(Path folder, boolean isWhole) {
        return new Probe(List.of(List.of("dd", "if=" + folder, "count=0"),
                List.of("ls", isWhole ? "-nL" : "-f", "--", folder.toString())));
    }

    static Probe writing(Path file) {
        String draft = file + ".draft";
        return new Probe(List.of(List.of("ls", "-dn", "--", file.toString()),
                List.of("dd", "if=/dev/zero", "of=" + draft, "count=1", "conv=fsync"),
                List.of("rm", "-f", "--", draft)));
    }

    /** Runs them in turn, and kills the one that is running if the caller gives up. It returns only once that has died. */
    void run() throws IOException {
        for (List<String> command : commands) {
            Process process;
            try {
                process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
            } catch (IOException _) {
                // A machine that lacks the program must still reach its archive.
                continue;
            }
            Progress.onEnd(process.toHandle()::destroyForcibly);
            try (InputStream output = Progress.of(process.getInputStream())) {
                output.transferTo(OutputStream.nullOutputStream());
            } finally {
                awaitEnd(process);
            }
        }
    }

    private static void awaitEnd(Process process) throws InterruptedIOException {
        try {
            process.waitFor();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
