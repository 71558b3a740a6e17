package org.payledger.tools;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The {@code payledger} command. */
@Command(name = "payledger", mixinStandardHelpOptions = true, scope = ScopeType.INHERIT, subcommands = {
        HelpCommand.class,
}, description = "A double-entry ledger that applies every payment exactly once.")
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Main()).execute(args));
    }
}
