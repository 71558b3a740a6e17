package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * A charge's label leaves an unpaid key while a second node has one of its events in hand. That node is paused before
 * each of its calls to the ledger in turn.
 */
class StripeMovesTest extends MoveScript {
    StripeMovesTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    /** The script gets a race, and a way to send an event whose node is paused for as long as some steps take. */
    private void atEveryCall(BiConsumer<Race, BiConsumer<Event, Runnable>> script) {
        boolean[] paused = {true};
        int calls = 0;
        for (; paused[0]; calls++) {
            int before = calls;
            script.accept(new Race(calls), (event, steps) -> paused[0] = rig.sendPausing(event, before, steps));
        }
        assertThat(calls).isGreaterThan(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatWasPausedWithARefundConfirmsNoSecondPayment(boolean isHold) {
        atEveryCall((race, pausing) -> {
            race.pay(race.second);
            List<Event> refund = race.refund();
            String[] hold = {""};
            pausing.accept(refund.getFirst(), () -> {
                rig.send(race.label(race.second));
                if (isHold) hold[0] = rig.hold(race.first, AMOUNT);
                else
                    race.pay(race.first);
            });
            if (isHold) rig.capture(hold[0], "capture-" + race.first, AMOUNT);
            assertThat(List.of(rig.available(race.first), rig.available(race.second))).as(race.first)
                    .containsExactly(0L, 400L);
            assertThat(rig.node.balance(race.first)).as(race.first).isEqualTo(AMOUNT);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10})
    void norDoesOneThatWasPausedForDays(int days) {
        atEveryCall((race, pausing) -> {
            race.pay(race.second);
            pausing.accept(race.refund().getFirst(), () -> {
                rig.send(race.label(race.second));
                rig.ledger.skip(Duration.ofDays(days));
                rig.account.second += Duration.ofDays(days).toSeconds();
            });
            race.pay(race.first);
            assertThat(race.states()).as(race.first).containsExactly("pending 500", "succeeded 400");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPaymentThatIsMadeDuringTheMoveKeepsTheChargeOrIsUntouched(boolean otherNodeHasTheEditToo) {
        atEveryCall((race, pausing) -> {
            race.pay(race.second);
            List<Event> edit = race.label(race.second);
            pausing.accept(edit.getFirst(), () -> {
                if (otherNodeHasTheEditToo) rig.send(edit);
                race.pay(race.first);
            });
            rig.send(edit);
            rig.send(race.refund());
            assertThat(race.states()).as(race.first).containsExactlyInAnyOrder("pending 500", "succeeded 400");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateDepartureTakesNothingFromAKeyThatTheChargeHasReturnedTo(boolean paidMeanwhile) {
        atEveryCall((race, pausing) -> {
            List<Event> edit = race.label(race.second);
            pausing.accept(edit.getFirst(), () -> {
                rig.send(edit);
                rig.send(race.label(race.first));
                if (paidMeanwhile) race.pay(race.first);
            });
            race.pay(race.first);
            race.pay(race.second);
            assertThat(race.states()).as(race.first).containsExactly("succeeded 500", "pending 500");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateReturnGivesNothingToAKeyThatTheChargeHasLeftAgain(boolean paidMeanwhile) {
        atEveryCall((race, pausing) -> {
            rig.send(race.label(race.second));
            List<Event> back = race.label(race.first);
            pausing.accept(back.getFirst(), () -> {
                rig.send(back);
                rig.send(race.label(race.second));
                if (paidMeanwhile) race.pay(race.first);
            });
            race.pay(race.first);
            race.pay(race.second);
            assertThat(race.states()).as(race.first).containsExactly("pending 500", "succeeded 500");
        });
    }

    @Test
    void aDepartureIsNeverListedAndEndsWithAKeysLife() throws InterruptedException {
        var race = new Race(0);
        race.pay(race.second);
        rig.send(race.label(race.second));
        rig.ledger.skip(Duration.ofDays(2));
        rig.tendUntil(() -> rig.exceptionKinds().contains("unmatched"));
        assertThat(waitingUnder(race.first)).as("the departure and its repeat").isEqualTo(2);
        rig.expireKeys();
        rig.tendUntil(() -> waitingUnder(race.first) == 0);
        assertThat(rig.exceptions()).asString().doesNotContain("payment.failed");
    }

    private int waitingUnder(String text) {
        KeyHash key = KeyHash.of(Hashes.sha256(), text);
        Reply reply = rig.background.call(gateway -> gateway.calls.atOwner(key.slot(),
                shard -> gateway.calls.read(shard, new Query.ParkedNotices(key, true, 0)))).join();
        return reply instanceof Reply.Notices found ? found.page().notices().size() : 0;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveThatIsCutOffAnywhereEndsWithOnePaymentConfirmedAndNoneFailed(boolean paidMeanwhile) {
        int frames = 0;
        for (String answer = ""; !answer.startsWith("20"); frames++) {
            var race = new Race(frames);
            race.pay(race.second);
            List<Event> edit = race.label(race.second);
            rig.ledger.refuseAfter(frames);
            answer = rig.send(edit).getFirst();
            rig.ledger.refuseAfter(Long.MAX_VALUE);
            if (paidMeanwhile) race.pay(race.first);
            rig.send(race.refund());
            rig.send(edit);
            race.pay(race.first);
            assertThat(race.states()).as(race.first).containsExactlyInAnyOrder("pending 500", "succeeded 400");
        }
    }
}
