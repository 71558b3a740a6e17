package org.payledger.tools.export;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.tools.csv.SpreadsheetCsv;

/** One line of an export. */
sealed interface Row {
    String currency();

    /** What this row adds to its currency's total, which must end at zero. */
    BigInteger value();

    /** The row's cells, in the order of its header. */
    List<String> cells();

    /** An account's balance. */
    record OfBalance(String id, String currency, BigInteger balance) implements Row {
        static final List<String> HEADER = List.of("id", "currency", "balance");

        @Override
        public BigInteger value() {
            return balance;
        }

        @Override
        public List<String> cells() {
            return List.of(SpreadsheetCsv.asText(id), currency, balance.toString());
        }
    }

    /** One entry, with what its transaction says. */
    record OfEntry(String transaction, String type, Instant time, String account, String currency, long amount,
            @Nullable String payment, Map<String, String> metadata) implements Row {
        static final List<String> HEADER = List.of("transaction", "type", "time", "account", "currency", "amount",
                "payment", "metadata");

        @Override
        public BigInteger value() {
            return BigInteger.valueOf(amount);
        }

        @Override
        public List<String> cells() {
            return List.of(transaction, type, Json.time(time), SpreadsheetCsv.asText(account), currency,
                    Long.toString(amount), Objects.requireNonNullElse(payment, ""),
                    metadata.isEmpty() ? "" : Json.MAPPER.writeValueAsString(metadata));
        }
    }
}
