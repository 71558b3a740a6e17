package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.shard.state.RuleVersion;

/** What each seller of a cart bears follows from the set of its requests and facts, and not from their order. */
final class SellersOrderTest {
    private static final List<Split> CART = List.of(new Split("shop", 6000, 0), new Split("pots", 4000, 0));

    /** @param kept each seller's balance and payouts, less its debt */
    private record End(List<Long> kept, List<PaymentView.Line> namedRefunds, List<String> exceptions) {}

    @ParameterizedTest
    @CsvFileSource(resources = "/cart-stories.csv", delimiter = '|')
    void aStoryEndsAsItShouldInEveryOrder(String story, long shop, long pots) {
        assertThat(Story.permutations(Story.steps(story)).map(steps -> {
            End end = new Cart().play(steps);
            assertThat(end.kept).as("%s", steps).containsExactly(shop, pots);
            return end;
        }).distinct()).hasSize(1);
    }

    @Property(seed = "7", tries = 500, shrinking = ShrinkingMode.OFF)
    void eachSellerBearsWhatHappenedAtTheProcessorInAnyOrder(@ForAll long seed) {
        Random random = new Random(seed);
        Returns returns = new Returns(random);
        assertThat(Stream.generate(() -> {
            List<String> steps = new ArrayList<>(returns.steps);
            returns.steps.stream().filter(step -> !step.startsWith("ask") && random.nextInt(4) == 0)
                    .forEach(steps::add);
            Collections.shuffle(steps, random);
            End end = new Cart().play(steps);
            assertThat(end.kept).as("%s", steps).containsExactly(returns.shop, returns.pots);
            return end;
        }).limit(8).distinct()).as("%s", returns.steps).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void aLabelIsCorrectedAcrossTheUpgrade(int stepsBefore) {
        List<String> steps = Story.steps("ask id=a amount=1000 merchant=shop; ask id=b amount=1000 merchant=pots;"
                + " refund charge=c amount=1000 for=a; refund charge=c id=y amount=1000 for=a;"
                + " refund charge=c id=y amount=1000 for=b time=1; unrefund charge=c amount=1000 for=a time=2");
        Cart cart = new Cart(RuleVersion.V0_6);
        cart.play(steps.subList(0, stepsBefore));
        cart.ledger.version = RuleVersion.LATEST;
        assertThat(cart.play(steps.subList(stepsBefore, steps.size())).kept).containsExactly(6000L, 3000L);
    }

    @Test
    void aRequestThatRefundsMoreNeedsTheFundsThoughItsIdIsReported() {
        Cart cart = new Cart();
        cart.play(Story.steps("ask amount=1000; refund amount=1000; payout"));
        assertThat(LedgerScript.reason(cart.ledger.refund(cart.payment, "x", 1000)))
                .isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    /** Version 6 gave both labels of an edit one time, and kept the greater. */
    @Test
    void aRequestFindsTheRefundWhoseLabelVersion6Lost() {
        Cart cart = new Cart(RuleVersion.V0_6);
        cart.play(Story.steps("refund charge=c amount=1000 for=typo; refund charge=c amount=1000 for=a;"
                + " ask id=b amount=1000 merchant=shop; refund charge=c id=w amount=1000 for=b"));
        cart.ledger.version = RuleVersion.LATEST;
        assertThat(cart.play(List.of("ask id=a amount=1000 merchant=pots")).kept).containsExactly(5000L, 3000L);
    }

    /** A payment to both sellers, and a caller who sends a request again only where the manual lets it be refused. */
    private static final class Cart {
        final OneShard ledger = new OneShard();
        final Recorded payment;
        private long paidOut;

        Cart() {
            this(RuleVersion.LATEST);
        }

        Cart(RuleVersion version) {
            ledger.version = version;
            ledger.await(
                    ledger.gateway.createAccount(new AccountDefinition("pots", AccountKind.MERCHANT, "USD", 0, 0)));
            payment = LedgerScript
                    .value(ledger.submit(new Operation.Sale(CART, true, null, "ann", "USD", Metadata.NONE)));
        }

        /** Beside the steps of a {@link Story}, {@code payout} empties the account of the second seller. */
        End play(List<String> steps) {
            List<String> again = new ArrayList<>();
            for (int i = 0; i < steps.size(); i++) {
                String step = steps.get(i);
                if (step.equals("payout")) {
                    long before = net("pots");
                    ledger.submit(new Operation.Transfer("pots", CardScript.BANK, 4000, "USD", Metadata.NONE,
                            IfShort.MOVE_LESS));
                    paidOut += before - net("pots");
                } else if (Story.play(ledger, payment, described(step)) instanceof Outcome.Refused
                        && step.contains("id=") && mayBeRefused(step, steps.subList(0, i))) {
                    again.add(step);
                }
            }
            again.forEach(step -> Story.play(ledger, payment, step));
            return new End(
                    List.of(net("shop"), net("pots") + paidOut),
                    ledger.view(payment).lines().stream().filter(line -> line.split() != null && line.ended() == null
                            && line.fact().type() == Fact.Type.REFUND_SUCCEEDED).toList(),
                    ledger.open().stream().map(listed -> listed.raised().detail()).sorted().toList());
        }

        /** The charge that stands is the older, so the payment follows it as soon as it is heard of. */
        private static String described(String step) {
            return step + " of=10000 captured=10000 created=" + (Story.charge(step).equals("c") ? 1 : 2);
        }

        private long net(String seller) {
            return ledger.balance(seller) + ledger.balance("owed:" + seller);
        }

        /** For lack of funds until it is reported and stands in for no other, or while what is reported of it has failed or has another amount. */
        private boolean mayBeRefused(String request, List<String> before) {
            if (ledger.view(payment).totals().status() == Facts.Status.FAILED) return true;
            String id = Story.id(request);
            List<String> reports = before.stream()
                    .filter(step -> step.contains("refund") && List.of(Story.id(step), Story.label(step)).contains(id))
                    .map(Story::id).toList();
            List<String> told = before.stream()
                    .filter(step -> step.contains("refund") && reports.contains(Story.id(step))).toList();
            boolean isReported = before.stream().noneMatch(("ask amount=" + Story.amount(request))::equals)
                    && told.stream().anyMatch(step -> !Story.charge(step).equals("b"))
                    && told.stream().allMatch(step -> List.of("", id).contains(Story.label(step)));
            return (!isReported && before.contains("payout")) || told.stream()
                    .anyMatch(
                            step -> step.startsWith("unrefund") || before.contains("fail charge=" + Story.charge(step))
                                    || Story.amount(step) != Story.amount(request));
        }
    }

    /** What really happens to a cart, and so what each seller keeps. All amounts divide exactly into 60% and 40%. */
    private static final class Returns {
        final List<String> steps = new ArrayList<>(List.of("fail charge=b", "succeed charge=c"));
        long shop = 6000;
        long pots = 4000;

        private final Random random;

        Returns(Random random) {
            this.random = random;
            for (int number = random.nextInt(1, 5); number > 0; number--)
                refund(number);
            if (random.nextInt(3) == 0) steps.add("payout");
            if (random.nextBoolean()) return;
            steps.add("lose charge=c id=dp amount=500");
            steps.add(pick("open", "lose") + " charge=" + pick("b", "c") + " id=dp amount=500");
            take("", 500);
        }

        private void refund(int number) {
            long amount = random.nextInt(4) == 0 ? 200 : 300;
            String id = "re" + number;
            String request = pick("none", "unnamed", id, "rf" + number, "rf" + number, "rf" + number);
            boolean labelled = request.startsWith("rf");
            String seller = labelled || request.equals(id) ? pick("", "shop", "pots", "pots") : "";
            if (!request.equals("none")) {
                steps.add("ask amount=" + amount + (request.equals("unnamed") ? "" : " id=" + request)
                        + (seller.isEmpty() ? "" : " merchant=" + seller));
            }
            String words = " amount=" + amount + (labelled ? " for=" + request : "") + " time=2 id=" + id;
            steps.add("refund charge=c" + words);
            if (labelled) {
                switch (random.nextInt(6)) {
                    case 0, 1 -> steps.add("refund charge=c" + words + " time=1 for=rf" + random.nextInt(1, 5));
                    case 2 -> steps.add("refund charge=c" + words + " time=3 for=typo");
                    case 3 -> steps.add("refund charge=c" + words + " time=1 for=");
                    default -> {
                    }
                }
                if (random.nextInt(3) == 0 && !steps.getLast().endsWith("typo"))
                    steps.add(pick("unrefund charge=c", "unrefund charge=b", "refund charge=b") + words + "first");
            }
            if (random.nextInt(3) == 0) steps.add("unrefund charge=c" + words);
            else
                take(seller, amount);
        }

        private void take(String seller, long amount) {
            long ofShop = seller.isEmpty() ? amount * 6 / 10 : seller.equals("shop") ? amount : 0;
            shop -= ofShop;
            pots -= amount - ofShop;
        }

        private String pick(String... choices) {
            return choices[random.nextInt(choices.length)];
        }
    }
}
