package org.payledger.tools.simulation;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.simulator.Scheduler;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.load.Population;

/** A cluster of production nodes, as its callers see it. */
record WholeNodes(Cluster cluster) implements SimulatedLedger {
    @Override
    public Scheduler scheduler() {
        return cluster.scheduler;
    }

    @Override
    public Diary diary() {
        return cluster.diary;
    }

    @Override
    public Population people() {
        return cluster.plan.people();
    }

    @Override
    public Rules rules() {
        return BareShards.rulesOf(cluster.map().rules(), Rules.DEFAULTS.allowance());
    }

    @Override
    public int shards() {
        return cluster.plan.shards();
    }

    @Override
    public List<Integer> nodes() {
        return cluster.ids();
    }

    @Override
    public boolean enter(int id, RandomGenerator random, Consumer<Gateway> task) {
        NodeProcess node = cluster.reach(id);
        if (node != null) node.enter(random, task);
        return node != null;
    }

    @Override
    public void demand(String what, BooleanSupplier done) {
        cluster.demand(what, done);
    }

    @Override
    public boolean isMovingSlots() {
        return cluster.map().moving() != null;
    }

    @Override
    public boolean hasLostWrites() {
        return cluster.lostWrites;
    }
}
