package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ConsensusOptions;
import org.payledger.consensus.Replica;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.engine.Envelope;
import org.payledger.consensus.log.Device;
import org.payledger.net.Network;
import org.payledger.net.Service;

/** Holds a node's replicas, and routes its peers' requests to them. */
public final class NodeConsensus implements Consensus {
    /** Idle threads end by themselves. It is never shut down, so that a late callback still finds a thread. */
    private static final Executor WORKERS = Executors
            .newCachedThreadPool(Thread.ofPlatform().name("consensus-", 0).daemon().factory());

    private final ConsensusOptions options;
    private final Network network;
    private final Device device;
    private final Map<Integer, LocalReplica<?>> replicas = new ConcurrentHashMap<>();

    public NodeConsensus(ConsensusOptions options, Network network, Device device) {
        this.options = options;
        this.network = network;
        this.device = device;
        network.serve(Service.RAFT, route(replica -> replica::receive));
        network.serve(Service.RECOVERY, route(replica -> replica::answer));
    }

    @Override
    public synchronized void found(int group, List<Integer> members, boolean firstTime) throws IOException {
        Setting setting = setting(group, List::of);
        if (firstTime) delete(group);
        if (setting.home().hasLog()) return;
        setting.home().found(network.self(), members, null);
        if (!firstTime) return;
        try (Holdings holdings = Holdings.open(setting.home(), device, options.checkpointLogBytes())) {
            holdings.log().vouch(setting.witness());
        }
    }

    @Override
    public synchronized <A> Replica<A> open(int group, Supplier<? extends Collection<Integer>> peers,
            StateMachine<A> machine) {
        LocalReplica<?> before = replicas.get(group);
        if (before != null && before.isOpen()) throw new IllegalStateException("group " + group + " is already open");
        var replica = new LocalReplica<>(setting(group, peers), machine);
        replicas.put(group, replica);
        return replica;
    }

    @Override
    public synchronized void delete(int group) throws IOException {
        LocalReplica<?> replica = replicas.get(group);
        if (replica != null) {
            replica.close();
            if (replica.isOpen()) throw new IOException("the replica of group " + group + " has not stopped");
            replicas.remove(group);
        }
        Setting setting = setting(group, List::of);
        setting.home().delete();
        Files.deleteIfExists(setting.witness());
    }

    @Override
    public synchronized void close() {
        CompletableFuture.allOf(replicas.values().stream()
                .map(replica -> CompletableFuture.runAsync(replica::close, WORKERS))
                .toArray(CompletableFuture<?>[]::new)).join();
        replicas.clear();
    }

    private Setting setting(int group, Supplier<? extends Collection<Integer>> peers) {
        return new Setting(group, options, network, device, WORKERS, new Neighbours(group, network, peers));
    }

    private Network.Handler route(Function<LocalReplica<?>, Network.Handler> service) {
        return (fromNode, request, responder) -> {
            int group = Envelope.group(request);
            LocalReplica<?> replica = replicas.get(group);
            if (replica == null) {
                responder.refuse("this node has no replica of group " + group);
            } else {
                service.apply(replica).handle(fromNode, request, responder);
            }
        };
    }
}
