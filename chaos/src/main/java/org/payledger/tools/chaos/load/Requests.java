package org.payledger.tools.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.payledger.tools.chaos.history.Views.JSON;

import java.net.URLEncoder;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.payledger.client.WebhookSigner;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.Keyed;
import org.payledger.tools.chaos.history.Operation.MultiLeg;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Reverse;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Operation.VoidHold;
import org.payledger.tools.chaos.history.Operation.Write;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.load.Request;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Operations as HTTP requests. */
record Requests(WebhookSigner signer, StripeWebhooks stripe) {
    Requests(String webhookSecret) {
        this(new WebhookSigner(webhookSecret), new StripeWebhooks(webhookSecret));
    }

    Request of(Operation operation) {
        return switch (operation) {
            case Keyed keyed -> ThreadLocalRandom.current().nextInt(8) == 0 ? respelled(keyed) : keyed(keyed);
            case OpenAccount open -> Request.post(path(open), JSON.writeValueAsBytes(body(open)));
            case Notify notify -> switch (notify.channel()) {
                case Operation.Channel.Stripe charge -> stripe.of(notify, charge);
                case Operation.Channel.Astray(var charge, String other) ->
                    stripe.of(new Notify(notify.event(), other, null, notify.fact()), charge);
                case Operation.Channel.DisputeTurn turn -> stripe.of(notify, turn.capture());
                default -> signed(notify);
            };
            case Operation.AtCheckout(String secret, Write write, boolean batched) ->
                (batched ? batch(List.of(write)) : of(write)).withHeader("Authorization", "Bearer " + secret);
            case Operation.CreateApiKey create -> Request.post("/v1/api_keys",
                    JSON.writeValueAsBytes(Map.of("name", "chaos", "role", create.role(), "secret", create.secret())));
            case Operation.RevokeApiKey revoke -> new Request("DELETE", "/v1/api_keys/" + revoke.id(), "", new byte[0]);
            case Operation.UseApiKey use -> of(switch (use.purpose()) {
                case READ -> new Operation.ReadAccount("fees:USD", null);
                case PAY_OUT -> new Transfer(UUID.randomUUID().toString(), "c0", "funding:USD", 1, "USD");
                case CREATE_KEY -> Operation.CreateApiKey.random("admin");
            }).withHeader("Authorization", "Bearer " + use.secret());
            case Operation.ReadAccount read ->
                Request.get("/v1/accounts/" + read.account() + (read.asOf() == null ? "" : "?as_of=" + read.asOf()));
            case Operation.ReadPayable read -> Request.get("/v1/accounts/" + read.account() + "/payable");
            case Operation.ReadPayment read -> Request.get("/v1/payments/" + read.payment());
            case Operation.ReadKey read -> Request.get("/v1/payments?key=" + URLEncoder.encode(read.key(), UTF_8));
            case Operation.ReadHold read -> Request.get("/v1/holds/" + read.hold());
            case Operation.CloseException close -> Request.post("/v1/exceptions/" + close.id() + "/close",
                    JSON.writeValueAsBytes(Map.of("note", close.note())));
            case Operation.TakeSnapshot _ -> Request.post("/v1/snapshots", new byte[0]);
            case Operation.ReadPage page -> Request.get(page.path());
        };
    }

    static Request keyed(Keyed write) {
        return Request.keyed(path(write), write.key(), JSON.writeValueAsBytes(body(write)));
    }

    /** The same request, with its fields in reverse order and with white space. */
    private static Request respelled(Keyed write) {
        ObjectNode reversed = JSON.createObjectNode();
        List.copyOf(body(write).properties()).reversed()
                .forEach(field -> reversed.set(field.getKey(), field.getValue()));
        return Request.keyed(path(write), write.key(),
                JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(reversed));
    }

    static Request batch(List<? extends Write> writes) {
        ObjectNode batch = JSON.createObjectNode();
        ArrayNode items = batch.putArray("requests");
        for (Write write : writes) {
            ObjectNode item = items.addObject().put("path", path(write)).set("body", body(write));
            if (write instanceof Keyed keyed) item.put("key", keyed.key());
        }
        return Request.post("/v1/batch", JSON.writeValueAsBytes(batch));
    }

    private Request signed(Notify notify) {
        byte[] body = JSON.writeValueAsBytes(body(notify));
        Request request = Request.post(path(notify), body);
        for (Map.Entry<String, String> header : signer.headers(notify.event(), Instant.now().getEpochSecond(), body)
                .entrySet()) {
            request = request.withHeader(header.getKey(), header.getValue());
        }
        return request;
    }

