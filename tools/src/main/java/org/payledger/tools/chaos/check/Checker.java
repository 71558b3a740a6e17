package org.payledger.tools.chaos.check;

import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Operation;

/** Runs every check. */
public final class Checker {
    private Checker() {}

    /** A history whose run ended before the feed was read can be checked only for its keys of both kinds. */
    public static void check(History history, Findings findings) {
        var outcomes = new Outcomes(history.exchanges(), findings);
        AccessCheck.run(history.exchanges(), findings);
        if (history.feed().isEmpty()) return;
        var payments = new Payments(history.exchanges(), outcomes, new RefundNames(history.exchanges(), outcomes));
        var journal = new Journal(history.feed(), outcomes, payments, findings);
        var books = new Books(journal, outcomes);
        var lapses = new Lapses(journal, outcomes);
        var endings = new EndingCheck(journal, lapses, outcomes, findings);
        var balances = new BalanceCheck(books, lapses, outcomes, findings);
        var facts = new PaymentCheck(payments, outcomes, findings);
        var listings = new ListingCheck(journal, books, payments, findings);

        balances.neverOverdrawn();
        new AffordabilityCheck(books, outcomes, findings).run();
        facts.money(journal);
        endings.expiries(journal, outcomes);
        new RefusalCheck(outcomes, payments, books, endings, findings).run();
        history.listings().forEach(listings::check);
        for (Exchange exchange : history.exchanges()) {
            if (exchange.operation() instanceof Operation.Notify notify
                    && notify.channel() instanceof Operation.Channel.Listed)
                facts.healed(exchange, notify);
            if (exchange.reply().unknown()) continue;
            switch (exchange.operation()) {
                case Operation.Notify notify -> facts.notification(exchange, notify);
                case Operation.ReadAccount read -> balances.read(exchange, read);
                case Operation.ReadPayment read -> facts.lookUp(exchange, payments.withId(read.payment()));
                case Operation.ReadKey read -> facts.lookUpByKey(exchange, read.key());
                case Operation.ReadHold read -> endings.read(exchange, read.hold());
                case Operation.TakeSnapshot _ -> listings.snapshot(exchange);
                case Operation.ReadPage _ ->
                    findings.expect(Promise.LISTS, exchange.reply().succeeded(), exchange::toString);
                case Operation.Keyed _,Operation.OpenAccount _,Operation.CreateApiKey _,Operation.RevokeApiKey _,Operation.UseApiKey _ ->
                    {
                    }
            }
        }
        facts.neverWentBack();
    }
}
