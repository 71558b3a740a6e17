package org.payledger.server.stripe;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.PaymentView;
import org.payledger.server.stripe.Adjustment.Nature;
import org.payledger.server.stripe.Adjustment.Origin;
import org.payledger.server.stripe.Adjustments.Verdict;

/**
 * What is remembered of one charge, so that its events mean the same in any order. One thread uses it.
 *
 * <p>Its writes and the ledger's are separate, and either may be the last before a crash. So an entry is marked as
 * {@code sent} before the ledger hears of it, and stops being {@code owed} only afterwards.
 */
final class ChargeFile {
    /** Each event rewrites the file, so its size is bounded. */
    static final int MAX_ENTRIES = 500;

    private static final int FORMAT = 1;

    /**
     * @param owed whether the ledger may still lack it, although its event was acknowledged
     * @param sent whether the ledger may have it
     */
    record Entry(Adjustment adjustment, boolean owed, boolean sent) {}

    /**
     * The stored form.
     *
     * @param payment the id that {@code name} was found to mean, or empty. It outlives a key
     * @param vouched whether the operator lists its account, or an object named the payment by id, which an unrelated
     *        account cannot do by chance
     * @param fetched whether Stripe has been asked for the charge
     * @param entries the first may hold the {@link Margin}
     * @param listed the exceptions that may be open for it, without those in the margin
     */
    record Stored(int format, @Nullable PaymentName name, String payment, boolean vouched, boolean fetched,
            ChargeState state, List<Entry> entries, List<String> listed) {
        static final Stored EMPTY = new Stored(FORMAT, null, "", false, false, ChargeState.UNKNOWN, List.of(),
                List.of());
    }

    final String account;
    final String id;
    @Nullable
    PaymentName name;
    String payment;
    boolean vouched;
    boolean fetched;
    ChargeState state;
    RefundNotes notes;
    final List<String> listed;
    /** A key that the charge has moved away from, and under which it may not have failed yet, or empty. */
    String leftKey;

    private final List<Entry> entries;

    ChargeFile(String account, String id, Stored stored) {
        if (stored.format != FORMAT) throw new IllegalStateException("a charge's file has format " + stored.format);
        this.account = account;
        this.id = id;
        name = stored.name;
        payment = stored.payment;
        vouched = stored.vouched;
        fetched = stored.fetched;
        state = stored.state;
        Margin margin = Margin.of(stored.entries);
        notes = margin.notes();
        leftKey = margin.leftKey();
        entries = new ArrayList<>(stored.entries);
        entries.removeIf(Margin::isIn);
        listed = new ArrayList<>(margin.listed());
        listed.addAll(stored.listed);
    }

    /** An entry past the limit is delivered or listed as an exception by its own event, and is then forgotten. */
    Stored stored() {
        List<String> kept = listed.stream().limit(MAX_ENTRIES).toList();
        var margin = new Margin(notes, kept.stream().filter(not(Complaints::isKnownToEarlierRelease)).toList(),
                leftKey);
        return new Stored(FORMAT, name, payment, vouched, fetched, state,
                Stream.concat(margin.entry().stream(), entries.stream().limit(MAX_ENTRIES)).toList(),
                kept.stream().filter(Complaints::isKnownToEarlierRelease).toList());
    }

    /** Notes exceptions before they are listed. Returns whether any is new. */
    boolean list(List<String> complaints) {
        return listed.addAll(complaints.stream().filter(not(listed::contains)).toList());
    }

    /** Adds what an object says of the charge and its adjustments. Its name is the caller's to judge. */
    void add(Sighting sighting) {
        state = state.join(sighting.state());
        for (Adjustment added : sighting.adjustments()) {
            long givenBack = added.isDismissal() ? givenBackBeforeReopening(added) : 0;
            if (givenBack > 0) add(added.after(givenBack));
            add(added);
        }
    }

