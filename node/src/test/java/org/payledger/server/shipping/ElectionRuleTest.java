package org.payledger.server.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.shipping.ElectionRule.FRESH_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.archive.Answer;
import org.payledger.server.shipping.ElectionRule.Candidate;
import org.payledger.server.shipping.ElectionRule.Reading;
import org.payledger.server.shipping.ElectionRule.Store;
import org.payledger.server.shipping.ElectionRule.Verdict;

/** Goes through every combination of what a candidate can know. */
final class ElectionRuleTest {
    private record Case(Candidate candidate, @Nullable Reading reading, boolean isWaived) {
        Verdict verdict() {
            return ElectionRule.decide(candidate, reading, isWaived);
        }

        boolean read(Predicate<Reading> test) {
            return reading != null && test.test(reading);
        }

        boolean isOrdinary() {
            return !candidate.isFirst() && !isWaived;
        }
    }

    private static final List<Case> ALL = allCases();

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            the recorded archive                         | recorded            | ELECT
            a lone survivor's own fence                  | fence               | ELECT
            an unrecorded archive with the shard's log   | shared log          | ELECT
            an archive that was never reached before     | shared only         | ELECT
            a mount point of its own                     |                     | WAIT
            one with the log from when this node led     | log only            | WAIT
            one empty store, after another archive's use | shared              | WAIT
            """)
    void whichStoreCountsAsTheArchive(String story, @Nullable String facts, Verdict verdict) {
        String known = String.valueOf(facts);
        var store = new Store(known.contains("recorded"), known.contains("fence"), known.contains("log"),
                known.contains("shared"), known.contains("only"));

        assertThat(ElectionRule.decide(new Candidate(false, false, store.isRecorded(), true),
                new Reading(store, Answer.YES, 0), false)).as(story).isEqualTo(verdict);
    }

    @Test
    void nothingOverrulesAFence() {
        assertThat(verdictsOf(each -> each.candidate.isFenced())).containsExactly(Verdict.FENCED);
    }

    @Test
    void nothingOverrulesAnArchivedEndThatTheReplicaLacksOrCannotCompare() {
        assertThat(verdictsOf(each -> !each.candidate.isFenced() && each.read(read -> read.holdsEnd() == Answer.NO)))
                .containsExactly(Verdict.WENT_BACK);
        assertThat(verdictsOf(
                each -> !each.candidate.isFenced() && each.read(read -> read.holdsEnd() == Answer.UNKNOWN)))
                .containsExactly(Verdict.INCOMPARABLE);
    }

    @Test
    void aShardThatHasServedIsNotElectedOnAStoreThatIsDownLateOrUnidentified() {
        assertThat(verdictsOf(each -> each.isOrdinary() && !each.read(
                read -> read.ageNanos() <= FRESH_NANOS && read.store().isKnownToBeTheArchive())))
                .contains(Verdict.WAIT).doesNotContain(Verdict.ELECT);
    }

    @Test
    void onlyANewClusterOrANewShardHoldsItsFirstElectionWithoutTheArchive() {
        assertThat(ALL).filteredOn(each -> each.reading == null && !each.isWaived && each.verdict() == Verdict.ELECT)
                .extracting(Case::candidate).containsExactlyInAnyOrder(new Candidate(true, false, false, true),
                        new Candidate(true, false, false, false), new Candidate(true, false, true, false));
    }

    @Test
    void theWaiverEndsEveryWait() {
        assertThat(verdictsOf(each -> each.isWaived)).contains(Verdict.ELECT).doesNotContain(Verdict.WAIT);
    }

    @Test
    void aSoundFreshReadingOfTheArchiveIsEnough() {
        assertThat(verdictsOf(each -> !each.candidate.isFenced() && each.read(read -> read.holdsEnd() == Answer.YES
                && read.ageNanos() <= FRESH_NANOS && read.store().isKnownToBeTheArchive())))
                .containsExactly(Verdict.ELECT);
    }

    private static List<Verdict> verdictsOf(Predicate<Case> which) {
        return ALL.stream().filter(which).map(Case::verdict).distinct().toList();
    }

    private static List<Case> allCases() {
        List<@Nullable Reading> readings = new ArrayList<>();
        readings.add(null);
        for (int bits = 0; bits < 1 << 5; bits++) {
            var store = new Store(has(bits, 0), has(bits, 1), has(bits, 2), has(bits, 3), has(bits, 4));
            for (Answer holdsEnd : Answer.values()) {
                for (long age : new long[]{0, FRESH_NANOS, FRESH_NANOS + 1, Long.MAX_VALUE})
                    readings.add(new Reading(store, holdsEnd, age));
            }
        }
        return IntStream.range(0, 1 << 5).boxed().flatMap(bits -> readings.stream().map(reading -> new Case(
                new Candidate(has(bits, 0), has(bits, 1), has(bits, 2), has(bits, 3)), reading, has(bits, 4))))
                .toList();
    }

    private static boolean has(int bits, int which) {
        return (bits >> which & 1) == 1;
    }
}
