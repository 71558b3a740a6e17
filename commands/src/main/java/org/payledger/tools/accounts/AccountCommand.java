package org.payledger.tools.accounts;

import org.jspecify.annotations.Nullable;
import org.payledger.client.Outcome;
import org.payledger.client.model.Account;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.Problem;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Money;
import org.payledger.tools.cli.Output;
import org.payledger.tools.lookup.PayableCommand;
import org.payledger.tools.lookup.Views;
import org.payledger.tools.money.BlockCommand;
import org.payledger.tools.money.TermsCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code payledger account}. */
@Command(name = "account", description = "Create accounts, singly or from a CSV file, block them, and set payout terms.", subcommands = {
        AccountCommand.Create.class, ImportCommand.class, BlockCommand.Block.class, BlockCommand.Unblock.class,
        TermsCommand.class, PayableCommand.class})
public final class AccountCommand {
    @Command(name = "create", description = "Create one account. Repeating the command changes nothing.")
    static final class Create implements Runnable {
        @Parameters(index = "0", paramLabel = "ID", description = "1 to 128 of A-Z a-z 0-9 _ . -")
        private String id;

        @Parameters(index = "1", paramLabel = "KIND", description = "customer, merchant or internal")
        private NewAccount.Kind kind;

        @Parameters(index = "2", paramLabel = "CURRENCY", converter = Money.Code.class)
        private String currency;

        @Option(names = "--opening-balance", paramLabel = "AMOUNT", converter = Money.MinorUnits.class, description = Money.HELP)
        private long openingBalance;

        @Option(names = "--credit-limit", paramLabel = "AMOUNT", converter = Money.MinorUnits.class, description = "How far below zero the balance may go.")
        private long creditLimit;

        @Option(names = "--allow-negative", description = "An internal account is then never short of funds.")
        private @Nullable Boolean allowNegative;

        @Mixin
        private ClusterOptions cluster;

        @Mixin
        private Output output;

        @Override
        public void run() {
            var account = new NewAccount(id, kind, currency, openingBalance, creditLimit, allowNegative);
            Outcome<Account> outcome = cluster.client().createAccount(account).join();
            // An account has no key that a caller might replace, so a rejection is a plain failure.
            if (outcome instanceof Outcome.Unknown<Account>(Problem problem) && problem.isRejection())
                throw new CommandFailure(problem.toString());
            new Views(output).account(outcome.orThrow());
        }
    }
}
