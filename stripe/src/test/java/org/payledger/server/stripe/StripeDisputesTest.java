package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Dispute;
import com.stripe.model.Event;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.server.api.Notification;

/** A dispute counts for what Stripe has withdrawn and not given back. */
class StripeDisputesTest extends StripeScript {
    private static final int ORDERS = 6;
    /**
     * Each step is an event: the disputed amount, a status, and the balance transaction that it adds, if any. Then come what the
     * merchant keeps, what is held, and how many contradictions cluster version 5 lists.
     */
    private static final String TURNS = """
            3000 needs_response, 2000 needs_response -2000, 2000 lost                          |  8000 |    0 | 1
            3000 needs_response, 2000 lost                                                     |  8000 |    0 | 1
            3000 needs_response, 2000 prevented                                                | 10000 |    0 | 1
            3000 needs_response, 2000 appeal_needs_response                                    |  8000 | 2000 | 1
            3000 needs_response -1000, 1000 under_review, 1000 lost 400                        |  9400 |    0 | 1
            3000 needs_response -3000, 2000 under_review 1000                                  |  8000 | 2000 | 0
            3000 needs_response -3000, 3000 won 3000, 3000 needs_response                      | 10000 |    0 | 0
            2000 needs_response, 3000 lost -3000                                               |  7000 |    0 | 0
            3000 under_review -1000, 3000 under_review -1000, 3000 under_review -500           |  7500 | 2500 | 0
            3000 needs_response, 3000 prevented, 3000 lost -3000                               |  7000 |    0 | 0
            3000 needs_response, 2000 needs_response -2000, 2000 won 2000                      | 10000 |    0 | 0
            3000 needs_response -3000, 3000 won 3000, 3000 needs_response -3000, 3000 won 3000 | 10000 |    0 | 0
            3000 needs_response -3000, 3000 won 3000, 3000 needs_response -3000                |  7000 |    0 | 1
            3000 needs_response -3000, 3000 won 3000, 3000 won -3000, 3000 lost 500            |  7500 |    0 | 2
            3000 needs_response -3000, 3000 won 3000, 1000 under_review -1000                  |  9000 |    0 | 1
            3000 won, 3000 needs_response -3000                                                |  7000 |    0 | 1
            3000 needs_response -2400g, 2000 lost 800g                                         |  8000 |    0 | 0
            3001 needs_response -2401g, 1999 under_review 802g                                 |  8001 | 1999 | 0
            3000 needs_response -2400g, 2000 under_review                                      |  7000 | 3000 | 0
            2000 needs_response -1600g, 3000 lost -800g                                        |  7000 |    0 | 0
            1000 needs_response -800g, 3000 lost -1600g                                        |  7000 |    0 | 0
            3000 needs_response -800g                                                          |  9000 | 1000 | 0
            3000 needs_response -2400g, 3000 won 2400g, 2000 lost -1600g                       |  8000 |    0 | 2
            """;

    StripeDisputesTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @ParameterizedTest
    @CsvSource({"needs_response, lost, 4000", "needs_response, won, 4000", "needs_response, won, 10000",
            "prevented, prevented, 0"})
    void aDisputeFollowsTheFunds(String opened, String closed, long reinstated) {
        Sale sale = sale().pay();
        sale.close(sale.withdraw(sale.inquire(10_000), opened), closed, reinstated);
        rig.push();
        expect("succeeded " + reinstated);
        assertThat(rig.node.balance("disputes:USD")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"lost, 3680, 0.92, 4000", "won, 9000, , 10000", "won, 9100, , 10000", "won, 8800, 0.88, 10000",
            "won, 8799, 0.88, 10000", "won, 8280, 0.9, 9200"})
    void aDisputeThatSettlesInAnotherCurrencyFollowsTheFunds(String closed, long back, @Nullable BigDecimal rate,
            long kept) {
        closeInEuros(closed, back, rate);
        expect("succeeded " + kept);
    }

    @ParameterizedTest
    @CsvSource({"won, 8100, 9000", "won, 8800, 9778", "won, 8991, 9990", "lost, 3600, 4000"})
    void aSmallerReturnAtNoStatedRateCountsInProportionAndIsListed(String closed, long back, long kept) {
        String dispute = closeInEuros(closed, back, null);
        expect("succeeded " + kept, "contradiction");
        var won = Notice.of(new Fact(Fact.Type.DISPUTE_WON, dispute, 10_000));
        rig.background.call(new Notification(id, false, won)::deliver).join();
        assertThat(rig.node.balance("k")).isEqualTo(10_000);
    }

