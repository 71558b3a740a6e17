package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.server.api.Notification;

/**
 * A charge's label leaves an unpaid key while a second node has one of its events in hand. That node is paused before
 * each of its calls to the ledger in turn.
 */
class StripeMovesTest extends StripeScript {
    private static final long AMOUNT = 500;

    StripeMovesTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    private final class Race {
        final String first;
        final String second;
        final Sale sale;

        Race(int number) {
            first = "first-" + number;
            second = "second-" + number;
            sale = rig.sale(first, AMOUNT).pay();
            rig.push();
        }

        List<Event> refund() {
            sale.refund(100);
            return rig.account.take();
        }

        List<Event> label(String key) {
            sale.relabel(Map.of("payledger_key", key));
            return rig.account.take();
        }

        void pay(String key) {
            rig.payByCard(key, AMOUNT);
        }

        OpenFile open() {
            return new ChargeFiles().open(rig.background, "", sale.charge.getId());
        }

        List<String> states() {
            return List.of(rig.state(first), rig.state(second));
        }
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

    private void tell(String key, Notice notice) {
        rig.background.call(new Notification(key, true, notice)::deliver).join();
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

    /** As after a forced quorum of the first key's shard, the file has moved and that key knows nothing of it. */
    private List<Event> moveAndLoseTheDeparture(Race race) {
        race.pay(race.second);
        List<Event> edit = race.label(race.second);
        OpenFile opened = race.open();
        opened.file.name = new PaymentName(race.second, true);
        opened.file.moves = opened.file.moves.leaving(new PaymentName(race.first, true)).towards(null, 1)
                .withNoticesUnder(race.first)
                .finishedBy(Envelope.of(StripeApi.read(edit.getFirst().toJson().getBytes(StandardCharsets.UTF_8))));
        assertThat(opened.save()).isTrue();
        return edit;
    }

    @Test
    void aRepeatOfTheEditFailsAPaymentThatTookTheChargeSinceItsDepartureWasLost() {
        var race = new Race(0);
        List<Event> edit = moveAndLoseTheDeparture(race);
        race.pay(race.first);
        rig.send(edit);
        assertThat(race.states()).containsExactly("failed 0", "succeeded 500");
    }

    @Test
    void aRepeatThatComesBeforeThatPaymentLeavesItUntouched() {
        var race = new Race(0);
        rig.send(moveAndLoseTheDeparture(race));
        race.pay(race.first);
        assertThat(race.states()).containsExactly("pending 500", "succeeded 500");
    }

    private void forceBothShards() throws InterruptedException {
        rig.force(0);
        rig.force(1);
    }

    @Test
    void aPaymentThatComesBeforeTheRepeatIsUntouchedToo() throws InterruptedException {
        var race = new Race(0);
        var unmoved = new Race(1);
        List<Event> edit = moveAndLoseTheDeparture(race);
        forceBothShards();
        race.pay(race.first);
        assertThat(rig.state(race.first)).as("the old key's payment").isEqualTo("pending 500");
        rig.send(edit);
        assertThat(race.states()).containsExactly("pending 500", "succeeded 500");
        unmoved.pay(unmoved.first);
        assertThat(rig.state(unmoved.first)).isEqualTo("succeeded 500");
    }

    /** As after a forced quorum of a shard that has both the file and the first key, only the second key knows of the move. */
    private void loseAllButTheArrival(Race race) throws InterruptedException {
        ChargeFile moved = race.open().file;
        moved.name = new PaymentName(race.second, true);
        moved.moves = moved.moves.towards(null, Naming.now(rig.background));
        moved.send(true).forEach(notice -> tell(race.second, notice));
        forceBothShards();
    }

    @Test
    void soIsOneWhoseChargesFileHasLostTheMoveAsWell() throws InterruptedException {
        var race = new Race(0);
        race.pay(race.second);
        List<Event> edit = race.label(race.second);
        loseAllButTheArrival(race);
        race.pay(race.first);
        assertThat(race.states()).containsExactly("pending 500", "succeeded 500");
        rig.send(edit);
        rig.send(race.refund());
        assertThat(race.states()).containsExactly("pending 500", "succeeded 400");
    }

    @Test
    void soItIsThoughNeitherKeyHadPaid() throws InterruptedException {
        var race = new Race(0);
        List<Event> edit = race.label(race.second);
        loseAllButTheArrival(race);
        race.pay(race.first);
        race.pay(race.second);
        assertThat(race.states()).containsExactly("pending 500", "succeeded 500");
        rig.send(edit);
        rig.send(race.refund());
        assertThat(race.states()).containsExactly("pending 500", "succeeded 400");
    }

    @Test
    void soItIsThoughANotificationHasGivenTheChargeAThirdName() throws InterruptedException {
        var race = new Race(0);
        new ChargeFiles().leads(rig.background, race.sale.charge.getId()).setName(new PaymentName("third", true));
        race.pay(race.second);
        loseAllButTheArrival(race);
        race.pay(race.first);
        assertThat(rig.state(race.first)).as("the old key's payment").isEqualTo("pending 500");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aFileThatHasLostAMoveDoesNotOverruleItsDeparture(boolean isHold, boolean losesAll)
            throws InterruptedException {
        var race = new Race(0);
        ChargeFile.Stored before = losesAll ? ChargeFile.Stored.EMPTY : rig.file(race.sale);
        List<Event> refund = race.refund();
        List<Event> edit = race.label(race.second);
        rig.send(edit);
        String hold = isHold ? rig.hold(race.first, AMOUNT) : "";
        if (!isHold) race.pay(race.first);
        race.pay(race.second);
        rig.replaceFile(race.sale, before);
        forceBothShards();
        rig.send(refund);
        rig.send(edit);
        if (isHold) rig.capture(hold, "capture", AMOUNT);
        assertThat(List.of(rig.available(race.first), rig.available(race.second))).containsExactly(0L, 400L);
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
