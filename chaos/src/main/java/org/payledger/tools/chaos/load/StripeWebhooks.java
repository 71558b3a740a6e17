package org.payledger.tools.chaos.load;

import static org.payledger.tools.chaos.history.Views.JSON;

import java.util.Locale;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.Channel.DisputeTurn;
import org.payledger.tools.chaos.history.Operation.Channel.Stripe;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.load.Request;
import org.payledger.tools.load.StripeSigner;
import tools.jackson.databind.node.ObjectNode;

/** Facts as Stripe's signed events. */
public record StripeWebhooks(String secret) {
    private static final double RATE = 10.87;

    Request of(Notify notify, Stripe charge) {
        return new StripeSigner(secret).webhook(JSON.writeValueAsBytes(event(notify, charge)));
    }

    public static ObjectNode event(Notify notify, Stripe charge) {
        Fact fact = notify.fact();
        String chargeId = charge.charge();
        String outcome = fact.type().substring(fact.type().indexOf('.') + 1).replace("processing", "pending");
        ObjectNode event = JSON.createObjectNode().put("id", "evt_" + notify.event()).put("object", "event")
                .put("livemode", true);
        ObjectNode object = event.putObject("data").putObject("object").put("currency",
                charge.currency().toLowerCase(Locale.ROOT));
        ObjectNode metadata = object.putObject("metadata");
        if (notify.payment() == null) event.put("account", Stripe.STRANGER);
        metadata.put("payledger_payment", notify.payment()).put("payledger_key", notify.paymentKey())
                .put("payledger_refund", charge.label());
        if (fact.refund() != null) {
            event.put("type", "refund.updated");
            object.put("object", "refund").put("id", fact.refund()).put("charge", chargeId)
                    .put("amount", fact.amount()).put("status", outcome);
        } else if (fact.dispute() != null) {
            boolean opened = outcome.equals("opened");
            event.put("type", opened ? "charge.dispute.created" : "charge.dispute.closed");
            object.put("object", "dispute").put("id", fact.dispute()).put("charge", chargeId)
                    .put("amount", fact.amount()).put("status", opened ? "needs_response" : outcome);
            if (notify.channel() instanceof DisputeTurn turn) {
                event.put("created", turn.second());
                var moves = object.putArray("balance_transactions");
                for (long amount : turn.moves()) {
                    ObjectNode move = moves.addObject().put("amount", amount);
                    if (turn.converted())
                        move.put("amount", Math.round(amount * RATE)).put("currency", "nok").put("exchange_rate", RATE);
                }
            } else if (charge.reinstated() > 0) {
                var moves = object.putArray("balance_transactions");
                moves.addObject().put("amount", -fact.amount());
                moves.addObject().put("amount", charge.reinstated());
            }
        } else {
            event.put("type", "charge." + outcome);
            object.put("object", "charge").put("id", chargeId).put("created", charge.created())
                    .put("amount", charge.amount()).put("amount_captured", charge.captured())
                    .put("captured", charge.captured() == charge.amount()).put("status", outcome);
        }
        return event;
    }
}
