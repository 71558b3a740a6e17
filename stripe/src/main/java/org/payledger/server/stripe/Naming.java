package org.payledger.server.stripe;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SaleIds;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.server.api.Notification;
import org.payledger.server.routing.BackgroundGateway;
import tools.jackson.databind.JsonNode;

/**
 * Decides which payment one reading of a charge's file belongs to. The charge stays with the first that it named, unless
 * that name means no payment. A card's hold counts as its capture, unless it has ended with none. Its calls block.
 */
final class Naming {
    private static final String MOVED = "; it follows that one, and has failed for any payment that the first key makes";

    private final BackgroundGateway ledger;
    private final Ids ids;
    private final Sales sales;
    private final ChargeFile file;
    /** A notice that earlier events may have sent under the file's name. */
    private @Nullable Notice told;
    /** Whether an earlier event gave the file its name. */
    private final boolean wasNamed;
    /** The label in a late event, which a later edit has replaced. */
    private @Nullable PaymentName replaced;
    /** Whether the label of the event in hand is known to be the charge's latest. */
    private Predicate<PaymentName> isLatest = _ -> false;
    /** Reads the name that holds the charge by a notification. It is asked only as a label is about to name the file. */
    private Supplier<Optional<PaymentName>> holder = Optional::empty;
    /** Whether the file has just taken that name, which yields to any label unless it has a sale. */
    private boolean isInherited;

    Naming(BackgroundGateway ledger, ChargeFile file) {
        this.ledger = ledger;
        this.file = file;
        ids = ledger.gateway().ids();
        sales = new Sales(ledger);
        told = file.told().orElse(null);
        wasNamed = file.name != null;
    }

    Naming(BackgroundGateway ledger, ChargeFile file, Supplier<Optional<PaymentName>> holder) {
        this(ledger, file);
        this.holder = holder;
    }

    /** Takes the name that an object gives, if any. Returns false if it has listed a contradiction. */
    boolean add(@Nullable PaymentName name) {
        if (file.moves.target() != null) return true;
        if (file.name == null && name != null) file.name = inherit().orElse(name);
        PaymentName first = file.name;
        if (first == null) return true;
        if (file.payment.isEmpty()) {
            String sale = resolve(first, file.state.created());
            file.payment = hasDeparted(first, sale) ? "" : sale;
            if (file.payment.isEmpty() && first.byKey() && mayHaveOutlivedItsKey())
                file.payment = paymentThatHeard(first);
            // Earlier notices may have waited for too long.
            if (!file.payment.isEmpty() && first.byKey() && told != null
                    && age() > ledger.gateway().rules().windowMicros())
                file.moves = file.moves.leaving(first);
        } else if (name != null) {
            file.payment = present(file.payment);
        }
        if (name == null) return true;
        String payment = name.equals(first)
                ? file.payment
                : resolve(name, file.payment.isEmpty() ? file.state.created() : Long.MAX_VALUE);
        boolean agrees = name.equals(first) || rename(first, name, payment);
        file.vouched |= !name.byKey() && !payment.isEmpty() && payment.equals(file.payment);
        return agrees;
    }

    private Optional<PaymentName> inherit() {
        Optional<PaymentName> notified = holder.get()
                .filter(name -> sales.isUnpaidKey(name)
                        || openSale(name).filter(sale -> KnownCharges.hasCurrencyOf(file, sale)).isPresent());
        isInherited = notified.isPresent();
        file.notified = notified.orElse(null);
        return notified;
    }

    /** Whether a key's sale remembers a move that the file has lost. The file then goes on as if that key had no sale. */
    private boolean hasDeparted(PaymentName key, String sale) {
        return file.mayHaveGoneBack && file.version9 && key.byKey() && !sale.isEmpty() && !file.id.isEmpty()
                && sales.find(sale).filter(this::hasThisCharge).isEmpty()
                && deliver(key, file.probe()) == Delivery.PARKED;
    }

