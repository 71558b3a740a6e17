package org.payledger.server.process;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.ClockTolerance;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.UncheckedStop;

/**
 * Ends a shard's {@link UncheckedStop} without an operator, if the {@link TimeDaemon} bears out the shard's clocks.
 *
 * @param lagMicros how far a shard's time is behind the date that most of its clocks have reached
 */
public record ClockCheck(Gateway gateway, Supplier<Optional<TimeDaemon.Reading>> daemon, IntToLongFunction lagMicros) {
    private static final long LEAP_TOLERANCE_MICROS = TimeUnit.MINUTES.toMicros(1);

    public CompletableFuture<?> round(List<Integer> shards) {
        if (daemon.get().isEmpty()) return completedFuture(false);
        return CompletableFuture.allOf(shards.stream()
                .map(shard -> gateway.register(shard, UncheckedStop.REGISTER).thenCompose(stop -> check(shard, stop)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** The daemon is read after the shard's time, so no delay can hide that this is behind. A later stop fails the write. */
    private CompletableFuture<Boolean> check(int shard, Register stop) {
        if (UncheckedStop.in(stop) == null) return completedFuture(false);
        return gateway.tick(shard).thenCompose(time -> followLeap(shard, time))
                .thenCompose(time -> daemon.get().filter(truth -> bearsOut(truth, time)).isPresent()
                        ? gateway.compareAndSet(shard, UncheckedStop.REGISTER, stop.version(), new byte[0])
                                .thenApply(Optional::isPresent)
                        : completedFuture(false));
    }

    /** One daemon with a wrong source moves ledger time only to a date that most clocks have too. Returns the shard's time. */
    private CompletableFuture<Long> followLeap(int shard, long time) {
        long date = time + lagMicros.applyAsLong(shard);
        if (date == time) return completedFuture(time);
        return daemon.get().filter(truth -> Math.abs(truth.micros() - date) <= LEAP_TOLERANCE_MICROS)
                .map(truth -> gateway.advanceTime(Math.min(date, truth.micros())))
                .orElseGet(() -> completedFuture(time));
    }

    private static boolean bearsOut(TimeDaemon.Reading truth, long time) {
        return ClockTolerance.allows(truth.micros() + truth.errorMicros() - time);
    }
}
