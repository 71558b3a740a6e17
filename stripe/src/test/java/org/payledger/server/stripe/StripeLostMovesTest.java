package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