    /**
     * Takes a notification's name in place of a label. The charge keeps an earlier such name while that may yet make a payment,
     * unless this one has. Returns as {@link #add} does.
     */
    boolean addGuess(PaymentName name) {
        PaymentName first = file.name;
        if (first != null && name.isProvisional() && !sales.isRefusedKey(first) && !sales.isEndedHold(file.payment))
            return true;
        // No payment will take what waits under the first name. Before version 9, an open hold did not keep its charge either.
        if (first != null && (file.isOnHold()
                ? !isFilesSale(name.text()) && (!file.version9 || sales.isEndedHold(file.payment))
                : sales.isRefusedKey(first))) {
            moveTo(name, name.byKey() ? "" : name.text());
        }
        if (first == null) file.name = name;
        boolean agrees = add(name);
        if (name.equals(file.name) && name.isProvisional()) {
            file.guess = name;
            if (file.version9) file.notified = name;
        }
        return agrees;
    }

    /**
     * Takes the id of a payment that a notification names. It gets nothing if the charge's label was corrected away from its
     * key, to one that may yet pay. Returns as {@link #add} does.
     */
    boolean addClaim(PaymentName payment) {
        if (file.lacksPayment()) return addGuess(payment);
        PaymentName label = Objects.requireNonNull(file.name);
        add(null);
        if (isHeldOnlyByAStrangersLabel() && !isFilesSale(payment.text())) {
            file.moves = file.moves.withNoticesUnder(label.text());
            moveTo(payment, payment.text());
        }
        boolean wasLeft = file.labels.haveEditOf(file.id) && sales.isUnpaidKey(label)
                && file.moves.former().stream().anyMatch(key -> sales.madeBy(key, payment.text()));
        return wasLeft ? contradict(label, payment, "") : add(payment);
    }

    /** Such a key may be the sale's only by chance, so it has confirmed nothing. */
    private boolean isHeldOnlyByAStrangersLabel() {
        return !file.isTrusted() && !file.payment.isEmpty()
                && sales.find(file.payment).filter(this::hasThisCharge).isEmpty()
                && (file.notified == null || !isFilesSale(resolve(file.notified, Long.MAX_VALUE)));
    }

    /** Lists a notification that gives the charge to another payment than its own. */
    void compareWith(PaymentName notified) {
        if (file.payment.isEmpty() || mayCaptureHold(notified) || allows(notified)) return;
        contradict(Objects.requireNonNull(file.name), notified, "");
    }

    /** Lists the payments that a charge with no label has confirmed beside the first. Returns as {@link #add} does. */
    boolean compareCandidates() {
        if (file.candidates == null || !file.payment.isEmpty()) return true;
        List<PaymentName> rivals = file.candidates.payments().stream().sorted(Comparator.comparing(PaymentName::text))
                .toList();
        return rivals.stream().skip(1).map(rival -> contradict(rivals.getFirst(), rival, "")).reduce(true,
                Boolean::logicalAnd);
    }

    /** Ask it before {@link #allows}, which then sees a capture that is made meanwhile. */
    private boolean mayCaptureHold(PaymentName key) {
        return file.isOnHold() && sales.isUnpaidKey(key)
                && sales.sale(file.payment).filter(found -> Sales.isCardHold(found) && !Sales.hasEnded(found))
                        .isPresent();
    }

