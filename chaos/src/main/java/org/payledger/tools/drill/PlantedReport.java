package org.payledger.tools.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.payledger.client.Json;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.reconcile.ReconcileCommand;
import tools.jackson.databind.JsonNode;

/** The processor's settlement report with some rows dropped, changed, doubled or invented. */
final class PlantedReport {
    private static final String HEAP = "256m";
    private static final int CATEGORY = 2;
    private static final int PAYMENT = 3;
    private static final int GROSS = 7;

    private final Path file;
    private final Set<String> planted = new HashSet<>();
    private long rows;

    /** Tampers with one charge in {@code every}. */
    PlantedReport(InputStream report, Path file, int every) throws IOException {
        this.file = file;
        try (var in = CsvReader.builder().ofCsvRecord(report, UTF_8); var out = CsvWriter.builder().build(file)) {
            long charges = 0;
            for (CsvRecord row : in) {
                boolean charge = row.getField(CATEGORY).equals("charge") && !row.getField(PAYMENT).isEmpty();
                for (List<String> cells : charge && ++charges % every == 0
                        ? tamper(row.getFields())
                        : List.of(row.getFields())) {
                    out.writeRecord(cells);
                    rows++;
                }
            }
        }
    }

    private List<List<String>> tamper(List<String> row) {
        String payment = row.get(PAYMENT);
        List<String> changed = new ArrayList<>(row);
        switch (planted.size() % 4) {
            case 0 -> {
                planted.add("missing_in_report " + payment);
                return List.of();
            }
            case 1 -> {
                planted.add("differs " + payment);
                changed.set(GROSS, new BigDecimal(row.get(GROSS)).add(new BigDecimal("0.01")).toPlainString());
                return List.of(changed);
            }
            case 2 -> planted.add("differs " + payment);
            default -> {
                changed.set(PAYMENT, "pay_%032x".formatted(planted.size()));
                planted.add("missing_in_ledger " + changed.get(PAYMENT));
            }
        }
        return List.of(row, changed);
    }

    /** Runs {@code payledger reconcile} in a process with a small heap. It must find what was planted and each excess, and no more. */
    String reconcile(LocalCluster cluster, List<String> excesses, Faults faults)
            throws IOException, InterruptedException {
        var command = new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP, "-XX:+UseParallelGC", "org.payledger.tools.Main", "reconcile", file.toString(), "--json",
                "--dir",
                cluster.root().toString()).redirectError(ProcessBuilder.Redirect.INHERIT);
        command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        long startNanos = System.nanoTime();
        Process process = command.start();
        Set<String> unfound = new HashSet<>(planted);
        excesses.forEach(payment -> unfound.add("total " + payment));
        try (var lines = process.inputReader(UTF_8)) {
            lines.lines().map(Json.MAPPER::readTree).filter(line -> line.has("finding")).forEach(line -> {
                if (!unfound.remove(name(line))) faults.add("reconcile found what was not planted: " + line);
            });
        }
        if (process.waitFor() != (planted.isEmpty() && excesses.isEmpty() ? 0 : ReconcileCommand.MISMATCH)) {
            faults.add("reconcile exited with " + process.exitValue());
        }
        unfound.forEach(difference -> faults.add("reconcile did not find " + difference));
        return String.format(Locale.ROOT, "%,d rows with %,d planted differences in %.1f s, with a heap of %s",
                rows - 1,
                planted.size(), (System.nanoTime() - startNanos) / 1e9, HEAP);
    }

    private static String name(JsonNode difference) {
        boolean total = difference.get("part").asString().equals("total");
        return (total ? "total" : difference.get("finding").asString()) + " " + difference.get("payment").asString();
    }
}