    @Test
    void movementsThatWereOnceReadAsAWholeWinStayOne() {
        readASmallerReturnAsAWholeWin();
        expect("succeeded 10000");
    }

    @Test
    void aPartialWinThatWasOnceReadAsWholeIsNeitherCorrectedNorListed() {
        readASmallerReturnAsAWholeWin();
        assertThat(rig.node.balance("k")).isEqualTo(10_000);
        assertThat(rig.exceptions()).isEmpty();
    }

    private void readASmallerReturnAsAWholeWin() {
        Sale sale = sale().pay();
        Dispute dispute = sale.inquire(10_000);
        book(dispute, "-9000x");
        book(dispute, "9000x");
        sale.step(dispute, "closed", "won");
        rig.push();
        // The file is now as release 0.6.0 left it after this smaller return.
        dispute.getBalanceTransactions().getLast().setAmount(8_800L);
        sale.step(dispute, "funds_reinstated", "won");
        rig.push();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDatedWinMakesUpForSuchAReturnThoughStripeTellsOfThatLater(boolean winComesFirst) {
        Sale sale = sale().pay();
        Dispute dispute = sale.inquire(10_000);
        var withdrawn = rig.account.book("dispute", -9_000, "eur");
        withdrawn.setCreated(rig.account.second);
        dispute.setBalanceTransactions(List.of(withdrawn, rig.account.book("dispute_reversal", 8_800, "eur")));
        sale.close(dispute, "won", 0);
        rig.push();
        var won = new Notice.Plain(new Fact(Fact.Type.DISPUTE_WON, dispute.getId(), 10_000),
                rig.account.second * 1_000_000);
        sale.step(dispute, "funds_reinstated", "won");
        if (!winComesFirst) rig.push();
        rig.background.call(new Notification(id, false, won)::deliver).join();
        closeFirstException();
        rig.push();
        expect("succeeded 10000");
    }

    /** Stripe withdraws 90.00 EUR, and states its rates or does not. Returns the dispute's id. */
    private String closeInEuros(String closed, long back, @Nullable BigDecimal rate) {
        Sale sale = sale().pay();
        Dispute dispute = sale.inquire(10_000);
        var withdrawn = rig.account.book("dispute", -9_000, "eur");
        withdrawn.setExchangeRate(rate == null ? null : new BigDecimal("0.9"));
        var returned = rig.account.book("dispute_reversal", back, "eur");
        returned.setExchangeRate(rate);
        dispute.setBalanceTransactions(List.of(withdrawn, returned));
        sale.close(dispute, closed, 0);
        rig.push();
        return dispute.getId();
    }

    /**
     * Each step is an event: a status, and the balance transaction that it adds, if any. One that ends in {@code g} is
     * in pounds, at 0.8 to the dollar. The dispute is for 30.00.
     */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            needs_response -2400g, lost, lost -20g                         |  6975 |    0
            needs_response -3000, lost, lost -25                           |  6975 |    0
            needs_response -3000, under_review 3000, under_review -3000    |  7000 | 3000
            needs_response -3000, under_review 3000, lost -3000            |  7000 |    0
            needs_response, needs_response -1000, lost -2000               |  7000 |    0
            needs_response -2400g, won, won 2400g                          | 10000 |    0
            needs_response, prevented                                      | 10000 |    0
            needs_response, warning_closed                                 | 10000 |    0
            under_review, charge_refunded                                  | 10000 |    0
            needs_response, lost 0                                         | 10000 |    0
            needs_response, prevented, prevented -3000                     |  7000 |    0
            needs_response, prevented, needs_response, prevented           | 10000 |    0
            needs_response, prevented, under_review, prevented, lost -3000 |  7000 |    0
            lost, prevented, lost, prevented, lost, prevented              | 10000 |    0
            warning_closed, needs_response                                 |  7000 | 3000
            """)
    void aDisputeEndsTheSameInAnyOrder(String steps, long kept, long held) throws IOException {
        expectInAnyOrder(steps, kept, held);
        restartBeforeFinalizing();
        expectInAnyOrder(steps, kept, held);
    }

    private void expectInAnyOrder(String steps, long kept, long held) {
        for (int seed = 0; seed < 8; seed++) {
            String key = "order-" + seed;
            rig.pay(key, 10_000);
            Sale sale = rig.sale(key, 10_000).pay();
            Dispute dispute = sale.inquire(3_000);
            for (String step : steps.split(", ", -1)) {
                String[] words = step.split(" ", -1);
                if (words.length > 1) book(dispute, words[1]);
                sale.step(dispute, "updated", words[0]);
            }
            List<Event> events = rig.account.take();
            if (seed > 0) Collections.shuffle(events, new Random(seed));
            rig.send(events);
            assertThat(rig.node.balance(key)).as("seed %d", seed).isEqualTo(kept);
            rig.send(events);
            assertThat(rig.node.balance(key)).as("seed %d, repeated", seed).isEqualTo(kept);
        }
        assertThat(rig.node.balance("disputes:USD")).isEqualTo(8 * held);
        assertThat(rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = TURNS)
    void aDisputeWhoseAmountChangesIsFollowedInAnyOrder(String steps, long kept, long held) {
        for (int seed = 0; seed < ORDERS; seed++) {
            List<Event> events = tell(steps, seed);
            for (int round = 0; round < 2; round++) {
                rig.send(events);
                assertThat(rig.node.balance("order-" + seed)).as("seed %d", seed).isEqualTo(kept);
                assertThat(rig.node.balance("disputes:USD")).as("seed %d", seed).isEqualTo((seed + 1) * held);
            }
        }
        assertThat(rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = TURNS)
    void aDisputeThatVersion5OnlyListedIsFollowedFromItsNextEventAfterTheUpgrade(String steps, long kept, long held,
            int listed) throws IOException, InterruptedException {
        restartBeforeFinalizing();
        List<Event> repeated = new ArrayList<>();
        for (int seed = 0; seed < ORDERS; seed++) {
            List<Event> events = tell(steps, seed);
            rig.send(events);
            assertThat(rig.exceptionKinds()).as("seed %d", seed)
                    .isEqualTo(Collections.nCopies(listed * (seed + 1), "contradiction"));
            events.stream().filter(event -> event.getType().equals("charge.dispute.updated")).findFirst()
                    .ifPresent(repeated::add);
        }
        rig.finalizeUpgrade();
        rig.send(repeated);
        for (int seed = 0; seed < ORDERS; seed++) {
            assertThat(rig.node.balance("order-" + seed)).as("seed %d", seed).isEqualTo(kept);
        }
        assertThat(rig.node.balance("disputes:USD")).isEqualTo(ORDERS * held);
        assertThat(rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = TURNS)
    void anOldEventOfADisputeMovesNothingEvenIfItsFileWasLost(String steps, long kept, long held) {
        Sale sale = sale().pay();
        rig.push();
        ChargeFile.Stored undisputed = rig.file(sale);
        List<Event> events = tell(sale, steps);
        rig.send(events);
        for (Event event : events) {
            rig.replaceFile(sale, undisputed);
            rig.send(List.of(event));
            expect("succeeded " + kept);
            assertThat(rig.node.balance("disputes:USD")).isEqualTo(held);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3000 needs_response -2400g, 2000 lost 800g                  | false
            3000 needs_response -2400x, 2000 lost 800x                  | true
            2000 needs_response -1600x, 3000 lost -800x                 | true
            3000 needs_response -2400x, 3000 won 2400x, 1000 lost -800x | true
            3000 needs_response -2400x, 2000 lost 800x, 2000 won 1600x  | false
            3000 needs_response, 2000 lost -1600g                       | false
            3000 needs_response -2400g, 2000 lost 800g, 2000 won 1600g  | false
            """)
    void aConvertedDisputeWhoseAmountChangesAfterItsWithdrawalIsListedOnlyIfItHasNoRate(String steps, boolean listed) {
        for (int seed = 0; seed < ORDERS; seed++) {
            rig.send(tell(steps, seed));
        }
        assertThat(rig.exceptionKinds()).isEqualTo(Collections.nCopies(listed ? ORDERS : 0, "contradiction"));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -1})
    void balanceTransactionsOrderADisputesEventsWhateverTheirTimes(long step) {
        List<Event> events = tell(sale().pay(),
                "3000 needs_response -3000, 3000 under_review 2000, 3000 under_review -500");
        for (int index = 0; index < events.size(); index++) {
            events.get(index).setCreated(rig.account.second + step * index);
        }
        rig.send(events);
        expect("succeeded 8500");
    }

    @ParameterizedTest
    @CsvSource({"10000 needs_response -8000g, 9994 lost 5g, 6", "10000 needs_response -8000g, 9994 lost, 0",
            "9990 needs_response -7992g, 9996 lost -5g, 4"})
    void aSlightChangeOfAConvertedDisputeCountsOnce(String first, String second, long kept) {
        rig.send(tell(first + ", " + second, 0));
        assertThat(rig.node.balance("order-0")).isEqualTo(kept);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2000 lost -2000, 3000 under_review -1000                  | 7000
            2000 lost -2000, 2000 won 2000, 2000 needs_response -2000 | 8000
            3000 lost -3000, 2000 needs_response 1000                 | 8000
            """)
    void eventsOfOneSecondKeepTheirOrderAcrossTheUpgrade(String steps, long kept)
            throws IOException, InterruptedException {
        restartBeforeFinalizing();
        List<Event> late = new ArrayList<>();
        for (int seed = 0; seed < 2 * ORDERS; seed++) {
            List<Event> events = tell(steps, seed);
            events.forEach(event -> event.setCreated(rig.account.second));
            Event last = events.reversed().stream().filter(event -> event.getType().equals("charge.dispute.updated"))
                    .findFirst().orElseThrow();
            late.add(last);
            if (seed % 2 == 0) events.remove(last);
            rig.send(events);
        }
        rig.finalizeUpgrade();
        rig.send(late);
        for (int seed = 0; seed < 2 * ORDERS; seed++) {
            assertThat(rig.node.balance("order-" + seed)).as("seed %d", seed).isEqualTo(kept);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDisputeThatChangesThriceInOneSecondAcrossTheUpgradeCostsItsLastAmount(boolean withApi)
            throws IOException, InterruptedException {
        restartBeforeFinalizing();
        if (!withApi) rig.answers = _ -> "404";
        List<Event> events = tell(
                "3000 needs_response, 2000 under_review -2000, 3000 lost -1000, 2000 needs_response 1000", 0);
        events.forEach(event -> event.setCreated(rig.account.second));
        Event last = events.removeLast();
        rig.send(events);
        rig.finalizeUpgrade();
        rig.send(List.of(last));
        if (!withApi) {
            assertThat(rig.exceptions()).singleElement().asString().contains("contradiction", "in one second");
            last.setCreated(rig.account.second + 1);
            rig.send(List.of(last));
        }
        assertThat(rig.node.balance("order-0")).as("what the merchant keeps").isEqualTo(8_000);
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aRaisedDisputeShowsNothingAsReinstated() {
        rig.send(tell("1000 needs_response -1000, 3000 lost -2000", 0));
        var dispute = rig.node.get("/v1/payments?key=order-0").json().at("/disputes/0");
        assertThat(dispute.required("amount").asLong()).isEqualTo(3_000);
        assertThat(dispute.has("amount_reinstated")).isFalse();
    }

    @Test
    void aConvertedDisputeThatIsLoweredCostsOnlyTheLowerAmount() {
        rig.send(tell("3000 needs_response -2400g, 2000 lost 800g", 0));
        assertThat(rig.node.balance("order-0")).as("the balance after a lowered dispute").isEqualTo(8_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3000 needs_response, 2000 needs_response -2000                      |    0 | 8000
            3000 needs_response, 3000 prevented, 3000 under_review -3000        |    0 | 7000
            3000 needs_response, 3000 prevented                                 |    0 | 7000
            3000 needs_response -3000                                           | 1000 | 8000
            """)
    void aLaterLossThatIsNoWholeReportTakesWhatWasStillWithdrawn(String steps, long reinstated, long kept) {
        Sale sale = sale().pay();
        rig.send(tell(sale, steps));
        String dispute = rig.node.get("/v1/payments/" + id).json().at("/disputes/0/id").asString();
        var lost = new Notice.Dispute(Charge.own(sale.charge.getId(), 10_000),
                new Fact(Fact.Type.DISPUTE_LOST, dispute, 3_000),
                reinstated, (rig.account.second + 1) * 1_000_000);
        rig.background.call(new Notification(id, false, lost)::deliver).join();
        expect("succeeded " + kept);
        assertThat(rig.node.balance("disputes:USD")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"-100, 7000", "100, 10000", ", 10000"})
    void aWinInTheLedgersOwnFormatGivesBackWhatWasWithdrawnBeforeIt(@Nullable Long secondsLater, long kept) {
        for (int place = 0; place < 2; place++) {
            String key = "order-" + place;
            String payment = rig.pay(key, 10_000);
            Sale sale = rig.sale(key, 10_000).pay();
            Dispute dispute = sale.withdraw(sale.inquire(3_000), "needs_response");
            var won = new Notice.Plain(new Fact(Fact.Type.DISPUTE_WON, dispute.getId(), 3_000),
                    secondsLater == null ? 0 : (rig.account.second + secondsLater) * 1_000_000);
            if (place == 1) rig.push();
            rig.background.call(new Notification(payment, false, won)::deliver).join();
            rig.push();
            assertThat(rig.node.balance(key)).isEqualTo(kept);
        }
    }

    @Test
    void aWithdrawalAfterAWinIsTakenFromTheMerchant() {
        rig.send(tell("3000 needs_response -3000, 3000 won 3000, 3000 needs_response -3000", 0));
        assertThat(rig.node.balance("order-0")).as("the balance after a second withdrawal").isEqualTo(7_000);
        var payment = rig.node.get("/v1/payments?key=order-0").json();
        assertThat(payment.at("/disputes/0/status").asString()).isEqualTo("won");
        assertThat(payment.at("/disputes/0/amount_withdrawn").asLong()).isEqualTo(3_000);
        assertThat(payment.required("amount_disputed").asLong()).isEqualTo(3_000);
        var timeline = rig.node.get("/v1/payments/" + payment.required("id").asString() + "/timeline").json();
        assertThat(timeline.findValuesAsString("amount_withdrawn")).containsExactly("3000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"3000 needs_response -3000, 3000 lost, 3000 won 3000, 3000 needs_response -3000, 3000 lost",
            "3000 needs_response, 3000 prevented, 2000 needs_response, 2000 under_review -2000",
            "3000 lost -3000, 2000 appeal_under_review 1000, 2000 won 2000"})
    void noLookUpSeesADisputeGoBackInAnyOrder(String steps) {
        for (int seed = 0; seed < 4 * ORDERS; seed++) {
            List<Integer> seen = new ArrayList<>();
            for (Event event : tell(steps, seed)) {
                rig.send(List.of(event));
                seen.add(List.of("open", "lost", "won").indexOf(
                        rig.node.get("/v1/payments?key=order-" + seed).json().at("/disputes/0/status").asString("")));
            }
            assertThat(seen).as("seed %d", seed).isSorted().last().isNotEqualTo(-1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3000 warning_closed                                                | ''   |    0
            3000 warning_closed, 3000 needs_response                           | open | 3000
            3000 warning_closed, 3000 needs_response -3000                     | open | 3000
            3000 needs_response, 3000 prevented, 3000 needs_response           | lost |    0
            3000 needs_response, 3000 prevented, 3000 needs_response -3000     | lost |    0
            3000 won, 3000 prevented                                           | won  |    0
            """)
    void whatADismissalClosesDoesNotDependOnTheOrder(String steps, String status, long held) {
        for (int seed = 0; seed < 2 * ORDERS; seed++) {
            rig.send(tell(steps, seed));
            assertThat(rig.node.get("/v1/payments?key=order-" + seed).json().at("/disputes/0/status").asString(""))
                    .as("seed %d", seed).isEqualTo(status);
            assertThat(rig.node.balance("disputes:USD")).as("seed %d", seed).isEqualTo((seed + 1) * held);
        }
        assertThat(rig.exceptions()).isEmpty();
    }

    /** The events of a new payment's dispute, which any seed but 0 shuffles. */
    private List<Event> tell(String steps, int seed) {
        rig.pay("order-" + seed, 10_000);
        List<Event> events = tell(rig.sale("order-" + seed, 10_000).pay(), steps);
        if (seed > 0) Collections.shuffle(events, new Random(seed));
        return events;
    }

    private List<Event> tell(Sale sale, String steps) {
        Dispute dispute = sale.inquire(3_000);
        for (String step : steps.split(", ", -1)) {
            String[] words = step.split(" ", -1);
            dispute.setAmount(Long.parseLong(words[0]));
            if (words.length > 2) book(dispute, words[2]);
            sale.step(dispute, "updated", words[1]);
        }
        return rig.account.take();
    }

    @Test
    void aDisputeThatTheLedgerHadBeforeItsChargesFileCanBeDismissed() {
        Sale sale = sale().pay();
        Dispute dispute = sale.inquire(3_000);
        rig.account.take();
        var opened = Notice.of(new Fact(Fact.Type.DISPUTE_OPENED, dispute.getId(), 3_000));
        rig.background.call(new Notification(id, false, opened)::deliver).join();
        sale.close(dispute, "prevented", 0);
        rig.push();
        expect("succeeded 10000");
    }

    /** An amount that ends in {@code g} or {@code x} is in pounds, and only the former has a rate. */
    private void book(Dispute dispute, String amount) {
        String units = amount.replaceAll("[gx]", "");
        var move = rig.account.book("dispute", Long.parseLong(units), units.equals(amount) ? "usd" : "gbp");
        if (amount.endsWith("g")) move.setExchangeRate(new BigDecimal("0.8"));
        dispute.getBalanceTransactions().add(move);
    }
}
