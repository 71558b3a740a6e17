package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Register;
import org.payledger.runtime.Loop;
import org.payledger.runtime.Loop.Workers;
import org.payledger.server.routing.BackgroundGateway;

/**
 * The cluster map's one true copy, in a register on shard 0. Any node may change it. Any thread may call it, and
 * futures complete on the background gateway's loop.
 */
public final class MapRegister {
    private static final long FIRST_BACK_OFF_MILLIS = 20;
    private static final long MAX_BACK_OFF_MILLIS = 10_000;

    /** @param next the changed map, encoded; null if the change made no difference */
    private record Proposal(ClusterMap old, byte @Nullable [] next, boolean differs) {}

    public final BackgroundGateway gateway;
    private final Loop loop;
    private final Maps maps;
    /** A restored ledger holds the register of the cluster that it came from, so each cluster has its own. */
    private final String name;

    public MapRegister(BackgroundGateway gateway, Loop loop, Maps maps) {
        this.gateway = gateway;
        this.loop = loop;
        this.maps = maps;
        name = "cluster/" + maps.current().cluster();
    }

    /** A map that holds every change made before this call. */
    public CompletableFuture<ClusterMap> latest() {
        return change(map -> map);
    }

    /** The same as {@link #latest}, but it never writes, and so also serves while the map is being recovered. */
    CompletableFuture<ClusterMap> read() {
        return gateway.call(ledger -> ledger.register(name))
                .thenCompose(register -> loop.offload(Workers.BACKGROUND, () -> adopt(register)));
    }

    /**
     * Applies a change to the latest map, again if another change came between, and returns the result. The change runs
     * on a worker, since planning a large cluster takes too long for a loop.
     */
    public CompletableFuture<ClusterMap> change(UnaryOperator<ClusterMap> change) {
        return change(List.of(), change, FIRST_BACK_OFF_MILLIS);
    }

    /** The same for a change that somebody has asked for, which is logged if it makes a difference. */
    public CompletableFuture<ClusterMap> change(Act act, UnaryOperator<ClusterMap> change) {
        return change(List.of(act), change, FIRST_BACK_OFF_MILLIS);
    }

    /** Without the pauses, n nodes that start together would each read and write the whole map up to n times. */
    private CompletableFuture<ClusterMap> change(List<Act> acts, UnaryOperator<ClusterMap> change, long backOffMillis) {
        return gateway.call(ledger -> ledger.register(name)).thenCompose(register -> loop
                .offload(Workers.BACKGROUND, () -> propose(register, change)).thenCompose(proposal -> {
                    byte[] next = proposal.next();
                    if (next == null) return completedFuture(proposal.old());
                    return gateway.gateway()
                            .compareAndSet(0, name, register.version(), next, proposal.differs() ? acts : List.of())
                            .thenCompose(set -> set.isPresent()
                                    ? loop.offload(Workers.BACKGROUND, () -> adopt(set.get()))
                                    : changeLater(acts, change, backOffMillis));
                }));
    }

    private CompletableFuture<ClusterMap> changeLater(List<Act> acts, UnaryOperator<ClusterMap> change,
            long backOffMillis) {
        return loop.after(MILLISECONDS.toNanos(loop.random().nextLong(backOffMillis)))
                .thenCompose(_ -> change(acts, change, Math.min(2 * backOffMillis, MAX_BACK_OFF_MILLIS)));
    }

    private Proposal propose(Register register, UnaryOperator<ClusterMap> change) {
        adopt(register);
        if (maps.isRecovering()) {
            throw new Unavailable("shard 0 has been forced, and has yet to hear from every other shard", false);
        }
        ClusterMap old = maps.current();
        ClusterMap changed = change.apply(old);
        boolean differs = !changed.equals(old);
        return new Proposal(old,
                differs || maps.isRegisterOverruled() ? ClusterMap.CODEC.encode(changed.published()) : null, differs);
    }

    /** The register is unset until the first change, and may be behind after an operator has forced a quorum. */
    private ClusterMap adopt(Register register) {
        return maps.registered(register.version() == 0 ? null : ClusterMap.CODEC.decode(register.value()));
    }
}
