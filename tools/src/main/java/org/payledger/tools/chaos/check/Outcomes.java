package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.ANSWERS;
import static org.payledger.tools.chaos.check.Promise.ONE_RESULT;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Keyed;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views.Created;
import org.payledger.tools.chaos.history.Views.Problem;
import org.payledger.tools.chaos.history.Window;

/** The one result of each key and each account id, from clients' answers alone. Building it checks that there is one. */
final class Outcomes {
    /** A write, its result, and when it was decided. */
    record Outcome(Operation operation, Reply reply, Window window) {}

    private final Map<String, Outcome> byKey = new HashMap<>();
    private final Map<String, Outcome> byAccount = new HashMap<>();
    private final Map<String, Outcome> byTransaction = new HashMap<>();
    private final Findings findings;

    Outcomes(Collection<Exchange> exchanges, Findings findings) {
        this.findings = findings;
        Map<String, List<Exchange>> keys = new HashMap<>();
        Map<String, List<Exchange>> accounts = new HashMap<>();
        for (Exchange exchange : exchanges) {
            findings.expect(ANSWERS, allowed(exchange), exchange::toString);
            switch (exchange.operation()) {
                case Keyed keyed -> keys.computeIfAbsent(keyed.key(), _ -> new ArrayList<>(2)).add(exchange);
                case OpenAccount open -> accounts.computeIfAbsent(open.id(), _ -> new ArrayList<>(1)).add(exchange);
                default -> {
                }
            }
        }
        accounts.forEach((id, attempts) -> settle(id, attempts, "account_exists", byAccount));
        keys.forEach((key, attempts) -> settle(key, attempts, "idempotency_key_reused", byKey));
        byKey.values().forEach(this::indexByTransaction);
    }

    Collection<Outcome> keyed() {
        return byKey.values();
    }

    Collection<Outcome> accounts() {
        return byAccount.values();
    }

    @Nullable
    Outcome ofKey(String key) {
        return byKey.get(key);
    }

    @Nullable
    Outcome ofAccount(String id) {
        return byAccount.get(id);
    }

    /** The successful writes by the id of the transaction that each made. */
    Map<String, Outcome> byTransaction() {
        return byTransaction;
    }

    @Nullable
    Operation madeBy(String transaction) {
        Outcome outcome = byTransaction.get(transaction);
        return outcome == null ? null : outcome.operation();
    }

    long creditLimit(String account) {
        Outcome opened = byAccount.get(account);
        return opened != null && opened.operation() instanceof OpenAccount open ? open.creditLimit() : 0;
    }

    /** The tests send only well-formed requests, so 400 is as wrong as 500. */
    private static boolean allowed(Exchange exchange) {
        Reply reply = exchange.reply();
        return switch (reply.status()) {
            case 0, 200, 201, 202 -> true;
            case 401 ->
                exchange.operation() instanceof Operation.Notify || exchange.operation() instanceof Operation.UseApiKey;
            case 402, 404, 422 -> !reply.as(Problem.class).retryable();
            case 429, 503 -> reply.as(Problem.class).retryable();
            default -> false;
        };
    }

    private void settle(String name, List<Exchange> attempts, String rejection, Map<String, Outcome> results) {
        List<Exchange> answered = attempts.stream().filter(attempt -> !attempt.reply().unknown()).toList();
        List<Exchange> accepted = answered.stream().filter(a -> !a.reply().code().equals(rejection)).toList();
        if (!findings.expect(ONE_RESULT, !accepted.isEmpty(), () -> "no result for " + name + ": " + attempts)) return;
        Exchange first = accepted.getFirst();
        boolean agree = answered.stream()
                .allMatch(attempt -> attempt.operation().equals(first.operation())
                        ? attempt.reply().sameResult(first.reply())
                        : attempt.reply().code().equals(rejection));
        findings.expect(ONE_RESULT, agree, () -> "several results for " + name + ": " + answered);

        Window decided = attempts.stream().filter(attempt -> attempt.operation().equals(first.operation()))
                .map(Exchange::window).reduce(first.window(), Window::firstOf);
        for (Exchange attempt : answered) {
            findings.expect(ONE_RESULT, !attempt.window().before(decided),
                    () -> "rejected before the accepted body was sent: " + attempt);
        }
        for (Exchange attempt : accepted) {
            findings.expect(ONE_RESULT, attempt.reply().replayed() || !decided.before(attempt.window()),
                    () -> "a repeat was not marked as a replay: " + accepted);
        }
        findings.expect(ONE_RESULT, accepted.stream().filter(attempt -> !attempt.reply().replayed()).count() <= 1,
                () -> "several answers claim to be the first: " + accepted);
        results.put(name, new Outcome(first.operation(), first.reply(), decided));
    }

    private void indexByTransaction(Outcome outcome) {
        if (!outcome.reply().succeeded() || outcome.operation() instanceof Operation.VoidHold) return;
        Created created = outcome.reply().as(Created.class);
        Outcome other = byTransaction.put(created.transaction() == null ? created.id() : created.transaction(),
                outcome);
        findings.expect(ONE_RESULT, other == null, () -> "two keys share a result: " + outcome + " and " + other);
    }
}
