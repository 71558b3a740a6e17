package org.payledger.client;

import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Account;
import org.payledger.client.model.Net;
import org.payledger.client.model.Payment;
import org.payledger.client.model.PayoutTerms;
import org.payledger.client.model.Receipt;
import org.payledger.client.model.Split;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;

/**
 * Reads the answers that come in millions from a parser's tokens, which takes a third of the time that binding them does.
 * Each method begins at its value's first token, skips fields that it does not know, and throws if one is missing.
 */
final class Documents {
    private static final String TIME = "0000-00-00T00:00:00.000000Z";

    private Documents() {}

    static String id(JsonParser json) {
        return field(json, "id");
    }

    static Receipt receipt(JsonParser json) {
        return new Receipt(switch (field(json, "status")) {
            case "applied" -> Receipt.Status.APPLIED;
            case "parked" -> Receipt.Status.PARKED;
            default -> throw unexpected(json);
        });
    }

    static Payment payment(JsonParser json) {
        String id = null, customer = null, merchant = null, currency = null, charge = null, account = null;
        Long amount = null, fee = null, refunded = null, disputed = null, captured = null;
        String processor = null, reference = null;
        List<Split> splits = null;
        Boolean keepFee = null, confirmed = null;
        Payment.Status status = null;
        Instant created = null;
        Map<String, String> metadata = Map.of();
        List<Payment.Adjustment> refunds = List.of(), disputes = List.of();
        List<Net> entries = List.of();
        for (String name = firstName(json); name != null; name = nextName(json)) {
            switch (name) {
                case "id" -> id = text(json);
                case "status" -> status = status(json);
                case "customer" -> customer = textOrNull(json);
                case "merchant" -> merchant = textOrNull(json);
                case "processor" -> processor = text(json);
                case "reference" -> reference = text(json);
                case "keep_fee" -> keepFee = json.getBooleanValue();
                case "confirmed" -> confirmed = json.getBooleanValue();
                case "splits" -> splits = list(json, Documents::split);
                case "amount" -> amount = json.getLongValue();
                case "fee" -> fee = json.getLongValue();
                case "currency" -> currency = text(json);
                case "metadata" -> metadata = metadata(json);
                case "created" -> created = time(json);
                case "amount_refunded" -> refunded = json.getLongValue();
                case "amount_disputed" -> disputed = json.getLongValue();
                case "charge" -> charge = text(json);
                case "processor_account" -> account = text(json);
                case "amount_captured" -> captured = json.getLongValue();
                case "refunds" -> refunds = list(json, Documents::adjustment);
                case "disputes" -> disputes = list(json, Documents::adjustment);
                case "entries" -> entries = list(json, Documents::net);
                default -> json.skipChildren();
            }
        }
        return new Payment(got(json, id), got(json, status), processor == null ? got(json, customer) : customer,
                splits == null ? got(json, merchant) : merchant,
                got(json, amount),
                got(json, fee), got(json, currency), metadata, got(json, created), got(json, refunded),
                got(json, disputed), charge, account, captured, refunds, disputes, entries, processor, splits,
                reference, keepFee, confirmed);
    }

    static Account account(JsonParser json) {
        String id = null, kind = null, currency = null;
        BigInteger balance = null, available = null, held = null, owed = null, pending = null;
        Account.Status status = null;
        PayoutTerms terms = null;
        boolean allowNegative = false;
        Long creditLimit = null;
        Integer subAccounts = null;
        for (String name = firstName(json); name != null; name = nextName(json)) {
            switch (name) {
                case "id" -> id = text(json);
                case "kind" -> kind = text(json);
                case "currency" -> currency = text(json);
                case "balance" -> balance = json.getBigIntegerValue();
                case "available" -> available = json.getBigIntegerValue();
                case "held" -> held = json.getBigIntegerValue();
                case "owed" -> owed = json.getBigIntegerValue();
                case "pending" -> pending = json.getBigIntegerValue();
                case "status" ->
                    status = text(json).equals("active") ? Account.Status.ACTIVE : Account.Status.DEBITS_BLOCKED;
                case "terms" -> terms = terms(json);
                case "allow_negative" -> allowNegative = json.getBooleanValue();
                case "credit_limit" -> creditLimit = json.getLongValue();
                case "sub_accounts" -> subAccounts = json.getIntValue();
                default -> json.skipChildren();
            }
        }
        return new Account(got(json, id), got(json, kind), got(json, currency), got(json, balance), available,
                held, owed, got(json, creditLimit), got(json, subAccounts), pending, status, allowNegative, terms);
    }

    private static PayoutTerms terms(JsonParser json) {
        Integer delayDays = null, reserveBps = null, reserveDays = null;
        for (String name = firstName(json); name != null; name = nextName(json)) {
            switch (name) {
                case "delay_days" -> delayDays = json.getIntValue();
                case "reserve_bps" -> reserveBps = json.getIntValue();
                case "reserve_days" -> reserveDays = json.getIntValue();
                default -> json.skipChildren();
            }
        }
        return new PayoutTerms(got(json, delayDays), got(json, reserveBps), got(json, reserveDays));
    }