    /**
     * Takes an event's label of the charge. One that has been replaced contradicts nothing. Returns as {@link #add} does.
     *
     * @param present asks Stripe for the charge, which is then later than all that the file has
     */
    boolean addChargesLabel(Sighting sighting, Envelope event, Supplier<Optional<JsonNode>> present) {
        PaymentName first = file.name;
        boolean isCharges = Sighting.Kind.ofEvent(event.type()).equals(Optional.of(Sighting.Kind.CHARGE));
        // A removal or a mistyped id names nothing, so the last name before it still counts.
        String removals = Labels.removalsOf(file.id);
        boolean isLate = isCharges && file.labels.supersede(file.id, event);
        // Of two edits in one second, the later one replaces what the earlier gave.
        boolean isLastEdit = isCharges && !isLate && PaymentName.isEditedBy(event)
                && (!file.labels.supersede(file.id, event.fetchedAt(event.time() - 1))
                        || PaymentName.editedBy(event).anyMatch(former -> former.equals(first)));
        isLatest = name -> present.get().map(this::presentLabel).map(name::equals)
                .orElse(isLastEdit && name.equals(sighting.name()));
        if (isLate) replaced = sighting.name();
        if (!isLate && isCharges && event.editsLabels() && file.version6
                && (first != null || PaymentName.isEditedBy(event))) {
            // An edit of other metadata must not hide the edit of the label that it has overtaken.
            if (PaymentName.isEditedBy(event) || !file.payment.isEmpty() || Objects.equals(first, sighting.name())) {
                file.labels = file.labels.with(
                        new Labels.Label(namesNothing(sighting.name()) ? removals : file.id, null, event.time(), true,
                                false));
            }
            if (first != null && !namesNothing(sighting.name())) {
                PaymentName.editedBy(event).forEach(former -> ledger
                        .call(gateway -> gateway.withdraw(Case.Kind.CONTRADICTION, file.id, rivalry(first, former)))
                        .join());
            }
        }
        boolean agrees = add(sighting.nameFor(file, event));
        // The edit may have overtaken every event with the key that it replaces.
        if (isCharges && file.name != null && !namesNothing(sighting.name())) {
            PaymentName.editedBy(event).filter(former -> !former.equals(file.name) && sales.isUnpaidKey(former))
                    .forEach(former -> file.moves = file.moves.leaving(former));
        }
        return agrees;
    }

    /** An intent's label stands in only for one that the charge never had, since it may have been corrected there. */
    private @Nullable PaymentName presentLabel(JsonNode charge) {
        PaymentName own = PaymentName.in(charge);
        if (own == null && !file.labels.haveEditOf(file.id)) return PaymentName.in(charge.path("payment_intent"));
        return namesNothing(own) ? null : own;
    }

    private boolean namesNothing(@Nullable PaymentName label) {
        return label == null || (!label.byKey() && sales.meansNone(label));
    }

    /**
     * Takes the label of a refund or a dispute for its charge's only where that cannot differ: if it has no charge, or the
     * payment is bound to this one. Before version 6 it always does. Returns as {@link #add} does.
     */
    boolean addOwnLabel(@Nullable PaymentName label) {
        if (label == null) return true;
        boolean isCharges = !file.version6 || file.id.isEmpty()
                || (file.name == null && sales.find(resolve(label, 0)).filter(this::hasThisCharge).isPresent());
        return !isCharges || add(label);
    }

    /** Whether the label of a refund or a dispute names the charge's payment, or is a mistake that names none. */
    boolean allows(PaymentName label) {
        PaymentName own = file.name;
        if (own == null || label.equals(own) || sales.madeBy(label, file.payment)) return true;
        String payment = resolve(label, Long.MAX_VALUE);
        if (file.payment.isEmpty()) return sales.madeBy(own, payment) || sales.meansNone(label);
        return isFilesSale(payment) || isCorrected(label, payment);
    }

    /** Takes the next step of a move that was saved, and returns whether there was one. The file must then be saved and read again. */
    boolean advanceMove(Envelope event) {
        Moves moves = file.moves;
        if (moves.target() != null) {
            decideMove(moves.target(), event);
        } else if (hasGenerations() && moves.isUnfinished()) {
            // It was planned before version 8, and begins again as any move does now.
            file.moves = moves.towards(file.name, now());
            file.name = new PaymentName(moves.leftKey(), true);
        } else if (hasGenerations() && moves.generation() == null && moves.isUnfinishedAt(event)) {
            // Without a generation, a slow node's repeat of an old move would count as later than a new one.
            file.moves = moves.towards(null, now());
        } else {
            return false;
        }
        return true;
    }

