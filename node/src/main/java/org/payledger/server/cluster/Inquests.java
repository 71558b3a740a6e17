package org.payledger.server.cluster;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.consensus.Examination;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.protocol.Candidacy;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.host.log.Caller;
import org.payledger.server.host.log.Frame;
import org.payledger.server.host.log.Survivor;

/**
 * Both ends of the questions that a copy puts to the other shards before it is forced. They go straight to the node that speaks
 * for a shard, since the map may be out of date, and a forced shard 0 takes no other calls until every shard has a leader. It
 * belongs to the cluster's loop, but any loop may have it examine or answer.
 */
public final class Inquests implements Survivor.Examiner {
    /** What one node asks of another. */
    sealed interface Summons {}

    /** Answered by the {@link Stances} of the node's replicas. */
    @Tag(192)
    record Appear() implements Summons {}

    /** Answered by the shard's copy that has this force request, or with force request 0 by its leader. */
    @Tag(193)
    record Answer(int shard, long forceRequest, Access access, byte[] frame) implements Summons {}

    /** Answered by the {@link DependantsSurvey}. */
    @Tag(194)
    @Since(Gateway.VERSION_9)
    record Recall() implements Summons {}

    /** @param candidacy present while the replica is a copy whose force request is being checked */
    record Stance(int shard, int node, boolean leads, @Nullable Candidacy candidacy) {
        boolean speaks() {
            return leads || candidacy != null;
        }
    }

    record Stances(int node, List<Stance> all) {}

    private static final long APPEAR_MILLIS = 2_000;
    private static final long ANSWER_MILLIS = 10_000;

    private final ClusterContext node;
    private final Network network;
    private final Hosts hosts;
    private final Map<Integer, ForceRequestHearing> open = new ConcurrentHashMap<>();
    private @Nullable CompletableFuture<Panel> survey;

    public Inquests(ClusterContext node, Network network, Hosts hosts) {
        this.node = node;
        this.network = network;
        this.hosts = hosts;
    }

    /** Starts to answer, once the node's replicas have been opened. */
    public void serve(DependantsSurvey dependants) {
        network.serve(Service.FORCE_REQUESTS, (_, request, responder) -> {
            switch (Codec.of(Summons.class).decode(request)) {
                case Appear _ -> responder.reply(Codec.of(Stances.class).encode(stances()));
                case Answer asked -> answer(asked, responder);
                case Recall _ -> dependants.answer().thenAccept(responder::reply);
            }
        });
    }

    @Override
    public Examination examine(Survivor survivor) {
        return new ForceRequestHearing(node, this, survivor);
    }

    void enter(int shard, ForceRequestHearing hearing) {
        open.put(shard, hearing);
    }

    void withdraw(ForceRequestHearing hearing) {
        open.values().remove(hearing);
    }

    /** Finds out who speaks for each shard. The force requests of this node's replicas share one round of calls. */
    CompletableFuture<Panel> survey() {
        if (survey == null || survey.isDone()) {
            ClusterMap map = node.map();
            survey = answersOf(map.members().stream().map(Member::id).toList(), this::summon).thenCompose(present -> {
                List<Integer> vouching = Vouchers.unsure(map, node.self()).isEmpty()
                        ? List.of()
                        : present.stream().map(Stances::node).filter(other -> other != node.self()).toList();
                return answersOf(vouching, node.gossip()::askReport).thenApply(reports -> new Panel(
                        new Vouchers(map, node.self(), reports),
                        present.stream().flatMap(stances -> stances.all.stream()).toList()));
            });
        }
        return survey;
    }

    CompletableFuture<byte[]> ask(Stance speaker, Access access, byte[] frame) {
        long forceRequest = speaker.candidacy == null ? 0 : speaker.candidacy.forceRequest();
        return call(speaker.node, new Answer(speaker.shard, forceRequest, access, frame), ANSWER_MILLIS)
                .exceptionally(_ -> {
                    throw new Unavailable("node " + speaker.node + " has not answered for shard " + speaker.shard
                            + ". Put right what `payledger status` says of that shard", false);
                });
    }

    /** The node's map may name shards and nodes that this one has never heard of. */
    private CompletableFuture<Optional<Stances>> summon(int other) {
        return call(other, new Appear(), APPEAR_MILLIS).thenApply(Codec.of(Stances.class)::decode)
                .thenCompose(stances -> node.gossip().catchUpWith(other).thenApply(_ -> Optional.of(stances)))
                .exceptionally(_ -> Optional.empty());
    }

    private CompletableFuture<byte[]> call(int other, Summons summons, long timeoutMillis) {
        return network.call(other, Service.FORCE_REQUESTS, Lane.CONTROL, Codec.of(Summons.class).encode(summons),
                timeoutMillis);
    }

    private static <T> CompletableFuture<List<T>> answersOf(List<Integer> nodes,
            Function<Integer, CompletableFuture<Optional<T>>> ask) {
        List<CompletableFuture<Optional<T>>> asked = nodes.stream().map(ask).toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> asked.stream().flatMap(answer -> answer.join().stream()).toList());
    }

    private Stances stances() {
        return new Stances(node.self(), hosts.all().stream().map(host -> {
            boolean leads = host.leads();
            ForceRequestHearing hearing = open.get(host.number());
            return new Stance(host.number(), node.self(), leads, leads || hearing == null ? null : hearing.candidacy());
        }).toList());
    }

    private void answer(Answer asked, Network.Responder responder) {
        ShardHost host = hosts.get(asked.shard);
        ForceRequestHearing hearing = open.get(asked.shard);
        if (asked.forceRequest == 0 && host != null && !node.maps().awaitsVersion()) {
            host.submit(asked.access, new Frame(0, asked.frame), new Caller() {
                @Override
                public void reply(byte[] frame) {
                    responder.reply(frame);
                }

                @Override
                public void refuse(Caller.Refusal why) {
                    responder.refuse(why.name());
                }
            });
        } else if (hearing != null && hearing.candidacy().forceRequest() == asked.forceRequest) {
            hearing.survivor.read(asked.frame).whenComplete((replies, failure) -> {
                if (failure == null) responder.reply(replies);
                else
                    responder.refuse(failure.toString());
            });
        } else {
            responder.refuse("it does not speak for that shard");
        }
    }
}
