package org.payledger.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Capture;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Split;
import tools.jackson.databind.node.ObjectNode;

/** Writes the bodies of requests: by hand those that come in millions, and the others with Jackson. */
public final class Bodies {
    private Bodies() {}

    /** A write as a batch has it. The path is escaped as for a URL, and so needs no escaping in JSON. */
    public static JsonText item(JsonText out, String path, @Nullable String key, Object body) {
        out.ascii("{\"path\":\"").ascii(path).ascii("\"");
        optional(out, ",\"key\":", key);
        return write(out.ascii(",\"body\":"), body).ascii("}");
    }

    /** Takes one of the model's requests. */
    public static JsonText write(JsonText out, Object body) {
        if (body instanceof NewPayment payment) return payment(out, payment);
        if (body instanceof Capture capture && capture.splits() != null)
            return withSplits(out, capture, capture.fee(), capture.splits());
        if (body instanceof Notification notification) return notification(out, notification);
        if (body instanceof NewAccount account) return account(out, account);
        return out.value(body);
    }

    private static JsonText payment(JsonText out, NewPayment payment) {
        if (payment.splits() != null) return withSplits(out, payment, payment.fee(), payment.splits());
        out.ascii("{\"amount\":").number(payment.amount()).ascii(",\"fee\":").number(payment.fee())
                .ascii(",\"currency\":").string(payment.currency());
        optional(out, ",\"customer\":", payment.customer());
        optional(out, ",\"merchant\":", payment.merchant());
        optional(out, ",\"processor\":", payment.processor());
        optional(out, ",\"reference\":", payment.reference());
        if (payment.keepFee() != null) out.ascii(",\"keep_fee\":" + payment.keepFee());
        if (payment.confirmed() != null) out.ascii(",\"confirmed\":" + payment.confirmed());
        if (payment.metadata() == null || payment.metadata().isEmpty()) return out.ascii("}");
        String before = ",\"metadata\":{";
        for (Map.Entry<String, String> field : payment.metadata().entrySet()) {
            out.ascii(before).string(field.getKey()).ascii(":").string(field.getValue());
            before = ",";
        }
        return out.ascii("}}");
    }

    /** Each split has its own fee. A fee that is neither 0 nor their sum is sent as given, so that the ledger rejects it. */
    private static JsonText withSplits(JsonText out, Object body, long fee, List<Split> splits) {
        ObjectNode fields = Json.MAPPER.valueToTree(body);
        return out
                .value(fee == 0 || fee == splits.stream().mapToLong(Split::fee).sum() ? fields.without("fee") : fields);
    }

    private static JsonText notification(JsonText out, Notification notification) {
        out.ascii("{\"id\":").string(notification.id()).ascii(",\"type\":").string(notification.type());
        optional(out, ",\"payment\":", notification.payment());
        optional(out, ",\"payment_key\":", notification.paymentKey());
        optional(out, ",\"refund\":", notification.refund());
        optional(out, ",\"dispute\":", notification.dispute());
        optional(out, ",\"amount\":", notification.amount());
        optional(out, ",\"charge\":", notification.charge());
        optional(out, ",\"amount_captured\":", notification.amountCaptured());
        optional(out, ",\"amount_reinstated\":", notification.amountReinstated());
        if (notification.timestamp() != null) out.ascii(",\"timestamp\":").string(Json.time(notification.timestamp()));
        return out.ascii("}");
    }

    private static JsonText account(JsonText out, NewAccount account) {
        out.ascii("{\"id\":").string(account.id());
        if (account.kind() != null) {
            out.ascii(switch (account.kind()) {
                case CUSTOMER -> ",\"kind\":\"customer\"";
                case MERCHANT -> ",\"kind\":\"merchant\"";
                case INTERNAL -> ",\"kind\":\"internal\"";
            });
        }
        if (account.allowNegative() != null) out.ascii(",\"allow_negative\":" + account.allowNegative());
        out.ascii(",\"currency\":").string(account.currency()).ascii(",\"opening_balance\":")
                .number(account.openingBalance());
        if (account.creditLimit() != 0) out.ascii(",\"credit_limit\":").number(account.creditLimit());
        return out.ascii("}");
    }

    private static void optional(JsonText out, String name, @Nullable String value) {
        if (value != null) out.ascii(name).string(value);
    }

    private static void optional(JsonText out, String name, @Nullable Long value) {
        if (value != null) out.ascii(name).number(value);
    }
}
