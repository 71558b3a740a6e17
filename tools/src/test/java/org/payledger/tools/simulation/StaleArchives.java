package org.payledger.tools.simulation;

import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.simulator.Machine;

/** Has the operator name, by mistake, a copy of the archive that was made some time ago. */
final class StaleArchives {
    /** In earlier seeds the operator names the right archive or none, so that they stay what they were. */
    static final long FIRST_SEED = 160_000_000_000L;

    private static final String PREFIX = "s3://stale-";

    private final Cluster cluster;
    private final SplittableRandom random;

    StaleArchives(Cluster cluster, long seed) {
        this.cluster = cluster;
        random = new SplittableRandom(~seed);
    }

    static boolean areNamedIn(ArchiveTerms terms) {
        return String.valueOf(terms.location()).startsWith(PREFIX);
    }

    /** Whether they name a copy from before the archive or a shard's log began, and a refusal says just that. */
    static boolean bearOut(Bucket bucket, ArchiveTerms terms, int shard, String refusal) {
        if (!areNamedIn(terms)) return false;
        var copy = (SimulatedStore) Objects.requireNonNull(bucket.apart.get(terms.location())).apply(0);
        return (refusal.contains("origin is missing") && copy.namesWith("/origin").isEmpty())
                || (refusal.contains("has no log of the shard") && copy.namesWith("/log/").stream()
                        .noneMatch(name -> name.contains("/shard-" + shard + "/")
                                || name.contains("/spare-" + shard + "/")));
    }

    /** Half of the time, makes such a copy and names it. */
    Optional<ArchiveTerms> draw() {
        if (random.nextBoolean()) return Optional.empty();
        long copiedMillis = nowMillis() - random.nextLong(1L << random.nextInt(10, 18));
        var copy = new SimulatedStore(this::nowMillis);
        cluster.bucket.store.objects.forEach((name, object) -> {
            if (object.modifiedMillis() <= copiedMillis) copy.objects.put(name, object);
        });
        String location = PREFIX + cluster.bucket.apart.size();
        cluster.bucket.apart.put(location, _ -> copy);
        return Optional.of(new ArchiveTerms(location, null));
    }

    private long nowMillis() {
        return Machine.START.plusNanos(cluster.scheduler.nowNanos()).toEpochMilli();
    }
}
