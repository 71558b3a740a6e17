package org.payledger.tools.reconcile;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Progress;
import org.payledger.tools.cli.Times;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.reconcile.Clue.Place;
import org.payledger.tools.reconcile.Clue.Side;
import org.payledger.tools.reconcile.Difference.Amount;
import org.payledger.tools.reconcile.Difference.Finding;
import org.payledger.tools.reconcile.Reconciliation.Source;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger reconcile}. */
@Command(name = "reconcile", sortOptions = false, description = {
        "Match a processor's settlement report against the ledger.",
        "It lists what is missing on either side and what differs, and exits with 4 if anything does. It exits with 3 "
                + "if nothing does but something is undecided or only excused, and says what would decide. It exits with 5 if the "
                + "cluster did not answer. Without --from and --to, the report must cover the whole ledger."})
public final class ReconcileCommand implements Callable<Integer> {
    /** The exit code when the report was read and does not match. */
    public static final int MISMATCH = 4;
    /** The exit code when the ledger could not be read. The usual one for that stands for a verdict here. */
    public static final int NO_VERDICT = 5;
    private static final int ROWS_PER_TABLE = 50_000;

    private record Summary(long rows, long missingInLedger, long missingInReport, long differs, long undecided,
            long excused,
            Map<String, Long> skipped) {}

    /** A line of JSON. One that is excused has no finding, so that a program which counts findings counts mismatches. */
    private record Line(@Nullable Finding finding, @Nullable Boolean excused, String payment, Clue.Part part,
            String subject, @Nullable Amount report, @Nullable Amount ledger, List<Long> lines,
            @Nullable List<String> files, @Nullable String reason) {}

    @Parameters(paramLabel = "REPORT.csv", arity = "1..*", description = "The simulated processor's, or Stripe's itemised "
            + "balance report. Several files, such as one for each currency, make one report.")
    private List<Path> files;

    @Option(names = "--currency", paramLabel = "CODE", split = ",", converter = Money.KnownCode.class, description = "The "
            + "currencies that the report covers. Payments in others are not listed as missing from it. Default: all")
    private Set<String> currencies = new TreeSet<>();

    @Option(names = "--processor", paramLabel = "NAME", description = "The processor that the report is from. Only its card "
            + "payments are listed as missing from it, and a row of another's differs. Default: every payment")
    private @Nullable String processor;

    @Option(names = "--from", paramLabel = "TIME", converter = Times.class, description = "The report's start. "
            + Times.HELP)
    private @Nullable Instant from;

    @Option(names = "--to", paramLabel = "TIME", converter = Times.class, description = "Its end, which it excludes.")
    private @Nullable Instant to;

    @Option(names = "--lateness", paramLabel = "SECONDS", description = "How long news may take to reach the ledger. Default: ${DEFAULT-VALUE}")
    private int latenessSeconds = 900;

    @Option(names = "--previous", paramLabel = "REPORT.csv", description = "A file of the report that ends at --from, to "
            + "check excuses against. Repeat it for each.")
    private List<Path> previous = new ArrayList<>();

    @Option(names = "--next", paramLabel = "REPORT.csv", description = "The same for the report that starts at --to.")
    private List<Path> next = new ArrayList<>();

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    private final List<Source> sources = new ArrayList<>();
    private final List<Difference> unprinted = new ArrayList<>();
    private final long[] counts = new long[Finding.values().length];

    @Override
    public Integer call() throws IOException {
        try {
            return reconcile();
        } catch (RuntimeException e) {
            if (!CommandFailure.isRetryable(e)) throw e;
            throw new CommandFailure("no verdict, since the ledger could not be read; run it again: "
                    + CommandFailure.describe(e), NO_VERDICT);
        }
    }

