package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation.Channel;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.load.Acquirers;
import org.payledger.tools.chaos.load.Clients;
import org.payledger.tools.chaos.load.PayoutTermsStory;

/** A quick share of the seeds. {@link Seeds} runs more. */
final class SimulationTest {
    /** These seeds take the accidents of disks, clocks and operators in turn, and draw the commoner faults besides. */
    @Test
    void keepsEveryPromise() {
        List<Run.Result> results = LongStream.range(Fault.FULL_DISK.ordinal(), Fault.values().length).parallel()
                .mapToObj(Run::of).toList();
        assertThat(results.stream().flatMap(result -> result.reached().stream())).containsAll(Rare.IN_A_FEW_SEEDS);
        assertThat(results.stream().filter(result -> result.reached().contains(Rare.READ_ON_A_LOOP)).count())
                .as("seeds in which a loop waited for its disk").isLessThanOrEqualTo(results.size() / 4);
    }

    /** The first two once captured a hold late, and the others once refused a capture for ever. */
    @Test
    void keepsEveryPromiseAmidJumpsOfAllClocks() {
        List<Run.Result> results = LongStream.of(9_144_435, 9_209_136, 11_700_729, 11_705_721).parallel()
                .mapToObj(Run::of).toList();
        assertThat(results).allSatisfy(result -> assertThat(result.attempts()).isPositive());
    }

    /** Any change to the nodes' messages changes which seeds reach that state, so further seeds run until one has. */
    @Test
    void nothingPaysTwiceAcrossRepeatedLossesWithGrowthAndWrongClocks() {
        Rare wanted = Rare.SECOND_LOSS_WITH_GROWTH_AND_WRONG_CLOCKS;
        List<Rare> reached = List.of();
        for (long first = 0; first < 60 && !reached.contains(wanted); first += 12) {
            reached = LongStream.range(first, first + 12).parallel()
                    .mapToObj(seed -> Run.ofLosses(seed, _ -> {}, _ -> {})).flatMap(result -> result.reached().stream())
                    .toList();
        }
        assertThat(reached).contains(wanted);
    }

    @Test
    void aForceRequestThatNamesAStaleArchiveLosesNothingThatThePresentOneHolds() {
        assertThat(LongStream.range(0, 60)
                .mapToObj(number -> Run.ofLosses(StaleArchives.FIRST_SEED + number, _ -> {}, _ -> {}))
                .anyMatch(result -> result.reached().contains(Rare.STALE_ARCHIVE_ACCEPTED))).isTrue();
    }

    @Test
    void keepsEveryPromiseWithCardPaymentsSplitsAndPayoutsOfWhatIsAvailable() {
        List<Run.Result> results = LongStream.range(0, 8).parallel()
                .mapToObj(turn -> Run.of(Traffic.FIRST_SEED_WITH_CARDS + turn)).toList();
        assertThat(results).allSatisfy(result -> assertThat(result.attempts()).isPositive());
    }

    @Test
    void keepsEveryPromiseWhileHistoryLeavesTheNodesWithinSeconds() {
        List<Run.Result> results = LongStream.range(Eras.FIRST_SEED, Eras.FIRST_SEED + 8).parallel()
                .mapToObj(seed -> seed % 2 == 0 ? Run.of(seed) : Run.ofLosses(seed, _ -> {}, _ -> {})).toList();
        assertThat(results.stream().flatMap(result -> result.reached().stream())).contains(Rare.HISTORY_EVICTED);
    }

    @Test
    void searchesAndTrialBalancesAreRightAlsoWhereCardsWaitForAnUpgrade() {
        int faults = Fault.values().length;
        long upgrading = Math.ceilDiv(Traffic.FIRST_SEED_WITH_OFFICE, faults) * faults + Fault.UPGRADE.ordinal();
        List<Listing> listings = Collections.synchronizedList(new ArrayList<>());
        LongStream.of(0, 1, 2, faults, 2L * faults, 3L * faults).parallel()
                .forEach(turn -> Run.of(upgrading + turn, _ -> {}, history -> listings.addAll(history.listings())));
        assertThat(listings).hasAtLeastOneElementOfType(Listing.ByReference.class)
                .hasAtLeastOneElementOfType(Listing.ByCharge.class)
                .hasAtLeastOneElementOfType(Listing.TrialBalance.class);
    }

    @Test
    void keepsEveryPromiseWithChargesInItsOwnNoticesAndDisputesThatTurn() {
        Set<Class<?>> channels = ConcurrentHashMap.newKeySet();
        LongStream.range(0, 6).parallel().forEach(turn -> Run.of(Clients.FIRST_SEED_WITH_ACQUIRERS + turn, _ -> {},
                history -> history.exchanges().forEach(exchange -> {
                    if (exchange.operation() instanceof Notify notify) channels.add(notify.channel().getClass());
                })));
        assertThat(channels).contains(Channel.OwnCharge.class, Channel.DisputeTurn.class);
    }

