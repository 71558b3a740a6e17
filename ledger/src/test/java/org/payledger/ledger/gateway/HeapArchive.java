package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.calls.VolumePort;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.FrozenSubjects;
import org.payledger.ledger.simulation.World;

/** Volumes on the heap, made from a world's stores. */
final class HeapArchive implements VolumePort {
    boolean isDown;
    /** How often a gateway has asked it. */
    int reads;
    /** How many replies of shards those reads were for. */
    int rounds;
    /** Of the records that it has given. */
    long bytes;
    int records;

    private final World world;
    private final Set<List<Volume>> seenSources = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Map<Digest, List<Subject>> volumes = new HashMap<>();

    HeapArchive(World world) {
        this.world = world;
    }

    Command.Evict write(int shard, Era era) {
        List<Subject> all = new ArrayList<>();
        while (era.first() + all.size() <= era.last())
            all.addAll(FrozenSubjects.read(world.store(shard), era.first() + all.size(), era.last()));
        var digest = new Digest(shard, volumes.size());
        volumes.put(digest, all);
        return new Command.Evict(new Volume(shard, era, "heap", digest), new byte[0]);
    }

    @Override
    public CompletableFuture<List<Subject>> read(List<Volume> sources,
            Function<LongFunction<Subject>, List<Subject>> wanted) {
        reads++;
        if (seenSources.add(sources)) rounds++;
        if (isDown) return CompletableFuture.failedFuture(Unavailable.ofArchive("it is down"));
        return completedFuture(wanted.apply(position -> {
            Volume volume = sources.stream().filter(any -> any.era().covers(position)).findFirst().orElseThrow();
            Subject found = Objects.requireNonNull(volumes.get(volume.digest()))
                    .get((int) (position - volume.era().first()));
            records++;
            bytes += found.record().length;
            return found;
        }));
    }
}
