package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Notice;
import org.payledger.server.api.TestProcessor;
import org.payledger.testkit.KnownIssue;

/** A forced quorum loses some of the marks of a move. */
class StripeLostMovesTest extends MoveScript {
    StripeLostMovesTest(@TempDir Path dir) throws IOException {
        super(dir);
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

    /** Each capture under an old key is cut off, and is sent again before the forced shard has been mended. */
    @Test
    @KnownIssue(symptom = "what the old keys' merchants could be paid.*500L")
    void soIsOneThatWasUnderWayAtTheLoss() throws InterruptedException {
        Map<String, String> holds = new LinkedHashMap<>();
        for (int number = 0; number < 24; number++) {
            var race = new Race(number);
            if (ownerOf(race.first) != 1) continue;
            String hold = rig.hold("shop-" + race.first, AMOUNT);
            moveAndLoseTheDeparture(race);
            rig.ledger.refuseAfter(number % 3 + 1);
            capture(race.first, hold);
            rig.ledger.refuseAfter(Long.MAX_VALUE);
            if (rig.node.balance("shop-" + race.first) == 0) holds.put(race.first, hold);
        }
        rig.ledger.force(1);
        holds.forEach(this::capture);
        rig.mend(1);
        assertThat(holds).isNotEmpty().allSatisfy((key, hold) -> assertThat(capture(key, hold)).isEqualTo(201));
        assertThat(holds.keySet().stream().map(key -> rig.available("shop-" + key)))
                .as("what the old keys' merchants could be paid").containsOnly(0L);
    }

    private int capture(String key, String hold) {
        return rig.node.keyed("/v1/holds/" + hold + "/capture", key, "{'amount':" + AMOUNT + ",'fee':0}").status();
    }

    private int ownerOf(String key) {
        return rig.background.call(gateway -> CompletableFuture
                .completedFuture(gateway.calls.shardOf(KeyHash.of(Hashes.sha256(), key).slot()))).join();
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

    /** The second payment has taken the charge from a key under which only a notification waits. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItIsThoughOnlyNotificationsHadNamedTheCharge(boolean leadsHaveLostIt) throws InterruptedException {
        var processor = new TestProcessor(rig.node);
        List.of("first", "unmoved")
                .forEach(key -> processor.report("{'id':'n','type':'payment.succeeded','payment_key':'"
                        + key + "','charge':'ch_" + key + "','amount_captured':" + AMOUNT + "}"));
        String second = rig.payByCard("second", AMOUNT);
        if (!leadsHaveLostIt)
            new ChargeFiles().leads(rig.background, "ch_first").setName(new PaymentName(second, false));
        tell("second", new Notice.Captured(Charge.own("ch_first", AMOUNT)));
        // The leads are on shard 1, which would not answer between its loss and its forcing.
        rig.force(1);
        rig.force(0);
        List.of("first", "unmoved").forEach(key -> rig.payByCard(key, AMOUNT));
        assertThat(rig.available("unmoved")).isEqualTo(AMOUNT);
        rig.judgeClaims();
        assertThat(List.of(rig.available("first"), rig.available("second"))).containsExactly(0L, AMOUNT);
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
}
