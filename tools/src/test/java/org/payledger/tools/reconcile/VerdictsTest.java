package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.Made;
import org.payledger.tools.reconcile.Clue.News;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Place;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Clue.Side;

/** The three verdicts, on random histories whose news comes late and out of order, cut into three periods at random. */
class VerdictsTest {
    private static final long SECOND = 1_000_000;
    private static final int LATENESS = 10;

    /** What a processor booked for one payment, and what the ledger heard. Times are in seconds. */
    private static final class Books {
        final List<Row> rows = new ArrayList<>();
        private final List<Clue> facts = new ArrayList<>(List.of(new Made("p", "c", 1000, "USD", SECOND, null)));
        private final int seed;
        private final SplittableRandom random;
        private final long[] edges;
        private long now = 2;
        private long captured;

        Books(int seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            if (random.nextInt(4) == 0) debit("bounced", false);
            switch (random.nextInt(4)) {
                case 0 -> debit("ch", true);
                case 1 -> capture(1000, 0);
                case 2 -> capture(1000, 200);
                default -> List.of(600, 400).forEach(piece -> capture(piece, 0));
            }
            if (random.nextBoolean()) refund();
            if (random.nextBoolean()) dispute();
            long first = random.nextLong(1, now);
            edges = new long[]{0, first, random.nextLong(first, now + LATENESS) + 1, now + 3 * LATENESS};
        }

        private void debit(String id, boolean succeeds) {
            boolean atOnce = random.nextBoolean();
            boolean booked = atOnce || succeeds || random.nextBoolean();
            if (atOnce) book(Category.CHARGE, id, 1000);
            tell(News.PAYMENT_PROCESSING, id, "", 0, 0);
            if (booked && !atOnce) book(Category.CHARGE, id, 1000);
            pause();
            if (booked && !succeeds) book(Category.CHARGE_FAILURE, id, -1000);
            // Before cluster version 9, a failure did not say that it was booked.
            if (succeeds || (booked && seed % 3 == 0)) captured = 1000;
            tell(succeeds ? News.PAYMENT_SUCCEEDED : News.PAYMENT_FAILED, id, "", 0, 0);
            if (!succeeds) captured = 0;
        }

        private void capture(long amount, long released) {
            book(Category.CHARGE, "ch", amount);
            if (released > 0) rows.add(row(Category.PARTIAL_CAPTURE_REVERSAL, "ch", -released, now * SECOND));
            captured += amount - released;
            tell(News.PAYMENT_SUCCEEDED, "ch", "", 0, 0);
        }

        private void refund() {
            book(Category.REFUND, "re", -300);
            tell(News.REFUND_SUCCEEDED, "ch", "re", 300, 0);
            while (random.nextInt(3) == 0) {
                book(Category.REFUND_FAILURE, "re", 300);
                book(Category.REFUND, "re", -300);
            }
            if (random.nextBoolean()) return;
            book(Category.REFUND_FAILURE, "re", 300);
            tell(News.REFUND_FAILED, "ch", "re", 300, 0);
        }

        private void dispute() {
            pause();
            long prevented = random.nextInt(3) == 0 ? 400 : 0;
            if (prevented > 0) {
                tell(News.DISPUTE_OPENED, "ch", "du", prevented, 0);
                pause();
                tell(News.DISPUTE_LOST, "ch", "du", prevented, prevented);
                pause();
            }
            long total = prevented + 400;
            if (random.nextBoolean()) tell(News.DISPUTE_OPENED, "ch", "du", total, prevented);
            book(Category.DISPUTE, "du", -400);
            tell(News.DISPUTE_OPENED, "ch", "du", total, prevented);
            pause();
            long returned = List.of(0, 150, 400).get(random.nextInt(3));
            if (returned > 0) book(Category.DISPUTE_REVERSAL, "du", returned);
            tell(returned == 400 ? News.DISPUTE_WON : News.DISPUTE_LOST, "ch", "du", total,
                    returned == 400 ? 0 : prevented + returned);
        }

        private void pause() {
            now += random.nextInt(1, 3 * LATENESS);
        }

        private void book(Category category, String source, long amount) {
            pause();
            rows.add(row(category, source, amount, now * SECOND));
        }

        private void tell(News news, String charge, String subject, long amount, long reinstated) {
            facts.add(new Learned("p", "", true, news, subject, "", amount, reinstated, charge, 1000, captured,
                    2 * SECOND, List.of(), now * SECOND + random.nextLong(LATENESS * SECOND)));
        }

