package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.ledger.model.Fact.Type.REFUND_FAILED;
import static org.payledger.ledger.model.Fact.Type.REFUND_SUCCEEDED;

import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.shard.state.RuleVersion;

/** The merchant starts refunds without the processor's id. */
final class RefundNoticesTest extends LedgerScript {
    private final String ann = customer(0, 100);
    private final Recorded paid = applied(payment(ann, merchant(2), 100, 10));

    /** Each letter is a notice of 30: {@code o} under the ledger's own id, and a capital that the refund failed. */
    @ParameterizedTest
    @CsvSource({"a, 30", "aa, 30", "o, 30", "A, 0", "aA, 0", "Aa, 0", "O, 0", "ab, 60", "ao, 60", "oa, 60", "aO, 30",
            "Oa, 30", "Ab, 30", "bA, 30", "Ao, 30", "oA, 30"})
    void eachRefundCountsOnceInAnyOrder(String notices, long refunded) {
        String own = refund(30);
        notices.chars().forEach(letter -> {
            String id = Character.toString(Character.toLowerCase(letter));
            notify(paid, Character.isUpperCase(letter) ? REFUND_FAILED : REFUND_SUCCEEDED, id.equals("o") ? own : id,
                    30);
        });
        assertThat(balance(ann)).isEqualTo(refunded);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            V0_6 | ask amount=300 | ''
            V0_6 | ask amount=300; refund id=a amount=300 | a
            V0_6 | ask amount=300; unrefund id=a amount=300 | a
            V0_6 | ask amount=300; refund id=a amount=200 | ''
            V0_6 | ask amount=300; refund id=b amount=300; refund id=a amount=300 | a
            V0_6 | ask amount=300; ask amount=300; refund id=b amount=300; refund id=a amount=300 | ab
            V0_6 | ask id=a amount=300; refund id=a amount=300 | ''
            V0_6 | ask id=x amount=300; refund id=a charge=c amount=300 for=x | ''
            V0_6 | ask id=x amount=300; ask amount=300; refund id=a charge=c amount=300 for=x; refund id=b charge=c amount=300 | b
            V0_5 | ask amount=300; refund id=a amount=300 | ''
            """)
    void onlyAPairByAmountIsShownAsPresumed(RuleVersion version, String story, String presumed) {
        OneShard ledger = new OneShard();
        ledger.version = version;
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, story);
        assertThat(ledger.view(payment).lines().stream().filter(line -> line.presumed() != null)
                .map(line -> line.fact().id()).collect(Collectors.joining())).isEqualTo(presumed);
    }

    @Test
    void aFullRefundsNoticeIsNoExcessAndTakesItsPlace() {
        refund(100);
        notify(paid, REFUND_SUCCEEDED, "theirs", 100);
        assertThat(openCases()).isEmpty();
        assertThat(world.await(gateway.find(paid.id())).orElseThrow().facts().parts())
                .containsExactly(new Fact(REFUND_SUCCEEDED, "theirs", 100));
        assertThat(world.await(WholeTimeline.of(gateway, paid.id()))).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"REFUND_SUCCEEDED, 30", "REFUND_FAILED, 0"})
    void aRequestThatMayBeAnEarlierNoticesRefundMustSayWhichItIs(Fact.Type earlier, long refunded) {
        notify(paid, earlier, "earlier", 30);
        assertThat(reason(submit(new Operation.Refund(paid.id(), "", 30, Metadata.NONE))))
                .isEqualTo(Refusal.Reason.REFUND_EXISTS);
        assertThat(balance(ann)).isEqualTo(refunded);
        applied(new Operation.Refund(paid.id(), "another", 30, Metadata.NONE));
        refund(5);
        assertThat(balance(ann)).isEqualTo(refunded + 35);
    }

    @Test
    void aNoticeThatHasItsRequestIsInNoOthersWay() {
        refund(30);
        notify(paid, REFUND_FAILED, "first", 30);
        refund(30);
        assertThat(balance(ann)).isEqualTo(30);
        notify(paid, REFUND_SUCCEEDED, "second", 30);
        notify(paid, REFUND_SUCCEEDED, "third", 30);
        applied(new Operation.Refund(paid.id(), "third", 30, Metadata.NONE));
        refund(30);
        assertThat(balance(ann)).isEqualTo(90);
    }

    @Test
    void aFullRefundMayBeRecordedAfterItsNotice() {
        notify(paid, REFUND_SUCCEEDED, "theirs", 100);
        applied(new Operation.Refund(paid.id(), "theirs", 100, Metadata.NONE));
        assertThat(balance(ann)).isEqualTo(100);
        assertThat(reason(submit(new Operation.Refund(paid.id(), "", 100, Metadata.NONE))))
                .isEqualTo(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
    }

    @Test
    void aCallersRefundIsNoEvidenceThatThePaymentSucceeded() {
        refund(1);
        sweepAfter(DAY);
        assertThat(openCases()).containsExactly(Case.Kind.PENDING_TOO_LONG);
        world.await(gateway.notify(paid.id(), Fact.FAILED));
        assertThat(world.await(gateway.find(paid.id())).orElseThrow().facts().status()).isEqualTo(Facts.Status.FAILED);
        assertThat(balance(ann)).isEqualTo(100);
        assertThat(openCases()).isEmpty();
    }

    private String refund(long amount) {
        return ((Cause.Refund) applied(new Operation.Refund(paid.id(), "", amount, Metadata.NONE)).cause()).refund();
    }
}
