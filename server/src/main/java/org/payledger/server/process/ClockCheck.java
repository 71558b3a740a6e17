package org.payledger.server.process;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.ClockTolerance;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.UncheckedStop;

/** Ends a shard's {@link UncheckedStop} without an operator, if the {@link TimeDaemon} bears out the shard's time. */
public record ClockCheck(Gateway gateway, Supplier<Optional<TimeDaemon.Reading>> daemon) {
    public CompletableFuture<?> round(List<Integer> shards) {
        if (daemon.get().isEmpty()) return completedFuture(false);
        return CompletableFuture.allOf(shards.stream()
                .map(shard -> gateway.register(shard, UncheckedStop.REGISTER).thenCompose(stop -> check(shard, stop)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** The daemon is read after the shard's time, so no delay can hide that this is behind. A later stop fails the write. */
    private CompletableFuture<Boolean> check(int shard, Register stop) {
        if (UncheckedStop.in(stop) == null) return completedFuture(false);
        return gateway.tick(shard).thenCompose(time -> daemon.get().filter(truth -> bearsOut(truth, time)).isPresent()
                ? gateway.compareAndSet(shard, UncheckedStop.REGISTER, stop.version(), new byte[0])
                        .thenApply(Optional::isPresent)
                : completedFuture(false));
    }

    private static boolean bearsOut(TimeDaemon.Reading truth, long time) {
        return ClockTolerance.allows(truth.micros() + truth.errorMicros() - time);
    }
}
