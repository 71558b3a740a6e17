package org.payledger.client;

import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Account;
import org.payledger.client.model.AccountUpdate;
import org.payledger.client.model.FirstAnswer;
import org.payledger.client.model.Hold;
import org.payledger.client.model.Payment;
import org.payledger.client.model.Receipt;
import org.payledger.client.model.Refund;
import org.payledger.client.model.Transaction;
import org.payledger.client.model.Transfer;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** Reads the body of a yes, or gives null if it is not the ledger's, as a gateway's 200 is not. */
final class Shape<T> {
    static final Shape<Account> ACCOUNT = new Shape<>(Documents::account);
    static final Shape<Payment> PAYMENT = new Shape<>(Documents::payment);
    static final Shape<Receipt> RECEIPT = new Shape<>(Documents::receipt);
    static final Shape<String> ID = new Shape<>(Documents::id);
    static final Shape<Transfer> TRANSFER = having(Transfer.class, Transfer::id);
    static final Shape<Transaction> TRANSACTION = having(Transaction.class, Transaction::id);
    static final Shape<Refund> REFUND = having(Refund.class, Refund::id);
    static final Shape<AccountUpdate> UPDATE = having(AccountUpdate.class, AccountUpdate::status);
    static final Shape<FirstAnswer> FIRST_ANSWER = having(FirstAnswer.class, FirstAnswer::body);
    static final Shape<Hold> HOLD = having(Hold.class, Hold::id);
    static final Shape<JsonNode> ANY = new Shape<>(binding(JsonNode.class), tree -> tree);

    private final Function<JsonParser, @Nullable T> reader;
    private final Function<JsonNode, @Nullable T> treeReader;
    private final Function<Reply, @Nullable T> absence;

    private Shape(Function<JsonParser, @Nullable T> reader, Function<JsonNode, @Nullable T> treeReader,
            Function<Reply, @Nullable T> absence) {
        this.reader = reader;
        this.treeReader = treeReader;
        this.absence = absence;
    }

    private Shape(Function<JsonParser, @Nullable T> reader, Function<JsonNode, @Nullable T> treeReader) {
        this(reader, treeReader, reply -> null);
    }

    private Shape(Function<JsonParser, @Nullable T> reader) {
        this(reader, tree -> {
            try (JsonParser json = Json.MAPPER.treeAsTokens(tree)) {
                json.nextToken();
                return attempt(reader, json);
            }
        });
    }

    private static <T> Shape<T> having(Class<T> type, Function<T, @Nullable Object> field) {
        return new Shape<T>(json -> {
            T value = binding(type).apply(json);
            return value == null || field.apply(value) == null ? null : value;
        });
    }

    private static <T> Function<JsonParser, @Nullable T> binding(Class<T> type) {
        return json -> Json.MAPPER.readerFor(type).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readValue(json);
    }

    /** For a look-up, to which this code says that there is no such thing, unless it is a key's recorded refusal. */
    Shape<Optional<T>> orAbsent(String code) {
        return new Shape<>(json -> present(read(json)), tree -> present(read(tree)),
                reply -> reply.rejectedByLedger() && reply.problem().code().equals(code) && !reply.markedRecorded()
                        ? Optional.empty()
                        : null);
    }

    @SuppressWarnings("NullableOptional") // Null is no answer, and empty is the answer that there is no such thing.
    private static <T> @Nullable Optional<T> present(@Nullable T value) {
        return value == null ? null : Optional.of(value);
    }

    @Nullable
    T read(Reply reply) {
        return reply.succeeded() ? read(reply.body()) : absence.apply(reply);
    }

    @Nullable
    T read(JsonNode tree) {
        return treeReader.apply(tree);
    }

    /** Begins at the body's first token. */
    @Nullable
    T read(JsonParser json) {
        return attempt(reader, json);
    }

    private static <T> @Nullable T attempt(Function<JsonParser, @Nullable T> reader, JsonParser json) {
        try {
            return reader.apply(json);
        } catch (RuntimeException e) {
            return null;
        }
    }
}
