package org.payledger.tools.lookup;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.client.model.Statement;
import org.payledger.client.model.Transaction;
import org.payledger.tools.csv.SpreadsheetCsv;

/** A statement as CSV, with a row for each entry and amounts in minor units. */
final class StatementCsv implements AutoCloseable {
    private final CsvWriter writer;
    private final String currency;

    StatementCsv(PrintWriter out, String currency) {
        this.currency = currency;
        writer = CsvWriter.builder().build(out);
        writer.writeRecord("time", "transaction", "type", "payment", "fact", "fact_id", "reference", "currency",
                "amount", "balance", "owed");
    }

    void add(Statement.Line line, BigInteger balance) {
        Transaction.Fact fact = line.fact();
        Stream<String> words = Stream.of(Json.time(line.time()), line.transaction(), line.type(), text(line.payment()),
                fact == null ? "" : fact.type(), fact == null ? "" : text(idOf(fact)), text(line.reference()),
                currency);
        writer.writeRecord(
                Stream.concat(words, Stream.of(Long.toString(line.amount()), balance.toString(), "")).toList());
    }

    /** A debt is no entry, and a statement may have none, so it gets a row that moves nothing. */
    void addDebt(Statement statement) {
        BigInteger owed = statement.owed();
        if (owed == null || owed.signum() <= 0) return;
        writer.writeRecord(Json.time(statement.asOf()), "", "owed", "", "", "", "", currency, "0",
                statement.closingBalance().toString(), owed.toString());
    }

    private static @Nullable String idOf(Transaction.Fact fact) {
        return fact.refund() != null ? fact.refund() : fact.dispute() != null ? fact.dispute() : fact.charge();
    }

    private static String text(@Nullable String words) {
        return words == null ? "" : SpreadsheetCsv.asText(words);
    }

    /** Leaves the output open. */
    @Override
    public void close() {
        try {
            writer.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
