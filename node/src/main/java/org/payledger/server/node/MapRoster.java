package org.payledger.server.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.payledger.consensus.Arbiter;
import org.payledger.consensus.Roster;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.ClusterContext;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.DependantsSurvey;
import org.payledger.server.cluster.FormerGroup;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.server.shipping.Archiver;

/** Tells the replicas what the cluster's map says of its nodes. */
record MapRoster(int self, Maps maps, NodeDirectory directory, Supplier<ClusterContext> cluster,
        LongSupplier savedVersion, Supplier<Archiver> archiver,
        Supplier<DependantsSurvey> dependants) implements Roster {
    private static final long POLL_NANOS = Duration.ofMillis(50).toNanos();

    @Override
    public List<Integer> nodes() {
        return maps.current().present().stream().map(Member::id).toList();
    }

    @Override
    public int numbered() {
        return maps.current().members().size();
    }

    @Override
    public Optional<String> objectionToCounting(int group, List<Integer> voters) {
        ClusterMap map = maps.current();
        boolean isFormer = maps.isWhole() && !map.holdersOf(group).contains(self)
                && FormerGroup.is(map, group, self, voters);
        return isFormer ? Optional.of(FormerGroup.OBJECTION) : Optional.empty();
    }

    @Override
    public CompletableFuture<Optional<String>> objectionOfOtherGroups(int group) {
        return dependants.get().objectionToElecting(group);
    }

    @Override
    public int replicas() {
        return maps.current().replicas();
    }

    /** The map lists a node as a shard's holder before it becomes a member, and until it has ceased to be one. */
    @Override
    public CompletableFuture<?> confirmPeers() {
        return cluster.get().register().latest();
    }

    @Override
    public int clusterVersion() {
        return maps.clusterVersion();
    }

    @Override
    public int newestVersion() {
        return ClusterVersions.THIS_RELEASE.newest();
    }

    @Override
    public boolean isUnfinalized() {
        return !maps.isFinalized();
    }

    @Override
    public boolean awaitsFinalizing() {
        return maps.awaitsVersion();
    }

    @Override
    public CompletableFuture<?> finalizeUpgrade() {
        return cluster.get().loop().offload(Loop.Workers.URGENT, () -> {
            maps.finalizeAhead(directory);
            return true;
        });
    }

    @Override
    public CompletableFuture<?> learn(String map) {
        return cluster.get().loop().offload(Loop.Workers.BACKGROUND, () -> maps.learn(map))
                .thenCompose(this::whenSaved);
    }

    @Override
    public int betterHeirs(int leader) {
        return maps.current().regionsBefore(self, leader);
    }

    @Override
    public Arbiter arbiter() {
        return archiver.get().arbiter();
    }

    private CompletableFuture<Void> whenSaved(long version) {
        return savedVersion.getAsLong() >= version
                ? Chore.DONE
                : cluster.get().loop().after(POLL_NANOS).thenCompose(_ -> whenSaved(version));
    }
}
