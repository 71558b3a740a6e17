package org.payledger.tools.export;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Snapshot;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Progress;
import org.payledger.tools.cli.Times;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code payledger export}. */
@Command(name = "export", description = "Write every balance or every entry, as of one time, as CSV or JSON Lines.")
public final class ExportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "WHAT", description = "balances or entries")
    private Source source;

    @Option(names = {"-o",
            "--output"}, paramLabel = "FILE", description = "It appears only once it is complete. Default: standard output")
    private @Nullable Path file;

    @Option(names = "--format", paramLabel = "FORMAT", description = "csv or jsonl. Default: jsonl if FILE ends in .jsonl, otherwise csv")
    private @Nullable Format format;

    @Option(names = "--as-of", paramLabel = "TIME", converter = Times.class, description = Times.HELP
            + " Default: a new snapshot")
    private @Nullable Instant asOf;

    @Option(names = "--parallel", paramLabel = "N", description = "Partitions to read at once. Default: 8")
    private int parallel = 8;

    @Mixin
    private ClusterOptions cluster;

    @Spec
    private CommandSpec command;

    private final Map<String, BigInteger> totals = new TreeMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (parallel < 1) throw new CommandFailure("--parallel must be at least 1", CommandLine.ExitCode.USAGE);
        if (file == null) {
            export(command.commandLine().getOut());
            return 0;
        }
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new CommandFailure(file + " is not a regular file; leave out --output to write to a pipe");
        }
        Path directory = file.toAbsolutePath().resolveSibling("");
        if (!Files.isDirectory(directory)) throw new CommandFailure("no such directory: " + directory);
        Path partial = file.resolveSibling(file.getFileName() + "." + ProcessHandle.current().pid() + ".partial");
        partial.toFile().deleteOnExit();
        try {
            try (Writer out = Files.newBufferedWriter(partial)) {
                export(out);
            }
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partial);
        }
        return 0;
    }

    private void export(Writer out) throws InterruptedException, ExecutionException {
        Format chosen = format != null ? format : String.valueOf(file).endsWith(".jsonl") ? Format.JSONL : Format.CSV;
        LedgerClient client = cluster.client();
        // Taken even for a given time: it proves that every shard is past that time, so no entry can still appear.
        Snapshot snapshot = client.snapshot();
        Instant now = snapshot.asOf();
        Instant time = asOf == null ? now : asOf;
        if (time.isAfter(now)) throw new CommandFailure("--as-of is in the future; the ledger is at " + Json.time(now));
        PrintWriter err = command.commandLine().getErr();
        err.println("as of " + Json.time(time));

        write(out, chosen.header(source.header()), List.of());
        int partitions = snapshot.partitions();
        try (var progress = new Progress(err, source.name().toLowerCase(Locale.ROOT));
                ExecutorService readers = Executors.newFixedThreadPool(parallel)) {
            var done = new ExecutorCompletionService<Boolean>(readers);
            IntStream.range(0, partitions)
                    .forEach(partition -> done.submit(() -> source.read(client, partition, partitions, time, rows -> {
                        write(out, chosen.lines(rows), rows);
                        progress.add(rows.size());
                    }), true));
            try {
                for (int i = 0; i < partitions; i++)
                    done.take().get();
            } finally {
                readers.shutdownNow();
            }
        }
        totals.values().removeIf(total -> total.signum() == 0);
        if (!totals.isEmpty()) {
            throw new CommandFailure("the export sums to " + totals + " instead of zero. Run `payledger verify`");
        }
    }

    private synchronized void write(Writer out, String text, List<? extends Row> rows) {
        try {
            out.write(text);
            if (out instanceof PrintWriter printer && printer.checkError()) {
                throw new IOException("cannot write to standard output");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rows.forEach(row -> totals.merge(row.currency(), row.value(), BigInteger::add));
    }
}
