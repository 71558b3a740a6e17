package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Register;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Holds back the answer to a {@link Finalization} until its version is in force everywhere: every node has saved the map, and every
 * shard has applied an entry by the new rules. A register on shard 0 keeps the version before until then, so that a repeated request
 * waits too. Any thread may call it.
 */
public final class VersionBarrier {
    private static final long PATIENCE_NANOS = SECONDS.toNanos(5);
    private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

    private final ClusterContext node;
    private final Census census;
    private final BackgroundGateway gateway;
    private final String register;

    public VersionBarrier(ClusterContext node, Census census) {
        this.node = node;
        this.census = census;
        gateway = node.register().gateway;
        register = "finalizing/" + node.map().cluster();
    }

    /**
     * Fails with {@link Unavailable} if some node or shard is slow to take the version up, though the map then has it.
     *
     * @param raise takes the map to the version
     */
    public <T> CompletableFuture<T> around(int version, Act act, Supplier<CompletableFuture<T>> raise) {
        return node.register().latest().thenCompose(before -> {
            boolean isNew = version > before.clusterVersion();
            return (isNew ? open(before.clusterVersion()) : Chore.DONE).thenCompose(_ -> raise.get())
                    .thenCompose(result -> close(act, isNew).thenApply(_ -> result));
        });
    }

    private CompletableFuture<Void> open(int version) {
        return gateway.call(ledger -> ledger.register(register).thenCompose(old -> ledger.compareAndSet(register,
                old.version(), old.value().length > 0 ? old.value() : new byte[]{(byte) version})))
                .thenCompose(set -> set.isPresent() ? Chore.DONE : open(version));
    }

    private CompletableFuture<Void> close(Act act, boolean isNew) {
        ClusterMap map = node.map();
        return gateway.call(ledger -> ledger.register(register)).thenCompose(mark -> {
            boolean isOpen = mark.value().length > 0 && mark.value()[0] < map.clusterVersion();
            if (!isOpen && !isNew) return Chore.DONE;
            return awaitEveryone(map, node.loop().nanoTime() + PATIENCE_NANOS)
                    .thenCompose(_ -> isOpen ? clear(mark, act) : Chore.DONE);
        });
    }

    /** A version that has no administrative log could not log the act together with the map. */
    private CompletableFuture<Void> clear(Register mark, Act act) {
        List<Act> acts = mark.value()[0] < Actor.SINCE ? List.of(act) : List.of();
        return gateway.call(ledger -> ledger.compareAndSet(0, register, mark.version(), new byte[0], acts))
                .thenAccept(_ -> {});
    }

    private CompletableFuture<Void> awaitEveryone(ClusterMap map, long deadlineNanos) {
        return nodesWithout(map)
                .thenCompose(nodes -> nodes.isEmpty() ? shardsWithout(map) : completedFuture(nodes))
                .thenCompose(behind -> {
                    if (behind.isEmpty()) return Chore.DONE;
                    if (node.loop().nanoTime() - deadlineNanos > 0) {
                        throw new Unavailable("the cluster is going to version " + map.clusterVersion() + ", but "
                                + Finalization.someOf(behind) + " may not follow it yet; see `payledger status`,"
                                + " and then finalize again", false);
                    }
                    return node.loop().after(POLL_NANOS).thenCompose(_ -> awaitEveryone(map, deadlineNanos));
                });
    }

    private CompletableFuture<List<String>> nodesWithout(ClusterMap map) {
        return census.survey(map.present().stream().map(Member::id).toList()).thenApply(reports -> {
            Map<Integer, Long> saved = reports.stream().collect(
                    toMap(NodeReport::node, report -> Objects.requireNonNullElse(report.savedMapVersion(), 0L)));
            return map.present().stream()
                    .filter(member -> saved.containsKey(member.id())
                            ? saved.get(member.id()) < map.version()
                            : !map.isVacated(member))
                    .map(member -> "node " + member.id()).toList();
        });
    }

    /** A shard never goes back to earlier rules, so this outlasts a leader whose disk has lost the map. */
    private CompletableFuture<List<String>> shardsWithout(ClusterMap map) {
        return gateway.call(Gateway::tickAll).thenApply(shards -> IntStream.range(0, shards.size())
                .filter(shard -> Objects.requireNonNullElse(shards.get(shard).version(), 0) < map.clusterVersion())
                .mapToObj(shard -> "shard " + shard).toList());
    }
}