    /**
     * Has the shard of the charge's key decide a move. The charge leaves once its departure waits under that key, or the key's
     * payment will take nothing of it. Otherwise it stays. Any node may ask, and each gets the same answer.
     */
    private void decideMove(PaymentName target, Envelope event) {
        PaymentName key = Objects.requireNonNull(file.name);
        boolean isOld = file.moves.isUnfinished() && file.moves.leftKey().equals(key.text());
        if (isOld ? !takesBack(key, target) : depart(key) == Delivery.PARKED) {
            file.moves = file.moves.withNoticesUnder(key.text()).finishedBy(event);
            moveTo(target, file.payment.isEmpty() ? resolve(target, file.state.created()) : file.payment);
            file.vouched |= !target.byKey() && !file.payment.isEmpty();
            return;
        }
        if (isOld) {
            ledger.call(gateway -> gateway.withdraw(Case.Kind.CONTRADICTION, file.id, rivalry(key, target) + MOVED))
                    .join();
            file.moves = file.moves.withNoticesUnder("");
            file.payment = "";
        }
        file.moves = file.moves.towards(null, now());
    }

    /**
     * Whether the charge stays with a key that it began to leave before version 8. That may have failed the key's payment, and told
     * the target, which must therefore let the charge go.
     */
    private boolean takesBack(PaymentName key, PaymentName target) {
        PaymentName addressee = file.payment.isEmpty() ? target : new PaymentName(file.payment, false);
        return !sales.isRefusedKey(key) && depart(key) == Delivery.APPLIED
                && sales.sale(resolve(key, Long.MAX_VALUE)).filter(Sales::hasFailed).isEmpty()
                && (sales.meansNone(addressee) || depart(addressee) != Delivery.APPLIED);
    }

    /**
     * Lists a move, and fails the charge under the key that it has left, since what waits there would confirm a second payment.
     * That is final, so call it only once the file is saved. From version 8 it only repeats the departure, unless a forced
     * quorum has lost that and the key has paid. A shard of version 8 refuses the steps of the older rules, and the file must
     * then be read again. Returns as {@link #add} does.
     *
     * @param isCurrent whether no other node has changed the file
     */
    boolean finishMove(Envelope event, BooleanSupplier isCurrent) {
        if (!file.moves.isUnfinishedAt(event)) return true;
        PaymentName name = Objects.requireNonNull(file.name);
        leaveKey(isCurrent);
        if (hasVersion7() && file.moves.generation() == null && name.byKey() && file.payment.isEmpty()
                && file.moves.former().contains(name)) {
            file.returnToKey(now()).ifPresent(notice -> deliver(name, notice));
        }
        file.moves = file.moves.finishedBy(event);
        return false;
    }

    /** It lists the move last, since one whose failure is refused may be taken back. */
    private void leaveKey(BooleanSupplier isCurrent) {
        var left = new PaymentName(file.moves.leftKey(), true);
        PaymentName name = Objects.requireNonNull(file.name);
        boolean fails = !left.equals(name) && !sales.madeBy(left, file.payment) && !sales.isRefusedKey(left)
                && mustFail(left, isCurrent);
        if (fails) deliver(left, file.failureUnderLeftKey(hasVersion7() ? file.moves.finalDeparture(now()) : null));
        // The two may be the keys of a hold and its capture. If they are not, the notification's claim is refused.
        if (fails || !left.equals(file.notified)) contradict(left, name, MOVED);
    }

    private boolean mustFail(PaymentName left, BooleanSupplier isCurrent) {
        if (file.moves.generation() != null) return depart(left) == Delivery.APPLIED && isCurrent.getAsBoolean();
        // A repeat must not fail a sale that was spared the charge.
        return file.moves.failedBy().isEmpty()
                || sales.sale(resolve(left, Long.MAX_VALUE)).filter(found -> !hasThisCharge(found)).isEmpty();
    }

