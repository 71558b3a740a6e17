package org.payledger.server.cluster;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.net.Address;
import org.payledger.runtime.Loop;
import org.payledger.server.audit.findings.AuditStatus;
import org.payledger.server.routing.BackgroundGateway;

/** Cluster maps for tests. */
public final class Clusters {
    private Clusters() {}

    /** Nodes take the zones in turn; with no zones, none is named. */
    public static ClusterMap founded(int nodes, int zones, int shards, int replicas) {
        var map = ClusterMap.empty(replicas, LedgerRules.defaults(1), SlotMap.even(shards), SlotMap.even(shards));
        for (int node = 0; node < nodes; node++)
            map = adding(map, zones == 0 ? "" : "zone-" + node % zones, null);
        return map.founded();
    }

    /** Adds a node and starts it. */
    public static ClusterMap joined(ClusterMap map, String zone, @Nullable Integer replaces) {
        return adding(map, zone, replaces).started(map.members().size());
    }

    /** The map once every shard has reached its goal. */
    public static ClusterMap settled(ClusterMap map) {
        List<Placement> placements = map.placements().stream()
                .map(shard -> new Placement(shard.goal(), null, shard.goal())).toList();
        return map.with(map.members(), placements).published();
    }

    public static NodeReport report(int node, long clockMicros, List<NodeReport.Replica> replicas) {
        return new NodeReport(node, "1.2.3", true, clockMicros, 100, 2_000, 9_000 + node, replicas,
                new AuditStatus(0, List.of()), node == 1 ? List.of("Healing is stuck.") : List.of());
    }

    public static NodeReport.Replica replica(int shard, Phase phase, long appliedIndex, @Nullable String problem) {
        return new NodeReport.Replica(shard, phase, appliedIndex, 10, problem, List.of(0, 1, 2), 0, List.of(),
                List.of(), true);
    }

    /** How many replicas must be copied to reach the goals. */
    public static long copies(ClusterMap map) {
        return map.placements().stream()
                .mapToLong(shard -> shard.goal().stream().filter(node -> !shard.members().contains(node)).count())
                .sum();
    }

    /** Fails whoever uses it. */
    public static MapRegister unusedRegister(Loop loop, Maps maps) {
        var gateway = new Gateway(stub(ShardPort.class, Map.of()), maps.current().rules(), maps.current()::slots);
        return new MapRegister(new BackgroundGateway(gateway, loop), loop, maps);
    }

    /** Answers the named methods, and fails on any other. */
    public static <T> T stub(Class<T> type, Map<String, Supplier<?>> answers) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[]{type},
                (_, method, _) -> requireNonNull(answers.get(method.getName()), method.getName()).get()));
    }

    public static ClusterMap adding(ClusterMap map, String zone, @Nullable Integer replaces) {
        String host = "host-" + map.members().size();
        return map.adding("https://" + host + ":7400", new Address(host, 7401), zone, replaces);
    }
}
