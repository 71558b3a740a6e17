package org.payledger.consensus.replica;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.payledger.codec.Decoder;
import org.payledger.codec.MalformedException;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ConsensusOptions;
import org.payledger.consensus.Replica;
import org.payledger.consensus.Roster;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.log.DiskFreshnessMarker;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;
import org.payledger.runtime.Loops;

/** Holds a node's replicas, and routes its peers' messages to their loops. */
public final class NodeConsensus implements Consensus {
    private final ConsensusOptions options;
    private final Network network;
    private final Loops loops;
    private final Roster roster;
    private final SharedRoom room;
    private final CopyBudget copies = new CopyBudget(TransferWindow.MOST_BYTES);
    private final Map<Integer, LocalReplica<?>> replicas = new ConcurrentHashMap<>();
    private final Map<Integer, DiskFreshnessMarker> freshnessMarkers = new ConcurrentHashMap<>();

    public NodeConsensus(ConsensusOptions options, Network network, Loops loops, Roster roster) {
        this.roster = roster;
        this.options = options;
        this.network = network;
        this.loops = loops;
        room = new SharedRoom(options.logRoom());
        network.receive(Service.RAFT, this::receive);
        network.serve(Service.RECOVERY, this::answer);
    }

    @Override
    public CompletableFuture<Void> found(int group, List<Integer> members, boolean firstTime) {
        Site site = site(group, List::of);
        Loop loop = site.loop();
        return onLoop(site, () -> {
            if (isOpen(group)) throw new IllegalStateException("group " + group + " is already open");
            long logId = loop.random().nextLong();
            long nowMicros = loop.wallMicros();
            return loop.offload(Loop.Workers.URGENT, Jobs.callable(() -> {
                if (firstTime && site.directory().hasLog()) site.directory().setAside(false);
                if (site.directory().hasLog()) return;
                site.directory().found(site.self(), members, null, logId);
                if (!firstTime) return;
                try (ReplicaFiles files = ReplicaFiles.open(site)) {
                    site.freshnessMarker().vouch(files.log(), site.freshnessMarker().generation(), nowMicros);
                }
            }));
        });
    }

    @Override
    public <A> Replica<A> create(int group, Supplier<? extends Collection<Integer>> peers, StateMachine<A> machine) {
        return new LocalReplica<>(site(group, peers), machine);
    }

    @Override
    public synchronized void start(Replica<?> created) {
        var replica = (LocalReplica<?>) created;
        int group = replica.group();
        if (isOpen(group)) throw new IllegalStateException("group " + group + " is already open");
        replicas.put(group, replica);
        replica.start();
    }

    @Override
    public CompletableFuture<Void> delete(int group, Collection<Integer> peers) {
        LocalReplica<?> replica = replicas.get(group);
        Site site = site(group, () -> peers);
        CompletableFuture<Void> closed = replica == null ? CompletableFuture.completedFuture(null) : replica.close();
        return closed.thenCompose(_ -> onLoop(site, () -> Retirement.retire(site)))
                .thenRun(() -> replicas.remove(group)).thenRun(() -> room.note(group, 0, 0));
    }

    @Override
    public CompletableFuture<Void> close() {
        return CompletableFuture.allOf(
                new TreeMap<>(replicas).values().stream().map(Replica::close).toArray(CompletableFuture<?>[]::new));
    }

    private boolean isOpen(int group) {
        LocalReplica<?> replica = replicas.get(group);
        return replica != null && replica.isOpen();
    }

    private Site site(int group, Supplier<? extends Collection<Integer>> peers) {
        DiskFreshnessMarker freshnessMarker = freshnessMarkers.computeIfAbsent(group,
                _ -> new DiskFreshnessMarker(options.witnessDirectory().resolve("group-" + group), options.bootId()));
        return new Site(group, options, network, loops.ofShard(group), loops.all().size(), freshnessMarker, peers,
                roster,
                room, copies);
    }

    private static CompletableFuture<Void> onLoop(Site site, Supplier<CompletableFuture<Boolean>> action) {
        return CompletableFuture.supplyAsync(action, site.loop()).thenCompose(begun -> begun).thenRun(() -> {});
    }

    private void receive(int from, byte[] bytes) {
        try {
            Decoder in = new Decoder(bytes);
            LocalReplica<?> replica = replicas.get(Wire.group(in));
            if (replica == null || from == network.self()) return;
            Wire.Packet packet = Wire.packet(in);
            replica.site.loop().enter(() -> replica.peers.receive(from, packet));
        } catch (MalformedException _) {
            // It comes from a later release, and any message may be lost.
        }
    }

    private void answer(int from, byte[] bytes, Network.Responder responder) {
        Decoder in = new Decoder(bytes);
        int group = Wire.group(in);
        Request request = Wire.request(in);
        loops.ofShard(group).enter(() -> answer(from, group, request).whenComplete((answer, failure) -> {
            if (failure == null) responder.reply(answer);
            else
                responder.refuse(failure.toString());
        }));
    }

    private CompletableFuture<byte[]> answer(int from, int group, Request request) {
        LocalReplica<?> replica = replicas.get(group);
        if (replica != null) return replica.peers.answer(from, request);
        return request instanceof Request.ForceProposal proposal
                ? ForceProposals.hear(site(group, List::of), from, proposal, () -> replicas.get(group))
                : Jobs.refusal("this node has no replica of group " + group);
    }
}