    /** It is applied, and changes nothing, if the name's payment has the charge already. */
    private Delivery depart(PaymentName name) {
        long generation = Objects.requireNonNull(file.moves.generation());
        return deliver(name, file.failureUnderLeftKey(new Charge.Move(generation, true, true)));
    }

    /**
     * Call it before the file has the sighting. An intent may be given to another payment after its debit has bounced, so a
     * name that the cancellation gave yields to the debit's own. Returns as {@link #add} does.
     */
    boolean heedCancellation(Sighting sighting, Envelope event) {
        PaymentName first = file.name;
        PaymentName name = sighting.name();
        if (name == null) return true;
        if (first == null) file.moves = file.moves.namedByCancellation(sighting.isCancellation());
        if (first == null || !file.moves.byCancellation() || sighting.state().stage() != ChargeState.Stage.PROCESSING) {
            return true;
        }
        boolean stays = name.equals(first) || file.isMistyped() || sales.madeBy(name, file.payment)
                || PaymentName.editedBy(event).anyMatch(first::equals)
                || (!file.payment.isEmpty() && isFilesSale(resolve(name, Long.MAX_VALUE)));
        boolean agrees = stays || !file.hasSentAny()
                || contradict(first, name,
                        "; it follows that one, but the first has been told of its refunds or disputes");
        file.moves = file.moves.namedByCancellation(false);
        if (!stays) file.forgetCancellation();
        return agrees;
    }

    /** Call it once the payment has the charge's notices. The ledger has listed those whose name meant no payment. */
    void withdrawUnderFormerNames() {
        file.moves.former().stream().filter(name -> !name.byKey() || !file.payment.isEmpty())
                .flatMap(name -> Stream.concat(file.described().stream(), file.moves.refused().stream()).distinct()
                        .map(notice -> ledger.call(gateway -> name.byKey()
                                ? gateway.withdrawUnmatched(name.text(), notice)
                                : gateway.withdraw(Case.Kind.UNKNOWN_PAYMENT, name.text(), notice))))
                .toList().forEach(CompletableFuture::join);
    }

    /** Call it once a notice has been applied under the file's key. Earlier ones may have waited for too long. */
    void keyHasPayment() {
        PaymentName key = Objects.requireNonNull(file.name);
        file.payment = resolve(key, Long.MAX_VALUE);
        file.moves = file.moves.leaving(key);
    }

    /** The payment that the file's notices would go to, unless the ledger finds the charge too old for its key. */
    String likelyPayment() {
        PaymentName name = file.name;
        return name != null && file.payment.isEmpty() ? resolve(name, Long.MAX_VALUE) : file.payment;
    }

    /** The payment that a notification's name means now, or a card's hold that may yet be captured. */
    Optional<Tracked> openSale(PaymentName name) {
        return sales.sale(resolve(name, Long.MAX_VALUE)).filter(found -> !Sales.hasEnded(found));
    }

    /** The file's payment as it is now. */
    PaymentView view() {
        return sales.find(file.payment).map(Tracked::view).orElse(PaymentView.NONE);
    }

