package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node dies while it moves a charge from an unpaid key to the payment {@code k}, and that key pays meanwhile. */
class StripeDeparturesTest extends StripeScript {
    private final Sale sale;
    private final List<Event> relabelling;

    StripeDeparturesTest(@TempDir Path dir) throws IOException {
        super(dir);
        sale = rig.sale("first", 10_000).pay();
        rig.push();
        sale.relabel(Map.of("payledger_payment", id));
        relabelling = rig.account.take();
    }

    private OpenFile saveMove() {
        OpenFile opened = new ChargeFiles().open(rig.background, "", sale.charge.getId());
        new Naming(rig.background, opened.file).add(new PaymentName(id, false));
        assertThat(opened.save()).isTrue();
        return opened;
    }

    private Envelope edit() {
        return Envelope.of(StripeApi.parse(relabelling.getFirst().toJson().getBytes(UTF_8)));
    }

    private void depart(OpenFile opened) {
        assertThat(new Naming(rig.background, opened.file).decideMove(edit())).isTrue();
    }

    private void payFirstKeyAndGoOn() {
        rig.pay("first", 10_000);
        sale.refund(1_000);
        rig.push();
        rig.send(relabelling);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theChargeStaysUnlessItsDepartureWasSaved(boolean shardHasIt) {
        OpenFile opened = saveMove();
        if (shardHasIt) depart(opened);
        payFirstKeyAndGoOn();
        expect("pending 10000", "contradiction");
        assertThat(rig.state("first")).isEqualTo("succeeded 9000");
    }

    @Test
    void afterThatTheFirstKeysPaymentIsUntouched() {
        OpenFile opened = saveMove();
        depart(opened);
        assertThat(opened.save()).isTrue();
        payFirstKeyAndGoOn();
        expect("succeeded 9000", "contradiction");
        assertThat(rig.state("first")).isEqualTo("pending 10000");
    }

    /** As after a forced quorum of the key's shard. */
    @Test
    void aRepeatFailsTheFirstKeysPaymentIfTheDepartureWasLost() {
        OpenFile opened = saveMove();
        opened.file.moves = opened.file.moves.finishedBy(edit());
        assertThat(opened.save()).isTrue();
        payFirstKeyAndGoOn();
        expect("succeeded 9000", "contradiction");
        assertThat(rig.state("first")).isEqualTo("failed 0");
    }
}
