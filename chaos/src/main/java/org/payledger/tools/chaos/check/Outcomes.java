package org.payledger.tools.chaos.check;

import static java.util.Objects.requireNonNull;
import static org.payledger.tools.chaos.check.Promise.ANSWERS;
import static org.payledger.tools.chaos.check.Promise.ONE_RESULT;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Keyed;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.history.Views.Created;
import org.payledger.tools.chaos.history.Views.Problem;
import org.payledger.tools.chaos.history.Window;

/** The one result of each key and each account id, from clients' answers alone. Building it checks that there is one. */
final class Outcomes {
    private static final String REUSED = "idempotency_key_reused";

    /** A write, its result, and when it was decided. */
    record Outcome(Operation operation, Reply reply, Window window) {}

    /** A key has one result in each of its lives, and only a key that may have been forgotten has a second life. */
    private final Map<String, List<Outcome>> byKey = new HashMap<>();
    private final Map<String, Outcome> byAccount = new HashMap<>();
    private final Map<String, Outcome> byTransaction = new HashMap<>();
    private final Findings findings;
    final Rules rules;

    Outcomes(History history, Findings findings) {
        rules = history.rules();
        this.findings = findings;
        Map<String, List<Exchange>> keys = new HashMap<>();
        Map<String, List<Exchange>> accounts = new HashMap<>();
        for (Exchange exchange : history.exchanges()) {
            findings.expect(ANSWERS, allowed(exchange), exchange::toString);
            switch (exchange.operation()) {
                case Keyed keyed -> keys.computeIfAbsent(keyed.key(), _ -> new ArrayList<>(2)).add(exchange);
                case OpenAccount open -> accounts.computeIfAbsent(open.id(), _ -> new ArrayList<>(1)).add(exchange);
                default -> {
                }
            }
        }
        accounts.forEach((id, attempts) -> settle(id, attempts, "account_exists", result -> byAccount.put(id, result)));
        keys.forEach(this::settleLives);
        keyed().forEach(this::indexByTransaction);
    }

    List<Outcome> keyed() {
        return byKey.values().stream().flatMap(List::stream).toList();
    }

    Collection<Outcome> accounts() {
        return byAccount.values();
    }

    /** Clients name no key in a look-up or a fact while it is unclear which of two lives that would mean. */
    @Nullable
    Outcome ofKey(String key, long time) {
        List<Outcome> lives = byKey.getOrDefault(key, List.of());
        for (Outcome life : lives) {
            if (!rules.mayForget(life.window(), time)) return life;
        }
        return lives.isEmpty() ? null : lives.getLast();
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
            case 403 -> exchange.operation() instanceof Operation.AtCheckout
                    || exchange.operation() instanceof Operation.UseApiKey;
            case 402, 404, 422 -> !reply.as(Problem.class).retryable();
            case 429, 503 -> reply.as(Problem.class).retryable();
            default -> false;
        };
    }

    /** After the retention, an attempt that does not fit the key's result belongs to its next life. */
    private void settleLives(String key, List<Exchange> attempts) {
        Exchange first = attempts.stream()
                .filter(attempt -> !attempt.reply().unknown() && !attempt.reply().code().equals(REUSED)).findFirst()
                .orElse(attempts.getFirst());
        Window since = attempts.stream().map(Exchange::window).reduce(first.window(), Window::firstOf);
        Map<Boolean, List<Exchange>> later = attempts.stream()
                .collect(Collectors.partitioningBy(attempt -> !attempt.equals(first)
                        && rules.mayForget(since, attempt.answered())
                        && (attempt.reply().unknown()
                                ? rules.mayForget(since, attempt.sent())
                                : !repeats(attempt, first))));
        settle(key, requireNonNull(later.get(false)), REUSED,
                result -> byKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(result));
        // A refusal may have the same bytes in the next life, but a success never has.
        requireNonNull(later.get(false)).stream().filter(attempt -> attempt.reply().succeeded())
                .forEach(attempt -> findings.expect(ONE_RESULT, !rules.mustForget(since, attempt.sent()),
                        () -> "the key was decided in " + since + ", and is still known: " + attempt));
        List<Exchange> rest = requireNonNull(later.get(true));
        if (rest.stream().anyMatch(attempt -> !attempt.reply().unknown())) settleLives(key, rest);
    }

    private static boolean repeats(Exchange attempt, Exchange first) {
        return attempt.operation().equals(first.operation())
                ? attempt.reply().replayed() && attempt.reply().sameResult(first.reply())
                : attempt.reply().code().equals(REUSED);
    }

    private void settle(String name, List<Exchange> attempts, String rejection, Consumer<Outcome> result) {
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
        long reserved = answered.stream().mapToLong(Exchange::answered).min().orElseThrow();
        for (Exchange attempt : accepted) {
            findings.expect(ONE_RESULT,
                    attempt.reply().replayed() || !attempt.reply().succeeded()
                            || !rules.mustLapse(reserved, attempt.sent()),
                    () -> "first executed after its window: " + answered);
            findings.expect(ONE_RESULT, attempt.reply().replayed() || !decided.before(attempt.window()),
                    () -> "a repeat was not marked as a replay: " + accepted);
        }
        findings.expect(ONE_RESULT, accepted.stream().filter(attempt -> !attempt.reply().replayed()).count() <= 1,
                () -> "several answers claim to be the first: " + accepted);
        result.accept(new Outcome(first.operation(), first.reply(), decided));
    }

    private void indexByTransaction(Outcome outcome) {
        if (!outcome.reply().succeeded() || outcome.operation() instanceof Operation.VoidHold
                || outcome.operation() instanceof Operation.SetStatus
                || outcome.operation() instanceof Operation.SetTerms)
            return;
        Created created = outcome.reply().as(Created.class);
        Outcome other = byTransaction.put(created.transaction() == null ? created.id() : created.transaction(),
                outcome);
        findings.expect(ONE_RESULT, other == null, () -> "two keys share a result: " + outcome + " and " + other);
    }
}
