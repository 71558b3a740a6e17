package org.payledger.tools.reconcile;

import java.util.List;
import java.util.stream.Stream;
import org.payledger.client.model.Net;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.Made;
import org.payledger.tools.reconcile.Clue.News;
import org.payledger.tools.reconcile.Clue.Place;
import org.payledger.tools.reconcile.Clue.Row;

/** The period is from 100 to 200, and news takes up to 10. */
final class Clues {
    static final Judge JUDGE = new Judge(100, 200, 10);
    static final Judge BEFORE = new Judge(0, 100, 10);
    static final Judge AFTER = new Judge(200, 400, 10);
    static final Judge BOTH = new Judge(100, 400, 10);
    static final Judge WHOLE = new Judge(0, Period.NO_END, 10);
    static final Clue NEW = new Made("p", "c", 1000, "USD", 101, null);
    static final Clue OLD = new Made("p", "c", 1000, "USD", 1, null);

    private Clues() {}

    static Clue learned(News news, String subject, long amount, long toPayer, long time) {
        return new Learned("p", "", true, news, subject, "", amount, 0, "", 0, 0, 0, List.of(new Net("c", toPayer)),
                time);
    }

    static Clue collected(long time) {
        return learned(News.PAYMENT_SUCCEEDED, "", 0, 0, time);
    }

    static Clue refunded(long time) {
        return learned(News.REFUND_SUCCEEDED, "re", 300, 300, time);
    }

    /** The first news of the refund. */
    static Clue refundFailed(long time) {
        return learned(News.REFUND_FAILED, "re", 300, 0, time);
    }

    static Clue refundCameBack(long time) {
        return learned(News.REFUND_FAILED, "re", 300, -300, time);
    }

    static Clue row(Category category, String subject, long amount, String currency) {
        return new Row("p", category, subject, "", amount, currency, "", "", 0, new Place(0, 2));
    }

    static Clue charge(long amount) {
        return row(amount > 0 ? Category.CHARGE : Category.PARTIAL_CAPTURE_REVERSAL, "", amount, "USD");
    }

    static Clue refund(long amount) {
        return refund(amount, 0);
    }

    static Clue refund(long amount, long booked) {
        return new Row("p", amount < 0 ? Category.REFUND : Category.REFUND_FAILURE, "re", "", amount, "USD", "", "",
                booked, new Place(0, 2));
    }

    static String judge(Clue... clues) {
        return judge(JUDGE, List.of(), clues);
    }

    static String judge(Judge period, List<Clue> facts, Clue... rows) {
        return String.join(", ", period.judge(Stream.concat(facts.stream(), Stream.of(rows)).toList()).stream()
                .map(one -> Difference.words(one.part()) + " " + Difference.words(one.finding())).toList());
    }

    static Clue dated(String charge, long amount) {
        return new Row("p", amount > 0 ? Category.CHARGE : Category.CHARGE_FAILURE, "", "", amount, "USD", charge, "",
                145, new Place(0, 2));
    }

    static Clue begun(long time) {
        return new Learned("p", "", true, News.PAYMENT_PROCESSING, "", "", 0, 0, "ch", 1000, 0, time, List.of(), time);
    }

    static Clue chargeOf(long amount, long booked) {
        return new Row("p", Category.CHARGE, "", "", amount, "USD", "ch", "", booked, new Place(0, 2));
    }

    static Clue out(long booked) {
        return refund(-300, booked);
    }

    static Clue back(long booked) {
        return refund(300, booked);
    }

    static String judge(List<Clue> facts, Clue... rows) {
        return judge(JUDGE, facts, rows);
    }

    static Clue newsOf(String charge, News news, long captured, long toPayer, long time) {
        return new Learned("p", "", true, news, "", "", 0, 0, charge, 1000, captured, 0, List.of(new Net("c", toPayer)),
                time);
    }

    static Clue rowOf(String charge, long amount) {
        return new Row("p", amount > 0 ? Category.CHARGE : Category.CHARGE_FAILURE, "", "", amount, "USD", charge, "",
                0,
                new Place(0, 2));
    }

    static Clue disputed(long amount, long reinstated, long toPayer) {
        return new Learned("p", "", true, News.DISPUTE_LOST, "du", "", amount, reinstated, "ch", 0, 1000, 101,
                List.of(new Net("c", toPayer)), 120 + amount / 100);
    }

    /** The facts of a dispute that was opened at 120, whether or not Stripe took the money then. */
    static List<Clue> reopened(long prevented, long again) {
        return List.of(OLD, charged(2, 2), disputeStood(News.DISPUTE_OPENED, 300, 0, 300, 120),
                disputeStood(News.DISPUTE_LOST, 300, 300, -300, prevented),
                disputeStood(News.DISPUTE_OPENED, 600, 300, 300, again));
    }

    static Clue disputeStood(News news, long amount, long reinstated, long held, long time) {
        return new Learned("p", "", true, news, "du", "", amount, reinstated, "ch", 0, 1000, 2,
                List.of(new Net("disputes:USD", held)), time);
    }

    /** A fact that gives a dispute's whole state. */
    static Clue disputeIs(News news, long amount, long reinstated, long movements, long held, long time) {
        return new Learned("p", "", true, news, "du", "", amount, reinstated, "ch", 0, 1000, 2,
                List.of(new Net("disputes:USD", held)), time, movements, 0);
    }

    static Clue wonYetWithdrawn(long amount, long withdrawn, long toPayer, long time) {
        return new Learned("p", "", true, News.DISPUTE_WON, "du", "", amount, amount - withdrawn, "ch", 0, 1000, 2,
                List.of(new Net("c", toPayer)), time, 3L, withdrawn);
    }

    static Clue dispute(long amount) {
        return row(amount < 0 ? Category.DISPUTE : Category.DISPUTE_REVERSAL, "du", amount, "USD");
    }

    static Clue converted(String charge, String transaction) {
        return new Row("p", Category.CHARGE, "", "", 1000, "USD", charge, transaction, 0, new Place(0, 2));
    }

    static Clue charged(long created, long time) {
        return new Learned("p", "", true, News.PAYMENT_SUCCEEDED, "", "", 0, 0, "ch", 0, 1000, created, List.of(),
                time);
    }
}