    /** Reads the API's own form by position, since the JDK's parser takes longer than all the rest of a payment. */
    static Instant time(JsonParser json) {
        String text = text(json);
        boolean usual = text.length() == TIME.length();
        for (int i = 0; usual && i < TIME.length(); i++) {
            char next = text.charAt(i);
            usual = TIME.charAt(i) == (next >= '0' && next <= '9' ? '0' : next);
        }
        if (!usual) return Instant.parse(text);
        return LocalDateTime.of(number(text, 0, 4), number(text, 5, 7), number(text, 8, 10), number(text, 11, 13),
                number(text, 14, 16), number(text, 17, 19), 1000 * number(text, 20, 26)).toInstant(ZoneOffset.UTC);
    }

    private static int number(String digits, int from, int to) {
        int value = 0;
        for (int i = from; i < to; i++)
            value = 10 * value + digits.charAt(i) - '0';
        return value;
    }

    private static Payment.Status status(JsonParser json) {
        return switch (text(json)) {
            case "pending" -> Payment.Status.PENDING;
            case "failed" -> Payment.Status.FAILED;
            case "succeeded" -> Payment.Status.SUCCEEDED;
            default -> throw unexpected(json);
        };
    }

    private static Payment.Adjustment adjustment(JsonParser json) {
        String id = null, status = null, processorId = null, merchant = null;
        Long amount = null, reinstated = null, withdrawn = null;
        Boolean reported = null, presumed = null;
        for (String name = firstName(json); name != null; name = nextName(json)) {
            switch (name) {
                case "id" -> id = text(json);
                case "amount" -> amount = json.getLongValue();
                case "status" -> status = text(json);
                case "merchant" -> merchant = text(json);
                case "processor_id" -> processorId = text(json);
                case "amount_reinstated" -> reinstated = json.getLongValue();
                case "amount_withdrawn" -> withdrawn = json.getLongValue();
                case "reported" -> reported = json.getBooleanValue();
                case "presumed" -> presumed = json.getBooleanValue();
                default -> json.skipChildren();
            }
        }
        return new Payment.Adjustment(got(json, id), got(json, amount), got(json, status), processorId, reinstated,
                reported, presumed, merchant, withdrawn);
    }

    private static Split split(JsonParser json) {
        return Json.MAPPER.readerFor(Split.class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readValue(json);
    }

    private static @Nullable String textOrNull(JsonParser json) {
        return json.hasToken(JsonToken.VALUE_NULL) ? null : text(json);
    }

    private static Net net(JsonParser json) {
        String account = null;
        Long amount = null;
        for (String name = firstName(json); name != null; name = nextName(json)) {
            switch (name) {
                case "account" -> account = text(json);
                case "amount" -> amount = json.getLongValue();
                default -> json.skipChildren();
            }
        }
        return new Net(got(json, account), got(json, amount));
    }

    private static Map<String, String> metadata(JsonParser json) {
        String name = firstName(json);
        if (name == null) return Map.of();
        Map<String, String> metadata = new LinkedHashMap<>();
        for (; name != null; name = nextName(json))
            metadata.put(name, text(json));
        return metadata;
    }

    private static <T> List<T> list(JsonParser json, Function<JsonParser, T> element) {
        if (!json.hasToken(JsonToken.START_ARRAY)) throw unexpected(json);
        if (json.nextToken() == JsonToken.END_ARRAY) return List.of();
        List<T> list = new ArrayList<>(4);
        do {
            list.add(element.apply(json));
        } while (json.nextToken() != JsonToken.END_ARRAY);
        return list;
    }

    private static String field(JsonParser json, String wanted) {
        String value = null;
        for (String name = firstName(json); name != null; name = nextName(json)) {
            if (name.equals(wanted)) value = text(json);
            else
                json.skipChildren();
        }
        return got(json, value);
    }

    private static @Nullable String firstName(JsonParser json) {
        if (!json.hasToken(JsonToken.START_OBJECT)) throw unexpected(json);
        return nextName(json);
    }

    /** Goes on to the next field's value, or to the end of the object. */
    private static @Nullable String nextName(JsonParser json) {
        String name = json.nextName();
        if (name != null) json.nextToken();
        return name;
    }

    private static String text(JsonParser json) {
        if (!json.hasToken(JsonToken.VALUE_STRING)) throw unexpected(json);
        return json.getString();
    }

    private static <T> T got(JsonParser json, @Nullable T value) {
        if (value == null) throw new StreamReadException(json, "a field of the ledger's answer is missing");
        return value;
    }

    private static StreamReadException unexpected(JsonParser json) {
        return new StreamReadException(json, "the ledger's answer has no such value");
    }
}
