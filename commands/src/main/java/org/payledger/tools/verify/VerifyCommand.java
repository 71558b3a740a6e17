package org.payledger.tools.verify;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code payledger verify}. */
@Command(name = "verify", description = {
        "Check every transaction, balance and key on every replica of a running cluster. Needs an admin key.",
        "Exits 0 if all is right, 1 if anything is wrong, and 3 if something could not be checked."})
public final class VerifyCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(250);

    @Option(names = "--history", description = "Also read the history that has left the nodes, from the archive.")
    private boolean history;

    @Option(names = "--against", paramLabel = "FILE", description = "Also check that the chains still have the heads that"
            + " payledger heads wrote to this file.")
    private @Nullable Path against;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws InterruptedException {
        long startNanos = System.nanoTime();
        boolean wrong = false;
        try {
            KeptHeads kept = against == null ? null : KeptHeads.read(against);
            JsonNode report = follow(cluster.client());
            if (kept != null) kept.compare(cluster.client(), history, report.asObject());
            wrong = !report.required("findings").isEmpty();
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            output.print(report, () -> describe(report, seconds));
            if (wrong) return 1;
            return report.required("unchecked").isEmpty() ? 0 : CommandFailure.UNKNOWN;
        } catch (RuntimeException | Error e) {
            if (wrong || CommandFailure.isOfUsage(e)) throw e;
            // Exit code 1 would say that the books are wrong.
            throw new CommandFailure("Could not check: " + CommandFailure.describe(e), CommandFailure.UNKNOWN);
        }
    }

    private JsonNode follow(LedgerClient client) throws InterruptedException {
        JsonNode report = client.post("/v1/verifications" + (history ? "?history=true" : ""), Map.of(), "id", "stage");
        try (Progress progress = new Progress(output.err(), "records and sub-accounts")) {
            while (!report.required("stage").asString().equals("done")) {
                Thread.sleep(POLL);
                report = client.get("/v1/verifications/" + report.required("id").asString(), "id", "stage");
                progress.add(count(report, "records") + count(report, "sub_accounts") - progress.count());
            }
        }
        return report;
    }

    private void describe(JsonNode report, double seconds) {
        PrintWriter out = output.out();
        out.printf(Locale.ROOT, "Read %,d records, %,d sub-accounts and %,d keys on %,d replicas in %.1f s.%n",
                count(report, "records"), count(report, "sub_accounts"), count(report, "keys"),
                count(report, "replicas"), seconds);
        if (report.has("heads")) out.println("Heads that match: " + count(report, "heads") + ".");
        JsonNode findings = report.required("findings");
        if (!findings.isEmpty()) {
            output.table(List.of("kind", "node", "shard", "finding"), findings.valueStream()
                    .map(row -> List.of(row.required("kind"), row.path("node"), row.required("shard"),
                            row.required("subject").asString() + " " + row.required("detail").asString()))
                    .toList());
        }
        report.required("unchecked").forEach(gap -> out.println("Could not check. " + gap.asString()));
        if (findings.isEmpty() && report.required("unchecked").isEmpty()) out.println("The ledger is correct.");
    }

    private static long count(JsonNode report, String name) {
        return report.required(name).asLong();
    }
}
