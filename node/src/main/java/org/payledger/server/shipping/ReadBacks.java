package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Maps;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.volumes.VolumeCache;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.server.volumes.VolumeReader;

/** Has another replica read a volume back from the archive and compare it with its own rows. It belongs to the cluster's loop. */
final class ReadBacks {
    private static final Codec<Asked> ASKED = Codec.of(Asked.class);
    private static final Codec<Verdict> VERDICT = Codec.of(Verdict.class);
    private static final long CALL_MILLIS = 2_000;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long CACHE_BYTES = 4 << 20;

    /** With neither the digest of the closing sums nor a problem, the replica is still reading. */
    private record Verdict(@Nullable Digest closingSums, @Nullable String problem) {}

    /** @param isCopy whether its rows have left the nodes, so that only its digests can be checked */
    private record Asked(Volume volume, boolean isCopy) {}

    /** A reading of an archive that hangs must not hold up those of the next. */
    private record Place(int shard, String location) {}

    private record Job(Asked asked, CompletableFuture<Verdict> verdict) {}

    private final Loop loop;
    private final Maps maps;
    private final Hosts hosts;
    private final Network network;
    private final Volumes volumes;
    private final Map<Place, Job> jobs = new HashMap<>();

    ReadBacks(Loop loop, Maps maps, Hosts hosts, Network network, Volumes volumes) {
        this.loop = loop;
        this.maps = maps;
        this.hosts = hosts;
        this.network = network;
        this.volumes = volumes;
        network.serve(Service.VOLUMES, (_, request, responder) -> {
            Asked asked = ASKED.decode(request);
            loop.enter(() -> responder.reply(VERDICT.encode(answer(asked))));
        });
    }

    /** Fails unless some other replica finds the same rows and sums. Where shards have no other, this one reads the volume back. */
    CompletableFuture<Boolean> confirm(ShardHost host, Volume volume, byte[] closingSums) {
        return confirm(host, new Asked(volume, false), closingSums);
    }

    /** Likewise for a listed volume that has been copied to another location. */
    CompletableFuture<Boolean> confirmCopy(ShardHost host, Volume volume) {
        return confirm(host, new Asked(volume, true), new byte[0]);
    }

    private CompletableFuture<Boolean> confirm(ShardHost host, Asked asked, byte[] closingSums) {
        List<Integer> others = host.replica().status().members().stream().filter(node -> node != network.self())
                .toList();
        CompletableFuture<Boolean> confirmed = CompletableFuture
                .failedFuture(new IOException("no other replica can read its volume back"));
        for (int node : others.isEmpty() && maps.current().replicas() == 1 ? List.of(network.self()) : others) {
            confirmed = confirmed.exceptionallyCompose(_ -> ask(node, asked, digestOf(closingSums)));
        }
        return confirmed;
    }

    private CompletableFuture<Boolean> ask(int node, Asked asked, Digest closingSums) {
        return Futures.loop(true,
                _ -> network.call(node, Service.VOLUMES, Lane.CONTROL, ASKED.encode(asked), CALL_MILLIS)
                        .thenApply(VERDICT::decode).thenCompose(verdict -> {
                            if (closingSums.equals(verdict.closingSums)) return completedFuture(Optional.empty());
                            if (verdict.closingSums == null && verdict.problem == null)
                                return loop.after(POLL_NANOS).thenApply(_ -> Optional.of(true));
                            return CompletableFuture.failedFuture(new IOException("node " + node
                                    + " does not confirm its volume, since "
                                    + Objects.requireNonNullElse(verdict.problem, "it has other closing sums")));
                        }));
    }

    /** Each verdict is given once, and a later question has the volume read again. */
    private Verdict answer(Asked asked) {
        Volume volume = asked.volume;
        ShardHost host = hosts.get(volume.shard());
        if (host == null || !host.fitness().isTrusted()) return new Verdict(null, "it has no sound replica");
        var place = new Place(volume.shard(), volume.location());
        Job job = jobs.get(place);
        if (job == null || (job.verdict.isDone() && !job.asked.equals(asked))) {
            jobs.put(place, new Job(asked,
                    (asked.isCopy ? verify(volume) : compare(host, volume)).handle((sums, failure) -> failure == null
                            ? new Verdict(digestOf(sums), null)
                            : new Verdict(null, Destination.reasonOf(failure)))));
        } else if (job.verdict.isDone()) {
            jobs.remove(place);
            return job.verdict.join();
        }
        return new Verdict(null, null);
    }

    private CompletableFuture<byte[]> verify(Volume volume) {
        return loop.offload(Loop.Workers.BACKGROUND, () -> {
            volumes.at(volume.location(), volume.shard()).verify(VolumeFiles.Name.of(volume));
            return new byte[0];
        });
    }

    private CompletableFuture<byte[]> compare(ShardHost host, Volume volume) {
        var reader = new VolumeReader(volumes.at(volume.location(), volume.shard()), volume,
                new VolumeCache(CACHE_BYTES), true);
        return new EraWalk(loop, host, maps.current().rules(), volume.era()).run(new EraWalk.Visitor() {
            private List<Subject> own = List.of();

            @Override
            public void take(List<Subject> subjects) {
                own = subjects;
            }

            @Override
            public void settle() throws IOException {
                for (Subject subject : own) {
                    if (!Arrays.equals(Subject.CODEC.encode(subject),
                            Subject.CODEC.encode(reader.read(subject.position()))))
                        throw new IOException(
                                "its replica differs at position " + subject.position() + ". Run `payledger verify`");
                }
            }
        });
    }

    private static Digest digestOf(byte[] closingSums) {
        return Digest.of(Hashes.sha256(), closingSums);
    }
}
