package org.payledger.server.stripe;

import com.stripe.model.Refund;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A refund whose label is edited at Stripe belongs to the request that it named last. */
class StripeRefundLabelsTest extends StripeScript {
    StripeRefundLabelsTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @Test
    void aWrongLabelMayBeRemoved() {
        Sale sale = sale().pay();
        rig.node.keyed("/v1/refunds", "b", "{'payment':'" + id + "','amount':500,'refund':'b'}");
        sale.label(sale.refund(300, "succeeded", Map.of("payledger_refund", "b")), "");
        rig.push();
        expect("succeeded 9200");
    }

    /** The refund is for 300, as request {@code a} is. Under the label {@code b}, that request of 500 counts as 300. */
    @ParameterizedTest
    @CsvSource({"b a, false, 9200", "a b a, false, 9200", "a b a, true, 9200", "a b, false, 9400", "b a b, false, 9400",
            "b a b, true, 9400"})
    void theLastLabelCounts(String edits, boolean reversed, long kept) {
        Sale sale = sale().pay();
        Map.of("a", 300, "b", 500).forEach((name, amount) -> rig.node.keyed("/v1/refunds", name,
                "{'payment':'" + id + "','amount':" + amount + ",'refund':'" + name + "'}"));
        List<String> labels = List.of(edits.split(" ", -1));
        Refund refund = sale.refund(300, "succeeded", Map.of("payledger_refund", labels.getFirst()));
        labels.stream().skip(1).forEach(label -> sale.label(refund, label));
        rig.send(reversed ? rig.account.take().reversed() : rig.account.take());
        expect("succeeded " + kept, edits.endsWith("a") ? new String[0] : new String[]{"contradiction"});
    }

    @Test
    void aThinEventShowsThatALabelWasRemoved() {
        Sale sale = sale().pay();
        rig.push();
        rig.node.keyed("/v1/refunds", "b", "{'payment':'" + id + "','amount':500,'refund':'b'}");
        Refund refund = sale.refund(300, "succeeded", Map.of("payledger_refund", "b"));
        rig.thin("refund.created", refund.getId(), Instant.ofEpochSecond(rig.account.second));
        refund.setMetadata(Map.of());
        rig.thin("refund.updated", refund.getId(), Instant.ofEpochSecond(rig.account.second));
        expect("succeeded 9200");
    }
}
