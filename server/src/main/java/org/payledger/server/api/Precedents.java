package org.payledger.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.server.http.Problem;

/**
 * Values that are refused unless the ledger already holds them, since releases before 0.4.0 took them: a currency that
 * only some node's JDK knew, and the account ids that a URL cannot carry. Every node asks the ledger, so all agree.
 */
final class Precedents {
    /** An account, and a currency that a request takes it to be in. */
    private record Use(String account, String currency) {}

    private Precedents() {}

    static CompletableFuture<Outcome<AccountDefinition>> create(Gateway gateway, AccountDefinition account,
            @Nullable Actor actor) {
        boolean dots = account.id().equals(".") || account.id().equals("..");
        if (!dots && isListed(account.currency())) return gateway.createAccount(account, actor);
        return gateway.account(account.id()).thenCompose(found -> {
            if (found.isPresent() && (dots || found.get().definition().currency().equals(account.currency()))) {
                return gateway.createAccount(account, actor);
            }
            throw dots ? Problem.invalid("'id' may not be . or .., which a URL cannot hold") : unlisted("'currency'");
        });
    }

    /** Whether an operation names a currency that is not listed. */
    static boolean areNeeded(Operation operation) {
        if (operation instanceof Operation.Payment payment && isListed(payment.currency())
                && isListedAccount(payment.customer()) && isListedAccount(payment.merchant())) {
            return false;
        }
        return uses(operation).stream().anyMatch(use -> !isListed(use.currency));
    }

    /** Fails if the operation may not be submitted. */
    static CompletableFuture<Void> check(Gateway gateway, String key, Operation operation) {
        List<Use> uses = uses(operation);
        List<String> unlisted = uses.stream().map(Use::currency).filter(code -> !isListed(code)).distinct().toList();
        if (unlisted.isEmpty()) return completedFuture(null);
        CompletableFuture<Boolean> allHeld = completedFuture(true);
        for (String code : unlisted) {
            allHeld = allHeld.thenCompose(held -> held ? anyHolds(gateway, uses, code) : completedFuture(false));
        }
        return allHeld.thenCombine(gateway.findByKey(key), (held, recorded) -> held || recorded.isPresent())
                .thenAccept(allowed -> {
                    if (!allowed)
                        throw unlisted("'currency', and that of a built-in customer, merchant or other account,");
                });
    }

    /** Reads an account. A built-in one in an unlisted currency exists only if it has entries. */
    static <T> CompletableFuture<T> read(Gateway gateway, String account, Supplier<CompletableFuture<T>> action) {
        if (!Syntax.isAccount(account)) throw Refusals.noAccount(account);
        if (isListedAccount(account)) return action.get();
        return hasEntries(gateway, Accounts.debtorOf(account)).thenCompose(used -> {
            if (used) return action.get();
            throw Refusals.noAccount(account);
        });
    }

    private static List<Use> uses(Operation operation) {
        Stream<Use> named = switch (operation) {
            case Operation.Payment payment -> both(payment.customer(), payment.merchant(), payment.currency());
            case Operation.Transfer transfer -> both(transfer.from(), transfer.to(), transfer.currency());
            case Operation.Sale sale -> sale.accounts().stream().map(account -> new Use(account, sale.currency()));
            case Operation.Hold hold -> hold.accounts().stream().map(account -> new Use(account, hold.currency()));
            case Operation.Legs legs -> legs.legs().stream().map(leg -> new Use(leg.account(), leg.currency()));
            case Operation.Update _,Operation.SetTerms _,Operation.Capture _,Operation.Release _,Operation.Refund _,Operation.Reversal _ ->
                Stream.empty();
        };
        return named.flatMap(use -> {
            AccountDefinition builtIn = Accounts.builtIn(use.account);
            return builtIn == null ? Stream.of(use) : Stream.of(use, new Use(use.account, builtIn.currency()));
        }).toList();
    }

    private static Stream<Use> both(String one, String other, String currency) {
        return Stream.of(new Use(one, currency), new Use(other, currency));
    }

    private static CompletableFuture<Boolean> anyHolds(Gateway gateway, List<Use> uses, String code) {
        CompletableFuture<Boolean> any = completedFuture(false);
        for (Use use : uses.stream().filter(each -> each.currency.equals(code)).distinct().toList()) {
            any = any.thenCompose(found -> found ? completedFuture(true) : holds(gateway, use));
        }
        return any;
    }

    private static CompletableFuture<Boolean> holds(Gateway gateway, Use use) {
        AccountDefinition builtIn = Accounts.builtIn(use.account);
        if (builtIn != null) {
            return builtIn.currency().equals(use.currency) ? hasEntries(gateway, use.account) : completedFuture(false);
        }
        return gateway.account(use.account)
                .thenApply(
                        found -> found.filter(view -> view.definition().currency().equals(use.currency)).isPresent());
    }

    private static CompletableFuture<Boolean> hasEntries(Gateway gateway, String account) {
        return gateway.statement(account, null, null, null, 1).thenApply(found -> found
                .filter(statement -> !statement.page().data().isEmpty() || statement.page().nextCursor() != null)
                .isPresent());
    }

    private static boolean isListed(String currency) {
        return Currencies.DECIMALS.containsKey(currency);
    }

    private static boolean isListedAccount(String account) {
        if (account.indexOf(':') < 0) return true;
        AccountDefinition builtIn = Accounts.builtIn(Accounts.debtorOf(account));
        return builtIn == null || isListed(builtIn.currency());
    }

    private static Problem unlisted(String what) {
        return Problem.invalid(what + " " + Syntax.CURRENCY_RULE);
    }
}
