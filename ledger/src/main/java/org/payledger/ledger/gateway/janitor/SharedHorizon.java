package org.payledger.ledger.gateway.janitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Has every shard forget the keys that have had their life on all shards. Shard 0's janitor runs it. What a shard says
 * of the time that it has seen stays true whatever follows, so a round may be late, repeated or cut short.
 */
final class SharedHorizon {
    /** With a window of a day, a round comes every 84 s. It costs each shard one read and one command. */
    private static final int ROUNDS_PER_WINDOW = 1024;

    private final Gateway gateway;
    private final Calls calls;
    private long nextRoundMicros;

    SharedHorizon(Gateway gateway) {
        this.gateway = gateway;
        calls = gateway.calls;
    }

    CompletableFuture<?> runIfDue() {
        return calls.clock() < nextRoundMicros ? completedFuture(true) : run();
    }

    CompletableFuture<?> run() {
        return ask(0).thenCompose(first -> {
            nextRoundMicros = calls.clock() + gateway.rules().windowMicros() / ROUNDS_PER_WINDOW;
            // Until shard 0 has run for a key's life, nobody else need be asked.
            return first.own() <= 0
                    ? completedFuture(List.of())
                    : new EveryShard<>(this::ask, Reply.Horizon::shardsKnown).ask(calls).thenCompose(this::share);
        });
    }

    private CompletableFuture<Reply.Horizon> ask(int shard) {
        return calls.read(shard, new Query.Horizon()).thenApply(Reply.Horizon.class::cast);
    }

    private CompletableFuture<List<Reply>> share(List<Reply.Horizon> horizons) {
        long least = horizons.stream().mapToLong(Reply.Horizon::own).min().orElseThrow();
        return Futures.all(
                IntStream.range(0, horizons.size()).filter(shard -> horizons.get(shard).shared() < least).boxed()
                        .toList(),
                shard -> calls.write(shard, new Command.ForgetKeys(least)));
    }
}
