package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.RuleVersion;

/** What happens when a new fact meets a payment that release 0.3.0 wrote. */
final class OlderPaymentsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            refund amount=300; ask amount=300       | succeed                             |  400 | 0
            refund amount=300; ask amount=300       | refund id=y amount=300              |  400 | 0
            refund amount=300                       | ask amount=300                      |  700 | 0
            ask amount=300                          | refund amount=300                   |  700 | 0
            ask amount=1                            | fail                                |  999 | 1
            win amount=300                          | lose amount=300                     | 1000 | 1
            lose amount=1000                        | lose charge=c amount=1000 reinstated=400 | 400 | 0
            refund amount=300                       | refund charge=c amount=300          |  700 | 0
            refund id=a amount=300                  | refund charge=c amount=300 for=a    |  700 | 0
            ask id=a amount=300                     | unrefund charge=c amount=300 for=a  | 1000 | 0
            refund id=a amount=300; unrefund amount=300 | refund charge=c amount=300 for=a |  700 | 0
            refund amount=1001                      | refund amount=1001                  |    0 | 0
            refund amount=1001                      | lose amount=1000                    |    0 | 1
            refund amount=10; refund amount=20      | refund amount=10                    |  980 | 0
            succeed; fail                           | fail                                | 1000 | 0
            """)
    void anOlderPaymentKeepsItsMoneyAndItsClosedExceptions(String before, String after, long merchant, int exceptions) {
        OneShard ledger = older();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, before);
        ledger.closeAll();
        ledger.version = RuleVersion.LATEST;
        Story.playAll(ledger, payment, after);
        assertThat(ledger.balance("shop")).isEqualTo(merchant);
        assertThat(ledger.open()).hasSize(exceptions);
    }

    @Property(seed = "5", tries = 500)
    void aFactThatSaysNothingNewChangesNothing(@ForAll long seed) {
        Random random = new Random(seed);
        OneShard ledger = older();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        List<String> verbs = List.of("ask", "ask", "refund", "refund", "unrefund", "open", "lose", "win");
        for (int steps = random.nextInt(1, 30); steps > 0; steps--) {
            String verb = verbs.get(random.nextInt(verbs.size()));
            List<Fact> parts = ledger.view(payment).facts().parts();
            String id = parts.isEmpty() || random.nextBoolean()
                    ? "r" + random.nextInt(6)
                    : parts.get(random.nextInt(parts.size())).id();
            Story.play(ledger, payment, verb + " amount=" + (random.nextInt(4) == 0 ? 20 : 10)
                    + (verb.equals("ask") && random.nextBoolean() ? "" : " id=" + id));
        }
        Facts facts = ledger.view(payment).facts();
        List<Object> rest = rest(ledger, payment);
        ledger.version = RuleVersion.LATEST;
        ledger.notify(payment, Notice.of(Fact.SUCCEEDED));
        assertThat(ledger.view(payment).totals()).isEqualTo(facts.totals());
        assertThat(ledger.view(payment).lines()).hasSameSizeAs(facts.parts());
        assertThat(rest(ledger, payment)).isEqualTo(rest);
    }

    @Test
    void anOlderReleasesParkedFactsAreAppliedOrListedOnce() {
        OneShard ledger = older();
        for (String key : List.of("paid", "never")) {
            ledger.await(ledger.gateway.notifyByKey(key, Story.notice("open amount=300"), PrerequisiteFetcher.ALWAYS));
        }
        ledger.version = RuleVersion.LATEST;
        ledger.pay("paid", Story.AMOUNT);
        assertThat(ledger.balance("disputes:USD")).isEqualTo(300);
        ledger.sweepAfter(2 * LedgerScript.DAY);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.UNMATCHED);
        assertThat(ledger.await(ledger.gateway.status(0)).parkedKeys()).isZero();
    }

    @Test
    void aParkedRefundInAnotherCurrencyStillMovesNothing() {
        OneShard ledger = older();
        ledger.await(ledger.gateway.notifyByKey("order", new Fact(Fact.Type.REFUND_SUCCEEDED, "a\nEUR", 300)));
        ledger.await(ledger.gateway.notifyByKey("order", new Fact(Fact.Type.REFUND_SUCCEEDED, "b\nUSD", 100)));
        ledger.version = RuleVersion.LATEST;
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        assertThat(ledger.view(payment).facts().parts()).extracting(Fact::id).containsExactly("b");
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.CONTRADICTION);
    }

    private static List<Object> rest(OneShard ledger, Recorded payment) {
        return List.of(ledger.balance("shop"), ledger.open(),
                ledger.await(WholeTimeline.of(ledger.gateway, payment.id())));
    }

    private static OneShard older() {
        OneShard ledger = new OneShard();
        ledger.version = RuleVersion.V0_3;
        return ledger;
    }
}
