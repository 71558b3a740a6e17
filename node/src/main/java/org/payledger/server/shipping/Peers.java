package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Fixed;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.consensus.Arbiter.History;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.objects.BadObject;

/** Both ends of what a node asks its peers for the archive's sake. It belongs to the cluster's loop. */
final class Peers {
    /** What one node asks of another. */
    sealed interface Question {}

    /** Answered by {@link Seen}. */
    @Tag(194)
    record Look(String location) implements Question {}

    /** Answered by {@link Kept}. */
    @Tag(195)
    record Read(int shard, long after, @Fixed long afterHash, LogMark upTo, int bytes) implements Question {}

    /** Keeps a follower from taking the place of a leader that the archive has stopped. */
    @Tag(196)
    record Suspend(int shard, History history) implements Question {}

    /** Passes an operator's {@link Waiver} on. */
    @Tag(197)
    record Waive() implements Question {}

    /** From a replica that has left a shard, to its leader. Answered by {@link Wanted}. */
    @Tag(198)
    record Offer(int shard, int node, History history, long lastIndex) implements Question {}

    record Wanted(boolean isSo) {}

    /**
     * @param identity null if the node finds no archive there
     * @param uses see {@link ArchiveUses}. Null while an earlier release may have used an archive without noting it
     */
    record Seen(@Nullable Long identity, @Since(9) @Nullable List<String> uses) {}

    /** @param entries null if the replica's log no longer reaches back that far */
    record Kept(@Nullable List<LogEntry> entries) {}

    private static final Codec<Question> QUESTIONS = Codec.of(Question.class);
    private static final long LOOK_MILLIS = 2_000;
    private static final long READ_MILLIS = 10_000;
    /** An offer is made again many times a second. */
    private static final long OFFER_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** With one entry of the largest size, it still fits a reply. */
    private static final int MOST_BYTES = 8 << 20;

    private final Loop loop;
    private final Maps maps;
    private final Hosts hosts;
    private final Network network;
    private final Volumes volumes;
    private final ArchiveUses uses;
    /** For each shard, when each former replica last offered log that was wanted. */
    private final Map<Integer, Map<Integer, Long>> offers = new HashMap<>();
    private Predicate<Offer> wants = _ -> false;
    private Runnable waived = () -> {};

    Peers(Loop loop, Maps maps, Hosts hosts, Network network, Volumes volumes, ArchiveUses uses) {
        this.uses = uses;
        this.loop = loop;
        this.maps = maps;
        this.hosts = hosts;
        this.network = network;
        this.volumes = volumes;
        network.serve(Service.SHIPPING, (_, request, responder) -> completedFuture(QUESTIONS.decode(request))
                .thenComposeAsync(this::answer, loop).whenComplete((reply, failure) -> {
                    if (failure == null) responder.reply(reply);
                    else
                        responder.refuse(Destination.reasonOf(failure));
                }));
    }

    /** Sorts nodes by whether they find this archive at a location. One that cannot say is left out. */
    CompletableFuture<Map<Boolean, List<Integer>>> whoSees(List<Integer> nodes, String location, long identity) {
        return look(nodes, location).thenApply(seen -> seen.entrySet().stream()
                .collect(Collectors.partitioningBy(node -> Objects.equals(node.getValue().identity, identity),
                        Collectors.mapping(Map.Entry::getKey, Collectors.toList()))));
    }

