package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Reply;

/** Keeps sending a key until it has outlived its retention, on real stores. The model knows no expiry, so this comes last. */
record KeyExpiry(Cluster cluster, Callers callers, RandomGenerator random) {
    static final Duration WINDOW = Duration.ofMinutes(2);
    static final Duration RETENTION = Duration.ofMinutes(1);
    static final Duration STOP = Duration.ofDays(2);

    private static final Duration STEP = Duration.ofSeconds(15);
    /** Time in which a shard has no leader ages no key. */
    private static final Duration ALLOWANCE = Duration.ofMinutes(1);

    void check() {
        Duration life = WINDOW.multipliedBy(2).plus(RETENTION);
        String key = (random.nextBoolean() ? "{c0}" : "") + "expiring " + random.nextLong();
        var pay = new Operation.Pay(key, "c0", "m0", 1, 0, "USD", null);
        Reply first = callers.await(pay);
        long paidNanos = cluster.scheduler.nowNanos();
        Reply latest = first;
        Duration age = Duration.ZERO;
        while (latest.sameResult(first)) {
            if (age.compareTo(life.plus(ALLOWANCE)) > 0) throw new AssertionError("A key is still known after " + age);
            if (random.nextInt(4) == 0) restartANode();
            if (age.isZero() && random.nextBoolean()) {
                if (random.nextBoolean()) {
                    stopAllForDays();
                    paidNanos += STOP.toNanos();
                } else {
                    confirmAFalseLeap();
                }
            }
            cluster.scheduler.runFor(STEP);
            latest = callers.await(pay);
            age = Duration.ofNanos(cluster.scheduler.nowNanos() - paidNanos);
        }
        if (age.compareTo(life.minus(STEP)) < 0) throw new AssertionError("A key was forgotten after " + age);
        if (!latest.succeeded() || !callers.await(pay).sameResult(latest)) {
            throw new AssertionError("A forgotten key is not like a new one: " + latest);
        }
        cluster.diary.reached.add(Rare.KEY_EXPIRED);
    }

    private void restartANode() {
        int id = random.nextInt(cluster.plan.nodes());
        cluster.machine(id).kill();
        cluster.start(id);
    }

    /** Two faults: all clocks are set days ahead during a restart, and the operator confirms them. */
    private void confirmAFalseLeap() {
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        cluster.ids().forEach(id -> cluster.machine(id).shiftClock(STOP));
        cluster.ids().forEach(cluster::start);
        DateConfirmation.giveByMistake(cluster);
    }

    /** Ledger time follows this once it is confirmed, but no replica has seen it pass. */
    private void stopAllForDays() {
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        cluster.scheduler.runFor(STOP);
        cluster.ids().forEach(cluster::start);
        DateConfirmation.giveIfAsked(cluster);
    }
}
