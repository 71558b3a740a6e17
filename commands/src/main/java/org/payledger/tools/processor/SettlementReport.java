package org.payledger.tools.processor;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.LongStream;
import org.payledger.tools.cli.Money;
import org.payledger.tools.csv.SpreadsheetCsv;
import org.payledger.tools.processor.model.Charge;
import org.payledger.tools.processor.model.Event;

/** One row for each event that moved money at the processor, in major units, with outflows negative. */
final class SettlementReport {
    private SettlementReport() {}

    static void write(EventLog log, LongStream places, OutputStream out) throws IOException {
        CsvWriter csv = CsvWriter.builder().build(out);
        csv.writeRecord("id", "created_utc", "category", "payment", "payment_key", "source_id", "currency", "gross");
        places.filter(place -> !log.repeat(place)).forEach(place -> {
            Event event = log.event(place);
            long second = log.createdSecond(place);
            switch (event.fact().kind()) {
                case PAYMENT_SUCCEEDED -> row(csv, event, second, "charge", 1);
                case REFUND_SUCCEEDED -> row(csv, event, second, "refund", -1);
                case REFUND_FAILED -> row(csv, event, second, "refund_failure", 1);
                case DISPUTE_OPENED -> row(csv, event, second, "dispute", -1);
                case DISPUTE_WON -> row(csv, event, second, "dispute_reversal", 1);
                case PAYMENT_FAILED, DISPUTE_LOST -> {
                }
            }
        });
        csv.flush();
    }

    private static void row(CsvWriter csv, Event event, long second, String category, int sign) {
        Charge charge = event.charge();
        int decimals = Money.decimals(charge.currency());
        csv.writeRecord(event.id(), Instant.ofEpochSecond(second).toString(), category,
                SpreadsheetCsv.asText(Objects.requireNonNullElse(charge.payment(), "")),
                SpreadsheetCsv.asText(Objects.requireNonNullElse(charge.key(), "")), event.fact().subject(),
                charge.currency(), BigDecimal.valueOf(sign * event.fact().amount(), decimals).toPlainString());
    }
}