    @Test
    void keepsEveryPromiseWhenADisputesMoneyMovesAgain() {
        Set<Integer> movements = ConcurrentHashMap.newKeySet();
        LongStream.range(0, 4).parallel().forEach(number -> Run.of(Acquirers.FIRST_SEED_WITH_APPEALS + number, _ -> {},
                history -> history.exchanges().forEach(exchange -> {
                    if (exchange.operation() instanceof Notify notify
                            && notify.channel() instanceof Channel.DisputeTurn turn)
                        movements.add(turn.moves().size());
                })));
        assertThat(movements).contains(3, 4);
    }

    @Test
    void keepsEveryPromiseWhenChargesRaceTheCaptureOfTheirHold() {
        Set<Integer> statuses = ConcurrentHashMap.newKeySet();
        LongStream.range(0, 3).parallel()
                .forEach(number -> Run.of(Acquirers.FIRST_SEED_WITH_HELD_CHARGES + number, _ -> {},
                        history -> history.exchanges().forEach(exchange -> {
                            if (exchange.operation() instanceof Notify notify
                                    && String.valueOf(notify.payment()).startsWith("hold_"))
                                statuses.add(exchange.reply().status());
                        })));
        assertThat(statuses).contains(200, 202);
    }

    @Test
    void keepsEveryPromiseWhenSellersRefundsRaceTheirLabelledNotices() {
        Set<Integer> statuses = ConcurrentHashMap.newKeySet();
        LongStream.range(0, 3).parallel()
                .forEach(number -> Run.of(Acquirers.FIRST_SEED_WITH_LABELLED_CARTS + number, _ -> {},
                        history -> history.exchanges().forEach(exchange -> {
                            if (exchange.operation() instanceof Notify notify
                                    && notify.channel() instanceof Channel.Stripe event
                                    && "own1".equals(event.label()))
                                statuses.add(exchange.reply().status());
                        })));
        assertThat(statuses).contains(200);
    }

    @Test
    void keepsEveryPromiseWhenMerchantsHavePayoutTerms() {
        Set<Integer> statuses = ConcurrentHashMap.newKeySet();
        LongStream.range(0, 4).parallel().forEach(number -> Run.of(PayoutTermsStory.FIRST_SEED + number, _ -> {},
                history -> history.exchanges().forEach(exchange -> {
                    if (exchange.operation() instanceof Transfer payout && payout.from().startsWith("termed-"))
                        statuses.add(exchange.reply().status());
                })));
        assertThat(statuses).contains(201, 402);
    }

    /** Half of the seeds lose writes. */
    @Test
    void keepsEveryPromiseWhenAbsentNodesAreFedFromOldLog() {
        List<Run.Result> results = LongStream.range(0, 12).map(turn -> Plan.FIRST_SEED_WITH_KEPT_LOG + turn).parallel()
                .mapToObj(seed -> seed % 2 == 0 ? Run.of(seed) : Run.ofLosses(seed, _ -> {}, _ -> {})).toList();
        assertThat(results).allSatisfy(result -> assertThat(result.attempts()).isPositive());
    }

    /** Which seeds reach each state changes with the code, so further seeds run until all have been reached. */
    @Test
    void keepsEveryPromiseThroughRevocationsGentleStopsMidnightAndFinalize() {
        Set<Rare> missing = EnumSet.range(Rare.PAYOUT_AT_MIDNIGHT, Rare.SALES_AFTER_FINALIZING);
        for (long first = 0; first < 24 && !missing.isEmpty(); first += 4) {
            LongStream.range(first, first + 4).parallel().mapToObj(number -> Run.of(HttpCallers.FIRST_SEED + number))
                    .toList().forEach(result -> missing.removeAll(result.reached()));
        }
        assertThat(missing).isEmpty();
    }

    @Test
    void aSeedWithHttpReplaysExactly() {
        assertThat(
                LongStream.of(0, 0).parallel().mapToObj(number -> Run.of(HttpCallers.FIRST_SEED + number)).distinct())
                .hasSize(1);
    }

    @Test
    void aSeedReplaysExactly() {
        List<Run.Result> results = LongStream.of(4, 5, 4, 5).parallel().mapToObj(Run::of).toList();
        assertThat(results.subList(0, 2)).isEqualTo(results.subList(2, 4));
        assertThat(results.get(0).trace()).isNotEqualTo(results.get(1).trace());
    }
}
