package org.payledger.tools.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.payledger.client.LedgerException;
import org.payledger.ledger.codec.LaterFormat;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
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
        Throwable cause = failure;
        while (cause.getCause() != null && (cause instanceof CompletionException || cause instanceof ExecutionException
                || cause instanceof UncheckedIOException)) {
            cause = cause.getCause();
        }
        CommandFailure known = switch (cause) {
            case CommandFailure own -> own;
            case LedgerException e -> new CommandFailure(e.problem().toString(), e.retryable() ? UNKNOWN : 1);
            case DamagedStore e -> new CommandFailure(String.valueOf(e.getMessage()));
            case UnknownFormat e -> new CommandFailure(String.valueOf(e.getMessage()));
            case LaterFormat e -> new CommandFailure(String.valueOf(e.getMessage()));
            case NoSuchFileException e -> new CommandFailure("no such file: " + e.getFile());
            case AccessDeniedException e -> new CommandFailure("permission denied: " + e.getFile());
            case IOException e -> new CommandFailure(Objects.requireNonNullElse(e.getMessage(), e.toString()));
            default -> throw failure;
        };
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": "
                + String.valueOf(known.getMessage()).lines().map(Output::text).collect(Collectors.joining("\n")));
        command.getErr().flush();
        return known.exitCode;
    }
}
