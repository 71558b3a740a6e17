package org.payledger.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Path;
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
import org.payledger.ledger.model.SlotMap;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.OutputFile;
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
@Command(name = "export", description = "Write every balance or every entry, as of one time, as CSV, JSON Lines or a workbook.")
public final class ExportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "WHAT", description = "balances or entries")
    private Source source;

    @Option(names = {"-o",
            "--output"}, paramLabel = "FILE", description = "It appears only once it is complete. Default: standard output")
    private @Nullable Path file;

    @Option(names = "--format", paramLabel = "FORMAT", description = "csv or jsonl for programs, or xlsx for spreadsheets. Default: as FILE ends, otherwise csv")
    private @Nullable Format format;

    @Option(names = "--as-of", paramLabel = "TIME", converter = Times.UpTo.class, description = Times.UpTo.HELP
            + " Default: a new snapshot")
    private @Nullable Instant asOf;

    @Option(names = "--from", paramLabel = "TIME", converter = Times.UpTo.class, description = "Only the entries after this time, such as the last export's. Default: all")
    private @Nullable Instant from;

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
        if (from != null && source != Source.ENTRIES)
            throw new CommandFailure("--from is only for entries", CommandLine.ExitCode.USAGE);
        Format chosen = format != null ? format : Format.of(file);
        if (file == null) {
            if (chosen == Format.XLSX) throw new CommandFailure("xlsx needs --output", CommandLine.ExitCode.USAGE);
            export(new TextSink(command.commandLine().getOut(), chosen, source.header()));
            return 0;
        }
        try (var output = new OutputFile(file)) {
            export(chosen == Format.XLSX
                    ? new WorkbookSink(output.out(), what(), source.header())
                    : new TextSink(new OutputStreamWriter(output.out(), UTF_8), chosen, source.header()));
            output.commit();
        }
        return 0;
    }

    private String what() {
        return source.name().toLowerCase(Locale.ROOT);
    }

    private void export(Sink sink) throws IOException, InterruptedException, ExecutionException {
        LedgerClient client = cluster.client();
        // Taken even for a given time: it proves that every shard is past that time, so no entry can still appear.
        Snapshot snapshot = client.snapshot();
        Instant now = snapshot.asOf();
        Instant time = asOf == null ? now : asOf;
        if (time.isAfter(now)) throw new CommandFailure("--as-of is in the future; the ledger is at " + Json.time(now));
        if (from != null && from.isAfter(time))
            throw new CommandFailure("--from is later than the export's time, " + Json.time(time));
        PrintWriter err = command.commandLine().getErr();
        err.println("as of " + Json.time(time));

        // The feed has a partition for each shard, while balances can be divided in any way.
        int partitions = source == Source.ENTRIES ? snapshot.partitions() : Math.min(parallel, SlotMap.SLOTS);
        try (var progress = new Progress(err, what());
                ExecutorService readers = Executors.newFixedThreadPool(parallel)) {
            var done = new ExecutorCompletionService<Boolean>(readers);
            IntStream.range(0, partitions)
                    .forEach(partition -> done
                            .submit(() -> source.read(client, partition, partitions, from, time, rows -> {
                                write(sink, rows);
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
        sink.finish();
    }

    private void write(Sink sink, List<? extends Row> rows) {
        try {
            sink.write(rows);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        synchronized (totals) {
            rows.forEach(row -> totals.merge(row.currency(), row.value(), BigInteger::add));
        }
    }
}
