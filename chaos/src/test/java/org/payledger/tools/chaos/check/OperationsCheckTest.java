package org.payledger.tools.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.chaos.check.Promise.ACCESS;
import static org.payledger.tools.chaos.check.Promise.DATES;
import static org.payledger.tools.chaos.check.Promise.HEALING;
import static org.payledger.tools.chaos.check.Promise.PAYMENTS_FIRST;
import static org.payledger.tools.chaos.check.Promise.RESTORE;
import static org.payledger.tools.chaos.check.Story.PAY;
import static org.payledger.tools.chaos.check.Story.accepted;
import static org.payledger.tools.chaos.check.Story.created;
import static org.payledger.tools.chaos.check.Story.refused;
import static org.payledger.tools.chaos.check.Story.replayed;
import static org.payledger.tools.chaos.check.Story.shown;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Channel;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.UseApiKey;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Window;

/** The checks of healing, API keys, dates, crowds and restores. Each passes a right history, and fails the same one doctored. */
class OperationsCheckTest {
    private static final Operation USE = new UseApiKey("secret", UseApiKey.Purpose.READ);
    private static final Operation REVOKE = new Operation.RevokeApiKey("key_1", "secret");
    private static final Operation READ = new Operation.ReadAccount("shop", null);
    private static final Operation REFUND = new Operation.Refund("k2", "pay_1", null, 100);
    private static final Reply UNAUTHORIZED = refused(401, "unauthorized");
    private static final Reply UNAVAILABLE = shown(503, new Views.Problem("unavailable", true));

    @Test
    void aListedFactMustBeFound() {
        var listed = new Notify("evt", "pay_1", null, Fact.FAILED, new Channel.Listed());
        Story story = new Story().ask(listed, Reply.none("listed"));
        assertThat(story.check().broken()).containsExactly(HEALING);
        assertThat(story.postFact(Fact.FAILED, "ann 600, shop -540, fees:USD -60").check().broken()).isEmpty();
    }

    @Test
    void aRevokedKeyMustBeTurnedAway() {
        assertThat(withKey().ask(REVOKE, accepted(200)).ask(USE, UNAUTHORIZED).ask(USE, UNAVAILABLE).check().broken())
                .isEmpty();
        assertThat(withKey().ask(REVOKE, accepted(200)).askSince(0, USE, accepted(200)).check().broken()).isEmpty();
        assertThat(withKey().ask(REVOKE, accepted(200)).ask(USE, accepted(200)).check().broken())
                .containsExactly(ACCESS);
    }

    @Test
    void aGoodKeyMustBeLetIn() {
        assertThat(withKey().ask(USE, accepted(200)).check().broken()).isEmpty();
        assertThat(withKey().ask(REVOKE, UNAVAILABLE).ask(USE, UNAUTHORIZED).check().broken()).isEmpty();
        assertThat(withKey().ask(USE, UNAUTHORIZED).ask(REVOKE, accepted(200)).check().broken())
                .containsExactly(ACCESS);
    }

    @Test
    void noTransactionMayBeDatedInTheFuture() {
        var findings = new Findings();
        DateCheck.run(new Story().feed, Story.time(2), findings);
        assertThat(findings.broken()).isEmpty();
        DateCheck.run(new Story().pass(0, 86_400).postHoldEnd("hold_1").feed, Story.time(3), findings);
        assertThat(findings.broken()).containsExactly(DATES);
    }

    @Test
    void paymentsMustNotStarve() {
        var second = new Pay("k2", "ann", "shop", 1, 0, "USD", null);
        assertThat(progress(new Story().pass(1, 0).askSince(0, second, created("pay_2")))).isEmpty();
        assertThat(progress(new Story().pass(4, 0).askSince(0, second, created("pay_2"))))
                .containsExactly(PAYMENTS_FIRST);
        assertThat(progress(new Story().ask(second, UNAVAILABLE))).containsExactly(PAYMENTS_FIRST);
    }

    @Test
    void aRestoredLedgerMustReplayWhatTheBackupHolds() {
        assertThat(restored(nothing().ask(PAY, replayed(created("pay_1"))))).isEmpty();
        assertThat(restored(nothing().ask(PAY, created("pay_9")))).containsExactly(RESTORE);
    }

    @Test
    void aResentWriteMustSucceedOnce() {
        assertThat(restored(nothing().ask(REFUND, UNAVAILABLE).ask(REFUND, created("ref_9")).ask(REFUND,
                replayed(created("ref_9"))))).isEmpty();
        assertThat(restored(nothing().ask(REFUND, refused(404, "payment_not_found")))).containsExactly(RESTORE);
        assertThat(restored(nothing().ask(REFUND, created("ref_8")).ask(REFUND, created("ref_9"))))
                .containsExactly(RESTORE);
    }

    @Test
    void aRestoredLedgerMustReachTheSameBalancesAndKeepOldKeysOff() {
        assertThat(restored(nothing().ask(READ, balance(450)).ask(USE, UNAUTHORIZED))).isEmpty();
        assertThat(restored(nothing().ask(READ, balance(540)))).containsExactly(RESTORE);
        assertThat(restored(nothing().ask(USE, accepted(200)))).containsExactly(RESTORE);
    }

    private static Story withKey() {
        return new Story().ask(new Operation.CreateApiKey("secret", "admin"), created("key_1"));
    }

    private static Set<Promise> progress(Story story) {
        var findings = new Findings();
        ProgressCheck.run(story.exchanges, Window.ANY_TIME, findings);
        return findings.broken();
    }

    private static Story nothing() {
        var story = new Story();
        story.exchanges.clear();
        return story;
    }

    /** The backup holds the payment, and not its refund. */
    private static Set<Promise> restored(Story resent) {
        var original = new Story();
        long backupBegan = original.next().start();
        original.ask(REFUND, created("ref_1")).ask(READ, balance(450));
        var findings = new Findings();
        RestoreCheck.run(original.exchanges, backupBegan, resent.exchanges, findings);
        return findings.broken();
    }

    private static Reply balance(long balance) {
        return shown(200, new Views.Account("shop", balance, balance));
    }
}
