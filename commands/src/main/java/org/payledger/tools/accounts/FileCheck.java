package org.payledger.tools.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.payledger.client.model.NewAccount;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Progress;
import org.payledger.tools.csv.Conventions;

/** Reads a whole file of accounts before any is sent, since one that was created wrongly cannot be changed. */
final class FileCheck {
    /** What a sound file holds. */
    record Contents(long accounts, Map<String, BigInteger> openingBalances) {}

    private final AccountFile.Source source;
    private final PrintWriter err;
    private final Conventions conventions = new Conventions();
    private final Checksums checked = new Checksums();
    private boolean sound = true;
    private long problems;

    FileCheck(AccountFile.Source source, PrintWriter err) {
        this.source = source;
        this.err = err;
    }

    /** Prints every problem, and fails if there was one. */
    Contents run() throws IOException {
        var totals = new TreeMap<String, BigInteger>();
        IntStream.Builder hashes = IntStream.builder();
        long rows;
        List<CommandFailure> unread;
        try (var accounts = new AccountFile(source, conventions); var progress = new Progress(err, "rows checked")) {
            forEachRow(accounts, _ -> sound = false, () -> {
                progress.add(1);
                hashes.add(hash(accounts.id()));
                NewAccount account = accounts.account();
                checked.add(account);
                totals.merge(account.currency(), BigInteger.valueOf(account.openingBalance()), BigInteger::add);
            });
            unread = accounts.unreadColumns();
            rows = progress.count();
        }
        unread.forEach(this::report);
        int[] shared = sharedAmong(hashes.build().toArray());
        boolean unchanged = (sound && shared.length == 0) || (reportRows(shared).isAllOf(checked) && sound);
        if (problems > 0) {
            throw new CommandFailure(source.file() + " has " + problems + (problems == 1 ? " problem" : " problems")
                    + ", so nothing was sent");
        }
        if (!unchanged) throw changed();
        return new Contents(rows, totals);
    }

    /** Of the accounts that {@link #run} found sound. */
    Checksums checked() {
        return checked;
    }

    CommandFailure changed() {
        return new CommandFailure(source.file() + " has changed since it was checked, and no changed row was sent."
                + " Once it is complete, run the same command again to finish", CommandFailure.UNKNOWN);
    }

    /** Sixty million ids do not fit in memory, but their hashes do. Only ids that share one are kept. */
    private static int[] sharedAmong(int[] hashes) {
        Arrays.sort(hashes);
        return IntStream.range(1, hashes.length).filter(i -> hashes[i] == hashes[i - 1]).map(i -> hashes[i]).toArray();
    }

    /** This takes a second reading, since a row may be wrong because of a later one. */
    private Checksums reportRows(int[] sharedHashes) throws IOException {
        var firstLines = new HashMap<String, Long>();
        var read = new Checksums();
        try (var accounts = new AccountFile(source, conventions)) {
            forEachRow(accounts, this::report, () -> {
                String id = accounts.id();
                if (!id.isEmpty() && Arrays.binarySearch(sharedHashes, hash(id)) >= 0) {
                    Long first = firstLines.putIfAbsent(id, accounts.line());
                    if (first != null) report(accounts.problem("the id \"" + id + "\" is also on line " + first));
                }
                read.add(accounts.account());
            });
        }
        return read;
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
