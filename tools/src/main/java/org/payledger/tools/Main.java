package org.payledger.tools;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.objects.Location;
import org.payledger.tools.accounts.AccountCommand;
import org.payledger.tools.backup.BackupCommand;
import org.payledger.tools.backup.RestoreCommand;
import org.payledger.tools.bench.BenchCommand;
import org.payledger.tools.chaos.ChaosCommand;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.LocalPaths;
import org.payledger.tools.cluster.ClusterCommand;
import org.payledger.tools.cluster.InitCommand;
import org.payledger.tools.cluster.NodeCommand;
import org.payledger.tools.cluster.StatusCommand;
import org.payledger.tools.cluster.StripeStandInCommand;
import org.payledger.tools.cluster.UpCommand;
import org.payledger.tools.drill.DrillCommand;
import org.payledger.tools.export.ExportCommand;
import org.payledger.tools.importer.MoveInCommand;
import org.payledger.tools.keys.AdminLogCommand;
import org.payledger.tools.keys.KeysCommand;
import org.payledger.tools.lookup.ExceptionsCommand;
import org.payledger.tools.lookup.PaymentsCommand;
import org.payledger.tools.lookup.ShowCommand;
import org.payledger.tools.lookup.SnapshotCommand;
import org.payledger.tools.lookup.StatementCommand;
import org.payledger.tools.lookup.TrialBalanceCommand;
import org.payledger.tools.money.HoldCommand;
import org.payledger.tools.money.PayCommand;
import org.payledger.tools.money.RefundCommand;
import org.payledger.tools.money.ReverseCommand;
import org.payledger.tools.money.TransferCommand;
import org.payledger.tools.processor.ProcessorCommand;
import org.payledger.tools.reconcile.ReconcileCommand;
import org.payledger.tools.verify.HeadsCommand;
import org.payledger.tools.verify.VerifyCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IExecutionStrategy;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.MissingParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code payledger} command. */
@Command(name = "payledger", mixinStandardHelpOptions = true, scope = ScopeType.INHERIT, description = "A double-entry ledger that applies every payment exactly once.")
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(UpCommand.class, InitCommand.class, NodeCommand.class,
            StatusCommand.class, ClusterCommand.class, AccountCommand.class, PayCommand.class, TransferCommand.class,
            RefundCommand.class, HoldCommand.class, ReverseCommand.class, ShowCommand.class, StatementCommand.class,
            PaymentsCommand.class, ExceptionsCommand.class, SnapshotCommand.class, TrialBalanceCommand.class,
            ExportCommand.class,
            VerifyCommand.class, HeadsCommand.class, AdminLogCommand.class, BackupCommand.class, RestoreCommand.class,
            MoveInCommand.class, KeysCommand.class, BenchCommand.class,
            ChaosCommand.class, HelpCommand.class, ReconcileCommand.class, ProcessorCommand.class);

    private Main() {}

    public static void main(String[] args) {
        // Numbers go into files and addresses, where another locale's digits would not be read back.
        Locale.setDefault(Locale.ROOT);
        for (int i = 0; i < args.length; i++) {
            // The JVM puts this character in place of bytes that it cannot decode, and what they were is lost.
            if (args[i].indexOf('\uFFFD') < 0) continue;
            System.err.println("payledger: argument " + (i + 1) + " could not be read as UTF-8, so nothing was done");
            System.exit(CommandLine.ExitCode.USAGE);
        }
        // Setting up the parser of options would be a quarter of what a node does before it opens its replicas.
        if (args.length == 3 && args[0].equals("node") && args[1].equals("--dir")
                && Files.exists(new NodeDirectory(Path.of(args[2])).config())) {
            System.exit(runNode(args));
        }
        // JSON and exports are UTF-8 whatever the locale, which would otherwise turn users' text into question marks.
        int status = commandLine(neededFor(args)).setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                // Only a writer that is made straight from the stream knows of the stream's errors.
                .setErr(new PrintWriter(System.err, true, System.err.charset())).execute(args);
        // The JVM waits 300 ms at its exit for any thread that is in a system call, as an HTTP client's always is.
        Thread.getAllStackTraces().keySet().stream().filter(thread -> thread.getName().startsWith("HttpClient-"))
                .forEach(Thread::interrupt);
        System.exit(status);
    }

    private static int runNode(String[] args) {
        try {
            return new NodeCommand().run(new NodeDirectory(Path.of(args[2])));
        } catch (IOException | InterruptedException | RuntimeException failure) {
            ParseResult parsed = commandLine(neededFor(args)).parseArgs(args);
            CommandLine node = parsed.asCommandLineList().getLast();
            try {
                return CommandFailure.report(failure, node, parsed);
            } catch (Exception bug) {
                bug.printStackTrace(node.getErr());
                node.getErr().flush();
                return CommandLine.ExitCode.SOFTWARE;
            }
        }
    }

    /** The command with all its subcommands, ready to execute. */
    public static CommandLine commandLine() {
        return commandLine(COMMANDS);
    }

    /** Help succeeds without doing the command, so it must be asked for in a way that no script's id could be. */
    private static void requirePlainHelp(ParseResult parsed) {
        List<CommandLine> path = parsed.asCommandLineList();
        CommandLine last = path.getLast();
        if (!last.isUsageHelpRequested() && !last.isVersionHelpRequested()) return;
        List<String> words = parsed.originalArgs();
        boolean isAlone = words.size() == path.size() && !words.getLast().contains("=");
        if (!isAlone && !words.contains("--help") && !last.getCommandSpec().positionalParameters().isEmpty())
            throw new UnmatchedArgumentException(last, "Nothing was done: -h and -V take no value, and stand alone");
    }

    /** Reading every subcommand's options takes longer than most of them take to run. */
    private static List<Class<?>> neededFor(String[] args) {
        if (List.of(args).equals(List.of("--version"))) return List.of();
        return COMMANDS.stream().filter(command -> args.length > 0 && command != HelpCommand.class
                && command.getAnnotation(Command.class).name().equals(args[0])).findFirst()
                .<List<Class<?>>>map(List::of).orElse(COMMANDS);
    }

    private static CommandLine commandLine(List<Class<?>> commands) {
        CommandLine line = new CommandLine(new Main());
        line.getCommandSpec().version("payledger " + Main.class.getPackage().getImplementationVersion());
        commands.forEach(line::addSubcommand);
        CommandLine processor = line.getSubcommands().get("processor");
        if (processor != null) processor.addSubcommand(new DrillCommand()).addSubcommand(new StripeStandInCommand());
        IParameterExceptionHandler usual = line.getParameterExceptionHandler();
        line.setParameterExceptionHandler((failure, args) -> {
            int status = usual.handleParseException(failure, args);
            if (failure instanceof UnmatchedArgumentException || failure instanceof MissingParameterException) {
                if (!failure.getCommandLine().getCommandSpec().positionalParameters().isEmpty())
                    failure.getCommandLine().getErr()
                            .println("If an id begins with -, give the options first, and put -- before it.");
            }
            return status;
        });
        IExecutionStrategy run = line.getExecutionStrategy();
        line.setExecutionStrategy(parsed -> {
            requirePlainHelp(parsed);
            return run.execute(parsed);
        });
        // Otherwise an id such as -Vb7 would be a request for the version, which succeeds.
        line.setPosixClusteredShortOptionsAllowed(false);
        return line.registerConverter(Path.class, LocalPaths::parse)
                .registerConverter(Location.class, LocalPaths::parseLocation)
                .setExecutionExceptionHandler(CommandFailure::report)
                .setCaseInsensitiveEnumValuesAllowed(true).setExpandAtFiles(false).setUsageHelpAutoWidth(true);
    }
}
