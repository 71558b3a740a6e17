package org.payledger.tools.reconcile;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.News;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Clue.Side;

/** One part of a payment: its rows, and the steps by which the ledger believes its net at the processor to have moved. */
final class Story {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int MAX_SUMS = 256;

    /** How the ledger knows a step's amount. */
    enum Basis {
        /** It was told of just this movement. */
        TOLD,
        /** It was told a running total, which may hold several movements. */
        TOTAL,
        /** It was told only that a charge began or failed, and not what was booked for it. */
        PRESUMED
    }

    /**
     * @param net the part's net after it
     * @param first when the ledger first knew of it, which for a refund may be from its request
     * @param last when the ledger had the processor's word for it
     * @param due if its notice left open whether it is booked, when the ledger knew that it was or never would be; else 0
     * @param failed the attempt whose failure it is
     */
    record Step(long net, long first, long last, long due, Basis basis, @Nullable Attempt failed) {
        Step timed(long first, long last, long due) {
            return new Step(net, first, last, due, basis, failed);
        }
    }

    final Part part;
    final String subject;
    final List<Row> rows = new ArrayList<>(1);
    /** Its rows in the neighbouring reports. */
    final List<Row> neighbours = new ArrayList<>(0);
    final List<Step> steps = new ArrayList<>(1);
    /** The attempts that a charge's story tells of. */
    final List<Attempt> attempts = new ArrayList<>(1);
    /** What made the first step of a charge's story. */
    @Nullable
    Learned opening;
    /** The refund's or dispute's amount. */
    long amount;
    /** Whether the ledger has been told anything of it. */
    boolean known;
    boolean requested;
    boolean reported;
    /** Whether its first report named no charge, as before release 0.4.0. */
    private boolean plain;
    /** Whether the ledger was told two amounts for it. */
    boolean restated;

    /** The steps by which all of a dispute came back that the processor had said it had taken. */
    private final BitSet bookedReturns = new BitSet(0);

    /** How many movements of a dispute the processor had listed, by the time of each notice. */
    private final NavigableMap<Long, Long> movementsAt = new TreeMap<>();
    private long reinstated;
    private boolean undone;
    /** Whether it is a refund that the processor has said it paid out. */
    private boolean paidOut;
    /** Whether it is a refund of a captured charge at Stripe, whose success leaves no fact if its failure has come first. */
    private boolean mayBePaidOut;
    /** What a dispute had claimed when it last closed with nothing withdrawn. */
    private long dismissedAmount;
    /** Whether it is a dispute whose amount is a running total, of withdrawals that may each be less. */
    private boolean inPieces;

    Story(Part part, String subject) {
        this.part = part;
        this.subject = subject;
    }

    void add(Row row) {
        (row.isOwn() ? rows : neighbours).add(row);
    }

    /** The net after so many steps. */
    long netAfter(int count) {
        return count == 0 ? 0 : steps.get(count - 1).net;
    }

    long net() {
        return netAfter(steps.size());
    }

    long change(int step) {
        return netAfter(step + 1) - netAfter(step);
    }

    /** How many of the first steps came before a time. */
    int before(ToLongFunction<Step> when, long time) {
        int count = 0;
        while (count < steps.size() && when.applyAsLong(steps.get(count)) < time) {
            count++;
        }
        return count;
    }

    /** The first time that is known of it. */
    long began() {
        long heard = steps.stream().mapToLong(Step::first).min().orElse(0);
        return opening == null || opening.charged() == 0 ? heard : Math.min(heard, opening.charged());
    }

    /** When the ledger knew that all its steps were booked, which may be {@link Period#NO_END}. */
    long ended() {
        return Math.min(Period.NO_END,
                steps.stream().mapToLong(step -> Math.max(step.last, step.due)).max().orElse(NEVER));
    }

    /** How much of a refund or dispute came back from one step up to another. */
    long returnedBetween(int start, int end) {
        return IntStream.range(start, end).mapToLong(step -> Math.max(0, change(step))).sum();
    }

    /** Whether a step undoes what the processor said it had booked, so that a report must have a row for it. */
    boolean isBookedReturn(int step) {
        Attempt failed = steps.get(step).failed;
        return switch (part) {
            case CHARGE -> failed != null && failed.booked && !failed.id.isEmpty();
            case REFUND -> paidOut && change(step) > 0;
            case DISPUTE -> bookedReturns.get(step);
            case TOTAL -> false;
        };
    }

    /** Whether a step undoes what Stripe usually books, though the ledger has no word that it did. */
    boolean mayBeBookedReturn(int step) {
        return mayBePaidOut && change(step) > 0;
    }

    /** Takes this refund to have been only the release of an uncaptured rest, which has no rows of a refund. */
    void takeForRelease() {
        paidOut = false;
        mayBePaidOut = false;
    }

    /** Whether there is a {@linkplain #isBookedReturn booked return} from one step up to another, and none of these rows undoes anything. */
    boolean lacksReturn(int start, int end, List<Row> among) {
        return IntStream.range(start, end).anyMatch(this::isBookedReturn)
                && among.stream().noneMatch(row -> row.category().undoes());
    }

    long movementsBefore(long time) {
        return movementsAt.headMap(time).values().stream().reduce(0L, Math::max);
    }

    /** What each choice among these steps adds up to. Once there are hundreds of sums, further steps are left out. */
    Set<Long> sumsOf(IntStream chosen) {
        Set<Long> sums = new TreeSet<>(List.of(0L));
        chosen.forEach(step -> {
            if (sums.size() < MAX_SUMS) sums.addAll(sums.stream().map(sum -> sum + change(step)).toList());
        });
        return sums;
    }

    long netOfRows() {
        long net = 0;
        for (Row row : rows) {
            net += row.amount();
        }
        return net;
    }

