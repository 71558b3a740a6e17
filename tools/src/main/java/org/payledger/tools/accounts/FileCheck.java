package org.payledger.tools.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.payledger.client.model.NewAccount;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Progress;

/** Reads a whole file of accounts before any is sent, since one that was created wrongly cannot be changed. */
final class FileCheck {
    /** What a sound file holds. */
    record Contents(long accounts, Map<String, BigInteger> openingBalances) {}

    private final Path file;
    private final boolean majorUnits;
    private final PrintWriter err;
    private long problems;

    FileCheck(Path file, boolean majorUnits, PrintWriter err) {
        this.file = file;
        this.majorUnits = majorUnits;
        this.err = err;
    }

    /** Prints every problem, and fails if there was one. */
    Contents run() throws IOException {
        var totals = new TreeMap<String, BigInteger>();
        IntStream.Builder hashes = IntStream.builder();
        long rows;
        try (var accounts = new AccountFile(file, majorUnits); var progress = new Progress(err, "rows checked")) {
            forEachRow(accounts, this::report, () -> {
                progress.add(1);
                hashes.add(hash(accounts.id()));
                NewAccount account = accounts.account();
                totals.merge(account.currency(), BigInteger.valueOf(account.openingBalance()), BigInteger::add);
            });
            accounts.unreadAmounts().ifPresent(this::report);
            rows = progress.count();
        }
        reportRepeats(hashes.build().toArray());
        if (problems > 0) {
            throw new CommandFailure(
                    file + " has " + problems + (problems == 1 ? " problem" : " problems") + ", so nothing was sent");
        }
        return new Contents(rows, totals);
    }

    /** Sixty million ids do not fit in memory, but their hashes do. Only ids that share one are read and kept. */
    private void reportRepeats(int[] hashes) throws IOException {
        Arrays.sort(hashes);
        int[] shared = IntStream.range(1, hashes.length).filter(i -> hashes[i] == hashes[i - 1]).map(i -> hashes[i])
                .toArray();
        if (shared.length == 0) return;
        var firstLines = new HashMap<String, Long>();
        try (var accounts = new AccountFile(file, majorUnits)) {
            // The first reading has reported whatever else is wrong.
            forEachRow(accounts, _ -> {}, () -> {
                String id = accounts.id();
                if (id.isEmpty() || Arrays.binarySearch(shared, hash(id)) < 0) return;
                Long first = firstLines.putIfAbsent(id, accounts.line());
                if (first != null) report(accounts.problem("the id \"" + id + "\" is also on line " + first));
            });
        }
    }

    private static void forEachRow(AccountFile accounts, Consumer<CommandFailure> onProblem, Runnable onRow) {
        while (true) {
            try {
                if (!accounts.next()) return;
                onRow.run();
            } catch (CommandFailure problem) {
                onProblem.accept(problem);
            }
        }
    }

    private void report(CommandFailure problem) {
        problems++;
        err.println(Output.text(problem.getMessage()));
    }

    private static int hash(String id) {
        var crc = new CRC32C();
        crc.update(id.getBytes(UTF_8));
        return (int) crc.getValue();
    }
}
