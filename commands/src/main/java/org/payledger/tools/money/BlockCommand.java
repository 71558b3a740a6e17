package org.payledger.tools.money;

import org.payledger.client.model.Account;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code payledger account block} and {@code unblock}. */
public abstract class BlockCommand extends KeyedCommand {
    @Parameters(paramLabel = "ID")
    private String account;

    abstract Account.Status status();

    @Override
    void move() {
        views().update(send((client, key) -> client.setStatus(key, account, status())));
    }

    /** Sets {@code debits_blocked}. */
    @Command(name = "block", description = "Refuse an account's payments and payouts. Refunds and the processor's facts still apply.")
    public static final class Block extends BlockCommand {
        @Override
        Account.Status status() {
            return Account.Status.DEBITS_BLOCKED;
        }
    }

    /** Sets {@code active}. */
    @Command(name = "unblock", description = "Allow an account's debits again.")
    public static final class Unblock extends BlockCommand {
        @Override
        Account.Status status() {
            return Account.Status.ACTIVE;
        }
    }
}
