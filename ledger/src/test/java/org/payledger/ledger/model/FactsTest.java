package org.payledger.ledger.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FactsTest {
    private static final PaymentTerms TERMS = new PaymentTerms("ann", "shop", 1000, 30, "USD");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PAYMENT_SUCCEEDED                                | -1000 | 970 | 30 |    0
            PAYMENT_FAILED                                   |     0 |   0 |  0 |    0
            PAYMENT_SUCCEEDED; PAYMENT_FAILED                | -1000 | 970 | 30 |    0
            REFUND_SUCCEEDED a 333                           |  -667 | 646 | 21 |    0
            PAYMENT_FAILED; REFUND_SUCCEEDED a 333           |  -667 | 646 | 21 |    0
            REFUND_SUCCEEDED a 600; REFUND_SUCCEEDED b 600   |     0 |   0 |  0 |    0
            REFUND_SUCCEEDED a 100; REFUND_SUCCEEDED a 500   |  -500 | 485 | 15 |    0
            REFUND_FAILED a 600; REFUND_SUCCEEDED a 600      | -1000 | 970 | 30 |    0
            DISPUTE_OPENED a 400                             | -1000 | 582 | 18 |  400
            DISPUTE_OPENED a 5000                            | -1000 |   0 |  0 | 1000
            REFUND_SUCCEEDED a 300; DISPUTE_OPENED a 1000    |  -700 |   0 |  0 |  700
            DISPUTE_OPENED a 400; DISPUTE_LOST a 400         |  -600 | 582 | 18 |    0
            DISPUTE_WON a 400; DISPUTE_LOST a 400            | -1000 | 970 | 30 |    0
            """)
    void moneyFollowsFromFacts(String facts, long customer, long merchant, long fees, long disputes) {
        List<Fact> parsed = Stream.of(facts.split("; ", -1)).map(text -> text.split(" ", -1))
                .map(words -> words.length == 1
                        ? new Fact(Fact.Type.valueOf(words[0]), "", 0)
                        : new Fact(Fact.Type.valueOf(words[0]), words[1], Long.parseLong(words[2])))
                .toList();
        assertThat(TERMS.shares(join(parsed)))
                .isEqualTo(new PaymentTerms.Shares(customer, List.of(merchant), fees, disputes));
    }

    @Property(seed = "2")
    void anyOrderAndRepetitionEndsTheSame(@ForAll("facts") List<Fact> facts, @ForAll long seed) {
        Random random = new Random(seed);
        List<Fact> delivered = new ArrayList<>(facts);
        facts.stream().filter(_ -> random.nextBoolean()).forEach(delivered::add);
        Collections.shuffle(delivered, random);
        assertThat(join(delivered)).isEqualTo(join(facts));
    }

    @Property(seed = "3")
    void sharesSumToZeroAndOnlyTheCustomersIsNegative(@ForAll("facts") List<Fact> facts, @ForAll("amounts") long one,
            @ForAll("amounts") long other) {
        PaymentTerms terms = new PaymentTerms("ann", "shop", Math.max(one, other), Math.min(one, other), "USD");
        PaymentTerms.Shares shares = terms.shares(join(facts));
        assertThat(Leg.balanced(terms.legs(shares))).isTrue();
        assertThat(shares.payer()).isBetween(-terms.amount(), 0L);
        assertThat(List.of(shares.merchants().getFirst(), shares.fees(), shares.disputes()))
                .allMatch(share -> share >= 0);
    }

    @Test
    void sumsOfTheLargestFactsDoNotWrap() {
        Facts facts = join(IntStream.range(0, 3000)
                .mapToObj(i -> new Fact(Fact.Type.REFUND_SUCCEEDED, "r" + i, Checks.MAX_AMOUNT)).toList());
        assertThat(TERMS.shares(facts)).isEqualTo(new PaymentTerms.Shares(0, List.of(0L), 0, 0));
    }

    @Provide
    Arbitrary<Long> amounts() {
        return Arbitraries.oneOf(Arbitraries.longs().between(1, 1000),
                Arbitraries.longs().between(1, Checks.MAX_AMOUNT));
    }

    @Provide
    Arbitrary<List<Fact>> facts() {
        return Combinators.combine(Arbitraries.of(Fact.Type.class), Arbitraries.of("a", "b", "c"), amounts())
                .as((type, id, amount) -> type.isPayment() ? new Fact(type, "", 0) : new Fact(type, id, amount)).list()
                .ofMaxSize(12);
    }

    private static Facts join(List<Fact> facts) {
        Facts joined = Facts.NONE;
        for (Fact fact : facts) {
            joined = joined.join(fact);
        }
        return joined;
    }
}
