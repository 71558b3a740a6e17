package org.payledger.tools.chaos.check;

import java.util.List;
import java.util.Optional;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Window;

/** Runs every check. */
public final class Checker {
    private Checker() {}

    /** A history whose run ended before the feed was read can be checked only for its keys of both kinds. */
    public static void check(History history, Findings findings) {
        var outcomes = new Outcomes(history, findings);
        AccessCheck.run(history.exchanges(), findings);
        if (history.feed().isEmpty()) return;
        Optional<Listing.Exceptions> exceptions = history.listings().stream()
                .filter(Listing.Exceptions.class::isInstance).map(Listing.Exceptions.class::cast).findAny();
        var listed = new Listed(exceptions.map(Listing.Exceptions::rows).orElse(List.of()),
                exceptions.map(Listing.Exceptions::window).orElse(new Window(0, 0)));
        var payments = new Payments(history, outcomes, listed);
        var journal = new Journal(history.feed(), outcomes, payments, findings);
        var books = new Books(journal, outcomes, payments);
        var lapses = new Lapses(journal, outcomes, history.exchanges());
        var endings = new EndingCheck(journal, lapses, outcomes, findings);
        var balances = new BalanceCheck(books, lapses, outcomes, findings);
        var facts = new PaymentCheck(payments, outcomes, findings);
        var blocks = new BlockCheck(outcomes, books, findings);
        var upgrade = new Upgrade(journal, outcomes.rules);
        var terms = new TermsCheck(journal, books, payments, outcomes, upgrade, history.rules().clocks(), findings);
        var listings = new ListingCheck(journal, books, payments,
                new BackOfficeCheck(journal, outcomes, upgrade, findings), upgrade,
                findings);

        balances.neverOverdrawn();
        balances.nothingLeftBehind(journal, terms);
        new AffordabilityCheck(books, outcomes, findings).run();
        blocks.run();
        terms.run();
        facts.money(journal);
        endings.expiries(journal, outcomes);
        new RefusalCheck(outcomes, payments, books, endings, lapses, blocks, terms, findings).run();
        exceptions.ifPresent(listing -> {
            new ExceptionCheck(history, listing, listed, payments, findings).run(journal);
            new UnmatchedCheck(history, listing, listed, outcomes, payments, endings, findings).run(journal);
        });
        history.listings().forEach(listings::check);
        for (Exchange exchange : history.exchanges()) {
            if (exchange.operation() instanceof Operation.Notify notify
                    && notify.channel() instanceof Operation.Channel.Listed)
                facts.healed(exchange, notify);
            if (exchange.reply().unknown()) continue;
            switch (exchange.operation()) {
                case Operation.Notify notify -> facts.notification(exchange, notify, endings);
                case Operation.ReadAccount read -> balances.read(exchange, read);
                case Operation.ReadPayable read -> terms.read(exchange, read.account());
                case Operation.ReadPayment read -> facts.lookUp(exchange, payments.withId(read.payment()));
                case Operation.ReadKey read -> facts.lookUpByKey(exchange, read.key());
                case Operation.ReadHold read -> endings.read(exchange, read.hold());
                case Operation.TakeSnapshot _ -> listings.snapshot(exchange);
                case Operation.ReadPage _ ->
                    findings.expect(Promise.LISTS, exchange.reply().succeeded(), exchange::toString);
                case Operation.Keyed _,Operation.OpenAccount _,Operation.CreateApiKey _,Operation.RevokeApiKey _,Operation.UseApiKey _,Operation.AtCheckout _,Operation.CloseException _ ->
                    {
                    }
            }
        }
        facts.neverWentBack();
    }
}
