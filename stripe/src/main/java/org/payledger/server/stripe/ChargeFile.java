package org.payledger.server.stripe;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Release;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.server.stripe.Adjustment.Nature;
import org.payledger.server.stripe.Adjustment.Origin;
import org.payledger.server.stripe.Adjustments.Verdict;

/**
 * What is remembered of one charge, so that its events mean the same in any order. One thread uses it.
 *
 * <p>Its writes and the ledger's may be separate, and either may be the last before a crash. So an entry is marked as
 * {@code sent} before the ledger hears of it, and stops being {@code owed} only afterwards. A forced quorum may take
 * either back without the other, so each event repeats all that the ledger was told.
 */
final class ChargeFile {
    /** Each event rewrites the file, so its size is bounded. */
    static final int MAX_ENTRIES = 500;

    /** Every entry may be an exception, and so may those for which there was no room. */
    private static final int MAX_LISTED = 2 * MAX_ENTRIES;
    private static final int FORMAT = 1;
    /** Release 0.5.0 wrote it to keep 0.4.0 from some files. It means the same. */
    private static final int FORMAT_WITH_DISMISSAL = 2;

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

        Stored naming(String id) {
            return new Stored(format, new PaymentName(id, false), id, vouched, fetched, state, entries, listed);
        }

        /** With another text wherever it gives an id as its payment's. */
        Stored replacing(String id, String other) {
            return new Stored(format, new PaymentName(id, false).equals(name) ? new PaymentName(other, false) : name,
                    payment.equals(id) ? other : payment, vouched, fetched, state, entries, listed);
        }
    }

    final String account;
    final String id;
    /** Until the cluster is at version 6, release 0.5.0 must read the file as this one does. */
    final boolean version6;
    /** Whether this reading plans moves by the rules of cluster version 8. It keeps to one set, though the version may change. */
    final boolean version8;
    /** Whether it may store what came with cluster version 9. */
    final boolean version9;
    @Nullable
    PaymentName name;
    String payment;
    /** The id of a payment that this reading has found in the ledger, or empty. It is not stored. */
    String knownPresent = "";
    /** Whether a forced quorum may have taken back what it had noted. It is not stored. */
    boolean mayHaveGoneBack;
    /** Whether this reading has found that its notices could confirm nothing more. It is not stored. */
    boolean confirmed;
    /** The refunds that this reading has found to be recorded for one seller among several. They are not stored. */
    Set<String> ofSellers = Set.of();
    /** What this reading has found in place of a label, if it has looked. It is not stored. */
    KnownCharges.@Nullable Candidates candidates;
    boolean vouched;
    boolean fetched;
    ChargeState state;
    RefundNotes notes;
    final List<String> listed;
    /** The exceptions that no longer hold, the latest first. A withdrawal may be lost, so each event repeats it. */
    List<String> settled;
    /** The refunds and disputes whose exceptions an operator closed before a notification named the charge. They may have been booked by hand. The charge's own id stands for its {@link #unlisted} refunds. */
    List<String> closed;
    /** The unpaid key or open hold that it took from a notification, unless a label has come since. */
    @Nullable
    PaymentName guess;
    /** The name under which a notification of it may have been delivered while it had no payment, from cluster version 9. */
    @Nullable
    PaymentName notified;
    /** The refunds in Stripe's latest list of them, which are older than any that the file lacks. It is stored from cluster version 9. */
    List<String> inList;
    /** Null unless the ledger may have heard of such refunds. */
    @Nullable
    UnlistedRefunds unlisted;
    Moves moves;
    Labels labels;

    private final List<Entry> entries;

    ChargeFile(String account, String id, Stored stored, int version, boolean isPlaced) {
        if (stored.format != FORMAT && stored.format != FORMAT_WITH_DISMISSAL) {
            throw new IllegalStateException("a charge's file has format " + stored.format);
        }
        this.account = account;
        this.id = id;
        version6 = isPlaced || version >= Gateway.VERSION_6;
        version8 = version >= Gateway.VERSION_8;
        version9 = version >= Gateway.VERSION_9;
        name = stored.name;
        payment = stored.payment;
        vouched = stored.vouched;
        fetched = stored.fetched;
        state = stored.state;
        Margin margin = Margin.of(stored.entries);
        notes = margin.notes();
        moves = margin.moves();
        settled = margin.settled();
        guess = margin.guess();
        unlisted = margin.unlisted();
        inList = Objects.requireNonNullElse(margin.inList(), List.of());
        notified = margin.notified();
        closed = Objects.requireNonNullElse(margin.closed(), List.of());
        labels = Objects.requireNonNullElse(margin.labels(), Labels.NONE);
        entries = new ArrayList<>(stored.entries);
        entries.removeIf(Margin::isIn);
        listed = new ArrayList<>(margin.listed());
        listed.addAll(stored.listed);
    }

    /** An entry past the limit is forgotten. If it had to wait, Stripe is asked for it again. */
    Stored stored() {
        var margin = new Margin(notes.stored(), List.of(), settled.stream().limit(MAX_ENTRIES).toList(), moves,
                labels.stored(), closed.isEmpty() ? null : closed, guess, notified,
                version9 && !inList.isEmpty() ? inList : null, unlisted);
        return new Stored(FORMAT, name, payment, vouched, fetched, state,
                Stream.concat(margin.entry().stream(), entries.stream().limit(MAX_ENTRIES)).toList(),
                listed.stream().limit(MAX_LISTED).toList());
    }

    /** Notes all that hold, before they are listed. Returns whether that has changed. */
    boolean list(List<String> complaints) {
        if (Set.copyOf(listed).equals(Set.copyOf(complaints))) return false;
        List<String> before = List.copyOf(listed);
        listed.clear();
        listed.addAll(complaints);
        settle(before);
        return true;
    }

    /** Notes that some exceptions are settled, unless they are listed. */
    void settle(List<String> complaints) {
        settled = Stream.concat(complaints.stream(), settled.stream()).distinct().filter(not(listed::contains))
                .toList();
    }

    /** Adds what an object says of the charge and its adjustments. Its name is the caller's to judge. */
    void add(Sighting sighting) {
        ChargeState seen = version6 ? sighting.stateOfCharge() : sighting.state();
        state = state.join(version9 ? seen : seen.beforeVersion9());
        if (version6) sighting.labels().forEach(label -> labels = labels.with(label));
        sighting.adjustments().forEach(version6 ? this::add : oldDisputes()::add);
    }

    /**
     * Adds what the lack of a label shows. At a refund's creation, it shows that a label which release 0.6.0 took for proof
     * was added later. In a refund that was fetched, it shows that an earlier label has been removed.
     */
    void addUnlabelled(Adjustment refund, Envelope event) {
        if (!refund.isRefund() || !refund.request().isEmpty()) return;
        if (event.is("refund.created") && refund.origin().nature() == Nature.UNKNOWN
                && adjustments().mayHideRelease(refund) && state.restWasRefunded()) {
            change(one -> one.id().equals(refund.id()) ? one.as(Nature.UNKNOWN) : one);
        }
        if (event.type().isEmpty() && all().stream().anyMatch(
                one -> one.id().equals(refund.id()) && !one.request().isEmpty() && one.time() <= refund.time())) {
            add(refund.relabelled());
        }
    }

    OldDisputes oldDisputes() {
        return new OldDisputes(this, entries);
    }

    void add(Adjustment added) {
        // Release 0.4.0 would deliver a dismissal that is owed, whatever else the file says of its dispute.
        boolean owed = !added.isDismissal();
        // Only their times tell the ledger the order of a dispute's reports that have no movements, or no count of them.
        boolean timed = version6 && !added.isRefund() && (!added.isWithdrawn()
                || entries.stream().anyMatch(
                        entry -> entry.adjustment.id().equals(added.id()) && entry.adjustment.booked() == null));
        Predicate<Entry> same = entry -> entry.adjustment.saysSameAs(added)
                && (!version6 || added.isRefund() || entry.adjustment.isWithdrawn() == added.isWithdrawn())
                && (!timed || entry.adjustment.time() == added.time());
        if (entries.stream().noneMatch(same)) {
            entries.add(new Entry(added, owed, false));
            return;
        }
        entries.replaceAll(entry -> same.test(entry)
                ? new Entry(entry.adjustment.join(added), owed || entry.sent, entry.sent)
                : entry);
    }

    /** Adds the reported refunds that only the ledger has, which need no delivering. */
    void recallRefunds(List<PaymentView.Line> lines) {
        Set<String> names = all().stream().flatMap(one -> Stream.of(one.id(), one.request())).collect(toSet());
        lines.stream().filter(line -> line.reported() && line.fact().type().isRefund()).limit(MAX_ENTRIES)
                .forEach(line -> {
                    Fact fact = line.fact();
                    String id = line.idAtProcessor();
                    if (names.contains(id) || names.contains(fact.id())) return;
                    entries.add(new Entry(Adjustment.recalled(id, line, state.currency()), false, false));
                });
    }

    /** Those that the ledger has never been told of. */
    List<Adjustment> unsent() {
        return entries.stream().filter(entry -> entry.owed && !entry.sent).map(Entry::adjustment).toList();
    }

    /** Whether it is {@link #unsent}, and has room in the file. */
    boolean keepsUnsent(Adjustment one) {
        return entries.stream().limit(MAX_ENTRIES).anyMatch(entry -> !entry.sent && entry.adjustment.equals(one));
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

    /** What lets the charge be found from the payment that its key has yet to make, if it has nothing else to tell. */
    Optional<Notice> authorisation() {
        boolean isOpen = state.stage() == ChargeState.Stage.AUTHORIZED && !state.declined();
        return isOpen && name != null && name.byKey() && payment.isEmpty() && !id.isEmpty() && state.created() > 0
                ? Optional.of(new Notice.Authorized(charge(state.currency(), vouched)))
                : Optional.empty();
    }

    /** A notice that moves nothing, and that its key's sale takes unless the charge has departed from it. */
    Notice probe() {
        return new Notice.Authorized(charge(state.currency()));
    }

    /** The notices that may have been sent under an earlier name, as far as they show in an exception. */
    List<String> described() {
        Charge charge = charge(state.currency());
        return Stream
                .concat(Stream.of(new Notice.Processing(charge), new Notice.Captured(charge),
                        new Notice.Failed(charge)),
                        all().stream().flatMap(one -> one.notice(charge(one.currency())).stream()))
                .map(Notice::describe)
                .distinct().toList();
    }

    /** The name that the charge has now does not vouch for it under that key. */
    Notice failureUnderLeftKey(Charge.@Nullable Move move) {
        Charge charge = charge(currency(), false);
        return new Notice.Failed(move == null ? charge : charge.with(move));
    }

    /** It is empty if no event has given one. */
    String currency() {
        return Stream.concat(Stream.of(state.currency()), all().stream().map(Adjustment::currency))
                .filter(not(String::isEmpty)).findFirst().orElse("");
    }

    /** Takes that failure back, under a key that the charge names again. From version 8, each notice does. */
    Optional<Notice> returnToKey(long now) {
        return state.notice(charge(state.currency()).with(Charge.Move.beforeVersion8(now, false)));
    }

    void learn(String refund, Nature nature) {
        change(one -> one.id().equals(refund) ? one.learning(new Origin(nature, 0, "", "")) : one);
    }

    /** Everything goes to the payment that the file names now. */
    void oweAll() {
        entries.replaceAll(entry -> new Entry(entry.adjustment, true, entry.sent));
    }

    Adjustments adjustments() {
        return new Adjustments(this,
                entries.stream().filter(Entry::sent).map(entry -> entry.adjustment.id()).collect(toSet()));
    }

    List<Adjustment> all() {
        return entries.stream().map(Entry::adjustment).toList();
    }

    /** Whether nothing has told of a refund or a dispute, as with nearly every charge. */
    boolean isUntouched() {
        return entries.isEmpty() && state.refunded() == 0 && notes.equals(RefundNotes.NONE);
    }

    boolean hasHadNoEvent() {
        return name == null && state.equals(ChargeState.UNKNOWN) && isUntouched();
    }

    boolean isFull() {
        return entries.size() >= MAX_ENTRIES;
    }

    /** Whether the ledger may lack an entry that it stores, and so also those for which there was no room. */
    boolean owesWhatItKeeps() {
        Adjustments verdicts = adjustments();
        return entries.stream().limit(MAX_ENTRIES).filter(entry -> verdicts.of(entry.adjustment) == Verdict.COUNTS)
                .anyMatch(Entry::owed);
    }

    /** The refunds and disputes that moved money, or may have, and that the ledger may lack. */
    List<Adjustment> owed() {
        if (entries.isEmpty()) return List.of();
        Adjustments verdicts = adjustments();
        return entries.stream().filter(entry -> entry.owed && verdicts.of(entry.adjustment) != Verdict.VOID)
                .map(Entry::adjustment).toList();
    }

    /** Those of {@link #owed} that cannot be delivered yet. */
    List<Adjustment> waiting() {
        if (entries.isEmpty()) return List.of();
        Adjustments verdicts = adjustments();
        return owed().stream().filter(one -> name == null || verdicts.of(one) == Verdict.WAITS).toList();
    }

    /** Whether a notification may yet say which payment it belongs to. */
    boolean lacksPayment() {
        return name == null || (name.equals(guess) && (payment.isEmpty() || isOnHold()));
    }

    /** Whether its account is known to speak for its payment. */
    boolean isTrusted() {
        return vouched || account.isEmpty();
    }

    boolean isOnHold() {
        return payment.startsWith(Ids.HOLD);
    }

    /** Whether it knows of money that has moved or of a failure, and no payment is known to have that. */
    boolean hasUndelivered() {
        return (!payment.isEmpty() && !lacksPayment()) ? !owed().isEmpty() : hasAnyNews();
    }

    /** Whether it knows of money that has moved, or of a failure. */
    boolean hasAnyNews() {
        return state.holdsMoney() || state.failed() || !isUntouched();
    }

    /** Of the events that have told of its refunds and disputes, or else of the charge. */
    long latestTime() {
        return Stream.concat(all().stream().map(Adjustment::time), notes.totals().stream().map(RefundNotes.Total::time))
                .reduce(state.created(), Math::max);
    }

    /** How the ledger lists it, if it has waited for too long under a key. */
    Optional<String> described(Adjustment one) {
        return one.notice(charge(one.currency())).map(Notice::describe);
    }

    MissingRefunds missingRefunds() {
        return new MissingRefunds(this, adjustments());
    }

    /** The refunds that only released the charge as it failed, and that the ledger has not heard of. */
    List<Adjustment> unsentReleases() {
        return state.failed() ? unsentVoidRefunds().toList() : List.of();
    }

    /** The reports of the refund that is known to have released the uncaptured rest. */
    List<Adjustment> provenRelease() {
        if (entries.isEmpty()) return List.of();
        Adjustments verdicts = adjustments();
        return all().stream().filter(verdicts::isTakenForRelease)
                .filter(one -> verdicts.proofOf(one) == Release.Proof.CERTAIN).toList();
    }

    private Release release(Adjustments verdicts) {
        List<Adjustment> reports = all().stream().filter(verdicts::isTakenForRelease).toList();
        if (reports.isEmpty() && state.restWasNotRefunded()) return Release.NONE_MADE;
        if (reports.isEmpty())
            return verdicts.lacksRelease() ? new Release(state.rest(), List.of()) : Release.NONE_KNOWN;
        return Release.of(reports.getFirst().amount(),
                reports.stream().flatMap(one -> Stream.of(one.id(), one.request())
                        .filter(not(String::isEmpty)).map(name -> new Release.Suspect(name, verdicts.proofOf(one)))));
    }

    /** The notice of its partial capture, with what is known of the release. */
    Notice.Captured partialCapture() {
        return new Notice.Captured(charge(state.currency()).with(release(adjustments())));
    }

    /** Whether the ledger has not heard of some refund that released all or part of the charge. */
    boolean hasUnsentRelease() {
        return unsentVoidRefunds().findAny().isPresent();
    }

    private Stream<Adjustment> unsentVoidRefunds() {
        Adjustments verdicts = adjustments();
        return unsent().stream()
                .filter(one -> one.type() == Fact.Type.REFUND_SUCCEEDED && verdicts.of(one) == Verdict.VOID);
    }

    void noteSent(Set<String> refunds) {
        entries.replaceAll(entry -> entry.adjustment.type() == Fact.Type.REFUND_SUCCEEDED
                && refunds.contains(entry.adjustment.id()) ? new Entry(entry.adjustment, entry.owed, true) : entry);
    }

    /** Takes back its name, and all that only its intent's cancellation has said. */
    void forgetCancellation() {
        name = null;
        payment = "";
        vouched = false;
        state = state.withoutCancellation();
        oweAll();
    }

    boolean hasSentAny() {
        return entries.stream().anyMatch(Entry::sent);
    }

    /** Notes that the ledger may have a refund by a caller's word, and so must hear if it is none. */
    void noteAskedFor(Adjustment refund) {
        entries.replaceAll(entry -> entry.adjustment.equals(refund) ? new Entry(refund, entry.owed, true) : entry);
    }

    /**
     * All that the ledger must have now. It marks those entries as sent.
     *
     * @param version7 whether the ledger keeps a charge's release
     */
    List<Notice> send(boolean version7) {
        if (name == null) return List.of();
        Adjustments verdicts = adjustments();
        Charge plain = charge(state.currency());
        Charge whole = !version7 || state.rest() == 0
                ? plain
                : plain.with(release(verdicts));
        List<Notice> notices = new ArrayList<>(state.notice(whole).stream().toList());
        List<Adjustment> dismissals = version6 ? List.of() : oldDisputes().sentDismissals();
        List<Adjustment> reports = new ArrayList<>();
        entries.replaceAll(entry -> {
            Adjustment one = entry.adjustment;
            Verdict verdict = verdicts.of(one);
            if (verdict == Verdict.VOID && entry.sent && one.isRefund()) {
                one.voided().notice(charge(one.currency())).ifPresent(notices::add);
                notes = notes.takingBack(one.id());
            }
            if (version6) recount(one, verdict, verdicts).ifPresent(notices::add);
            if (verdict != Verdict.COUNTS || !(entry.owed || entry.sent || one.isDismissal())) return entry;
            if (version6 && !one.isRefund()) {
                reports.add(one);
            } else {
                one.after(dismissals).notice(charge(one.currency())).ifPresent(notices::add);
            }
            return entry.sent ? entry : new Entry(one, true, true);
        });
        if (!reports.isEmpty())
            DisputeReports.each(reports).flatMap(one -> one.notices(this::charge)).forEach(notices::add);
        if (payment.isEmpty()) moves = moves.refusing(notices);
        if (unlisted != null) notices.add(unlisted.notice(this, plain));
        return notices;
    }

    /** A refund that was taken back by mistake goes on under another id. */
    private Optional<Notice> recount(Adjustment one, Verdict verdict, Adjustments verdicts) {
        if (!notes.takenBack().contains(one.id())) return Optional.empty();
        Adjustment again = one.again(ofSellers.contains(one.id()));
        if (!verdicts.wronglyTakenBack(List.of(one.id())).isEmpty()) notes = notes.takingBack(again.id());
        if (one.type() == null || !notes.takenBack().contains(again.id())) return Optional.empty();
        return (verdict == Verdict.VOID ? again.voided() : again).notice(charge(one.currency()));
    }

    /** Whether it names an id that the ledger never issued. */
    boolean isMistyped() {
        return name != null && !name.byKey() && payment.isEmpty();
    }

    /** Notes that the ledger has what {@link #send} returned. */
    void delivered() {
        if (entries.isEmpty()) return;
        Adjustments verdicts = adjustments();
        entries.replaceAll(entry -> entry.sent && verdicts.of(entry.adjustment) == Verdict.COUNTS
                ? new Entry(entry.adjustment, false, true)
                : entry);
    }

    private Charge charge(String currency) {
        Charge charge = charge(currency, vouched);
        Long generation = moves.generation();
        boolean byKey = payment.isEmpty() && name != null && name.byKey();
        return byKey && generation != null ? charge.with(new Charge.Move(generation, false, false)) : charge;
    }

    private Charge charge(String currency, boolean trusted) {
        return new Charge(account, id, currency, state.amount(), state.captured(), state.created(),
                trusted || account.isEmpty());
    }

    void change(UnaryOperator<Adjustment> change) {
        entries.replaceAll(entry -> new Entry(change.apply(entry.adjustment), entry.owed, entry.sent));
    }
}