    private static String path(Write write) {
        return switch (write) {
            case OpenAccount _ -> "/v1/accounts";
            case Notify _ -> "/v1/notifications";
            case Pay _ -> "/v1/payments";
            case Transfer _ -> "/v1/transfers";
            case MultiLeg _ -> "/v1/transactions";
            case Operation.SetTerms set -> "/v1/accounts/" + set.account() + "/updates";
            case Operation.SetStatus set -> "/v1/accounts/" + set.account() + "/updates";
            case Reverse _ -> "/v1/reversals";
            case Refund _ -> "/v1/refunds";
            case PlaceHold _ -> "/v1/holds";
            case Capture capture -> "/v1/holds/" + capture.hold() + "/capture";
            case VoidHold end -> "/v1/holds/" + end.hold() + "/void";
        };
    }

    private static ObjectNode payer(ObjectNode body, String customer, @Nullable String processor) {
        if (processor != null) body.put("processor", processor);
        return customer.isEmpty() ? body : body.put("customer", customer);
    }

    private static ObjectNode shares(ObjectNode body, long amount, long fee, List<Views.Split> splits) {
        body.put("amount", amount);
        return splits.isEmpty() ? body.put("fee", fee) : body.putPOJO("splits", splits);
    }

    private static ObjectNode body(Write write) {
        ObjectNode body = JSON.createObjectNode();
        if (write instanceof Keyed keyed && keyed.funds() != Operation.Funds.REFUSE) {
            body.put(keyed.funds().movesLess() ? "up_to" : "allow_owed", true);
        }
        return switch (write) {
            case OpenAccount open -> JSON.valueToTree(open);
            case Notify notify -> notification(notify);
            case Pay pay -> {
                if (pay.note() != null) body.putObject("metadata").put("note", pay.note());
                if (pay.reference() != null) body.put("reference", pay.reference());
                if (pay.splits().isEmpty()) body.put("merchant", pay.merchant());
                flags(body, pay.flags());
                yield shares(payer(body, pay.customer(), pay.processor()), pay.amount(), pay.fee(), pay.splits())
                        .put("currency", pay.currency());
            }
            case Transfer transfer -> {
                if (transfer.exactly() != null) body.put("exactly", transfer.exactly());
                yield body.put("from", transfer.from()).put("to", transfer.to())
                        .put("amount", transfer.amount()).put("currency", transfer.currency());
            }
            case MultiLeg multi -> body.putPOJO("legs", multi.legs());
            case Reverse reverse -> body.put("transaction", reverse.transaction());
            case Refund refund -> {
                if (refund.refund() != null) body.put("refund", refund.refund());
                if (refund.merchant() != null) body.put("merchant", refund.merchant());
                yield body.put("payment", refund.payment()).put("amount", refund.amount());
            }
            case PlaceHold hold -> payer(body, hold.customer(), hold.processor()).put("merchant", hold.merchant())
                    .put("amount", hold.amount()).put("currency", hold.currency())
                    .put("expires_in", hold.expiresInSeconds());
            case Capture capture ->
                shares(flags(body, capture.flags()), capture.amount(), capture.fee(), capture.splits());
            case VoidHold _ -> body;
            case Operation.SetTerms set -> body.put("reference", set.key()).putPOJO("terms", set.terms());
            case Operation.SetStatus set ->
                body.put("status", set.blocked() ? "debits_blocked" : "active").put("reference", set.key());
        };
    }

    private static ObjectNode flags(ObjectNode body, Views.Flags flags) {
        if (flags.keepFee()) body.put("keep_fee", true);
        if (flags.confirmed()) body.put("confirmed", true);
        return body;
    }

    static ObjectNode notification(Notify notify) {
        Fact fact = notify.fact();
        ObjectNode body = JSON.createObjectNode().put("id", notify.event()).put("type", fact.type());
        if (notify.payment() != null) body.put("payment", notify.payment());
        if (notify.paymentKey() != null) body.put("payment_key", notify.paymentKey());
        if (notify.channel() instanceof Operation.Channel.Dated(Instant time)) body.put("timestamp", time.toString());
        if (notify.channel() instanceof Operation.Channel.OwnCharge own) {
            body.put("charge", own.charge());
            if (own.captured() > 0) body.put("amount_captured", own.captured());
            if (own.reinstated() > 0) body.put("amount_reinstated", own.reinstated());
        }
        if (fact.refund() != null) body.put("refund", fact.refund()).put("amount", fact.amount());
        if (fact.dispute() != null) body.put("dispute", fact.dispute()).put("amount", fact.amount());
        return body;
    }
}