    private void add(Adjustment added) {
        // Release 0.4.0 would deliver a dismissal that is owed, whatever else the file says of its dispute.
        boolean owed = !added.isDismissal();
        if (entries.stream().noneMatch(entry -> entry.adjustment.saysSameAs(added))) {
            entries.add(new Entry(added, owed, false));
            return;
        }
        // It is delivered again, since only the ledger knows what a restore or a forced quorum has lost.
        entries.replaceAll(entry -> entry.adjustment.saysSameAs(added)
                ? new Entry(entry.adjustment.join(added), owed || entry.sent, entry.sent)
                : entry);
    }

    /** A dispute that was reopened counts on top of its earlier dismissal, and so must the dismissal that ends it. */
    private long givenBackBeforeReopening(Adjustment dismissal) {
        List<Adjustment> ended = all().stream()
                .filter(one -> one.id().equals(dismissal.id()) && !one.outlasts(dismissal)).toList();
        return sentDismissals().stream().filter(earlier -> ended.stream().anyMatch(one -> one.outlasts(earlier)))
                .mapToLong(Adjustment::amount).max().orElse(0);
    }

    private List<Adjustment> sentDismissals() {
        return entries.stream().filter(Entry::sent).map(Entry::adjustment).filter(Adjustment::isDismissal).toList();
    }

    /** Adds the reported refunds that only the ledger has, which need no delivering. */
    void recallRefunds(List<PaymentView.Line> lines) {
        Set<String> names = all().stream().flatMap(one -> Stream.of(one.id(), one.request())).collect(toSet());
        lines.stream().filter(line -> line.reported() && line.fact().type().isRefund()).limit(MAX_ENTRIES)
                .forEach(line -> {
                    Fact fact = line.fact();
                    String id = line.processorId().isEmpty() ? fact.id() : line.processorId();
                    if (names.contains(id) || names.contains(fact.id())) return;
                    entries.add(new Entry(Adjustment.recalled(id, line, state.currency()), false, false));
                });
    }

    /** The dismissals of disputes that the file knows nothing else of. */
    List<Adjustment> loneDismissals() {
        Adjustments verdicts = adjustments();
        return all().stream().filter(one -> one.isDismissal() && verdicts.standsAlone(one)).toList();
    }

    /** Adds the open disputes that only the ledger has, and that have been dismissed. */
    void recallDisputes(List<PaymentView.Line> lines) {
        for (Adjustment dismissal : loneDismissals()) {
            lines.stream()
                    .filter(line -> line.fact().type() == Fact.Type.DISPUTE_OPENED
                            && line.fact().id().equals(dismissal.id()))
                    .forEach(line -> entries.add(
                            new Entry(Adjustment.recalled(dismissal.id(), line, dismissal.currency()), false, false)));
        }
    }

    /** Those that the ledger has never been told of. */
    List<Adjustment> unsent() {
        return entries.stream().filter(entry -> entry.owed && !entry.sent).map(Entry::adjustment).toList();
    }

    void forget(Adjustment unsent) {
        entries.removeIf(entry -> entry.adjustment.equals(unsent));
    }

    /** One of the notices that may have been sent under the file's name. */
    Optional<Notice> told() {
        if (name == null) return Optional.empty();
        return state.notice(charge(state.currency())).or(() -> entries.stream().filter(Entry::sent)
                .map(Entry::adjustment).flatMap(one -> one.notice(charge(one.currency())).stream()).findFirst());
    }

    /** The name that the charge has now does not vouch for it under that key. */
    Notice failureUnderLeftKey() {
        String currency = state.currency().isEmpty() ? all().getFirst().currency() : state.currency();
        return new Notice.Failed(charge(currency, false));
    }

    void learn(String refund, Nature nature) {
        change(one -> one.id().equals(refund) ? one.learning(new Origin(nature, 0, "", "")) : one);
    }

    /** Everything goes to the payment that the file names now. */
    void oweAll() {
        entries.replaceAll(entry -> new Entry(entry.adjustment, true, entry.sent));
    }

    Adjustments adjustments() {
        return new Adjustments(state, all(),
                entries.stream().filter(Entry::sent).map(entry -> entry.adjustment.id()).collect(toSet()));
    }

    List<Adjustment> all() {
        return entries.stream().map(Entry::adjustment).toList();
    }

    boolean isFull() {
        return entries.size() >= MAX_ENTRIES;
    }

