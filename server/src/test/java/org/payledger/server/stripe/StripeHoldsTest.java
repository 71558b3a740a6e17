package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A charge that is labelled with a card's hold is about that hold's capture. */
class StripeHoldsTest extends StripeScript {
    private final String hold;

    StripeHoldsTest(@TempDir Path dir) throws IOException {
        super(dir);
        rig.node.post("/v1/accounts", "{'id':'seller','kind':'merchant','currency':'USD'}");
        hold = rig.node
                .keyed("/v1/holds", "auth", "{'processor':'stripe','merchant':'seller','amount':5000,'currency':'USD'}")
                .text("id");
    }

    private Sale labelled(boolean byKey) {
        return new Sale(rig.account, 5000, "usd",
                byKey ? Map.of("payledger_key", "auth") : Map.of("payledger_payment", hold));
    }

    private long available() {
        return rig.node.get("/v1/accounts/seller").json().required("available").asLong();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aHoldsEventsConfirmAndRefundTheCaptureWhicheverComesFirst(boolean byKey, boolean eventsFirst) {
        Sale sale = labelled(byKey).authorize().capture(4000);
        if (eventsFirst) rig.push();
        assertThat(rig.node.get("/v1/holds/" + hold).text("status")).isEqualTo("open");
        rig.node.keyed("/v1/holds/" + hold + "/capture", "capture", "{'amount':4000,'fee':0}");
        rig.push();
        assertThat(available()).isEqualTo(4000);
        sale.refund(1500);
        rig.push();
        assertThat(available()).isEqualTo(2500);
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void whatItCollectedForAVoidedHoldIsAnExceptionThatNamesTheAmount() {
        labelled(true).authorize().capture(4000);
        rig.push();
        rig.node.keyed("/v1/holds/" + hold + "/void", "void", "{}");
        assertThat(rig.exceptions()).singleElement().asString().contains("unmatched", "4000");
        assertThat(available()).isZero();
    }

    @Test
    void anAuthorisationThatIsCancelledWithItsHoldIsNoException() {
        Sale sale = labelled(true).authorize();
        rig.push();
        rig.node.keyed("/v1/holds/" + hold + "/void", "void", "{}");
        sale.cancel();
        rig.push();
        assertThat(rig.exceptions()).isEmpty();
    }
}
