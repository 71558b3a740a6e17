package org.payledger.server.stripe;

import java.util.List;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;
import tools.jackson.databind.JsonNode;

/** Gives the simulations, which have no threads to follow events on, the adapter's own reading of an event. */
public final class Translations {
    private Translations() {}

    public static Notice ofDispute(JsonNode event, Charge charge) {
        Adjustment report = Adjustment.ofDispute(event.at("/data/object"), Envelope.of(event)).orElseThrow();
        return new DisputeReports(List.of(report)).notices(_ -> charge).findFirst().orElseThrow();
    }
}
