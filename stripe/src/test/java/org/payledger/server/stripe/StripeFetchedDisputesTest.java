package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Dispute;
import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A thin event's dispute is fetched, and its state may be later than that event. */
class StripeFetchedDisputesTest extends StripeScript {
    StripeFetchedDisputesTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @Test
    void aSlowLookUpDoesNotOutlastADismissal() throws InterruptedException {
        Sale sale = sale().pay();
        Dispute dispute = sale.inquire(3_000);
        sale.step(dispute, "updated", "needs_response");
        rig.push();
        var asked = new CompletableFuture<Boolean>();
        var dismissed = new CompletableFuture<Boolean>();
        rig.answers = query -> {
            String answer = rig.account.answer(query);
            asked.complete(true);
            dismissed.join();
            return answer;
        };
        var slow = CompletableFuture.supplyAsync(() -> rig.thin("charge.dispute.updated", dispute.getId()),
                Thread::startVirtualThread);
        asked.join();
        // The dismissal's own event is dated in whole seconds, and comes after the stale answer.
        rig.account.second = Instant.now().getEpochSecond() - 1;
        sale.close(dispute, "prevented", 0);
        Thread.sleep(Duration.ofSeconds(1));
        dismissed.complete(true);
        assertThat(slow.join()).isEqualTo("200 applied");
        rig.push();
        expect("succeeded 10000");
    }

    /** Each row has the status that is fetched, and that of the full event which follows it by Stripe's clock. */
    @ParameterizedTest
    @CsvSource({"needs_response, prevented, 10000", "lost, won, 10000", "prevented, needs_response, 7000"})
    void aFetchedStateDoesNotOutlastTheNextIfStripesClockIsBehind(String fetched, String next, long kept) {
        Sale sale = sale().pay();
        Dispute dispute = sale.inquire(3_000);
        sale.step(dispute, "updated", "under_review");
        rig.push();
        rig.account.second = Instant.now().getEpochSecond() - 100;
        sale.step(dispute, "updated", fetched);
        rig.account.take();
        rig.thin("charge.dispute.updated", dispute.getId(), Instant.ofEpochSecond(rig.account.second));
        sale.step(dispute, "updated", next);
        rig.push();
        expect("succeeded " + kept);
    }

    /** The first event comes late, and fetches the last state. Then the others come, of either form. */
    @ParameterizedTest
    @CsvSource({"needs_response, prevented, 10000", "lost, won, 10000", "prevented, needs_response, 7000"})
    void aStateThatWasFetchedEarlyStandsOnceItsOwnEventHasCome(String former, String last, long kept) {
        for (boolean thin : List.of(true, false)) {
            String key = "thin-" + thin;
            rig.pay(key, 10_000);
            Sale sale = rig.sale(key, 10_000).pay();
            rig.account.second = Instant.now().getEpochSecond() - 100;
            Dispute dispute = sale.inquire(3_000);
            sale.step(dispute, "updated", "under_review");
            Instant first = Instant.ofEpochSecond(rig.account.second);
            rig.push();
            sale.step(dispute, "updated", former);
            List<Event> between = rig.account.take();
            sale.step(dispute, "updated", last);
            List<Event> own = rig.account.take();
            rig.thin("charge.dispute.updated", dispute.getId(), first);
            rig.send(between);
            if (thin) rig.thin("charge.dispute.updated", dispute.getId(), Instant.ofEpochSecond(rig.account.second));
            else
                rig.send(own);
            assertThat(rig.node.balance(key)).as(key).isEqualTo(kept);
            assertThat(rig.exceptions()).as(key).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDisputeThatOpensAgainEndsTheSameThoughNoFetchSawItsWin(boolean thin) {
        Sale sale = sale().pay();
        Dispute dispute = winAndOpenAgain(sale, thin);
        expect("succeeded 7000");
        sale.close(dispute, "lost", 0);
        rig.thin("charge.dispute.closed", dispute.getId());

        expect("succeeded 7000");
        assertThat(rig.node.balance("disputes:USD")).isZero();
    }

    @Test
    void aDisputeThatOpensAgainHoldsItsMoneyIfNoFetchSawItsWin() {
        winAndOpenAgain(sale().pay(), true);

        expect("succeeded 7000");
        assertThat(rig.node.balance("disputes:USD")).as("what is held").isEqualTo(3_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDisputeThatWasPreventedAndOpensAgainIsNotWon(boolean thin) {
        Sale sale = sale().pay();
        rig.push();
        Dispute dispute = sale.withdraw(sale.inquire(3_000), "needs_response");
        sale.close(dispute, "prevented", 3_000);
        sale.withdraw(dispute, "needs_response");
        if (thin) rig.thin("charge.dispute.closed", dispute.getId());
        else
            rig.push();
        assertThat(rig.node.get("/v1/payments/" + id).json().at("/disputes/0/status").asString()).isNotEqualTo("won");
    }

    @Test
    void theJournalHearsOfMovementsThatAreListedOnlyAfterTheWin() {
        Sale sale = sale().pay();
        Dispute dispute = sale.inquire(3_000);
        sale.step(dispute, "updated", "needs_response");
        sale.close(dispute, "won", 0);
        rig.push();
        int before = timeline();
        sale.withdraw(dispute, "won");
        rig.account.take();
        sale.close(dispute, "won", 3_000);
        List<Event> last = List.of(rig.account.take().getLast());
        rig.send(last);
        rig.send(last);
        assertThat(timeline()).isEqualTo(before + 1);
        expect("succeeded 10000");
    }

    private int timeline() {
        return rig.node.get("/v1/payments/" + id + "/timeline").json().required("data").size();
    }

    private Dispute winAndOpenAgain(Sale sale, boolean thin) {
        rig.push();
        Dispute dispute = sale.withdraw(sale.inquire(3_000), "needs_response");
        sale.close(dispute, "won", 3_000);
        sale.withdraw(dispute, "needs_response");
        if (thin) rig.thin("charge.dispute.closed", dispute.getId());
        else
            rig.push();
        return dispute;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateWinIsNoContradictionInThinEvents(boolean lossIsThin) {
        Sale sale = sale().pay();
        Dispute dispute = sale.withdraw(sale.inquire(3_000), "needs_response");
        sale.close(dispute, "lost", 0);
        if (lossIsThin) rig.thin("charge.dispute.closed", dispute.getId());
        else
            rig.push();
        expect("succeeded 7000");
        sale.close(dispute, "won", 3_000);
        // An old event that comes late still shows the present state.
        rig.thin("charge.dispute.created", dispute.getId());
        expect("succeeded 10000");
    }
}
