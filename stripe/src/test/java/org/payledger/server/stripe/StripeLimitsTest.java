package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.Refund;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the events leave a doubt that only a look-up settles. Unless a test says otherwise, Stripe finds nothing. */
class StripeLimitsTest extends StripeScript {
    StripeLimitsTest(@TempDir Path dir) throws IOException {
        super(dir);
        restart(false, false);
    }

    /** Two refunds of the uncaptured amount share a second, and the first fails. The release's own event is late. */
    private void refundTwiceBesideALateRelease() {
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        pushOnly("charge.captured", "charge.refunded");
        Refund failing = sale.refund(3_000);
        rig.account.second--;
        sale.refund(3_000);
        sale.finish(failing, false);
    }

    @Test
    void aRefundThatAnotherRequestMadeIsNotTakenBackAsTheRelease() {
        rig.account.namesRequests = true;
        refundTwiceBesideALateRelease();
        rig.push();
        expect("succeeded 4000");
    }

    @Test
    void aRefundIsNotTakenBackAsALateRelease() {
        refundTwiceBesideALateRelease();
        rig.push();
        expect("succeeded 4000");
    }

    @Test
    void aRefundIsNotTakenForALateReleaseThatNoTotalShows() {
        refundTwiceBesideALateRelease();
        List<Event> late = pushAllBut("charge.refunded");
        expect("succeeded 4000", "unmatched");
        rig.send(late);
        expect("succeeded 4000");
    }

    @Test
    void norIsItIfOnlyTheRefundsCreationsAndTheFailureCome() {
        refundTwiceBesideALateRelease();
        pushOnly("refund.created", "refund.failed");
        expect("succeeded 4000", "unmatched");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRefundThatNothingTellsFromTheReleaseMovesNothingAndIsListedUntilThatIsDecided(boolean isRelease) {
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        List<Event> late = pushAllBut(isRelease ? "charge.refunded" : "refund.created");
        if (!isRelease) sale.refund(3_000);
        List<Event> totals = pushAllBut("charge.refunded");
        expect("succeeded 7000", "unmatched");
        rig.answers = rig.account::answer;
        rig.send(late);
        rig.send(totals);
        expect(isRelease ? "succeeded 7000" : "succeeded 4000");
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 60"})
    void theCapturesOwnEventShowsThatALaterRefundIsNoRelease(boolean namesRequests, int seconds) {
        rig.account.namesRequests = namesRequests;
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        pushOnly("charge.captured");
        rig.account.second += seconds;
        sale.refund(3_000);
        rig.push();
        expect("succeeded 4000");
    }

    /** The events so far are exactly those of a capture with no refund, after which no more need come. */
    @Test
    void aRefundInTheSecondOfTheCaptureCountsBeforeItsTotalAndTheReleaseHaveCome() {
        rig.answers = rig.account::answer;
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        pushOnly("charge.captured", "charge.refunded");
        rig.account.second--;
        sale.refund(3_000);
        pushOnly("refund.created");
        assertThat(rig.state("k")).isEqualTo("succeeded 4000");
    }

    private void comeBack(Refund refund) {
        rig.account.second++;
        refund.setStatus("requires_action");
        rig.account.emit("refund.updated", refund, Map.of("status", "succeeded"));
    }

    @Test
    void aSuccessInTheSecondOfAReturnEndsIt() {
        rig.answers = rig.account::answer;
        Sale sale = sale().pay();
        comeBack(sale.refund(3_000));
        rig.account.second--;
        sale.finish(sale.lastRefund, true);
        rig.push();
        expect("succeeded 7000");
    }

    @Test
    void aReturnInTheSecondOfASuccessIsListed() {
        Sale sale = sale().pay();
        sale.finish(sale.refund(3_000, "pending", Map.of()), true);
        rig.account.second--;
        comeBack(sale.lastRefund);
        rig.push();
        expect("succeeded 7000", "unfollowed");
    }

    @Test
    void aReturnThatOvertakesTheSuccessBeforeItIsListedAgain() {
        expectASecondReturnAfter(60);
    }

    @Test
    void aSecondReturnWithinAMinuteIsListedToo() {
        rig.answers = rig.account::answer;
        expectASecondReturnAfter(0);
    }

    private void expectASecondReturnAfter(int seconds) {
        Sale sale = sale().pay();
        comeBack(sale.refund(3_000));
        rig.push();
        closeFirstException();
        rig.account.second += seconds;
        sale.finish(sale.lastRefund, true);
        comeBack(sale.lastRefund);
        rig.send(rig.account.take().reversed());
        assertThat(rig.exceptionKinds()).as("the second return").containsExactly("unfollowed");
    }

    @Test
    void aRefundThatAFullFileCannotKeepIsAppliedWithItsCapture() {
        rig.answers = rig.account::answer;
        Sale sale = sale().authorize().capture(7_000);
        List<Event> capture = rig.account.take();
        rig.send(List.of(capture.getLast()));
        IntStream.range(0, ChargeFile.MAX_ENTRIES).forEach(_ -> sale.refund(1));
        sale.refund(3_000);
        pushOnly("refund.created");
        rig.send(capture);
        assertThat(rig.state("k")).isEqualTo("succeeded 3500");
    }

    private void record(String refund) {
        rig.node.keyed("/v1/refunds", "back", "{'payment':'" + id + "','amount':3000,'refund':'" + refund + "'}");
    }

    @Test
    void aRefundThatWasNeverSeenWithoutItsLabelDoesNotFailAsTheRelease() {
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        pushOnly("charge.captured", "charge.refunded");
        record("own");
        rig.account.second--;
        sale.finish(sale.refund(3_000, "succeeded", Map.of("payledger_refund", "own")), true);
        pushOnly("refund.updated");
        expect("succeeded 4000", "contradiction");
    }

    @Test
    void aRecordedReleaseThatNothingProvesIsListed() {
        record(sale().authorize().captureWithOldSdk(7_000).lastRefund.getId());
        pushOnly("charge.captured", "refund.created");
        expect("succeeded 4000", "contradiction");
    }

    @Test
    void aRecordedReleaseThatWasOnlySeenWithItsLabelIsListed() {
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        pushOnly("charge.captured", "charge.refunded");
        record("own");
        sale.label(sale.lastRefund, "own");
        pushOnly("refund.updated");
        expect("succeeded 4000", "contradiction");
    }

    @Test
    void aReleaseThatNothingProvesIsRefusedOrListedIfItIsRecordedLast() {
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        pushOnly("charge.captured", "refund.created");
        record(sale.lastRefund.getId());
        assertThat(rig.node.balance("k") == 7_000 || !rig.exceptions().isEmpty()).as("refused or listed").isTrue();
    }
}