    private boolean rename(PaymentName first, PaymentName name, String payment) {
        if (isFilesSale(payment) || sales.madeBy(name, file.payment)) return true;
        if (file.isOnHold() && file.notified != null && !name.equals(replaced) && !sales.meansNone(name)
                && openSale(first).isPresent()) {
            // The hold may yet end with no capture.
            deliver(name, new Notice.Claim(file.probe()));
            if (payment.isEmpty() && (mayCaptureHold(name) || sales.madeBy(name, file.payment))) return true;
        }
        if (isCorrected(name, payment)) {
            if (!file.payment.isEmpty()) file.moves = file.moves.leaving(name);
            return true;
        }
        if (name.equals(replaced) && !file.payment.isEmpty()) return true;
        if (sales.isEndedHold(file.payment)) {
            // It has listed what it was told, and nobody must book that as well.
            boolean agrees = told == null
                    || contradict(first, name,
                            "; it follows that one, since the first is a hold that ended with no capture");
            moveTo(name, payment);
            return agrees;
        }
        boolean corrects = file.isMistyped();
        if (file.payment.isEmpty() && first.byKey()) {
            boolean wasLeft = file.moves.former().contains(name);
            corrects = isInherited ? !sales.meansNone(name) : (wasLeft || payment.isEmpty()) && isLatest.test(name);
            // Late events, and those of the intent, still bear a key that the charge has left.
            if (wasLeft && !corrects) return true;
            // Before version 7, its failure under that key is final.
            corrects &= !file.moves.isUnfinished() && (!wasLeft || hasVersion7());
        }
        if (payment.isEmpty() && !corrects) return contradict(first, name, "");
        if (!file.payment.isEmpty()) {
            Tracked named = sales.sale(file.payment).isPresent() ? null : sales.sale(payment).orElse(null);
            if (named == null) return contradict(first, name, "");
            // The first id was lost, and leads nowhere.
            boolean agrees = hasThisCharge(named)
                    || contradict(first, name, "; it follows that one, since the first is lost");
            moveTo(name, payment);
            return agrees;
        }
        if (told == null && first.equals(file.notified)) told = file.probe();
        Notice earlier = first.byKey() && !sales.madeBy(first, payment) ? told : null;
        Delivery delivery = earlier == null ? Delivery.UNKNOWN_PAYMENT : deliver(first, earlier);
        if (delivery == Delivery.APPLIED || delivery == Delivery.CONTRADICTED) {
            keyHasPayment();
            return payment.equals(file.payment) || contradict(first, name, "");
        }
        if (delivery == Delivery.PARKED && hasGenerations()) {
            file.moves = file.moves.towards(name, now());
            return true;
        }
        // Its departure from a key that it names again must be taken back, though nothing waits under the first.
        boolean returns = !hasGenerations() && earlier != null && payment.isEmpty() && name.byKey()
                && file.moves.former().contains(name);
        if (delivery == Delivery.PARKED || returns) {
            // The file has room for only one key that has yet to hear of a departure.
            if (file.moves.isUnfinished() && !sales.madeBy(new PaymentName(file.moves.leftKey(), true), payment))
                leaveKey(() -> true);
            file.moves = file.moves.withNoticesUnder(first.text());
        }
        // No search finds the notices that a hold took before cluster version 9.
        boolean mayBeHeld = earlier != null && delivery == Delivery.UNKNOWN_PAYMENT && mayHaveOutlivedItsKey()
                && ledger.call(gateway -> gateway.hasEndedUse(first.text())).join();
        moveTo(name, payment);
        return !mayBeHeld || contradict(first, name,
                "; it follows that one, so void any hold that the first key placed, whose capture it would confirm too");
    }

    /** Earlier events still bear a name that meant no payment, and may come at any time. */
    private boolean isCorrected(PaymentName name, String payment) {
        boolean mistyped = !name.byKey() && payment.isEmpty();
        if (file.payment.isEmpty()) return mistyped || (!file.isMistyped() && sales.isEndedHold(payment));
        return mistyped || sales.sale(payment).map(Sales::hasEnded).orElse(file.moves.former().contains(name))
                || sales.isRefusedKey(name);
    }

    /** The file may still have the id of a hold that has been captured since, or one that was lost. */
    boolean isFilesSale(String payment) {
        return !payment.isEmpty() && (payment.equals(file.payment) || payment.equals(present(file.payment)));
    }