    int count(Category category) {
        int count = 0;
        for (Row row : rows) {
            if (row.category() == category) count++;
        }
        return count;
    }

    List<Row> rowsOf(Category category) {
        return rows.stream().filter(row -> row.category() == category).toList();
    }

    List<Row> rowsOn(Side neighbour) {
        return neighbours.stream().filter(row -> row.place().side() == neighbour).toList();
    }

    long sum(Category category) {
        return rowsOf(category).stream().mapToLong(Row::amount).sum();
    }

    /** Whether it is one attempt to collect, and each row bears its id. */
    boolean isNamedByItsRows() {
        return attempts.size() == 1 && !attempts.getFirst().id.isEmpty()
                && rows.stream().allMatch(row -> row.source().equals(attempts.getFirst().id));
    }

    /** Whether it has several attempts, and a row names none of them. */
    boolean mayBeOfSeveral(Row row) {
        return attempts.size() > 1 && attempts.stream().noneMatch(one -> one.id.equals(row.source()));
    }

    /** What a charge's partial captures left over, which the processor books and then releases. */
    long uncaptured() {
        return attempts.stream().filter(one -> one.captured != 0)
                .mapToLong(one -> Math.max(0, one.claimed - one.captured)).sum();
    }

    /** Whether it is a refund that can come back with no fact. Stripe's can, and another's if a row suggests so. */
    boolean mayReturnUnheard() {
        return part == Part.REFUND && (!plain || !rows.isEmpty());
    }

    /** A dispute may take less than it claims, which the ledger hears of as a part that has come back at once. */
    boolean mayHaveTaken(long taken) {
        return inPieces ? taken <= amount : taken == amount;
    }

    /** @param open whether the processor may book it at any time until it is {@linkplain #settle settled} */
    void moveTo(long net, long time, Basis basis, boolean open) {
        if (net != net()) steps.add(new Step(net, time, time, open ? NEVER : 0, basis, null));
    }

    /** An attempt has failed. If that is the first news of it, it may have been booked before. */
    void fail(Attempt attempt, long presumed, long net, long time) {
        if (net >= net()) moveTo(net + presumed, time, Basis.PRESUMED, false);
        steps.add(new Step(net, time, time, 0, Basis.TOLD, attempt));
    }

    /** By this time, the processor has booked whatever it will of the steps so far. */
    void settle(long time) {
        steps.replaceAll(step -> step.due == NEVER ? step.timed(step.first, step.last, time) : step);
    }

    /** Takes in news of this refund or dispute, in the order in which the ledger had it. */
    void learn(Learned fact) {
        Long movements = fact.movements();
        if (movements == null) {
            learn(fact, fact.amount(), fact.reinstated());
            return;
        }
        movementsAt.merge(fact.time(), movements, Math::max);
        // A whole state replaces even a win.
        if (undone) reinstated = amount;
        undone = false;
        long returned = fact.news() == News.DISPUTE_WON ? fact.amount() - fact.withdrawn() : fact.reinstated();
        // The sums here only grow, so a whole state counts on top of whatever it takes back.
        boolean dismissed = movements == 0 && returned == fact.amount();
        long base = Math.max(dismissed ? 0 : dismissedAmount, Math.max(amount - fact.amount(), reinstated - returned));
        int before = steps.size();
        learn(fact, base + fact.amount(), base + returned);
        if (movements > 0 && net() == 0 && steps.size() > before) bookedReturns.set(steps.size() - 1);
        if (dismissed) dismissedAmount = amount;
    }

    private void learn(Learned fact, long total, long returned) {
        boolean request = fact.news() == News.REFUND_REQUESTED;
        inPieces |= part == Part.DISPUTE && (!fact.charge().isEmpty() || returned > 0);
        restated |= known && total != amount && !inPieces;
        boolean grows = total > amount && inPieces && !undone;
        amount = Math.max(amount, total);
        Basis basis = inPieces ? Basis.TOTAL : Basis.TOLD;
        // Money that has come back must first have gone.
        if (!known || grows) moveTo(Math.min(0, reinstated - amount), fact.time(), basis, inPieces);
        Step first = steps.getFirst();
        if (!request && !reported) steps.set(0, first.timed(first.first, fact.time(), first.due));
        // An end with a smaller total came before the dispute was reopened.
        if (fact.news() != News.DISPUTE_OPENED && total == amount) settle(fact.time());
        known = true;
        requested |= request;
        plain |= !request && !reported && fact.charge().isEmpty();
        reported |= !request;
        paidOut |= fact.news() == News.REFUND_SUCCEEDED;
        mayBePaidOut |= fact.news() == News.REFUND_FAILED && fact.charged() != 0 && fact.captured() != 0;
        reinstated = Math.max(reinstated, returned);
        undone |= fact.news() == News.REFUND_FAILED || (fact.news() == News.DISPUTE_WON && fact.withdrawn() == 0);
        moveTo(undone ? 0 : Math.min(0, reinstated - amount), fact.time(), basis,
                inPieces && fact.news() == News.DISPUTE_OPENED);
    }

    /**
     * Whether news that bears this refund's id as its label is about this one. Releases before 0.4.0 recorded the
     * processor's notice under the ledger's id. A success after a failure is a second try.
     */
    boolean isMeantBy(Learned labelled) {
        return plain && !(undone && labelled.news() == News.REFUND_SUCCEEDED);
    }

    /** Takes this refund to be the one that a request asked for under another id. */
    void carryOut(Story request) {
        Step moved = steps.getFirst();
        steps.set(0, moved.timed(Math.min(moved.first, request.steps.getFirst().first), moved.last, moved.due));
        requested = true;
    }
}
