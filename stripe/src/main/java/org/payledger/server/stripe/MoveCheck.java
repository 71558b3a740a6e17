package org.payledger.server.stripe;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.protocol.WaitingCharge;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Finds out, after a forced quorum, whether a charge has left a key under which its notices still wait. A move leaves three marks:
 * the departure, the file and the notices under the new name. Either of the last two restores what was lost. Its calls block.
 *
 * @param latest where the charge waits in its latest generation
 */
record MoveCheck(BackgroundGateway ledger, ChargeFiles files, WaitingCharge waiting, WaitingCharge latest) {
    /** The generation of the departure, if there was one. */
    Optional<Long> departure() {
        Charge charge = waiting.charge();
        var key = new PaymentName(waiting.key(), true);
        if (charge.hasOwnFormat()) return Optional.of(Naming.now(ledger)).filter(_ -> hasAnotherHolder(key));
        OpenFile opened = files.open(ledger, charge.account(), charge.id());
        ChargeFile file = opened.file;
        if (file.name != null && !file.name.equals(key))
            return Optional.ofNullable(file.moves.generation()).filter(_ -> file.moves.former().contains(key));
        if (!file.mayHaveGoneBack) return Optional.empty();
        PaymentName target = arrival(file).orElse(null);
        if (target == null) return Optional.empty();
        file.name = target;
        file.moves = file.moves.leaving(key).towards(null, Math.max(Naming.now(ledger), latest.generation() + 1));
        file.oweAll();
        if (!opened.save()) throw Docket.contended();
        return Optional.ofNullable(file.moves.generation());
    }

    /** For a key under which only notifications wait. A needless departure merely makes claims of them. */
    private boolean hasAnotherHolder(PaymentName key) {
        String charge = waiting.charge().id();
        Leads leads = files.leads(ledger, charge);
        List<ChargeFile> all = leads.openFiles(files, charge).stream().map(opened -> opened.file).toList();
        return Stream.concat(all.stream().flatMap(file -> Stream.ofNullable(file.name)),
                new KnownCharges(ledger).holder(leads, all.getFirst()).stream()).anyMatch(name -> !name.equals(key));
    }

    /** The name that has had the charge's notices since. */
    private Optional<PaymentName> arrival(ChargeFile file) {
        // The generation of a move's plan is earlier than that of its arrival.
        long known = Math.max(waiting.generation(), Objects.requireNonNullElse(file.moves.generation(), 0L));
        if (latest.generation() > known && !latest.key().equals(waiting.key()))
            return Optional.of(new PaymentName(latest.key(), true));
        var sales = new KnownCharges(ledger);
        var naming = new Naming(ledger, file);
        return sales.holdsToldOf(file.id).map(hold -> new PaymentName(ledger.gateway().ids().format(hold), false))
                .filter(hold -> naming.openSale(hold).isPresent()).findFirst()
                .or(() -> sales.paymentsToldOf(file.id).filter(naming::hasThisCharge).findFirst()
                        .map(payment -> new PaymentName(ledger.gateway().ids().format(payment.recorded()), false)));
    }
}
