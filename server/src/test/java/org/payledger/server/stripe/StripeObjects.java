package org.payledger.server.stripe;

import com.google.gson.JsonParser;
import com.stripe.model.Charge;
import com.stripe.model.Dispute;
import com.stripe.model.Event;
import com.stripe.model.PaymentIntent;
import com.stripe.model.Refund;
import com.stripe.model.StripeObject;
import com.stripe.net.Webhook;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.UUID;

/** Objects and signatures, made by Stripe's own library. */
final class StripeObjects {
    private StripeObjects() {}

    static Event event(String type, StripeObject object) {
        var data = new Event.Data();
        data.setObject(JsonParser.parseString(object.toJson()).getAsJsonObject());
        var event = new Event();
        event.setId("evt_" + UUID.randomUUID().toString().replace("-", ""));
        event.setObject("event");
        event.setApiVersion(com.stripe.Stripe.API_VERSION);
        event.setCreated(Webhook.Util.getTimeNow());
        event.setLivemode(false);
        event.setType(type);
        event.setData(data);
        return event;
    }

    static String signature(String secret, long seconds, String body) {
        try {
            return "v1=" + Webhook.Util.computeHmacSha256(secret, seconds + "." + body);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    static PaymentIntent intent(long received, Map<String, String> metadata) {
        var intent = new PaymentIntent();
        intent.setId("pi_1");
        intent.setObject("payment_intent");
        intent.setAmount(500L);
        intent.setAmountReceived(received);
        intent.setCurrency("usd");
        intent.setMetadata(metadata);
        return intent;
    }

    static Charge charge(boolean captured, Map<String, String> metadata) {
        var charge = new Charge();
        charge.setId("py_1");
        charge.setObject("charge");
        charge.setAmount(500L);
        charge.setAmountCaptured(captured ? 500L : 0L);
        charge.setCaptured(captured);
        charge.setCurrency("usd");
        charge.setPaymentIntent("pi_1");
        charge.setMetadata(metadata);
        return charge;
    }

    static Refund refund(String id, long amount, String status, Map<String, String> metadata) {
        var refund = new Refund();
        refund.setId(id);
        refund.setObject("refund");
        refund.setAmount(amount);
        refund.setCurrency("usd");
        refund.setCharge("py_1");
        refund.setStatus(status);
        refund.setMetadata(metadata);
        return refund;
    }

    static Dispute dispute(long amount, String status) {
        var dispute = new Dispute();
        dispute.setId("du_1");
        dispute.setObject("dispute");
        dispute.setAmount(amount);
        dispute.setCurrency("usd");
        dispute.setCharge("py_1");
        dispute.setStatus(status);
        dispute.setMetadata(Map.of());
        return dispute;
    }
}
