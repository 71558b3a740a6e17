package org.payledger.tools.lookup;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.ExceptionCase;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Output;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code payledger exceptions}. */
@Command(name = "exceptions", description = "List or close the processor's contradictions and unmatched notices.")
public final class ExceptionsCommand implements Runnable {
    @Option(names = "--closed", description = "List the closed ones instead of the open ones.")
    private boolean closed;

    @Option(names = "--partial", description = "Leave out the shards that do not answer, and name them on standard error.")
    private boolean partial;

    @Option(names = "--close", paramLabel = "ID", description = "Close this one. It needs --note.")
    private @Nullable String close;

    @Option(names = "--note", paramLabel = "TEXT", description = "What was found, and what was done about it.")
    private @Nullable String note;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public void run() {
        if (close != null && note != null) {
            String kept = cluster.client().closeException(close, note).note();
            if (!note.equals(kept))
                throw new CommandFailure("Already closed, so your note was not kept. Its note is: " + kept);
            output.fields(Map.of("closed", close));
        } else if (close == null && note == null) {
            list(cluster.client());
        } else {
            throw new CommandFailure("--close and --note go together", CommandLine.ExitCode.USAGE);
        }
    }

    private void list(LedgerClient client) {
        Set<Integer> missing = new TreeSet<>();
        Iterable<ExceptionCase> cases = partial
                ? client.reachableExceptions(!closed, missing::add)
                : closed ? client.closedExceptions() : client.openExceptions();
        output.list(List.of("created", "id", "kind", "subject", closed ? "note" : "detail"),
                cases, one -> List.of(one.created(), one.id(),
                        one.kind(), one.subject(), Objects.requireNonNullElse(one.note(), one.detail())));
        if (missing.isEmpty()) return;
        output.err().println("This list is partial: shards " + missing + " did not answer.");
        output.err().flush();
    }
}
