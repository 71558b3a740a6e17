package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.Refund;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.shard.state.RuleVersion;

/** A charge stands, and its refunds fail or look like the release of what was not captured. */
class StripeRefundsTest extends StripeScript {
    StripeRefundsTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void aFailedRefundHidesNoSecondOneOfItsAmount(boolean withApi, boolean failureComesLast) throws IOException {
        restart(withApi, false);
        Sale sale = sale().pay();
        var first = sale.refund(3_000);
        rig.push();
        sale.finish(first, false);
        List<Event> failure = rig.account.take();
        if (!failureComesLast) rig.send(failure);
        var second = sale.refund(3_000);
        pushOnly("charge.refunded");
        rig.send(failure);
        if (!withApi) {
            expect("succeeded 10000", "unmatched");
            sale.finish(second, true);
            rig.push();
        }
        expect("succeeded 7000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFailedRefundHidesNoneThatIsMadeInTheSecondOfItsFailure(boolean withApi) throws IOException {
        restart(withApi, false);
        Sale sale = sale().pay();
        sale.finish(sale.refund(3_000), false);
        rig.push();
        rig.account.second--;
        var second = sale.refund(3_000);
        pushOnly("charge.refunded");
        if (!withApi) {
            expect("succeeded 10000", "unmatched");
            sale.finish(second, true);
            rig.push();
        }
        expect("succeeded 7000");
    }

    @Test
    void aRetryInTheSecondOfTheFirstTryIsFetched() {
        refundFailAndRetryInOneSecond();
        expect("succeeded 7000");
    }

    @Test
    void aRetryInTheSecondOfTheFirstTryIsListedIfStripeCannotBeAsked() throws IOException {
        restart(false, false);
        refundFailAndRetryInOneSecond();
        expect("succeeded 10000", "unmatched");
    }

    @Test
    void aLoneRefundThatFailsInTheSecondOfItsTotalIsNotListed() throws IOException {
        restart(false, false);
        Sale sale = sale().pay();
        rig.push();
        var refund = sale.refund(3_000);
        List<Event> events = rig.account.take();
        events.stream().filter(event -> event.getType().equals("charge.refunded"))
                .forEach(event -> event.setCreated(refund.getCreated() + 1));
        sale.finish(refund, false);
        List<Event> failure = rig.account.take();
        failure.forEach(event -> event.setCreated(refund.getCreated() + 1));
        rig.send(events);
        rig.send(failure);
        expect("succeeded 10000");
    }

    @Test
    void oneRefundThatIsAnnouncedUnderTwoEventIdsIsNotListed() throws IOException {
        restart(false, false);
        Sale sale = sale().pay();
        sale.refund(3_000);
        rig.account.emit("charge.refunded", sale.charge);
        rig.push();
        expect("succeeded 7000");
    }

    @Test
    void aFileHoldsNoEventIdOrLabelUntilVersion6() throws IOException {
        restart(false, false, RuleVersion.V0_5);
        rig.ledger.announce(RuleVersion.V0_5.number());
        Sale sale = sale().pay();
        sale.finish(sale.refund(3_000, "succeeded", Map.of("payledger_key", "k")), false);
        List<Event> events = rig.account.take();
        rig.send(events);
        Margin margin = Margin.of(rig.file(sale).entries());
        assertThat(margin.labels()).isNull();
        assertThat(margin.notes().totals()).singleElement().matches(total -> total.event() == null);

        rig.ledger.follow(RuleVersion.LATEST);
        rig.ledger.announce(RuleVersion.LATEST.number());
        rig.send(events);
        expect("succeeded 10000");
    }

    @Test
    void aRequestWithNoIdIsPresumedUntilALabelNamesItAndItsReplayNeverChanges() {
        Sale sale = sale().pay();
        String request = "{'payment':'" + id + "','amount':3000}";
        var first = rig.node.keyed("/v1/refunds", "r", request);
        Refund refund = sale.refund(3_000);
        rig.push();
        assertThat(rig.node.get("/v1/payments/" + id).json().at("/refunds/0/presumed").booleanValue(false)).isTrue();
        assertThat(rig.node.keyed("/v1/refunds", "r", request).body()).isEqualTo(first.body());

        sale.label(refund, first.text("id"));
        rig.push();
        assertThat(rig.node.get("/v1/payments/" + id).body()).doesNotContain("presumed");
        expect("succeeded 7000");
    }

    private void refundFailAndRetryInOneSecond() {
        Sale sale = sale().pay();
        var first = sale.refund(3_000);
        rig.account.second--;
        sale.finish(first, false);
        rig.push();
        rig.account.second--;
        sale.refund(3_000);
        pushOnly("charge.refunded");
    }

    @Test
    void aFailedRefundHidesNoSecondOneInThinEvents() {
        Sale sale = sale().pay();
        var first = sale.refund(3_000);
        rig.push();
        sale.finish(first, false);
        rig.thin("refund.failed", first.getId(), Instant.ofEpochSecond(rig.account.second));
        sale.refund(3_000);
        rig.thin("charge.refunded", sale.charge.getId(), Instant.ofEpochSecond(rig.account.second));
        expect("succeeded 7000");
    }

    @Test
    void aThirdRefundWhoseEventsComeHidesNoRetry() throws IOException {
        restart(false, false);
        Sale sale = sale().pay();
        sale.finish(sale.refund(3_000), false);
        rig.push();
        sale.refund(3_000);
        pushOnly("charge.refunded");
        sale.refund(1_000);
        rig.push();
        expect("succeeded 9000", "unmatched");
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 2", "false, 0"})
    void aTotalThatStillHoldsAFailedRefundIsNoException(boolean withApi, int secondsLate) throws IOException {
        restart(withApi, false);
        Sale sale = sale().pay();
        sale.finish(sale.refund(3_000), false);
        sale.charge.setAmountRefunded(3_000L);
        sale.refund(2_000);
        List<Event> events = rig.account.take();
        events.getLast().setCreated(rig.account.second + secondsLate);
        rig.send(events);
        expect("succeeded 8000");
    }

    @Test
    void aRefundThatWasTakenBackAsAReleaseCountsAgainOnceTheReleaseComes() throws IOException {
        restart(true, false);
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        Map<Boolean, List<Event>> late = rig.account.take().stream()
                .collect(Collectors.partitioningBy(event -> event.getType().equals("refund.created")));
        rig.send(late.getOrDefault(false, List.of()));
        var failing = sale.refund(3_000);
        rig.account.second--;
        var standing = sale.refund(3_000);
        sale.finish(failing, false);
        rig.push();
        rig.send(late.getOrDefault(true, List.of()));
        expect("succeeded 4000");
        rig.send(late.getOrDefault(true, List.of()));
        expect("succeeded 4000");
        sale.finish(standing, false);
        rig.push();
        expect("succeeded 7000");
    }

    @ParameterizedTest
    @CsvSource({"8000, 6000", "7000, 5000"})
    void whatAnAuthorisationWasLoweredByIsNoRestOfItsCapture(long captured, long kept)
            throws IOException {
        restart(true, false);
        Sale sale = sale().authorize();
        sale.intent.setAmount(8_000L);
        sale.charge.setAmount(8_000L);
        (captured == 8_000 ? sale.capture(captured) : sale.captureWithOldSdk(captured)).refund(2_000);
        rig.push();
        expect("succeeded " + kept);
    }
}
