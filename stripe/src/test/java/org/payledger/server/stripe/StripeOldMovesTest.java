package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.server.api.Notification;

/** A move begins before cluster version 8, and ends after it. */
class StripeOldMovesTest extends MoveScript {
    StripeOldMovesTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatOfAnEditFromBeforeVersion8UndoesNoLaterMove(boolean hadReturned)
            throws IOException, InterruptedException {
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            restart(true, false, RuleVersion.V0_7);
            rig.ledger.announce(RuleVersion.V0_7.number());
            var race = new Race(calls);
            List<Event> old = race.label(race.second);
            rig.send(old);
            if (hadReturned) {
                old = race.label(race.first);
                rig.send(old);
            }
            rig.finalizeUpgrade();
            List<Event> edit = race.label(hadReturned ? race.second : race.first);
            paused = rig.sendPausing(old.getFirst(), calls, () -> {
                rig.send(edit);
                rig.ledger.skip(Duration.ofSeconds(1));
                rig.background.call(gateway -> gateway.tick(0)).join();
            });
            race.pay(race.first);
            race.pay(race.second);
            assertThat(hadReturned ? race.states().reversed() : race.states()).as(race.first)
                    .containsExactly("succeeded 500", "pending 500");
        }
    }

    /** Runs a script for each frame after which a move can be cut off before version 8. It gets the edit. */
    private void atEveryOldCut(Consumer<Race> beforeUpgrade, BiConsumer<Race, List<Event>> script)
            throws IOException, InterruptedException {
        restart(true, false, RuleVersion.V0_7);
        rig.ledger.announce(RuleVersion.V0_7.number());
        Map<Race, List<Event>> edits = new LinkedHashMap<>();
        for (int frames = 0;; frames++) {
            var race = new Race(frames);
            List<Event> edit = race.label(race.second);
            rig.ledger.refuseAfter(frames);
            String answer = rig.send(edit).getFirst();
            rig.ledger.refuseAfter(Long.MAX_VALUE);
            beforeUpgrade.accept(race);
            edits.put(race, edit);
            if (answer.startsWith("20")) break;
        }
        assertThat(edits).hasSizeGreaterThan(4);
        rig.finalizeUpgrade();
        edits.forEach(script);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aMoveThatWasCutOffBeforeVersion8FailsNoPayment(boolean paidBeforeUpgrade, boolean labelReturns)
            throws IOException, InterruptedException {
        atEveryOldCut(race -> {
            if (paidBeforeUpgrade) race.pay(race.first);
        }, (race, edit) -> {
            race.pay(race.first);
            if (labelReturns) rig.send(race.label(race.first));
            rig.send(edit);
            race.pay(race.second);
            rig.send(race.refund());
            assertThat(race.states()).as(race.first).containsExactlyInAnyOrder("pending 500", "succeeded 400");
            if (labelReturns) assertThat(rig.state(race.first)).as(race.first).isEqualTo("succeeded 400");
        });
    }

    @Test
    void norAHold() throws IOException, InterruptedException {
        atEveryOldCut(_ -> {}, (race, edit) -> {
            String hold = rig.hold(race.first, AMOUNT);
            rig.send(race.label(race.first));
            rig.send(edit);
            race.pay(race.second);
            rig.capture(hold, "capture-" + race.first, AMOUNT);
            assertThat(List.of(rig.available(race.first), rig.available(race.second))).as(race.first)
                    .containsExactly(AMOUNT, 0L);
        });
    }

    /** The file shows a move that was cut off before version 8, just after it was saved. */
    private Race cutOffOldMove(int number) throws IOException, InterruptedException {
        restart(true, false, RuleVersion.V0_7);
        rig.ledger.announce(RuleVersion.V0_7.number());
        var race = new Race(number);
        race.label(race.second);
        OpenFile opened = race.open();
        opened.file.moves = opened.file.moves.withNoticesUnder(race.first).leaving(new PaymentName(race.first, true));
        opened.file.name = new PaymentName(race.second, true);
        assertThat(opened.save()).isTrue();
        return race;
    }

    @Test
    void suchAMoveIsDecidedOnceThoughANodeIsPaused() throws IOException, InterruptedException {
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            Race race = cutOffOldMove(calls);
            rig.finalizeUpgrade();
            paused = rig.sendPausing(race.refund().getFirst(), calls, () -> {
                race.pay(race.first);
                rig.send(race.label(race.first));
            });
            race.pay(race.first);
            if (!paused) rig.send(race.label(race.first));
            race.pay(race.second);
            assertThat(race.states()).as(race.first).containsExactly("succeeded 400", "pending 500");
        }
    }

    /** The node has the edit in hand from before the upgrade is finalized until after another has taken its move back. */
    @Test
    void aNodeThatIsPausedAcrossTheFinalizationLeavesTheChargeWithOnePayment()
            throws IOException, InterruptedException {
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            restart(true, false, RuleVersion.V0_7);
            rig.ledger.announce(RuleVersion.V0_7.number());
            var race = new Race(calls);
            paused = rig.sendPausing(race.label(race.second).getFirst(), calls, () -> {
                assertThatCode(rig::finalizeUpgrade).doesNotThrowAnyException();
                race.pay(race.first);
                rig.send(race.label(race.first));
            });
            race.pay(race.second);
            rig.send(race.refund());
            assertThat(race.states()).as(race.first).containsExactly("succeeded 400", "pending 500");
            assertThat(rig.exceptions().stream().filter(listed -> listed.toString().contains("it follows that one"))
                    .count())
                    .as("the listed moves of %s: none, or one away and one back", race.first).isIn(0L, 2L);
        }
    }

    /** Its edit returns the charge to the first key, which a later edit takes it from again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItsReturnGiveTheChargeToAKeyThatItHasLeftSince(boolean paidMeanwhile)
            throws IOException, InterruptedException {
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            restart(true, false, RuleVersion.V0_7);
            rig.ledger.announce(RuleVersion.V0_7.number());
            var race = new Race(calls);
            rig.send(race.label(race.second));
            List<Event> back = race.label(race.first);
            paused = rig.sendPausing(back.getFirst(), calls, () -> {
                assertThatCode(rig::finalizeUpgrade).doesNotThrowAnyException();
                rig.send(back);
                rig.send(race.label(race.second));
                if (paidMeanwhile) List.of(race.first, race.second).forEach(race::pay);
                rig.ledger.skip(Duration.ofSeconds(1));
                rig.background.call(gateway -> gateway.tick(0)).join();
            });
            race.pay(race.first);
            race.pay(race.second);
            assertThat(race.states()).as(race.first).containsExactly("pending 500", "succeeded 500");
        }
    }

    /** No other event of the charge comes during the pause, so nobody takes the move back. */
    @Test
    void aChargeThatReturnsAfterSuchAPauseConfirmsOnePayment() throws IOException, InterruptedException {
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            restart(true, false, RuleVersion.V0_7);
            rig.ledger.announce(RuleVersion.V0_7.number());
            var race = new Race(calls);
            paused = rig.sendPausing(race.label(race.second).getFirst(), calls, () -> {
                assertThatCode(rig::finalizeUpgrade).doesNotThrowAnyException();
                race.pay(race.first);
            });
            rig.send(race.label(race.first));
            race.pay(race.second);
            assertThat(race.states()).as("the payments of %s", race.first).containsOnlyOnce("succeeded 500");
            assertThat(race.states()).as(race.first).containsExactly("succeeded 500", "pending 500");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void suchAPauseInAMoveToASaleThatExistsFailsNoPayment(boolean isHold, boolean byId)
            throws IOException, InterruptedException {
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            restart(true, false, RuleVersion.V0_7);
            rig.ledger.announce(RuleVersion.V0_7.number());
            var race = new Race(calls);
            String target = isHold ? rig.hold(race.second, AMOUNT) : rig.payByCard(race.second, AMOUNT);
            race.sale.relabel(byId ? Map.of("payledger_payment", target) : Map.of("payledger_key", race.second));
            paused = rig.sendPausing(rig.account.take().getFirst(), calls, () -> {
                assertThatCode(rig::finalizeUpgrade).doesNotThrowAnyException();
                race.pay(race.first);
            });
            if (isHold) rig.capture(target, "capture", AMOUNT);
            rig.send(race.refund());
            assertThat(List.of(rig.available(race.first), rig.available(race.second))).as(race.first)
                    .containsExactlyInAnyOrder(0L, 400L);
            assertThat(rig.state(race.first)).as(race.first).isIn("succeeded 400", "pending 500");
        }
    }

    /** Release 0.7.0 tells the second sale as it saves the move, so the first must fail. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveIsNotTakenBackFromASaleThatHasTheCharge(boolean isHold) throws IOException, InterruptedException {
        Race race = cutOffOldMove(0);
        String target = isHold ? rig.hold(race.second, AMOUNT) : rig.payByCard(race.second, AMOUNT);
        OpenFile opened = race.open();
        opened.file.payment = target;
        List<Notice> notices = opened.file.send(true);
        assertThat(opened.save()).isTrue();
        notices.forEach(notice -> rig.background.call(new Notification(target, false, notice)::deliver).join());
        rig.finalizeUpgrade();
        race.pay(race.first);
        rig.send(race.refund());
        if (isHold) rig.capture(target, "capture", AMOUNT);
        assertThat(rig.state(race.first)).isEqualTo("failed 0");
        assertThat(rig.available(race.second)).isEqualTo(400);
    }

    @Test
    void anEditThatIsPausedAcrossTheFinalizationForgetsNoUnfinishedMove() throws IOException, InterruptedException {
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            Race race = cutOffOldMove(calls);
            race.pay("third");
            paused = rig.sendPausing(race.label("third").getFirst(), calls,
                    () -> assertThatCode(rig::finalizeUpgrade).doesNotThrowAnyException());
            List.of(race.first, race.second).forEach(race::pay);
            assertThat(race.states()).as(race.first).containsOnly("pending 500");
            assertThat(rig.state("third")).as(race.first).isEqualTo("succeeded 500");
        }
    }

    @Test
    void suchAMoveThatIsTakenBackIsListedOnlyAsAContradiction() throws IOException, InterruptedException {
        atEveryOldCut(_ -> {}, (race, edit) -> {
            race.pay(race.first);
            rig.send(edit);
            boolean stays = rig.state(race.first).equals("succeeded 500");
            assertThat(rig.exceptions().stream().map(Object::toString)
                    .filter(listed -> listed.contains("belongs to " + race.first + ","))).as(race.first)
                    .singleElement().matches(listed -> listed.contains("it follows that one") != stays);
        });
    }

    @Test
    void suchAMoveIsNotTakenBackToAPaymentThatItHasFailed() throws IOException, InterruptedException {
        Race race = cutOffOldMove(0);
        race.pay(race.first);
        tell(race.first, race.open().file.failureUnderLeftKey(Charge.Move.beforeVersion8(1, true)));
        rig.finalizeUpgrade();
        rig.send(race.refund());
        race.pay(race.second);
        assertThat(race.states()).containsExactly("failed 0", "succeeded 400");
    }

    /** As after a forced quorum of the first key's shard, which has lost the failure. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suchAMoveConfirmsOnePaymentThoughBothKeysWereTold(boolean bothHavePaid)
            throws IOException, InterruptedException {
        Race race = cutOffOldMove(0);
        race.open().file.send(true).forEach(notice -> tell(race.second, notice));
        rig.finalizeUpgrade();
        race.pay(race.first);
        if (bothHavePaid) race.pay(race.second);
        rig.send(race.refund());
        race.pay(race.second);
        assertThat(race.states()).isEqualTo(
                bothHavePaid ? List.of("failed 0", "succeeded 400") : List.of("succeeded 400", "pending 500"));
    }
}
