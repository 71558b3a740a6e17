package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Clocks that stay wrong across losses, force requests and mendings, until they are put right. */
final class WrongClocks {
    private static final List<Duration> JUMPS = List.of(Duration.ofMillis(1500), Duration.ofSeconds(8),
            Duration.ofMinutes(1), Duration.ofDays(2), Duration.ofDays(365));

    private final Cluster cluster;
    private final RandomGenerator random;
    private final Map<Integer, Duration> errors = new TreeMap<>();

    WrongClocks(Cluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** Ledger time follows a large jump at once only if it comes with a restart. */
    void jump(List<Integer> nodes) {
        Duration by = JUMPS.get(random.nextInt(JUMPS.size())).multipliedBy(random.nextInt(3) == 0 ? -1 : 1);
        boolean restarts = random.nextBoolean();
        cluster.diary.note("the clocks of " + nodes + " jump by " + by);
        for (int id : nodes) {
            errors.merge(id, by, Duration::plus);
            cluster.machine(id).shiftClock(by);
            if (!restarts || cluster.machine(id).process() == null) continue;
            cluster.machine(id).kill();
            cluster.start(id);
        }
    }

    void putRight() {
        cluster.diary.note("the clocks are put right");
        errors.forEach((id, error) -> cluster.machine(id).shiftClock(error.negated()));
        errors.clear();
    }

    boolean any(Predicate<Duration> error) {
        return errors.values().stream().anyMatch(error);
    }
}