        Stream<Difference> apart(List<Row> report) {
            return IntStream.range(0, 3).boxed().flatMap(period -> judge(period(period, Set.of(Side.OWN)), report));
        }

        /** Each period has all that came before and after it as its neighbours. */
        Stream<Difference> withNeighbours(List<Row> report) {
            return IntStream.range(0, 3).boxed()
                    .flatMap(period -> judge(period(period, Set.of(Side.values())), report));
        }

        private Period period(int number, Set<Side> reports) {
            return new Period(edges[number] * SECOND, edges[number + 1] * SECOND, LATENESS * SECOND, reports,
                    new Reach());
        }

        /** Each period has the adjacent ones as its neighbours, and other payments' rows show how far those reach. */
        Stream<Difference> withAdjacentReports(List<Row> report) {
            return IntStream.range(0, 3).boxed().flatMap(number -> {
                Period period = period(number, Set.of(Side.values()));
                long from = Math.min(number <= 1 ? -100 : edges[number - 1], edges[number] - LATENESS) * SECOND - 1;
                long to = Math.max(edges[Math.min(3, number + 2)], edges[number + 1] + LATENESS) * SECOND - 1;
                for (int others = 0; others < 2; others++) {
                    period.reach().add(row(Category.CHARGE, "", 1, from).on(Side.PREVIOUS));
                    period.reach().add(row(Category.CHARGE, "", 1, to).on(Side.NEXT));
                }
                return judge(period,
                        report.stream().filter(row -> row.booked() >= from && row.booked() <= to).toList());
            });
        }

        Stream<Difference> together(List<Row> report) {
            return judge(new Period(0, Period.NO_END, LATENESS * SECOND), report);
        }

        /** The facts have no entries, so the total is left out. */
        private Stream<Difference> judge(Period period, List<Row> report) {
            Stream<Row> given = report.stream()
                    .map(row -> period.holds(row)
                            ? row
                            : row.on(row.booked() < period.from() ? Side.PREVIOUS : Side.NEXT))
                    .filter(row -> period.reports().contains(row.place().side()));
            return new Judge(period)
                    .judge(Stream.concat(facts.stream(), given).toList())
                    .stream().filter(one -> one.part() != Part.TOTAL);
        }

        /** The report with each row in turn dropped, repeated and changed. */
        Stream<List<Row>> damaged() {
            return rows.stream().flatMap(one -> Stream
                    .<List<Row>>of(List.of(), List.of(one, one),
                            List.of(row(one.category(), one.source(), one.amount() - 1, one.booked())))
                    .map(instead -> Stream.concat(rows.stream().filter(other -> !other.equals(one)), instead.stream())
                            .toList()));
        }

        @Override
        public String toString() {
            return "seed " + seed + ", edges at " + edges[1] + " and " + edges[2] + ", " + facts + rows;
        }
    }

    private static Row row(Category category, String source, long amount, long booked) {
        return new Row("p", category, category.part == Part.CHARGE ? "" : source, "", amount, "USD", source, "", booked,
                new Place(0, 2));
    }

    private static List<Row> withoutChargeIds(List<Row> report) {
        return report.stream().map(
                one -> one.category().part == Part.CHARGE ? row(one.category(), "", one.amount(), one.booked()) : one)
                .toList();
    }

    private static Stream<Books> histories() {
        return IntStream.range(0, 20_000).mapToObj(Books::new);
    }

    @Test
    void aRightReportNeverDiffers() {
        histories().forEach(
                books -> assertThat(books.apart(books.rows)).as("%s", books)
                        .noneMatch(one -> one.finding().isMismatch()));
    }

    @Test
    void aRightReportWhoseChargesHaveNoIdsNeverDiffers() {
        histories().forEach(books -> {
            List<Row> report = withoutChargeIds(books.rows);
            assertThat(books.apart(report)).as("%s", books).noneMatch(one -> one.finding().isMismatch());
            assertThat(books.together(report)).as("%s", books).isEmpty();
        });
    }

    @Test
    void oneRunOverAllPeriodsAgreesWithRightBooks() {
        histories().forEach(books -> assertThat(books.together(books.rows)).as("%s", books).isEmpty());
    }

    @Test
    void oneRunOverAllPeriodsFindsEachWrongRow() {
        histories().forEach(books -> books.damaged().forEach(report -> assertThat(books.together(report))
                .as("%s as %s", books, report).anyMatch(one -> one.finding().isMismatch())));
    }

