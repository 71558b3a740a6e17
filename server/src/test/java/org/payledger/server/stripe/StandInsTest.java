package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.shard.RuleVersion;

/** At cluster version 4, a refund that is recorded a second time, under the id of its notice, is not paid again. */
class StandInsTest extends StripeScript {
    private final Sale sale;

    StandInsTest(@TempDir Path dir) throws IOException {
        super(dir);
        restart(false, false, RuleVersion.V0_4);
        rig.ledger.announce(RuleVersion.V0_4.number());
        sale = sale().pay();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsRefusedForNowAndForGoodOnceTheClusterIsFinalized(boolean labelled) throws InterruptedException {
        ask("first", "");
        String refund = report(labelled ? Map.of("payledger_refund", "own") : Map.of());
        String named = labelled ? "own" : refund;
        assertThat(ask("again", named)).isEqualTo(503);
        expect("succeeded 6000");

        rig.finalizeUpgrade();
        assertThat(ask("again", named)).isEqualTo(422);
        expect("succeeded 6000");
    }

    @Test
    void soIsOneThatWasRecordedUnderItsLabel() {
        ask("first", "own");
        assertThat(ask("again", report(Map.of("payledger_refund", "own")))).isEqualTo(503);
        assertThat(ask("first", "own")).isEqualTo(201);
        expect("succeeded 6000");
    }

    @Test
    void orUnderItsNoticesIdAndThenItsLabel() {
        assertThat(ask("first", report(Map.of("payledger_refund", "own")))).isEqualTo(201);
        assertThat(ask("again", "own")).isEqualTo(503);
        expect("succeeded 6000");
    }

    @Test
    void itIsHeldBackUntilItsShardHasHeardOfTheNewVersionToo() {
        ask("first", "");
        String refund = report(Map.of());
        rig.ledger.announce(RuleVersion.LATEST.number());
        assertThat(ask("again", refund)).isEqualTo(503);
        expect("succeeded 6000");
    }

    @Test
    void oneThatHasFailedIsRefusedForGoodAtOnce() {
        ask("first", "");
        var refund = sale.refund(4_000);
        sale.finish(refund, false);
        rig.push();
        assertThat(ask("again", refund.getId())).isEqualTo(422);
    }

    @Test
    void itIsAcceptedOnceASecondNoticeShowsThatThereAreTwo() {
        ask("first", "");
        String refund = report(Map.of());
        assertThat(ask("second", refund)).isEqualTo(503);
        report(Map.of());
        assertThat(ask("second", refund)).isEqualTo(201);
        assertThat(ask("second", refund)).isEqualTo(201);
        expect("succeeded 2000");
    }

    @Test
    void aNoticeThatStandsInForNothingMayBeAskedForAndSoMayANewId() {
        assertThat(ask("first", report(Map.of()))).isEqualTo(201);
        assertThat(ask("second", "own")).isEqualTo(201);
        expect("succeeded 2000");
    }

    @Test
    void aKeyThatHasItsAnswerKeepsIt() {
        ask("first", "");
        assertThat(ask("first", report(Map.of()))).isEqualTo(422);
    }

    private String report(Map<String, String> metadata) {
        String refund = sale.refund(4_000, "succeeded", metadata).getId();
        rig.push();
        return refund;
    }

    private int ask(String key, String refund) {
        return rig.node.keyed("/v1/refunds", key,
                "{'payment':'" + id + "','amount':4000" + (refund.isEmpty() ? "" : ",'refund':'" + refund + "'") + "}")
                .status();
    }
}
