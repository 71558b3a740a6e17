package org.payledger.server.stripe;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.server.api.Notification;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Judges a notification that says a charge has collected money for a sale. From cluster version 9, <b>a charge has one holder, and
 * only that gets notices which could confirm a payment.</b> The holder is the name in its file, or in its {@link Leads} while no
 * file has one. Only a payment takes the charge from its holder, and only if that has no sale.
 *
 * <p>All that Stripe has said of the charge goes to the holder first, so that the notification frees no money which is known to be
 * gone. Its calls block.
 *
 * @param followers makes one for an event
 * @param name what the notification calls its sale
 */
record ChargeClaim(BackgroundGateway ledger, ChargeFiles files, Function<Envelope, Follower> followers, String charge,
        PaymentName name) {
    enum Standing {
        GRANTED,
        /** It must be judged again once its name has made a payment, or the hold that has the charge has ended. */
        UNDECIDED,
        /** A contradiction has been listed. */
        REFUSED
    }

    Standing decide() {
        if (!name.byKey() && ledger.gateway().ids().parseNotified(name.text()) == null) return Standing.GRANTED;
        for (int attempt = 0; attempt < Docket.ATTEMPTS; attempt++) {
            Leads leads = files.leads(ledger, charge);
            Standing standing = ledger.gateway().clusterVersion() >= Gateway.VERSION_9
                    ? decide(leads)
                    : grantBeforeVersion9(leads);
            if (standing != null) return standing;
        }
        throw Docket.contended();
    }

    /** Returns null if another node has changed what it read. */
    private @Nullable Standing decide(Leads leads) {
        List<OpenFile> opened = leads.openFiles(files, charge);
        List<ChargeFile> named = opened.stream().map(one -> one.file).filter(file -> file.name != null).toList();
        var naming = new Naming(ledger, opened.getFirst().file);
        Tracked sale = naming.openSale(name).orElse(null);
        // Another processor's charges may share an id. The first is noted all the same, in case a label shows that it is Stripe's.
        if (sale != null && (leads.name().isPresent() || !named.isEmpty())
                && opened.stream().allMatch(one -> one.file.lacksPayment() && !KnownCharges.fits(one.file, sale))) {
            return Standing.GRANTED;
        }
        PaymentName claimant = sale != null && Sales.isPayment(sale) ? sales().idOf(sale) : name;
        Standing standing = named.stream().map(file -> byFile(file, claimant, sale)).max(Comparator.naturalOrder())
                .orElseGet(() -> byLeads(leads, opened.getFirst().file, claimant, sale));
        // A charge may have confirmed two payments before cluster version 9, and each must hear of its refunds.
        if (standing != Standing.GRANTED)
            return sale != null && naming.hasThisCharge(sale) ? Standing.GRANTED : standing;
        if (!leads.setName(claimant) || !opened.stream().allMatch(one -> tell(one, claimant))) return null;
        // A file may name its payment before that has its notices, so only the payment can show that it has them.
        boolean mayLackAll = sale != null && !naming.hasThisCharge(sale);
        leads.openFiles(files, charge).forEach(one -> deliverNews(one.file, mayLackAll));
        return standing;
    }

    private Standing byFile(ChargeFile file, PaymentName claimant, @Nullable Tracked sale) {
        if (isHolder(file, claimant, sale)) return Standing.GRANTED;
        if (claimant.isProvisional()) return Standing.UNDECIDED;
        follow(file, claimant);
        ChargeFile now = files.open(ledger, file.account, charge).file;
        if (isHolder(now, claimant, sale)) return Standing.GRANTED;
        return now.moves.target() != null || now.isOnHold() ? Standing.UNDECIDED : Standing.REFUSED;
    }

    /** A key's payment is the holder only once the file has its id, since the charge may be leaving that key until then. */
    private boolean isHolder(ChargeFile file, PaymentName claimant, @Nullable Tracked sale) {
        return file.moves.target() == null && (file.payment.isEmpty()
                ? claimant.equals(file.name)
                : sale != null && new Naming(ledger, file).isFilesSale(sales().idOf(sale).text()));
    }

    private Standing byLeads(Leads leads, ChargeFile file, PaymentName claimant, @Nullable Tracked sale) {
        var naming = new Naming(ledger, file);
        PaymentName holder = new KnownCharges(ledger).holder(leads, file).orElse(null);
        if (holder == null || holder.equals(claimant)) return Standing.GRANTED;
        if (sales().isUnpaidKey(holder)) {
            if (sale == null || claimant.isProvisional()) return Standing.UNDECIDED;
            if (departs(holder, sale)) return Standing.GRANTED;
        }
        Optional<PaymentName> rival = naming.openSale(holder).filter(found -> KnownCharges.fits(file, found))
                .map(sales()::idOf);
        if (rival.isEmpty() || (sale != null && rival.get().equals(sales().idOf(sale)))) return Standing.GRANTED;
        if (claimant.isProvisional()) return Standing.UNDECIDED;
        naming.contradict(rival.get(), claimant, "");
        return rival.get().isProvisional() ? Standing.UNDECIDED : Standing.REFUSED;
    }

    /** The key's shard decides, as in a move of the file. */
    private boolean departs(PaymentName key, Tracked payment) {
        long now = Naming.now(ledger);
        // A key that may have been used before takes no notice that has no date.
        Notice departure = new Charge("", charge, KnownCharges.currencyOf(payment), 0, 0, now, false)
                .departure(new Charge.Move(now, true, true));
        return ledger.call(new Notification(key.text(), true, departure)::deliver)
                .join() == Delivery.PARKED;
    }

    /** So whoever is about to name or move the file must read it again. Returns false if another node came first. */
    private static boolean tell(OpenFile opened, PaymentName holder) {
        ChargeFile file = opened.file;
        boolean isFinal = !file.payment.isEmpty() && !file.isOnHold() && file.isTrusted();
        if (isFinal || holder.equals(file.notified)) return true;
        file.notified = holder;
        return opened.save();
    }

    /** Release 0.8.0 delivers every notification, so the most that can be done beside it is to list a rival. */
    private @Nullable Standing grantBeforeVersion9(Leads leads) {
        if (!leads.setName(name)) return null;
        for (OpenFile opened : leads.openFiles(files, charge)) {
            ChargeFile file = deliverNews(opened.file, false)
                    ? files.open(ledger, opened.file.account, charge).file
                    : opened.file;
            if (!file.lacksPayment()) new Naming(ledger, file).compareWith(name);
        }
        return Standing.GRANTED;
    }

    /** Returns whether there was any. */
    private boolean deliverNews(ChargeFile file, boolean mayLackAll) {
        boolean hasNews = (mayLackAll ? file.hasAnyNews() : file.hasUndelivered())
                && (file.name != null || new KnownCharges(ledger).candidates(file, files).best().isPresent());
        if (hasNews) follow(file, null);
        return hasNews;
    }

    private void follow(ChargeFile file, @Nullable PaymentName claimant) {
        // What Stripe is asked for is at least as new as the file's events.
        Envelope event = Envelope.ofNotification(file.account, file.latestTime());
        followers.apply(event).follow(Sighting.ofFetched(charge, List.of(), event), claimant);
    }

    private Sales sales() {
        return new Sales(ledger);
    }
}
