package org.payledger.tools.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.simulator.Scheduler;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.load.Population;

/** What callers need of a simulation, whether it has {@link WholeNodes} or {@link BareShards}. */
interface SimulatedLedger {
    Scheduler scheduler();

    Diary diary();

    Population people();

    Rules rules();

    /** How many shards the ledger began with. */
    int shards();

    List<Integer> nodes();

    /** Runs a task with one of a node's gateways, or returns false if the node is down. */
    boolean enter(int node, RandomGenerator random, Consumer<Gateway> task);

    /** Starts an attempt on its gateway's loop when the node has room for it, or refuses it. */
    default CompletableFuture<Reply> admit(Gateway gateway, Operation operation, BooleanSupplier waiting,
            Supplier<CompletableFuture<Reply>> work) {
        return work.get();
    }

    /** Runs the simulation until something holds that must come about once the faults have stopped. */
    void demand(String what, BooleanSupplier done);

    boolean isMovingSlots();

    /** Whether an operator has given up acknowledged writes, which no caller will send again. */
    boolean hasLostWrites();

    /** Whether a quorum has been asked to be forced, or the ledger restored. */
    default boolean wasRecovered() {
        return false;
    }

    /** Whether {@code cluster advance-time} would accept the nodes' clocks. */
    default boolean wouldClocksPassACheck() {
        return true;
    }

    /** Whether a stop may have had no monotonic clock to measure it. Bare shards have none. */
    default boolean mayLackMonotonicClocks() {
        return true;
    }

    /** Whether a shard's clocks may have leapt by ten minutes that no monotonic clock saw. */
    default boolean mayHaveLeapt() {
        return true;
    }

    /** Whether its nodes are in regions that are far apart. */
    default boolean isStretched() {
        return false;
    }
}
