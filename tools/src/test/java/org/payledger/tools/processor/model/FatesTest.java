package org.payledger.tools.processor.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.tools.processor.model.Fact.Kind;
import org.payledger.tools.processor.model.Standing.Split;

class FatesTest {
    private static List<List<Fact>> fates(Fates fates) {
        return IntStream.range(0, 40_000).mapToObj(i -> fates.of(new Charge("k" + i, null, 1000, "USD"))).toList();
    }

    private static long count(List<List<Fact>> fates, Kind kind) {
        return fates.stream().flatMap(List::stream).filter(fact -> fact.kind() == kind).count();
    }

    @Test
    void theSeedDecides() {
        assertThat(fates(Fates.eventful(1))).isEqualTo(fates(Fates.eventful(1))).isNotEqualTo(fates(Fates.eventful(2)));
    }

    @Test
    void theStandardMixHasItsRates() {
        var fates = fates(Fates.standard(1));
        assertThat(count(fates, Kind.PAYMENT_SUCCEEDED)).isEqualTo(40_000);
        assertThat(count(fates, Kind.REFUND_SUCCEEDED)).isBetween(1800L, 2200L);
        assertThat(count(fates, Kind.DISPUTE_OPENED)).isBetween(150L, 250L);
    }

    @Test
    void eventfulFatesHaveEveryFactAndOnlyMoveForward() {
        var fates = fates(Fates.eventful(1));
        assertThat(Kind.values()).allMatch(kind -> count(fates, kind) > 100);
        for (List<Fact> fate : fates) {
            Standing before = Standing.after(fate.subList(0, fate.size() - 1));
            assertThat(Standing.after(fate).follows(before)).isTrue();
            assertThat(before.follows(Standing.after(fate))).isFalse();
            assertThat(Standing.after(fate.reversed())).isEqualTo(Standing.after(fate));
        }
    }

    @Test
    void theMoneyFollowsTheFacts() {
        var refund = new Fact(Kind.REFUND_SUCCEEDED, "re", 250);
        assertThat(split()).isEqualTo(new Split(-1000, 970, 30, 0));
        assertThat(split(new Fact(Kind.PAYMENT_FAILED, "", 1000))).isEqualTo(new Split(0, 0, 0, 0));
        assertThat(split(refund)).isEqualTo(new Split(-750, 727, 23, 0));
        assertThat(split(refund, new Fact(Kind.DISPUTE_OPENED, "dp", 1000))).isEqualTo(new Split(-750, 0, 0, 750));
        assertThat(split(refund, new Fact(Kind.DISPUTE_LOST, "dp", 1000))).isEqualTo(new Split(0, 0, 0, 0));
    }

    private static Split split(Fact... facts) {
        return Standing.after(List.of(facts)).split(1000, 30);
    }
}
