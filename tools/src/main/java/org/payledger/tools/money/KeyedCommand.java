package org.payledger.tools.money;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.Problem;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Output;
import org.payledger.tools.lookup.Views;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What every command that moves money shares: its key, and how its outcome is reported. */
abstract class KeyedCommand implements Runnable {
    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Option(names = "--key", paramLabel = "KEY", description = "The idempotency key. The same command with the same key moves nothing again. Default: new")
    private @Nullable String key;

    final Views views() {
        return new Views(output);
    }

    /** Sends a write and returns what it made. */
    final <T> T send(BiFunction<LedgerClient, String, CompletableFuture<Outcome<T>>> write) {
        LedgerClient client = cluster.client();
        String used = key != null ? key : UUID.randomUUID().toString();
        if (key == null) {
            // Before sending: whoever interrupts the command needs the key to finish it safely.
            output.err().println("key: " + used);
            output.err().flush();
        }
        return switch (write.apply(client, used).join()) {
            case Outcome.Applied<T>(T value, boolean replayed) -> {
                if (replayed) output.err().println("replayed: this key had been applied, and nothing moved again");
                yield value;
            }
            case Outcome.Refused<T>(Problem problem) -> throw new CommandFailure("refused: " + problem);
            case Outcome.Unknown<T>(Problem problem) -> throw new CommandFailure("the outcome is unknown (" + problem
                    + "). Run the same command again with --key '" + used + "'", CommandFailure.UNKNOWN);
        };
    }
}
