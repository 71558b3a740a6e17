package org.payledger.server.healing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.protocol.Mended;

/** Watches every shard for a forced quorum, which may have lost events that were durable. Any thread may ask it. */
final class Losses implements Runnable {
    private static final long LEAST_PAUSE_MILLIS = 1_000;
    private static final long PAUSE_MILLIS_PER_SHARD = 10;

    /**
     * A shard's latest forced quorum.
     *
     * @param version that of the register which holds {@code afterMicros}
     * @param afterMicros the ledger time up to which the shard lost nothing, or 0 if that is not known
     */
    record Loss(int shard, int forcedQuorums, long version, long afterMicros) {
        /** The count alone falls in a restore, which takes healing's positions back by itself. */
        boolean isCoveredBy(Loss earlier) {
            return shard == earlier.shard && forcedQuorums <= earlier.forcedQuorums && version == earlier.version
                    && afterMicros == earlier.afterMicros;
        }
    }

    private final Healer.Host host;
    private volatile List<Loss> latest = List.of();

    Losses(Healer.Host host) {
        this.host = host;
    }

    /** It lacks the shards that do not answer, or are still being mended. */
    List<Loss> latest() {
        return latest;
    }

    @Override
    public void run() {
        try {
            while (true) {
                int shards = host.leads().getAsBoolean()
                        ? host.ledger().call(gateway -> completedFuture(gateway.shards())).get()
                        : 0;
                latest = IntStream.range(0, shards)
                        .mapToObj(shard -> host.ledger().call(gateway -> lossOf(gateway, shard))
                                .exceptionally(_ -> Optional.empty()))
                        .toList().stream().flatMap(loss -> loss.join().stream()).toList();
                Thread.sleep(Math.max(LEAST_PAUSE_MILLIS, shards * PAUSE_MILLIS_PER_SHARD));
            }
        } catch (InterruptedException | ExecutionException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Until a shard is mended, its register may be that of an earlier loss. */
    private static CompletableFuture<Optional<Loss>> lossOf(Gateway gateway, int shard) {
        return gateway.register(shard, Mended.SOUND_REGISTER)
                .thenCompose(first -> first.version() == 0 ? completedFuture(false) : Janitor.hasMended(gateway, shard))
                .thenCompose(mended -> mended
                        ? gateway.forcedQuorums(shard).thenCombine(gateway.register(shard, Mended.SOUND_REGISTER),
                                (count, sound) -> Optional
                                        .of(new Loss(shard, count, sound.version(), Mended.soundMicros(sound))))
                        : completedFuture(Optional.empty()));
    }
}
