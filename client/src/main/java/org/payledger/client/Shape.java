package org.payledger.client;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Account;
import org.payledger.client.model.Hold;
import org.payledger.client.model.Payment;
import org.payledger.client.model.Receipt;
import org.payledger.client.model.Refund;
import org.payledger.client.model.Transaction;
import org.payledger.client.model.Transfer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** Reads the body of a yes, and throws if it is not the ledger's, as a gateway's 200 is not. */
final class Shape<T> {
    private record Made(@Nullable String id) {}

    static final Shape<Account> ACCOUNT = having(Account.class, Account::id);
    static final Shape<Payment> PAYMENT = having(Payment.class, Payment::id);
    static final Shape<Transfer> TRANSFER = having(Transfer.class, Transfer::id);
    static final Shape<Transaction> TRANSACTION = having(Transaction.class, Transaction::id);
    static final Shape<Refund> REFUND = having(Refund.class, Refund::id);
    static final Shape<Hold> HOLD = having(Hold.class, Hold::id);
    static final Shape<Receipt> RECEIPT = having(Receipt.class, Receipt::status);
    static final Shape<String> ID = new Shape<>(Made.class, Made::id);
    static final Shape<JsonNode> ANY = new Shape<>(JsonNode.class, tree -> tree);

    private final Class<?> type;
    private final Function<Object, @Nullable T> result;
    /** Made at the first use, so that a short command prepares only the types that it reads. */
    private volatile @Nullable ObjectReader reader;

    private <W> Shape(Class<W> type, Function<W, @Nullable T> result) {
        this.type = type;
        this.result = value -> result.apply(type.cast(value));
    }

    private static <T> Shape<T> having(Class<T> type, Function<T, @Nullable Object> field) {
        return new Shape<T>(type, value -> field.apply(value) == null ? null : value);
    }

    T read(JsonNode tree) {
        return check(Json.MAPPER.treeToValue(tree, type));
    }

    T read(byte[] text) {
        ObjectReader known = reader;
        if (known == null) {
            known = Json.ON_OWN_THREADS.readerFor(type);
            reader = known;
        }
        return check(known.readValue(text));
    }

    private T check(@Nullable Object value) {
        T found = value == null ? null : result.apply(value);
        if (found == null) throw new IllegalArgumentException("not the ledger's " + type.getSimpleName());
        return found;
    }
}
