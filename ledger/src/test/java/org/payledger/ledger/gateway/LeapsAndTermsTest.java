package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.accounts.SalesDays;

/** Sales age by the days that really pass, whatever the clocks do. */
final class LeapsAndTermsTest extends TermsScript {
    /** The shop's home hears of the leap from its own clocks, or from another shard's time. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLeapReleasesNoSaleAndDelaysNoLaterOne(int leaping) {
        setTerms(2, 1000, 5);
        soldOn(0, 400);
        soldOn(1, 600);
        world.setDate(leaping, 6 * DAY);
        world.await(gateway.tick(leaping));
        assertRefused(payOut(9999));
        setDates(6);
        world.restart(0);
        soldOn(1, 50);
        assertThat(payable()).containsExactly(1050L, 1050L, 0L, 0L);
        passDays(2);
        assertThat(moved(payOut(9999))).isEqualTo(945);
        passDays(3);
        assertThat(moved(payOut(9999))).isEqualTo(105);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, SalesDays.KEPT_DAYS, 3650})
    void aLongLeapPushesNoDayOut(int days) {
        setTerms(0, 10_000, 180);
        Recorded early = soldOn(1, 600);
        passDays(1);
        setDates(days - 1);
        world.await(gateway.advanceTime(world.date(0)));
        soldOn(1, 50);
        world.restart(1);
        notify(early, Fact.Type.DISPUTE_OPENED, "dp", 100);
        assertThat(payable()).containsExactly(550L, 0L, 550L, 0L);
        passDays(178);
        soldOn(1, 7);
        assertThat(payable()).containsExactly(557L, 0L, 557L, 0L);
        passDays(1);
        assertThat(payable()).containsExactly(557L, 0L, 57L, 500L);
    }

    @Test
    void aShardThatWasDownDuringALeapHearsOfItWithTheHome() {
        setTerms(2, 0, 0);
        soldOn(1, 600);
        setDates(3);
        world.reboot(3);
        world.await(gateway.tick(0));
        move(shop, 3);
        assertRefused(payOut(9999));
    }

    @Test
    void aStopAfterALeapAgesSalesOnlyByItsOwnLength() {
        setTerms(2, 1000, 5);
        soldOn(1, 600);
        setDates(30);
        tickAll();
        setDates(33);
        for (int shard = 0; shard < 4; shard++)
            world.reboot(shard);
        tickAll();
        world.await(gateway.advanceTime(world.date(0)));
        world.await(gateway.confirmClocks());
        assertThat(payable()).containsExactly(600L, 0L, 60L, 540L);
    }

    private void setDates(int daysAhead) {
        for (int shard = 0; shard < 4; shard++)
            world.setDate(shard, daysAhead * DAY);
    }

    private void tickAll() {
        for (int shard = 0; shard < 4; shard++)
            world.await(gateway.tick(shard));
    }
}
