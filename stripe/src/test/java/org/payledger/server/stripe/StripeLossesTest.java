package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Dispute;
import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.model.Case;

/** A charge's file, its payment and its exceptions may be on three shards, and a forced quorum takes only one back. */
class StripeLossesTest extends StripeScript {
    private static final int FACTOR = Integer.getInteger("stories", 1);

    StripeLossesTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @Test
    void theLabelsEventBringsBackWhatHadWaitedForIt() throws IOException {
        restart(false, false);
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of()).pay();
        sale.refund(3_000);
        sale.withdraw(sale.inquire(2_000), "lost");
        rig.push();
        sale.charge.setMetadata(Map.of("payledger_key", "k"));
        rig.account.emit("charge.updated", sale.charge);
        List<Event> label = rig.account.take();
        rig.send(label);
        expect("succeeded 5000");

        takeLedgerBack(sale, List.of());
        rig.send(label);
        expect("succeeded 5000");
    }

    @Test
    void aSecondDismissalIsDeliveredAgain() throws IOException {
        Sale sale = sale().pay();
        tell(sale, "needs_response, prevented, needs_response, prevented");
        List<Event> events = rig.account.take();
        rig.send(events);

        takeLedgerBack(sale, events.subList(0, events.size() - 1));
        rig.send(List.of(events.getLast()));
        expect("succeeded 10000");
    }

    /** A node that lists it late, and dies before it has looked at the file again, leaves the same behind. */
    @Test
    void anExceptionWhoseWithdrawalWasLostIsWithdrawnAgain() throws IOException, InterruptedException {
        restartBeforeFinalizing();
        Sale sale = sale().submitDebit();
        var refund = sale.refund(3_000);
        sale.bounce();
        rig.push();
        String detail = rig.exceptions().getFirst().required("detail").asString();
        rig.finalizeUpgrade();
        sale.finish(refund, false);
        List<Event> last = rig.account.take();
        rig.send(last);
        expect("failed 0");

        rig.background.call(gateway -> gateway.flag(Case.Kind.EXCESS, sale.charge.getId(), detail)).join();
        rig.send(last);
        expect("failed 0");
    }

    @ParameterizedTest
    @CsvSource({"true, failed 0", "false, succeeded 10000"})
    void anExceptionThatTheFileHasLostIsWithdrawnIfItsEventsDoNotRaiseItAgain(boolean bounced, String state)
            throws IOException, InterruptedException {
        restart(false, false);
        Sale sale = sale().submitDebit();
        List<Event> events = rig.account.take();
        var refund = sale.refund(3_000);
        if (bounced) events.addAll(events(sale::bounce));
        List<Event> lost = bounced ? events : rig.account.take().subList(0, 1);
        rig.send(lost);
        assertThat(rig.exceptions()).isNotEmpty();

        rig.replaceFile(sale, ChargeFile.Stored.EMPTY);
        rig.force(StripeRig.shardOf(sale));
        if (!bounced) rig.send(events(sale::succeed));
        rig.send(events(() -> sale.finish(refund, false)));
        rig.send(lost);
        expect(state);
    }

    @Test
    void anExcessOfSeveralRefundsThatTheFileHasLostIsWithdrawnOnceTheyFail() throws InterruptedException {
        Sale sale = sale().submitDebit();
        var refunds = List.of(sale.refund(3_000), sale.refund(2_000));
        List<Event> lost = events(sale::bounce);
        rig.send(lost);

        rig.replaceFile(sale, ChargeFile.Stored.EMPTY);
        rig.force(StripeRig.shardOf(sale));
        rig.send(events(() -> refunds.forEach(refund -> sale.finish(refund, false))));
        rig.send(lost);
        expect("failed 0");
    }

    @Test
    void aLostExcessStaysListedWhileItsOwnEventsHaveYetToComeAgain() throws InterruptedException {
        Sale sale = sale().submitDebit();
        var undone = sale.refund(3_000);
        List<Event> again = events(sale::bounce);
        var paid = sale.refund(3_000);
        rig.send(again);
        rig.push();

        rig.replaceFile(sale, ChargeFile.Stored.EMPTY);
        rig.force(StripeRig.shardOf(sale));
        rig.send(events(() -> sale.finish(undone, false)));
        rig.send(again);
        assertThat(rig.exceptions()).singleElement().asString().contains("paid out 3000 USD", paid.getId());
    }

    @Test
    void aReleaseThatWasCountedIsTakenBackThoughTheFileHasLostItsCounting() throws IOException, InterruptedException {
        restart(false, false);
        Sale sale = sale().authorize().captureWithOldSdk(6_000);
        List<Event> events = rig.account.take();
        // An intent that has been lowered to what it received shows no rest.
        sale.intent.setAmount(6_000L);
        rig.send(events(() -> sale.tell("succeeded", "succeeded")));
        rig.send(events.stream().filter(event -> event.getType().equals("refund.created")).toList());
        expect("succeeded 2000");

        rig.replaceFile(sale, ChargeFile.Stored.EMPTY);
        rig.force(StripeRig.shardOf(sale));
        rig.answers = rig.account::answer;
        rig.send(events);
        expect("succeeded 6000");
    }

    private List<Event> events(Runnable step) {
        step.run();
        return rig.account.take();
    }

    @Test
    void aChargeFailsAgainUnderTheKeyThatItHasLeft() throws IOException {
        Sale sale = rig.sale("first", 10_000).pay();
        List<Event> parked = rig.account.take();
        rig.send(parked);
        sale.charge.setMetadata(Map.of("payledger_key", "k"));
        List<Event> label = events(() -> rig.account.emit("charge.updated", sale.charge));
        rig.send(label);

        takeLedgerBack(sale, parked);
        rig.send(label);
        rig.pay("first", 10_000);
        expect("succeeded 10000", "contradiction");
        assertThat(rig.state("first")).isEqualTo("pending 10000");
    }

    /** Some events are lost from the file, and then come again in any order, among those that are new. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            needs_response, prevented, prevented -3000                                |  7000
            needs_response, prevented, needs_response                                 |  7000
            needs_response, prevented, needs_response, prevented                      | 10000
            needs_response, prevented, under_review, prevented, lost -3000            |  7000
            lost, prevented, lost, prevented, lost, prevented                         | 10000
            needs_response, prevented, under_review -3000, under_review 3000          | 10000
            needs_response, prevented, under_review -3000, under_review 1000, lost -5 |  7995
            warning_closed, under_review -3000, under_review 3000, lost -3000         |  7000
            """)
    void aFileThatHasLostADismissalFindsItInTheLedger(String steps, long kept)
            throws IOException, InterruptedException {
        loseEvents(steps, kept, false);
        restartBeforeFinalizing();
        loseEvents(steps, kept, false);
        loseEvents(steps, kept, true);
    }

    private void loseEvents(String steps, long kept, boolean upgradesMeanwhile)
            throws IOException, InterruptedException {
        for (int seed = 0; seed < 20 * FACTOR; seed++) {
            if (upgradesMeanwhile) restartBeforeFinalizing();
            String key = "order-" + seed;
            rig.pay(key, 10_000);
            Sale sale = rig.sale(key, 10_000).pay();
            rig.push();
            tell(sale, steps);
            List<Event> events = rig.account.take();
            var random = new Random(seed * 7919L);
            int survived = random.nextInt(events.size());
            rig.send(events.subList(0, survived));
            ChargeFile.Stored earlier = rig.file(sale);
            rig.send(events.subList(survived, random.nextInt(survived, events.size()) + 1));

            rig.replaceFile(sale, earlier);
            if (upgradesMeanwhile) rig.finalizeUpgrade();
            List<Event> again = new ArrayList<>(events.subList(survived, events.size()));
            Collections.shuffle(again, random);
            rig.send(again);
            assertThat(rig.node.balance(key)).as("seed %d", seed).isEqualTo(kept);
            rig.send(events);
            assertThat(rig.node.balance(key)).as("seed %d, repeated", seed).isEqualTo(kept);
        }
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aReopeningThatComesAfterItsOwnDismissalHoldsNothing() {
        tell(sale().pay(), "lost, prevented, lost, prevented, lost, prevented");
        List<Event> events = rig.account.take();
        Collections.swap(events, events.size() - 1, events.size() - 2);
        rig.send(events);
        expect("succeeded 10000");
    }

    /** Each step is an event of a dispute for 30.00: a status, and the balance transaction that it adds, if any. */
    private Dispute tell(Sale sale, String steps) {
        Dispute dispute = sale.inquire(3_000);
        for (String step : steps.split(", ", -1)) {
            String[] words = step.split(" ", -1);
            if (words.length > 1) {
                dispute.getBalanceTransactions().add(rig.account.book("dispute", Long.parseLong(words[1]), "usd"));
            }
            sale.step(dispute, "updated", words[0]);
        }
        return dispute;
    }

    /** Goes on with a ledger that has had only some events, and the file that has had all. */
    private void takeLedgerBack(Sale sale, List<Event> survivors) throws IOException {
        ChargeFile.Stored file = rig.file(sale);
        restart(false, false);
        rig.send(survivors);
        rig.replaceFile(sale, new ChargeFile.Stored(file.format(), file.name(), id, file.vouched(), file.fetched(),
                file.state(), file.entries(), file.listed()));
    }
}