    @Test
    void noWrongRowPassesInAllPeriodsEvenWithTheirNeighbours() {
        histories().limit(2000).forEach(books -> books.damaged().forEach(report -> {
            assertThat(books.apart(report)).as("%s as %s", books, report).isNotEmpty();
            assertThat(books.withNeighbours(report)).as("%s as %s", books, report).isNotEmpty();
            // A shorter period cannot be a neighbour.
            if (books.edges[2] - books.edges[1] < LATENESS) return;
            assertThat(books.withAdjacentReports(report)).as("%s as %s", books, report).isNotEmpty();
            assertThat(books.withAdjacentReports(withoutChargeIds(report))).as("%s as %s", books, report).isNotEmpty();
        }));
    }

    @Test
    void neighboursBearOutMostExcusesOfRightReports() {
        List<Books> excused = histories().limit(2000)
                .filter(books -> books.apart(books.rows).map(Difference::finding).distinct()
                        .toList().equals(List.of(Difference.Finding.EXCUSED)))
                .toList();
        long left = excused.stream().filter(books -> books.withNeighbours(books.rows).findAny().isPresent()).count();
        assertThat(left).isLessThan(excused.size() / 2);
    }

    @Test
    void neighboursThatAreSeenToCoverAPaymentBearOutMore() {
        assertThat(
                histories().limit(2000).filter(books -> books.withAdjacentReports(books.rows).map(Difference::finding)
                        .distinct().toList().equals(List.of(Difference.Finding.EXCUSED))).count())
                .isLessThan(75);
    }

    /** Its dispute is booked at 33, heard of at 42, and won at 70. The last period begins at 46. */
    @Test
    void aShortReportBeforeDoesNotShowThatADisputeWasNeverBooked() {
        var books = new Books(2014);
        assertThat(books.rows.removeLast().category()).isEqualTo(Category.DISPUTE_REVERSAL);
        assertThat(books.withAdjacentReports(books.rows)).isNotEmpty();
    }

    /** The ledger hears of an unlabelled debit only once it has succeeded, and it then looks like a late capture. */
    @Test
    void aChargeThatIsFirstHeardOfAsCollectedMayHaveBeenBookedWhenItWasMade() {
        Row booked = row(Category.CHARGE, "ch", 1000, 2 * SECOND);
        assertThat(findingsOfASlowCharge(0, Set.of(Side.OWN), booked)).containsExactly(Difference.Finding.EXCUSED);
        assertThat(findingsOfASlowCharge(50, Set.of(Side.OWN))).containsExactly(Difference.Finding.EXCUSED);
        assertThat(findingsOfASlowCharge(50, Set.of(Side.values()), booked.on(Side.PREVIOUS))).isEmpty();
        assertThat(findingsOfASlowCharge(50, Set.of(Side.values())))
                .containsExactly(Difference.Finding.MISSING_IN_REPORT);
        assertThat(findingsOfASlowCharge(50, Set.of(Side.OWN), row(Category.CHARGE, "ch", 1000, 80 * SECOND)))
                .isEmpty();
    }

    /** It is made at 2 s and heard of at 80. A period lasts 50 s, and the report before reaches back to the start. */
    private static List<Difference.Finding> findingsOfASlowCharge(long from, Set<Side> reports, Row... rows) {
        var period = new Period(from * SECOND, (from + 50) * SECOND, LATENESS * SECOND, reports, new Reach());
        for (int others = 0; others < 2; others++)
            period.reach().add(row(Category.CHARGE, "", 1, -100 * SECOND).on(Side.PREVIOUS));
        List<Clue> clues = new ArrayList<>(List.of(rows));
        clues.add(new Made("p", "c", 1000, "USD", SECOND, null));
        clues.add(new Learned("p", "", true, News.PAYMENT_SUCCEEDED, "", "", 0, 0, "ch", 1000, 1000, 2 * SECOND,
                List.of(), 80 * SECOND));
        return new Judge(period).judge(clues).stream().map(Difference::finding).toList();
    }

    @Test
    @KnownIssue(symptom = "right reports that stay excused")
    void theAdjacentReportsSettleEveryExcuse() {
        assertThat(histories().limit(200).filter(books -> books.withAdjacentReports(books.rows)
                .anyMatch(one -> one.finding() == Difference.Finding.EXCUSED)).count())
                .as("right reports that stay excused").isZero();
    }
}
