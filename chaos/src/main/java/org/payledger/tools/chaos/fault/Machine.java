package org.payledger.tools.chaos.fault;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** One node's wall clock and disk, bent by the library in {@code machine.c}, which reads this file as it runs. */
public record Machine(Path library, Path file) {
    /** In the order of the library's fields. Zero is healthy. */
    public enum Setting {
        CLOCK_OFFSET_SECONDS, SYNC_DELAY_MILLIS, SYNC_FAILS, DISK_FULL, NOTE_WRITES, CREATES_FAIL, READS_FAIL
    }

    public static Path compileLibrary(Path directory) throws IOException, InterruptedException {
        Path source = directory.resolve("machine.c");
        Path library = directory.resolve("machine.so").toAbsolutePath();
        try (InputStream text = requireNonNull(Machine.class.getResourceAsStream("/chaos/machine.c"))) {
            Files.copy(text, source);
        }
        String advice = "power, clock and slow, failing or full disk faults need Linux and a C compiler; choose others with --faults";
        try {
            Process compiler = new ProcessBuilder("cc", "-O2", "-shared", "-fPIC", "-o", library.toString(),
                    source.toString(), "-ldl").inheritIO().start();
            if (compiler.waitFor() == 0) return library;
        } catch (IOException e) {
            throw new IOException(advice, e);
        }
        throw new IOException(advice);
    }

    public static Machine create(Path library, Path file) throws IOException {
        return new Machine(library, Files.write(file, new byte[Setting.values().length * Long.BYTES]).toAbsolutePath());
    }

    public Map<String, String> environment() {
        return Map.of("LD_PRELOAD", library.toString(), "PAYLEDGER_CHAOS_MACHINE", file.toString(),
                "PAYLEDGER_CHAOS_UNDO_LOG", undoLog().file().toString());
    }

    /** It starts empty with each process. */
    UndoLog undoLog() {
        return new UndoLog(Path.of(file + ".undo"));
    }

    public void set(Setting setting, long value) throws IOException {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            channel.write(ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder()).putLong(0, value),
                    (long) setting.ordinal() * Long.BYTES);
        }
    }
}
