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
import picocli.CommandLine.ExitCode;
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

    /** The key, once it may have paid. */
    private @Nullable String used;
    private boolean refused;

    /** Makes the request, {@linkplain #send sends} it, and shows the result. */
    abstract void move();

    /** A script takes exit code 1 for a refusal, and may pay again with a new key. So no other failure may end in it. */
    @Override
    public final void run() {
        used = key;
        try {
            move();
        } catch (RuntimeException | Error e) {
            if (used == null || refused || CommandFailure.isOfUsage(e))
                throw e;
            throw new CommandFailure(CommandFailure.describe(e)
                    + "\nThe key may have paid, now or earlier, so do not use a new one. Run the same command again with"
                    + " --key '" + used.replace("'", "'\\''") + "'", CommandFailure.UNKNOWN);
        }
    }

    final LedgerClient client() {
        return cluster.client();
    }

    final Views views() {
        return new Views(output);
    }

    /** Sends a write and returns what it made. */
    final <T> T send(BiFunction<LedgerClient, String, CompletableFuture<Outcome<T>>> write) {
        LedgerClient client = client();
        if (used == null) {
            used = UUID.randomUUID().toString();
            // Before sending: whoever interrupts the command needs the key to finish it safely.
            output.err().println("key: " + used);
            if (output.err().checkError())
                throw new CommandFailure("cannot print a new key, so nothing was sent; give --key", ExitCode.USAGE);
        }
        return switch (write.apply(client, used).join()) {
            case Outcome.Applied<T>(T value, boolean replayed) -> {
                if (replayed) output.err().println("replayed: this key had been applied, and nothing moved again");
                yield value;
            }
            case Outcome.Refused<T>(Problem problem) -> {
                refused = true;
                throw new CommandFailure("refused: " + problem);
            }
            case Outcome.Unknown<T>(Problem problem) -> throw new CommandFailure(problem.isRejection()
                    ? "this attempt was turned away, which needs mending first (" + problem + ")"
                    : "the outcome is unknown (" + problem + ")");
        };
    }
}