    private void moveTo(PaymentName name, String payment) {
        file.moves = file.moves.leaving(Objects.requireNonNull(file.name));
        if (hasGenerations()) file.moves = file.moves.towards(null, now());
        file.name = name;
        file.payment = payment;
        file.oweAll();
        told = null;
    }

    /** Another node may have heard of cluster version 8 first. */
    private boolean hasGenerations() {
        return file.moves.generation() != null || file.version8;
    }

    private boolean hasVersion7() {
        return ledger.gateway().clusterVersion() >= Gateway.VERSION_7;
    }

    private Delivery deliver(PaymentName name, Notice notice) {
        return ledger.call(new Notification(name.text(), name.byKey(), notice)::deliver).join();
    }

    /** Returns false. */
    boolean contradict(PaymentName first, PaymentName name, String outcome) {
        ledger.call(gateway -> gateway.flag(Case.Kind.CONTRADICTION, file.id, rivalry(first, name) + outcome)).join();
        return false;
    }

    private static String rivalry(PaymentName first, PaymentName name) {
        return "the charge belongs to " + first.text() + ", and is now said to belong to " + name.text();
    }

    /** A lost id leads to its replacement only while its key is retained, so the file keeps the new one. */
    private String present(String payment) {
        if (payment.equals(file.knownPresent)) return payment;
        Optional<String> present = sales.find(payment).map(found -> ids.format(found.recorded()));
        present.ifPresent(id -> file.knownPresent = id);
        return present.orElse(payment);
    }

    /**
     * The id of the payment that a name means, or of a card's hold that has no capture, or else empty. A key that has been used before means only a payment that is bound
     * to this very charge. The notices of a charge that is not bound name the key, and the ledger judges them.
     */
    private String resolve(PaymentName name, long chargeTime) {
        if (!name.byKey()) return ids.parseNotified(name.text()) == null ? "" : present(name.text());
        var outcome = ledger.call(gateway -> gateway.findByKey(name.text())).join().orElse(null);
        if (!(outcome instanceof Outcome.Applied<Tracked>(Tracked made, _))
                || !(Sales.isPayment(made) || Sales.isCardHold(made)))
            return "";
        Tracked found = sales.saleOf(made).orElse(made);
        boolean means = hasThisCharge(found)
                || (made.recorded().time() - ledger.gateway().rules().windowMicros() <= chargeTime
                        && !ledger.call(gateway -> gateway.hasEndedUse(name.text())).join());
        return means ? ids.format(found.recorded()) : "";
    }

    /** Notices that wait under a key reach its payment unknown to the file. A search needs every shard, so young charges make none. */
    private boolean mayHaveOutlivedItsKey() {
        return wasNamed && !file.id.isEmpty() && file.version6
                && age() > ledger.gateway().rules().retentionMicros();
    }

    private long age() {
        return now() - file.state.created();
    }

    private long now() {
        return now(ledger);
    }

    static long now(BackgroundGateway ledger) {
        return ledger.call(gateway -> CompletableFuture.completedFuture(gateway.calls.clock())).join();
    }

    /** The id of the payment or hold that has taken this charge's notices, or else empty. */
    private String paymentThatHeard(PaymentName key) {
        var known = new KnownCharges(ledger);
        return known.paymentsToldOf(file.id).filter(payment -> {
            Charge bound = payment.view().charge();
            return (bound != null && hasThisCharge(payment) && !bound.hasOwnFormat())
                    || SaleIds.of(ids, payment.recorded()).hasKey(key.text());
        }).findFirst().map(payment -> ids.format(payment.recorded()))
                .or(() -> known.holdsToldOf(file.id).map(hold -> SaleIds.of(ids, hold))
                        .filter(hold -> hold.hasKey(key.text())).map(SaleIds::id).findFirst())
                .orElse("");
    }

    boolean hasThisCharge(Tracked payment) {
        Charge bound = payment.view().charge();
        return bound != null && !file.id.isEmpty() && bound.id().equals(file.id);
    }
}
