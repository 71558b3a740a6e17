package org.payledger.tools.reconcile;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.News;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Row;

/** One part of a payment: its rows, and the steps by which the ledger believes its net at the processor to have moved. */
final class Story {
    /**
     * @param net the part's net after it
     * @param first when the ledger first knew of it, which for a refund may be from its request
     * @param last when the ledger had the processor's word for it
     */
    record Step(long net, long first, long last) {}

    final Part part;
    final String subject;
    final List<Row> rows = new ArrayList<>(1);
    final List<Step> steps = new ArrayList<>(1);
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

    private long reinstated;
    private boolean undone;
    /** Whether it is a dispute whose amount is a running total, of withdrawals that may each be less. */
    private boolean inPieces;
    /** Whether it is one attempt to collect, which fails only once, and then has nothing left. */
    private boolean attempt;

    Story(Part part, String subject) {
        this.part = part;
        this.subject = subject;
    }

    static Story ofAttempt() {
        var story = new Story(Part.CHARGE, "");
        story.attempt = true;
        return story;
    }

    /** The net after so many steps. */
    long netAfter(int count) {
        return count == 0 ? 0 : steps.get(count - 1).net;
    }

    long net() {
        return netAfter(steps.size());
    }

    /** How much of a refund or dispute came back from one step up to another. */
    long returnedBetween(int start, int end) {
        return IntStream.range(start, end).mapToLong(step -> Math.max(0, netAfter(step + 1) - netAfter(step))).sum();
    }

    /** Whether the rows are what the steps from one up to another would have booked. Rows that cancel need steps that do. */
    boolean isBookedBy(int start, int end) {
        long failures = attempt ? rows.stream().filter(row -> row.category() == Category.CHARGE_FAILURE).count() : 0;
        if (failures > (end > start && netAfter(end) == 0 ? 1 : 0)) return false;
        long net = rows.stream().mapToLong(Row::amount).sum();
        long returned = rows.stream().mapToLong(row -> Math.max(0, row.amount())).sum();
        return netAfter(end) - netAfter(start) == net
                && (part == Part.CHARGE || returned <= returnedBetween(start, end));
    }

    /**
     * Whether the rows, by their dates, pay this refund out and take it back in turns, from its net at one step to that at
     * another. A repeated row cannot do so, since it has the date of its original.
     */
    boolean isPaidInTurns(int start, int end) {
        long net = netAfter(start);
        if (net == 0 && start == end) return false;
        long previous = 0;
        for (Row row : rows.stream().sorted(Comparator.comparingLong(Row::booked)).toList()) {
            net += row.amount();
            if (row.booked() == previous || (net != 0 && net != -amount)) return false;
            previous = row.booked();
        }
        return net == netAfter(end);
    }

    /** A dispute may take less than it claims, which the ledger hears of as a part that has come back at once. */
    boolean mayHaveTaken(long taken) {
        return inPieces ? taken <= amount : taken == amount;
    }

    void moveTo(long net, long time) {
        if (net != net()) steps.add(new Step(net, time, time));
    }

    /** Takes in news of this refund or dispute, in the order in which the ledger had it. */
    void learn(Learned fact) {
        boolean request = fact.news() == News.REFUND_REQUESTED;
        inPieces |= part == Part.DISPUTE && (!fact.charge().isEmpty() || fact.reinstated() > 0);
        restated |= known && fact.amount() != amount && !inPieces;
        boolean grows = fact.amount() > amount && inPieces && !undone;
        amount = Math.max(amount, fact.amount());
        // Money that has come back must first have gone.
        if (!known || grows) moveTo(Math.min(0, reinstated - amount), fact.time());
        if (!request && !reported) steps.set(0, new Step(steps.getFirst().net, steps.getFirst().first, fact.time()));
        known = true;
        requested |= request;
        plain |= !request && !reported && fact.charge().isEmpty();
        reported |= !request;
        reinstated = Math.max(reinstated, fact.reinstated());
        undone |= fact.news() == News.REFUND_FAILED || fact.news() == News.DISPUTE_WON;
        moveTo(undone ? 0 : Math.min(0, reinstated - amount), fact.time());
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
        steps.set(0, new Step(moved.net, Math.min(moved.first, request.steps.getFirst().first), moved.last));
        requested = true;
    }
}
