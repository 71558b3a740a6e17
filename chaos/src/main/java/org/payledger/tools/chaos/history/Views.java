package org.payledger.tools.chaos.history;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The API's answers, as far as the checks read them. */
public final class Views {
    public static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

    private Views() {}

    public record Problem(String code, boolean retryable) {}

    /** Any keyed request's success. A refund names its transaction; every other result's id is one. */
    public record Created(String id, @Nullable String transaction) {}

    public record Account(String id, long balance, long available) {}

    public record PayoutTerms(int delayDays, int reserveBps, int reserveDays) {}

    public record Payable(long available, long delayed, long reserved, long payable) {}

    public record Entry(String account, long amount, String currency) {}

    /** A refund or a dispute. */
    public record Part(String id, long amount, String status, boolean presumed, @Nullable String merchant) {
        public Part(String id, long amount, String status) {
            this(id, amount, status, false, null);
        }
    }

    public record Payment(String id, String status, @Nullable String customer, @Nullable String merchant, long amount,
            long fee,
            String currency, long amountRefunded, long amountDisputed, List<Part> refunds, List<Part> disputes,
            List<Entry> entries, @Nullable String processor, @Nullable List<Split> splits, boolean keepFee,
            boolean confirmed) {}

    public record Flags(boolean keepFee, boolean confirmed) {
        public static final Flags NONE = new Flags(false, false);
    }

    public record Split(String merchant, long amount, long fee) {}

    public record Hold(String id, String status, Instant expires, @Nullable String payment) {}

    public record Snapshot(Instant asOf, Map<String, Long> totals) {}

    public record Transaction(String id, String type, Instant time, List<Entry> entries, @Nullable String payment,
            @Nullable Fact fact, @Nullable String hold, List<Entry> pending, @Nullable String reference) {
        public Transaction(String id, String type, Instant time, List<Entry> entries, @Nullable String payment,
                @Nullable Fact fact, @Nullable String hold) {
            this(id, type, time, entries, payment, fact, hold, List.of(), null);
        }

        public Transaction {
            pending = Objects.requireNonNullElse(pending, List.of());
        }
    }

    public record StatementRow(String transaction, long amount, Instant time) {}

    /** @param alreadyClosed only in the answer to closing it */
    public record ListedException(String id, String kind, String subject, String detail, Instant created,
            @Nullable String note,
            boolean alreadyClosed) {
        public boolean isOpen() {
            return note == null;
        }
    }

    public record Balance(String id, String currency, long balance) {}

    public record TrialRow(String kind, String currency, long opening, long debits, long credits, long closing,
            @Nullable Long pending) {
        public TrialRow(String kind, String currency, long opening, long debits, long credits, long closing) {
            this(kind, currency, opening, debits, credits, closing, null);
        }
    }
}
