package org.payledger.tools.chaos.check;

import static java.util.Objects.requireNonNull;
import static org.payledger.tools.chaos.check.Promise.RESTORE;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.UseApiKey;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views.Account;

/**
 * Compares a restored ledger with the one that it came from, once callers have sent it again whatever had succeeded, and
 * nothing that was refused. Each ledger's accounts are read last.
 */
public final class RestoreCheck {
    private RestoreCheck() {}

    /** @param backupBegan the time before which everything that was acknowledged must be in the backup */
    public static void run(Collection<Exchange> original, long backupBegan, Collection<Exchange> restored,
            Findings findings) {
        Map<Operation, Exchange> first = new HashMap<>();
        Map<Operation, Reply> lastRead = new HashMap<>();
        for (Exchange exchange : original) {
            if (!exchange.reply().succeeded()) continue;
            first.putIfAbsent(exchange.operation(), exchange);
            lastRead.put(exchange.operation(), exchange.reply());
        }
        Map<Operation, Reply> again = new HashMap<>();
        for (Exchange exchange : restored) {
            Operation operation = exchange.operation();
            Reply reply = exchange.reply();
            if (operation instanceof UseApiKey) {
                findings.expect(RESTORE, reply.unknown(), () -> "a restored key was on: " + exchange);
            } else if (!reply.unknown() && findings.expect(RESTORE, reply.succeeded(),
                    () -> "refused, though it had succeeded: " + exchange)) {
                Exchange before = first.get(operation);
                if (operation instanceof ReadAccount) {
                    Reply expected = lastRead.get(operation);
                    findings.expect(RESTORE,
                            expected != null && expected.as(Account.class).equals(reply.as(Account.class)),
                            () -> "expected " + expected + ": " + exchange);
                } else if (operation instanceof Operation.Keyed) {
                    boolean kept = before != null && before.answered() < backupBegan;
                    Reply expected = kept ? requireNonNull(before).reply() : again.putIfAbsent(operation, reply);
                    // The first answer may arrive after a replay.
                    findings.expect(RESTORE, expected == null
                            || ((reply.replayed() || (!kept && expected.replayed())) && reply.sameResult(expected)),
                            () -> "expected a replay of " + expected + ": " + exchange);
                }
            }
        }
    }
}
