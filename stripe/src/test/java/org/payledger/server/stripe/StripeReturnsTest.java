package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.Refund;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.healing.FakeProcessor;
import org.payledger.server.healing.Remote;

/** A refund that has succeeded comes back, and is listed until it ends. */
@Tag("slow")
class StripeReturnsTest extends StripeScript {
    StripeReturnsTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void aRefundThatHasComeBackIsListedUntilItEnds(boolean succeeds, boolean reversed) {
        Sale sale = sale().pay();
        var refund = sale.refund(3_000);
        rig.push();
        rig.account.second++;
        refund.setStatus("requires_action");
        rig.account.emit("refund.updated", refund, Map.of("status", "succeeded"));
        if (!reversed) {
            rig.push();
            expect("succeeded 7000", "unfollowed");
        }
        sale.finish(refund, succeeds);
        rig.send(rig.account.take().reversed());
        expect(succeeds ? "succeeded 7000" : "succeeded 10000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSecondReturnIsListedThoughTheFirstWasClosed(boolean withApi) throws IOException {
        restart(withApi, false);
        Sale sale = sale().pay();
        var refund = sale.refund(3_000);
        for (int turn = 0; turn < 2; turn++) {
            sale.finish(refund, true);
            rig.push();
            rig.account.second++;
            refund.setStatus("requires_action");
            rig.account.emit("refund.updated", refund, Map.of("status", "succeeded"));
            List<Event> events = rig.account.take();
            rig.send(events);
            expect("succeeded 7000", "unfollowed");
            closeFirstException();
            rig.send(events);
            expect("succeeded 7000");
        }
    }

    @Test
    void soIsOneInTheSecondOfTheFirstWhoseSuccessWasMissed() {
        var refund = sale().pay().refund(3_000);
        comeBack(refund);
        rig.push();
        closeFirstException();
        rig.account.second--;
        comeBack(refund);
        rig.push();
        assertThat(rig.exceptionKinds()).as("the second return").containsExactly("unfollowed");
    }

    @Test
    void oneReturnStaysClosedThoughALaterUpdateOvertookIt() {
        var refund = sale().pay().refund(3_000);
        refund.setFailureBalanceTransaction("txn_back");
        for (int turn = 0; turn < 2; turn++) {
            rig.account.second++;
            refund.setStatus("succeeded");
            rig.account.emit("refund.updated", refund);
            rig.push();
            rig.account.second++;
            refund.setStatus("requires_action");
            rig.account.emit("refund.updated", refund, Map.of("status", "succeeded"));
            List<Event> late = rig.account.take();
            rig.account.second++;
            rig.account.emit("refund.updated", refund);
            rig.push();
            closeFirstException();
            rig.send(late);
            expect("succeeded 7000");
        }
    }

    @Test
    void oneReturnStaysClosedThoughTwoTypesOfEventTellOfIt() {
        var refund = sale().pay().refund(3_000);
        refund.setStatus("requires_action");
        for (String type : List.of("refund.updated", "charge.refund.updated")) {
            rig.account.second++;
            rig.account.emit(type, refund, Map.of("status", "succeeded"));
            rig.push();
            if (type.equals("refund.updated")) closeFirstException();
            expect("succeeded 7000");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsWhoseSuccessNoFetchHasShownAreEachListed(boolean closed) {
        var refund = sale().pay().refund(3_000);
        rig.push();
        for (int turn = 0; turn < 3; turn++) {
            rig.account.second += 61;
            refund.setStatus("succeeded");
            rig.account.emit("refund.updated", refund);
            rig.account.second++;
            refund.setStatus("requires_action");
            rig.account.emit("refund.updated", refund, Map.of("status", "succeeded"));
            List<Event> events = rig.account.take();
            rig.send(turn == 1 ? events.reversed() : events);
            if (closed && turn == 0) closeFirstException();
            assertThat(rig.state("k")).isEqualTo("succeeded 7000");
            assertThat(rig.exceptionKinds()).isEqualTo(closed && turn == 0 ? List.of() : List.of("unfollowed"));
        }
    }

    @Test
    void eachReturnThatOnlyThinEventsTellOfIsListed() {
        var refund = sale().pay().refund(3_000);
        rig.push();
        refund.setFailureBalanceTransaction("txn_back");
        Instant time = Instant.ofEpochSecond(rig.account.second);
        for (int turn = 1; turn <= 3; turn++) {
            refund.setStatus("requires_action");
            rig.thin("refund.updated", refund.getId(), time.plusSeconds(10L * turn));
            expect("succeeded 7000", "unfollowed");
            closeFirstException();
            rig.thin("refund.updated", refund.getId(), time.plusSeconds(10L * turn + 1));
            expect("succeeded 7000");
            refund.setStatus("succeeded");
            rig.thin("refund.updated", refund.getId(), time.plusSeconds(10L * turn + 2));
        }
    }

    @Test
    void aReturnThatALateThinEventShowedFirstIsNotListedAgainByTheFullEvents() {
        closeAFetchedReturnBeforeItsFullEvents();
    }

    private void closeAFetchedReturnBeforeItsFullEvents() {
        var refund = sale().pay().refund(3_000);
        Instant created = Instant.ofEpochSecond(rig.account.second);
        rig.account.second++;
        rig.account.emit("refund.updated", refund);
        rig.account.second++;
        refund.setStatus("requires_action");
        refund.setFailureBalanceTransaction("txn_back");
        rig.account.emit("refund.updated", refund, Map.of("status", "succeeded"));
        List<Event> full = rig.account.take();
        rig.thin("refund.created", refund.getId(), created);
        expect("succeeded 7000", "unfollowed");
        closeFirstException();
        rig.send(full);
        expect("succeeded 7000");
    }

    @Test
    void aRecentReturnThatAThinEventShowedFirstIsNotListedAgainByTheFullEvents() {
        rig.account.second = Instant.now().getEpochSecond() - 5;
        closeAFetchedReturnBeforeItsFullEvents();
    }

    /** Stripe dates its events in whole seconds, and by a clock that may be behind this node's. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aFetchedSuccessHidesNoReturnThatFollowsIt(int secondsBehind) {
        var refund = sale().pay().refund(3_000);
        rig.push();
        rig.account.second = Instant.now().getEpochSecond() - secondsBehind;
        rig.thin("refund.updated", refund.getId(), Instant.ofEpochSecond(rig.account.second));
        refund.setStatus("requires_action");
        rig.account.emit("refund.updated", refund, Map.of("status", "succeeded"));
        rig.push();
        expect("succeeded 7000", "unfollowed");
    }

    /** The fetch was answered before the refund came back, and its answer is applied after. */
    @Test
    void aFetchedSuccessHidesNoReturnThatOvertakesIt() {
        var refund = sale().pay().refund(3_000);
        rig.push();
        String stale = refund.toJson();
        comeBack(refund);
        rig.push();
        answerOnce(() -> stale);
        rig.thin("refund.created", refund.getId());
        expect("succeeded 7000", "unfollowed");
    }

    /** The other node finds the file as it would leave it. */
    @Test
    void aFetchedSuccessHidesNoReturnThatAnotherNodeFetchesMeanwhile() throws IOException {
        var refund = sale().pay().refund(3_000);
        rig.push();
        String stale = refund.toJson();
        refund.setBalanceTransaction(null);
        comeBack(refund);
        Event returned = rig.account.take().getFirst();
        rig.send(List.of(returned));
        var json = StripeApi.read(returned.toJson().getBytes(UTF_8));
        try (var stripe = new FakeProcessor(rig.account::answer);
                var remote = new Remote(stripe.url(), FakeProcessor.API_KEY, Duration.ofMillis(1))) {
            var other = new Follower(rig.background, new ChargeFiles(),
                    new StripeApi(remote, rig.registry.counter("forbidden")), false,
                    new ConnectedAccounts(Set.of(), InstantSource.system()), Envelope.of(json));
            answerOnce(() -> {
                other.follow(Sighting.of(Sighting.Kind.REFUND, json.at("/data/object"), other.event()));
                return stale;
            });
            assertThat(rig.send(List.of(returned))).containsExactly("200 exception");
        }
        expect("succeeded 7000", "unfollowed");
    }

    private void comeBack(Refund refund) {
        rig.account.second++;
        refund.setStatus("requires_action");
        rig.account.emit("refund.updated", refund, Map.of("status", "succeeded"));
    }

    private void answerOnce(Supplier<String> answer) {
        rig.answers = _ -> {
            rig.answers = rig.account::answer;
            return answer.get();
        };
    }

    @Test
    void aFetchedSuccessEndsAnOlderReturn() {
        fetchASuccessAfterAReturn(400);
    }

    @Test
    void aFetchedSuccessEndsARecentReturn() {
        fetchASuccessAfterAReturn(100);
    }

    private void fetchASuccessAfterAReturn(int seconds) {
        var refund = sale().pay().refund(3_000);
        rig.push();
        rig.account.second = Instant.now().getEpochSecond() - seconds;
        refund.setStatus("requires_action");
        rig.account.emit("refund.updated", refund, Map.of("status", "succeeded"));
        List<Event> returned = rig.account.take();
        rig.send(returned);
        refund.setStatus("succeeded");
        rig.thin("refund.created", refund.getId());
        rig.send(returned);
        expect("succeeded 7000");
    }

    @Test
    void aFetchedReturnEndsWithItsSuccessThoughStripesClockIsBehind() {
        var refund = sale().pay().refund(3_000);
        rig.push();
        refund.setStatus("requires_action");
        refund.setFailureBalanceTransaction("txn_back");
        rig.thin("refund.created", refund.getId());
        expect("succeeded 7000", "unfollowed");
        rig.account.second = Instant.now().getEpochSecond() - 100;
        refund.setStatus("succeeded");
        rig.account.emit("refund.updated", refund);
        rig.push();
        expect("succeeded 7000");
    }

    @Test
    @Timeout(600)
    void moreReturnsThanTheFileHoldsAreListedAllTheSame() throws IOException {
        restart(false, false);
        Sale sale = sale().pay();
        rig.push();
        for (int count = 0; count < ChargeFile.MAX_ENTRIES + 5; count++) {
            var refund = sale.refund(1);
            rig.account.take();
            refund.setStatus("requires_action");
            rig.account.emit("refund.updated", refund, Map.of("status", "succeeded"));
            rig.push();
        }
        assertThat(rig.exceptions()).hasSize(ChargeFile.MAX_ENTRIES + 5);
    }

    @Test
    @Timeout(600)
    void aReturnThatAFullFileForgetsWhileItWaitsStaysListedUntilItIsSentAgain() throws IOException {
        restart(false, false);
        Sale sale = sale().authorize();
        sale.capture(7_000);
        List<Event> capture = rig.account.take();
        rig.send(List.of(capture.getLast()));
        IntStream.range(0, ChargeFile.MAX_ENTRIES).forEach(_ -> sale.refund(1));
        pushOnly("refund.created");
        sale.refund(3_000);
        List<Event> waiting = List.of(rig.account.take().getFirst());
        rig.send(waiting);
        rig.send(capture);
        expect("succeeded 6500", "unmatched");
        rig.send(waiting);
        expect("succeeded 3500");
    }
}
