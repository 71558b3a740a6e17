package org.payledger.tools.chaos.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.Entry;
import org.payledger.tools.chaos.history.Views.Transaction;
import org.payledger.tools.chaos.history.Window;

/**
 * A small history, written one request after another. It starts with Ann, who had 1,000, paying a shop 600 with a fee
 * of 60. Ledger time is a transaction's number, so 1 for the opening and 2 for the payment.
 */
final class Story {
    static final Pay PAY = new Pay("k1", "ann", "shop", 600, 60, "USD", null);

    final List<Exchange> exchanges = new ArrayList<>();
    final List<Listing> listings = new ArrayList<>();
    final List<List<Transaction>> feed = List.of(new ArrayList<>(), new ArrayList<>());
    private Rules rules = Rules.DEFAULTS.asFinalized();
    private long now;
    private int transactions;

    Story() {
        ask(new OpenAccount("ann", "customer", "USD", 1000, 0), created("ann"));
        post(0, "txn_0", "opening", entries("funding:USD -1000, ann 1000"));
        ask(new OpenAccount("shop", "merchant", "USD", 0, 0), created("shop"));
        ask(PAY, created("pay_1"));
        post(0, "pay_1", "payment", entries("ann -600, shop 540, fees:USD 60"));
    }

    Story ask(Operation operation, Reply reply) {
        return askSince(next().start(), operation, reply);
    }

    /** A request that was sent at the given time, and is answered now. */
    Story askSince(long sent, Operation operation, Reply reply) {
        exchanges.add(new Exchange(operation, 0, sent, sent, next().end(), reply));
        return this;
    }

    /** Lets time pass, for the clients and in the ledger. */
    Story pass(int realSeconds, int ledgerSeconds) {
        now += realSeconds * 1_000_000_000L;
        transactions += ledgerSeconds;
        return this;
    }

    Story under(Rules others) {
        rules = others;
        return this;
    }

    Story setTerms(int partition, int delayDays, int reserveBps, int reserveDays) {
        String key = "terms-" + ++transactions;
        return ask(new Operation.SetTerms(key, "shop", new Views.PayoutTerms(delayDays, reserveBps, reserveDays)),
                created("shop"))
                .post(partition,
                        new Transaction("txn_" + transactions, "account_update", time(transactions), List.of(), null,
                                null, null,
                                List.of(), key));
    }

    Window next() {
        now += 10;
        return new Window(now, now + 5);
    }

    Story post(int partition, String id, String type, List<Entry> entries) {
        return post(partition, new Transaction(id, type, time(++transactions), entries, null, null, null));
    }

    Story postAt(Instant time, String id, String type, List<Entry> entries) {
        return post(0, new Transaction(id, type, time, entries, null, null, null));
    }

    Story postFact(Fact fact, String entries) {
        return postFact("pay_1", fact, entries);
    }

    Story postFact(String payment, Fact fact, String entries) {
        return post(0, new Transaction("txn_" + ++transactions, "notification", time(transactions), entries(entries),
                payment, fact, null));
    }

    Story postHoldEnd(String hold) {
        return post(0,
                new Transaction("txn_" + ++transactions, "hold_end", time(transactions), List.of(), null, null, hold));
    }

    private Story post(int partition, Transaction transaction) {
        feed.get(partition).add(transaction);
        return this;
    }

    Story list(Listing listing) {
        listings.add(listing);
        return this;
    }

    Findings check() {
        var findings = new Findings();
        Checker.check(new History(exchanges, listings, feed, rules), findings);
        return findings;
    }

    static Instant time(int transaction) {
        return Instant.ofEpochSecond(transaction);
    }

    static List<Entry> entries(String text) {
        return List.of(text.split(", ", -1)).stream().map(entry -> entry.split(" ", -1))
                .map(words -> new Entry(words[0], Long.parseLong(words[1]), "USD")).toList();
    }

    static Reply created(String id) {
        return shown(201, new Views.Created(id, null));
    }

    static Reply replayed(Reply reply) {
        return new Reply(reply.status(), true, reply.body());
    }

    static Reply refused(int status, String code) {
        return shown(status, new Views.Problem(code, false));
    }

    static Reply accepted(int status) {
        return new Reply(status, false, "{}".getBytes(UTF_8));
    }

    static Reply shown(int status, Object view) {
        return new Reply(status, false, Views.JSON.writeValueAsBytes(view));
    }
}
