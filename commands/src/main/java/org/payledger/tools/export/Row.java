package org.payledger.tools.export;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;

/** One line of an export. */
sealed interface Row {
    String currency();

    /** What this row adds to its currency's total, which must end at zero. */
    BigInteger value();

    /** The row's cells, in the order of its header. Each is a String or a BigInteger. */
    List<?> cells();

    /** An account's balance. */
    record OfBalance(String id, String currency, BigInteger balance) implements Row {
        static final List<String> HEADER = List.of("id", "currency", "balance");

        @Override
        public BigInteger value() {
            return balance;
        }

        @Override
        public List<?> cells() {
            return List.of(id, currency, balance);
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
        public List<?> cells() {
            return List.of(transaction, type, Json.time(time), account, currency,
                    value(), Objects.requireNonNullElse(payment, ""),
                    metadata.isEmpty() ? "" : Json.MAPPER.writeValueAsString(metadata));
        }
    }
}
