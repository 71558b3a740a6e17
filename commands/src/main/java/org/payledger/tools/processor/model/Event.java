package org.payledger.tools.processor.model;

import tools.jackson.core.JsonGenerator;

/** A fact as the processor announces it. One fact may be announced under several ids. */
public record Event(String id, Charge charge, Fact fact) {
    /** Writes the body of a notification. */
    public void write(JsonGenerator json) {
        json.writeStartObject().writeStringProperty("id", id).writeStringProperty("type", fact.kind().wireName());
        if (charge.payment() != null) json.writeStringProperty("payment", charge.payment());
        else
            json.writeStringProperty("payment_key", charge.key());
        if (fact.kind().part() != Fact.Part.PAYMENT) {
            json.writeStringProperty(fact.kind().part() == Fact.Part.REFUND ? "refund" : "dispute", fact.subject())
                    .writeNumberProperty("amount", fact.amount());
        }
        json.writeEndObject();
    }
}
