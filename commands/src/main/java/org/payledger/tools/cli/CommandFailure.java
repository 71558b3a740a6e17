package org.payledger.tools.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerException;
import org.payledger.codec.LaterFormat;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.FileFailures;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;

/** Ends a command with one line on standard error, and no stack trace. */
public final class CommandFailure extends RuntimeException {
    /** The exit code when the outcome is unknown, so that the same command should be run again. */
    public static final int UNKNOWN = 3;

    private final int exitCode;

    public CommandFailure(String message) {
        this(message, 1);
    }

    public CommandFailure(String message, int exitCode) {
        super(message);
        this.exitCode = exitCode;
    }

    public int exitCode() {
        return exitCode;
    }

    /** Reports the failures that a user can act on, and lets bugs keep their stack traces. */
    public static int report(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        CommandFailure known = known(failure);
        if (known == null) throw failure;
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": "
                + String.valueOf(known.getMessage()).lines().map(Output::text).collect(Collectors.joining("\n")));
        command.getErr().flush();
        return known.exitCode;
    }

    /** Whether the command line is wrong, so that nothing was sent. */
    public static boolean isOfUsage(Throwable failure) {
        return failure instanceof CommandFailure own && own.exitCode == CommandLine.ExitCode.USAGE;
    }

    /** Whether running the command again may end otherwise. */
    public static boolean isRetryable(Throwable failure) {
        CommandFailure known = known(failure);
        return known != null && known.exitCode == UNKNOWN;
    }

    /** What went wrong, for a message that says more. */
    public static String describe(Throwable failure) {
        CommandFailure known = known(failure);
        return known == null ? failure.toString() : String.valueOf(known.getMessage());
    }

    private static @Nullable CommandFailure known(Throwable failure) {
        Throwable cause = failure;
        while (cause.getCause() != null && (cause instanceof CompletionException || cause instanceof ExecutionException
                || cause instanceof UncheckedIOException)) {
            cause = cause.getCause();
        }
        return switch (cause) {
            case CommandFailure own -> own;
            case LedgerException e -> new CommandFailure(e.problem().toString(), e.retryable() ? UNKNOWN : 1);
            case DamagedStore e -> new CommandFailure(String.valueOf(e.getMessage()));
            case UnknownFormat e -> new CommandFailure(String.valueOf(e.getMessage()));
            case LaterFormat e -> new CommandFailure(String.valueOf(e.getMessage()));
            case IOException e -> new CommandFailure(FileFailures.describe(e));
            default -> null;
        };
    }
}