    private int reconcile() throws IOException {
        if ((from != null && to != null && !from.isBefore(to)) || latenessSeconds < 0) {
            throw new CommandFailure("--from must be before --to, and --lateness not negative",
                    CommandLine.ExitCode.USAGE);
        }
        if ((from == null && !previous.isEmpty()) || (to == null && !next.isEmpty())) {
            throw new CommandFailure("--previous needs --from, and --next needs --to", CommandLine.ExitCode.USAGE);
        }
        files.forEach(file -> sources.add(new Source(file, Side.OWN)));
        previous.forEach(file -> sources.add(new Source(file, Side.PREVIOUS)));
        next.forEach(file -> sources.add(new Source(file, Side.NEXT)));
        Summary summary;
        boolean lacksProcessor;
        try (var keys = new PaymentKeys(
                LoadSettings.of(cluster.urls(), cluster.apiKey()).trusting(cluster.ca().orElse(null)),
                cluster.timeout());
                var progress = new Progress(output.err(), "rows, transactions and payments")) {
            var run = new Reconciliation(cluster.client(),
                    new Reconciliation.Scope(from, to, Duration.ofSeconds(latenessSeconds), currencies, processor),
                    sources, this::add,
                    progress);
            run.run(keys);
            lacksProcessor = run.lacksProcessor();
            summary = new Summary(run.rows(), counts[Finding.MISSING_IN_LEDGER.ordinal()],
                    counts[Finding.MISSING_IN_REPORT.ordinal()], counts[Finding.DIFFERS.ordinal()],
                    counts[Finding.UNDECIDED.ordinal()], counts[Finding.EXCUSED.ordinal()], run.skipped());
        }
        printDifferences();
        boolean mismatch = summary.missingInLedger + summary.missingInReport + summary.differs > 0;
        if (lacksProcessor) {
            // A mistyped name would hide every row that the report lacks.
            String doubt = "neither the report nor the period has a payment of the processor " + processor;
            if (summary.rows > 0 && !mismatch) throw new CommandFailure(doubt, CommandLine.ExitCode.USAGE);
            output.err().println("Check --processor: " + doubt + ".");
        }
        if (output.json()) output.out().println(Json.MAPPER.writeValueAsString(Map.of("summary", summary)));
        else
            describe(summary);
        Output.requireWritten(output.out());
        if (mismatch) return MISMATCH;
        return summary.undecided + summary.excused > 0 ? CommandFailure.UNKNOWN : 0;
    }

    private synchronized void add(Difference difference) {
        counts[difference.finding().ordinal()]++;
        unprinted.add(difference);
        if (unprinted.size() == ROWS_PER_TABLE) printDifferences();
    }

    private synchronized void printDifferences() {
        unprinted.sort(Difference.ORDER);
        if (output.json()) {
            unprinted.forEach(difference -> output.out().println(Json.MAPPER.writeValueAsString(line(difference))));
        } else if (!unprinted.isEmpty()) {
            output.table(List.of("finding", "payment", "part", "report", "ledger", "lines", "reason"), unprinted
                    .stream()
                    .map(one -> List.of(Difference.words(one.finding()), one.payment(),
                            (Difference.words(one.part()) + " " + one.subject()).strip(),
                            Objects.toString(one.report(), ""), Objects.toString(one.ledger(), ""),
                            one.places().stream().map(this::place).collect(Collectors.joining(" ")), one.reason()))
                    .toList());
        }
        unprinted.clear();
    }

    private Line line(Difference one) {
        boolean excused = one.finding() == Finding.EXCUSED;
        return new Line(excused ? null : one.finding(), excused ? true : null, one.payment(), one.part(), one.subject(),
                one.report(), one.ledger(), one.places().stream().map(Place::line).toList(),
                files.size() == 1
                        ? null
                        : one.places().stream().map(place -> files.get(place.file()).toString()).toList(),
                one.reason().isEmpty() ? null : one.reason());
    }

    private String place(Place place) {
        return (files.size() == 1 ? "" : files.get(place.file()) + ":") + place.line();
    }

    private void describe(Summary summary) {
        output.out().printf(Locale.ROOT, "%,d rows: %,d missing in the ledger, %,d missing in the report, %,d differ%n",
                summary.rows, summary.missingInLedger, summary.missingInReport, summary.differs);
        if (!summary.skipped.isEmpty()) {
            output.table(List.of("not compared", "rows"),
                    summary.skipped.entrySet().stream().map(one -> List.of(one.getKey(), one.getValue())).toList());
        }
        if (summary.undecided > 0) {
            output.out().printf(Locale.ROOT, "%,d are undecided; the reason of each says what would decide it%n",
                    summary.undecided);
        }
        if (summary.excused > 0) {
            output.out().printf(Locale.ROOT,
                    "%,d are excused, as they may belong to a neighbouring period; to decide, give its report with "
                            + "--previous or --next, or reconcile the periods in one run%n",
                    summary.excused);
        }
        if (summary.missingInReport > 0 && from == null && to == null)
            output.err().println("If the report covers only a period, give --from and --to.");
        if (summary.missingInReport > 0 && currencies.isEmpty() && processor == null) {
            output.err()
                    .println("If the report covers only a currency or a processor, give --currency or --processor.");
        }
    }
}