    /** What each node finds at a location. One that cannot say is left out. */
    CompletableFuture<Map<Integer, Seen>> look(List<Integer> nodes, String location) {
        return Futures.all(nodes, node -> ask(node, Lane.CONTROL, new Look(location), LOOK_MILLIS)
                .thenApply(reply -> Optional.of(Map.entry(node, Codec.of(Seen.class).decode(reply))))
                .exceptionally(_ -> Optional.empty()))
                .thenApply(all -> all.stream().flatMap(Optional::stream).collect(
                        Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (one, _) -> one, TreeMap::new)));
    }

    /** Reads entries from another replica's log, or a former one's. The result is empty if each has said that it has dropped them. */
    CompletableFuture<Optional<List<LogEntry>>> read(ShardHost host, long after, long afterHash, LogMark upTo,
            int bytes) {
        var question = new Read(host.number(), after, afterHash, upTo, Math.min(bytes, MOST_BYTES));
        List<Integer> unsure = new ArrayList<>();
        CompletableFuture<Optional<List<LogEntry>>> found = completedFuture(Optional.empty());
        Map<Integer, Long> offered = offersOf(host.number());
        offered.values().removeIf(nanos -> loop.nanoTime() - nanos > OFFER_NANOS);
        // A node that is being drained may be silent just now, and so have made no offer.
        List<Integer> draining = maps.current().present().stream()
                .filter(member -> member.state() == Member.State.DRAINING).map(Member::id).toList();
        for (int node : Stream.of(host.replica().status().members(), offered.keySet(), draining)
                .flatMap(Collection::stream).distinct().toList()) {
            if (node == network.self()) continue;
            found = found.thenCompose(earlier -> earlier.isPresent()
                    ? completedFuture(earlier)
                    : ask(node, Lane.BULK, question, READ_MILLIS).handle((reply, failure) -> {
                        List<LogEntry> kept = failure == null ? Codec.of(Kept.class).decode(reply).entries : List.of();
                        if (kept != null && kept.isEmpty()) unsure.add(node);
                        return Optional.ofNullable(kept).filter(entries -> !entries.isEmpty());
                    }));
        }
        return found.thenApply(entries -> {
            if (entries.isPresent() || unsure.isEmpty()) return entries;
            throw new Unavailable("only the nodes " + unsure + " may still have the log that it lacks", false);
        });
    }

    /** Completes with whether a shard's leader wants the log of this node's former replica, or may. */
    CompletableFuture<Boolean> offer(ShardHost former, int leader) {
        long last = former.replica().status().appliedIndex();
        if (maps.current().archive() == null || last == 0) return completedFuture(false);
        return ask(leader, Lane.CONTROL,
                new Offer(former.number(), network.self(), former.replica().appliedLog().history(), last), LOOK_MILLIS)
                .handle((reply, failure) -> failure != null || Codec.of(Wanted.class).decode(reply).isSo);
    }

    void takeOffersIf(Predicate<Offer> wanted) {
        wants = wanted;
    }

    private Map<Integer, Long> offersOf(int shard) {
        return offers.computeIfAbsent(shard, _ -> new TreeMap<>());
    }

    void suspendFollowers(ShardHost leader, History history) {
        for (int node : leader.replica().status().members())
            ask(node, Lane.CONTROL, new Suspend(leader.number(), history), LOOK_MILLIS);
    }

    void onWaiver(Runnable listener) {
        waived = listener;
    }

    /** Repeats it for the nodes that start later. It stops just short of the waiver's end, which a late repeat would renew. */
    void spreadWaiver() {
        spreadWaiverUntil(loop.nanoTime() + Waiver.LIFE.toNanos() - TimeUnit.MILLISECONDS.toNanos(LOOK_MILLIS));
    }

    private void spreadWaiverUntil(long endNanos) {
        if (loop.nanoTime() - endNanos >= 0) return;
        maps.current().present().forEach(member -> ask(member.id(), Lane.CONTROL, new Waive(), LOOK_MILLIS));
        loop.schedule(TimeUnit.SECONDS.toNanos(1), () -> spreadWaiverUntil(endNanos));
    }

    private CompletableFuture<byte[]> ask(int node, Lane lane, Question question, long timeoutMillis) {
        return network.call(node, Service.SHIPPING, lane, QUESTIONS.encode(question), timeoutMillis);
    }

    private CompletableFuture<byte[]> answer(Question question) {
        return switch (question) {
            case Look look -> loop.offload(Loop.Workers.URGENT,
                    () -> Codec.of(Seen.class).encode(new Seen(identityAt(look.location),
                            maps.current().clusterVersion() >= Gateway.VERSION_9 ? uses.all() : null)));
            case Suspend suspend -> {
                ShardHost host = hosts.get(suspend.shard);
                if (host != null) host.replica().appliedLog().suspend(suspend.history);
                yield completedFuture(new byte[0]);
            }
            case Waive _ -> {
                waived.run();
                yield completedFuture(new byte[0]);
            }
            case Offer offer -> {
                boolean isWanted = wants.test(offer);
                if (isWanted) offersOf(offer.shard).put(offer.node, loop.nanoTime());
                else
                    offersOf(offer.shard).remove(offer.node);
                yield completedFuture(Codec.of(Wanted.class).encode(new Wanted(isWanted)));
            }
            case Read read -> {
                ShardHost host = hosts.get(read.shard);
                if (host == null) throw new Unavailable("it has no replica of the shard", false);
                yield host.replica().appliedLog().read(read.after, read.afterHash, read.upTo, read.bytes)
                        .thenCompose(entries -> loop.offload(Loop.Workers.URGENT,
                                () -> Codec.of(Kept.class).encode(new Kept(entries.orElse(null)))));
            }
        };
    }

    /** The identity of the archive that this node finds at a location, if it finds one. It blocks. */
    @Nullable
    Long identityAt(String location) throws IOException {
        try {
            return new ClusterArchive(volumes.storeAt(location), maps.current().cluster()).origin().identity();
        } catch (BadObject _) {
            return null;
        }
    }
}
