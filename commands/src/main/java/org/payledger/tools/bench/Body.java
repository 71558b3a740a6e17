package org.payledger.tools.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.payledger.client.model.Account;
import org.payledger.client.model.Payment.Status;
import org.payledger.client.model.Transfer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The checked fields of a payment, a transfer, an account or a problem. Absent text is empty, and an absent number is
 * {@link #ABSENT}. It is read from tokens, because binding it to a record took half of the generator's time.
 */
final class Body {
    static final long ABSENT = Long.MIN_VALUE;
    static final Body NONE = new Body();
    private static final List<String> STATUSES = Stream.of(Status.values())
            .map(status -> status.name().toLowerCase(Locale.ROOT)).toList();

    record Entry(String account, long amount) {}

    String id = "";
    String status = "";
    /** A payment's customer, or a transfer's source. */
    String from = "";
    /** A payment's merchant, or a transfer's destination. */
    String to = "";
    String currency = "";
    /** A hash of the time, or 0. */
    int created;
    /** The hash that the metadata has as a map. */
    int metadata;
    String detail = "";
    long amount = ABSENT;
    long fee = ABSENT;
    long refunded = ABSENT;
    long disputed = ABSENT;
    long balance = ABSENT;
    List<Entry> entries = List.of();

    static Body ofId(String id) {
        Body body = new Body();
        body.id = id;
        return body;
    }

    static Body of(Account account) {
        Body body = ofId(account.id());
        body.balance = account.balance().longValue();
        return body;
    }

    static Body of(Transfer transfer) {
        Body body = ofId(transfer.id());
        body.from = transfer.from();
        body.to = transfer.to();
        body.amount = transfer.amount();
        return body;
    }

    static Body of(org.payledger.client.model.Payment payment) {
        Body body = ofId(payment.id());
        body.status = STATUSES.get(payment.status().ordinal());
        body.from = Objects.requireNonNullElse(payment.customer(), "");
        body.to = Objects.requireNonNullElse(payment.merchant(), "");
        body.currency = payment.currency();
        body.created = payment.created().hashCode() | 1;
        body.metadata = payment.metadata().hashCode();
        body.amount = payment.amount();
        body.fee = payment.fee();
        body.refunded = payment.amountRefunded();
        body.disputed = payment.amountDisputed();
        body.entries = new ArrayList<>(4);
        payment.entries().forEach(net -> body.entries.add(new Entry(net.account(), net.amount())));
        return body;
    }

    /** Reads the object whose opening brace is the current token. */
    static Body read(JsonParser json) {
        Body body = new Body();
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            switch (name) {
                case "id" -> body.id = json.getString();
                case "status" -> body.status = json.getString();
                case "customer", "from" -> body.from = json.getValueAsString("");
                case "merchant", "to" -> body.to = json.getString();
                case "currency" -> body.currency = json.getString();
                case "created" -> body.created = json.getString().hashCode() | 1;
                case "metadata" -> {
                    for (String field = json.nextName(); field != null; field = json.nextName())
                        body.metadata += field.hashCode() ^ Objects.hashCode(json.nextStringValue());
                }
                case "detail" -> body.detail = json.getString();
                case "amount" -> body.amount = json.getLongValue();
                case "fee" -> body.fee = json.getLongValue();
                case "amount_refunded" -> body.refunded = json.getLongValue();
                case "amount_disputed" -> body.disputed = json.getLongValue();
                case "balance" -> body.balance = json.getLongValue();
                case "entries" -> {
                    body.entries = new ArrayList<>(4);
                    while (json.nextToken() == JsonToken.START_OBJECT) {
                        body.entries.add(entry(json));
                    }
                }
                default -> json.skipChildren();
            }
        }
        return body;
    }

    private static Entry entry(JsonParser json) {
        String account = "";
        long amount = ABSENT;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            switch (name) {
                case "account" -> account = json.getString();
                case "amount" -> amount = json.getLongValue();
                default -> json.skipChildren();
            }
        }
        return new Entry(account, amount);
    }

    @Override
    public String toString() {
        if (!detail.isEmpty()) return detail;
        if (balance != ABSENT) return id + " holding " + balance;
        return String.join(" ", id, status, from, "to", to, amount + " " + currency, "fee " + fee,
                "time's hash " + created,
                "refunded " + refunded, "disputed " + disputed, entries.toString());
    }
}
