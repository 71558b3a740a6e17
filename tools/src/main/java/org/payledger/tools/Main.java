package org.payledger.tools;

import org.payledger.tools.cli.CommandFailure;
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
        System.exit(commandLine().execute(args));
    }

    /** The command with all its subcommands, ready to execute. */
    public static CommandLine commandLine() {
        return new CommandLine(new Main()).setExecutionExceptionHandler(CommandFailure::report)
                .setCaseInsensitiveEnumValuesAllowed(true).setExpandAtFiles(false).setUsageHelpAutoWidth(true);
    }
}
