package org.payledger.tools.lookup;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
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
        output.list(List.of("created", "id", "kind", "subject", closed ? "note" : "detail"),
                closed ? client.closedExceptions() : client.openExceptions(), one -> List.of(one.created(), one.id(),
                        one.kind(), one.subject(), Objects.requireNonNullElse(one.note(), one.detail())));
    }
}