    /** The refunds and disputes that moved money, or may have, and that the ledger may lack. */
    List<Adjustment> owed() {
        Adjustments verdicts = adjustments();
        return entries.stream().filter(entry -> entry.owed && verdicts.of(entry.adjustment) != Verdict.VOID)
                .map(Entry::adjustment).toList();
    }

    /** Those of {@link #owed} that cannot be delivered yet. */
    List<Adjustment> waiting() {
        Adjustments verdicts = adjustments();
        return owed().stream().filter(one -> name == null || verdicts.of(one) == Verdict.WAITS).toList();
    }

    /** Whether it is worth looking for more refunds. */
    boolean lacksRefunds() {
        return lacksRefundsInAll() || totalsThatNeedFailedRefunds().findAny().isPresent();
    }

    /** Whether the largest running total holds refunds that no event has described. */
    boolean lacksRefundsInAll() {
        return !isFull() && adjustments().lacksRefunds(state.refunded(), _ -> true);
    }

    /**
     * A total that only a failed refund could explain. Stripe does not say whether its totals leave those out, so one is
     * believed to hold them if the refund that it announced is known.
     */
    Optional<RefundNotes.Total> unexplainedTotal() {
        return totalsThatNeedFailedRefunds().filter(total -> all().stream().noneMatch(total::announces)).findFirst();
    }

    private Stream<RefundNotes.Total> totalsThatNeedFailedRefunds() {
        if (isFull()) return Stream.empty();
        Adjustments verdicts = adjustments();
        return notes.totalsAfterAFailure()
                .filter(total -> verdicts.lacksRefunds(total.amount(), notes.standingAt(total)));
    }

    /** The refunds that only released the charge as it failed, and that the ledger has not heard of. */
    List<Adjustment> unsentReleases() {
        if (!state.failed()) return List.of();
        Adjustments verdicts = adjustments();
        return unsent().stream()
                .filter(one -> one.type() == Fact.Type.REFUND_SUCCEEDED && verdicts.of(one) == Verdict.VOID).toList();
    }

    /** Notes that the ledger may have a refund by a caller's word, and so must hear if it is none. */
    void noteAskedFor(Adjustment refund) {
        entries.replaceAll(entry -> entry.adjustment.equals(refund) ? new Entry(refund, entry.owed, true) : entry);
    }

    /** What the ledger must be told now. It marks those entries as sent. */
    List<Notice> send() {
        if (name == null) return List.of();
        Adjustments verdicts = adjustments();
        List<Notice> notices = new ArrayList<>(state.notice(charge(state.currency())).stream().toList());
        List<Adjustment> dismissals = sentDismissals();
        entries.replaceAll(entry -> {
            Adjustment one = entry.adjustment;
            Verdict verdict = verdicts.of(one);
            if (verdict == Verdict.VOID && entry.sent && one.isRefund()) {
                one.voided().notice(charge(one.currency())).ifPresent(notices::add);
                notes = notes.takingBack(one.id());
            }
            boolean due = entry.owed || (one.isDismissal() && !entry.sent);
            if (verdict != Verdict.COUNTS || !due) return entry;
            long givenBack = dismissals.stream().filter(one::outlasts).mapToLong(Adjustment::amount).max().orElse(0);
            one.after(givenBack).notice(charge(one.currency())).ifPresent(notices::add);
            return new Entry(one, true, true);
        });
        return notices;
    }

    /** Notes that the ledger has what {@link #send} returned. */
    void delivered() {
        Adjustments verdicts = adjustments();
        entries.replaceAll(entry -> entry.sent && verdicts.of(entry.adjustment) == Verdict.COUNTS
                ? new Entry(entry.adjustment, false, true)
                : entry);
    }

    private Charge charge(String currency) {
        return charge(currency, vouched);
    }

    private Charge charge(String currency, boolean trusted) {
        return new Charge(account, id, currency, state.amount(), state.captured(), state.created(),
                trusted || account.isEmpty());
    }

    private void change(UnaryOperator<Adjustment> change) {
        entries.replaceAll(entry -> new Entry(change.apply(entry.adjustment), entry.owed, entry.sent));
    }
}
