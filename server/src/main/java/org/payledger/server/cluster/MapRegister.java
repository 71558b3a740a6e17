package org.payledger.server.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.payledger.ledger.model.Register;
import org.payledger.server.routing.BackgroundGateway;

/** The cluster map's one true copy, in a register on shard 0. Any node may change it. Thread-safe. */
public final class MapRegister {
    private static final long FIRST_BACK_OFF_MILLIS = 20;
    private static final long MAX_BACK_OFF_MILLIS = 10_000;

    private final BackgroundGateway gateway;
    private final Maps maps;
    /** A restored ledger holds the register of the cluster that it came from, so each cluster has its own. */
    private final String name;

    public MapRegister(BackgroundGateway gateway, Maps maps) {
        this.gateway = gateway;
        this.maps = maps;
        name = "cluster/" + maps.current().cluster();
    }

    /** A map that holds every change made before this call. */
    public CompletableFuture<ClusterMap> latest() {
        return change(map -> map);
    }

    /** Applies a change to the latest map, again if another change came between, and returns the result. */
    public CompletableFuture<ClusterMap> change(UnaryOperator<ClusterMap> change) {
        return change(change, FIRST_BACK_OFF_MILLIS);
    }

    /** Without the pauses, n nodes that start together would each read and write the whole map up to n times. */
    private CompletableFuture<ClusterMap> change(UnaryOperator<ClusterMap> change, long backOffMillis) {
        return gateway.call(ledger -> ledger.register(name)).thenComposeAsync(register -> {
            ClusterMap old = adopt(register);
            ClusterMap changed = change.apply(old);
            if (changed.equals(old)) return CompletableFuture.completedFuture(old);
            byte[] next = ClusterMap.CODEC.encode(changed.published());
            return gateway.call(ledger -> ledger.compareAndSet(name, register.version(), next)).thenCompose(
                    set -> set.map(this::adopt).map(CompletableFuture::completedFuture)
                            .orElseGet(() -> pause(backOffMillis)
                                    .thenCompose(
                                            _ -> change(change, Math.min(2 * backOffMillis, MAX_BACK_OFF_MILLIS)))));
        }, Thread::startVirtualThread);
    }

    private static CompletableFuture<Boolean> pause(long mostMillis) {
        return new CompletableFuture<Boolean>().completeOnTimeout(true,
                ThreadLocalRandom.current().nextLong(mostMillis),
                TimeUnit.MILLISECONDS);
    }

    /** The register is unset until the first change, and may be behind after an operator has forced a quorum. */
    private ClusterMap adopt(Register register) {
        if (register.version() != 0) maps.offer(ClusterMap.CODEC.decode(register.value()));
        return maps.current();
    }
}
