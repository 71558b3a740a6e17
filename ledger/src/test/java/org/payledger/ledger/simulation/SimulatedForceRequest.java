package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.recovery.Inquest;
import org.payledger.ledger.protocol.Candidacy;
import org.payledger.ledger.shard.Shard;
/** Does what the copies of some shards do with requests to force their quorums together. */
final class SimulatedForceRequest {
    /** Each copy cuts its tail, accepts the others, and hears that they have accepted it. */
    private static final int MOST_ROUNDS = 4;

    private final World world;
    private final Map<Integer, Integer> committed;
    private final Map<Integer, Shard> committedStates = new TreeMap<>();
    private final Map<Integer, Inquest> inquests = new TreeMap<>();
    private final Map<Integer, List<Long>> forceRequests = new TreeMap<>();

    /** @param committed for each shard whose log is now that of its copy, how many entries that knows to be committed */
    SimulatedForceRequest(World world, Map<Integer, Integer> committed) {
        this.world = world;
        this.committed = new TreeMap<>(committed);
        this.committed.keySet().forEach(this::examine);
    }

    /** Gives a copy a force request. It remembers those that it has had before. */
    private void examine(int shard) {
        int entries = Objects.requireNonNull(committed.get(shard));
        List<Long> ids = forceRequests.computeIfAbsent(shard, _ -> new ArrayList<>());
        ids.add(world.random.nextLong(1, Long.MAX_VALUE));
        SimulatedShard copy = world.shards.get(shard);
        copy.reachable = false;
        committedStates.put(shard, copy.stateAfter(entries));
        inquests.put(shard, new Inquest(new Gateway(new Port(), world.rules, world::map),
                copy.tailAfter(entries, List.copyOf(ids))));
    }

    /** Returns why they were declined, in which case the copies stay out of reach. It throws if a leader does not answer. */
    Optional<String> give() {
        return give(() -> false, () -> {});
    }

    /**
     * The same, but a copy may restart just before it would obey, and is then asked to force again.
     *
     * @param meanwhile what happens before each hearing
     */
    Optional<String> give(BooleanSupplier restarts, Runnable meanwhile) {
        Map<Integer, Inquest.Finding> findings = new TreeMap<>();
        for (int round = 0; round < MOST_ROUNDS; round++) {
            for (int shard : inquests.keySet()) {
                meanwhile.run();
                Inquest.Finding finding = hear(shard);
                if (finding instanceof Inquest.Decline(String reason)) return Optional.of(reason);
                findings.put(shard, finding);
            }
            if (findings.values().stream().allMatch(Inquest.Obey.class::isInstance)) {
                findings.forEach((shard, finding) -> {
                    if (restarts.getAsBoolean()) {
                        examine(shard);
                    } else {
                        obey(shard, (Inquest.Obey) finding);
                    }
                });
                if (!inquests.isEmpty()) assertThat(give(restarts, meanwhile)).as("a repeated force request").isEmpty();
                return Optional.empty();
            }
        }
        throw new AssertionError("the force requests come to no end: " + findings);
    }

    /** The shard's copy is lost, and another with the present log gets a force request. */
    void replace(int shard, int committedEntries) {
        committed.put(shard, committedEntries);
        forceRequests.remove(shard);
        examine(shard);
    }

    /** Has one copy hear the other shards once. */
    Inquest.Finding hear(int shard) {
        List<Integer> led = IntStream.range(0, world.shards.size()).filter(other -> !inquests.containsKey(other))
                .boxed()
                .toList();
        List<Candidacy> others = inquests.values().stream().map(Inquest::candidacy)
                .filter(copy -> copy.shard() != shard).toList();
        return world.await(Objects.requireNonNull(inquests.get(shard)).hear(led, others, world.map.shards()));
    }

    void obey(int shard, Inquest.Obey finding) {
        world.shards.get(shard).obey(Objects.requireNonNull(committed.get(shard)) + finding.kept(), finding.record());
        inquests.remove(shard);
        committedStates.remove(shard);
    }

    /** Only a force request's questions reach a copy. */
    private final class Port implements ShardPort {
        private final ShardPort leaders = world.newPort();

        @Override
        public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
            Shard copy = committedStates.get(shard);
            return copy == null
                    ? leaders.send(shard, access, frame)
                    : CompletableFuture.supplyAsync(() -> copy.read(frame), leaders::soon);
        }

        @Override
        public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
            return leaders.delegate(slot, request);
        }

        @Override
        public void soon(Runnable task) {
            leaders.soon(task);
        }

        @Override
        public void after(long delayMillis, Runnable task) {
            leaders.after(delayMillis, task);
        }
    }
}
