package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.server.host.ShardHost;
import org.payledger.simulator.Simulation;
import org.payledger.tools.chaos.load.Population;

/**
 * One replica forgets that a transfer was reversed. These nodes have no audit, so only their digests and answers can tell.
 * {@code -Dsimulation.seed} gives a script another schedule.
 */
abstract class DivergenceScript {
    final Simulation simulation;
    final Diary diary;
    final Cluster cluster;
    final Recorded transfer;
    final int leader;

    DivergenceScript() {
        this(Long.getLong("simulation.seed", 1));
    }

    DivergenceScript(long seed) {
        simulation = new Simulation(seed);
        diary = new Diary(simulation.scheduler(), _ -> {});
        cluster = new Cluster(simulation, new Plan(3, 3, 1, 0, 1, false, 1 << 20, 1 << 20,
                Duration.ofMinutes(10), Duration.ofMinutes(10), false, new Population(3, 2, 1, 1, 2), Set.of(), 0, 0,
                Integer.MAX_VALUE, false), diary);
        cluster.ids().forEach(cluster::start);
        cluster.demand("a cluster that is well", cluster::isWell);
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        leader = cluster.leadersOf(0).getFirst();
        for (String id : List.of("ann", "bob"))
            call(gateway -> gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, "USD", 500, 0)));
        transfer = ((Outcome.Applied<Recorded>) call(
                gateway -> gateway.submit("t", new Operation.Transfer("ann", "bob", 100, "USD", Metadata.NONE))))
                .value();
        assertThat(reverse("first")).isInstanceOf(Outcome.Applied.class);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
    }

    @AfterEach
    void close() {
        diary.close();
    }

    void forget(int node) {
        alter(node, store -> store.delete(Table.STATES, RowKeys.position(transfer.position())));
    }

    static List<byte[]> reservationsIn(Store store) {
        List<byte[]> keys = new ArrayList<>();
        store.scan(Table.CLAIMS, new byte[0], (key, _) -> keys.add(key.clone()));
        return keys;
    }

    void copyFromTheLeader(int node) {
        cluster.machine(node).kill();
        cluster.demand("the deactivation", () -> host(leader).replica().status().deactivated().contains(node));
        for (int i = 0; i < 3; i++) {
            cluster.scheduler.runFor(Duration.ofSeconds(3));
            // A leader that finds a wrong row of its own meanwhile hands over to its copy.
            for (int source : List.of(leader, 3 - leader - node))
                cluster.demand("a checkpoint", host(source).replica().checkpoint()::isDone);
        }
        cluster.start(node);
        cluster.demand("a cluster that is well", cluster::isWell);
        assertThat(host(node).replica().origin()).matches(origin -> origin.isCopy() && origin.node() == leader);
    }

    <T> void assertUnanswered(Function<Gateway, CompletableFuture<T>> call) {
        CompletableFuture<T> answer = start(call);
        cluster.demand("an outcome", answer::isDone);
        assertThat(answer).isCompletedExceptionally();
    }

    void alter(int node, Consumer<Store> change) {
        cluster.invariants.excuse(node, Invariants.Excuse.ROTTEN);
        cluster.invariants.hasWrongRows = true;
        CompletableFuture<?> done = host(node).locally((_, store) -> {
            change.accept(store);
            return true;
        });
        cluster.demand("the damage", done::isDone);
    }

    /** Writes as the shard itself does, so that the row has a right checksum and is in the digest. */
    void miswrite(int node, Consumer<Store> change) {
        alter(node, _ -> change.accept(
                (Store) fieldOf(fieldOf(requireNonNull(host(node).shardIfOpen()), "state"), "store")));
    }

    private static Object fieldOf(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return requireNonNull(field.get(owner));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(name, e);
        }
    }

    long balanceOfBob() {
        return call(gateway -> gateway.account("bob")).orElseThrow().available().longValueExact();
    }

    Outcome<Recorded> reverse(String key) {
        return call(reversal(key));
    }

    Function<Gateway, CompletableFuture<Outcome<Recorded>>> reversal(String key) {
        return gateway -> gateway.submit(key, new Operation.Reversal(transfer.id(), Metadata.NONE));
    }

    ShardHost host(int node) {
        return requireNonNull(cluster.up(node)).hosts().iterator().next();
    }

    <T> T call(Function<Gateway, CompletableFuture<T>> call) {
        CompletableFuture<T> answer = start(call);
        cluster.demand("an answer", answer::isDone);
        return answer.join();
    }

    <T> CompletableFuture<T> start(Function<Gateway, CompletableFuture<T>> call) {
        return start(leader, call);
    }

    <T> CompletableFuture<T> start(int via, Function<Gateway, CompletableFuture<T>> call) {
        var gateway = new CompletableFuture<Gateway>();
        CompletableFuture<T> answer = gateway.thenCompose(call);
        requireNonNull(cluster.up(via)).enter(cluster.scheduler.random(), gateway::complete);
        return answer;
    }
}
