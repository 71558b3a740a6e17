package org.payledger.server.api;

import java.util.Set;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Operation;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Request;
import org.payledger.server.http.Scope;

/**
 * Which role or scope a write needs. It is decided from the request alone, before its key is reserved, so a 403 records nothing
 * and a replay needs what the first attempt did. A path's needs are checked before its body is read, and then the body's.
 */
final class WriteRights {
    static final Set<Scope> FOR_ACCOUNTS = Set.of(Scope.ACCOUNTS);
    static final Set<Scope> FOR_BATCHES = Set.of(Scope.ACCOUNTS, Scope.PAYOUTS, Scope.TOP_UPS, Scope.DEBTS, Scope.RISK);
    private static final Set<Scope> FOR_TRANSFERS = Set.of(Scope.PAYOUTS, Scope.TOP_UPS, Scope.DEBTS);
    private static final Set<Scope> FOR_DEBTS = Set.of(Scope.DEBTS);

    private WriteRights() {}

    /** The scopes that allow some of a path's requests. */
    static Set<Scope> scopesFor(Operations path) {
        return switch (path) {
            case TRANSFER -> FOR_TRANSFERS;
            case REFUND -> FOR_DEBTS;
            case UPDATE -> Set.of(Scope.RISK);
            case PAYMENT, LEGS, REVERSAL, HOLD, CAPTURE, VOID -> Set.of();
        };
    }

    static void check(Request request, AccountDefinition account) {
        if (account.openingBalance() > 0 || account.creditLimit() > 0 || account.kind().unlimited())
            request.require(Permission.WRITE);
        request.require(account.kind() == AccountKind.CUSTOMER ? Permission.PAYMENTS : Permission.WRITE, FOR_ACCOUNTS);
    }

    /** Returns the operation as its caller may give it, if the caller has what its path needs. */
    static Operation allowed(Request request, Operation operation) {
        if (operation instanceof Operation.Transfer transfer) request.require(Permission.WRITE, scopesFor(transfer));
        return operation instanceof Operation.Refund refund && !request.has(Permission.WRITE)
                ? allowed(request, refund)
                : operation;
    }

    /** A debt makes spendable money. Only the payment's shard can tell whether a refund would make one. */
    private static Operation allowed(Request request, Operation.Refund refund) {
        if (refund.ifShort() != null) {
            request.require(Permission.WRITE, FOR_DEBTS);
            return refund;
        }
        request.require(Permission.PAYMENTS);
        return request.gateway().clusterVersion() >= Gateway.VERSION_8 ? refund.makingNoDebt() : refund;
    }

    private static Set<Scope> scopesFor(Operation.Transfer transfer) {
        if (Accounts.isFunding(transfer.from())) return Set.of(Scope.TOP_UPS);
        boolean isFromCreated = transfer.from().indexOf(':') < 0;
        if (isFromCreated && transfer.ifShort() == IfShort.OWE) return FOR_DEBTS;
        boolean paysOut = transfer.ifShort() == IfShort.MOVE_LESS && Accounts.isFunding(transfer.to());
        return isFromCreated && paysOut ? Set.of(Scope.PAYOUTS) : Set.of();
    }
}
