package org.payledger.server.shipping;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.VolumePort;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.volumes.VolumeCache;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.server.volumes.VolumeReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The volumes that this node can reach, wherever the catalogues say that they are. Thread-safe. */
public final class Volumes {
    private static final long CACHE_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final Logger LOG = LoggerFactory.getLogger(Volumes.class);

    private final Map<String, ObjectStore> stores = new ConcurrentHashMap<>();
    private final VolumeCache cache = new VolumeCache(CACHE_BYTES);
    private final Function<Location, ObjectStore> opener;
    private final Path nodeDirectory;
    private final Supplier<ClusterMap> map;
    private final Map<Volume, BadObject> suspects = new LinkedHashMap<>();
    private @Nullable String logged;

    public Volumes(Archiving archiving, Path nodeDirectory, Supplier<ClusterMap> map, MeterRegistry registry) {
        opener = location -> new MeteredStore(archiving.stores().apply(location), registry);
        this.nodeDirectory = nodeDirectory;
        this.map = map;
    }

    /** For a gateway on a loop. */
    public VolumePort portOn(Loop loop) {
        return new VolumeReads(loop, this);
    }

    /** It does not block. */
    public VolumeFiles at(String location, int shard) {
        return new VolumeFiles(storeAt(location), map.get().rules().ledgerId(), shard);
    }

    /** It does not block, and the store stays open. */
    ObjectStore storeAt(String location) {
        return stores.computeIfAbsent(location, _ -> opener.apply(resolve(location)));
    }

    /**
     * Throws unless an object can be written in a location, and read back. It blocks.
     *
     * @return whether that object is also in another location, which is then only another name for this one
     */
    boolean tryOut(String location, String other, long nonce) throws IOException {
        ObjectStore store = storeAt(location);
        String name = "trial-" + HexFormat.of().toHexDigits(nonce);
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        store.create(name, bytes);
        if (!Arrays.equals(store.read(name), bytes)) throw BadObject.damaged(store.describe(name), "it has changed");
        try {
            return Arrays.equals(storeAt(other).read(name), bytes);
        } catch (BadObject _) {
            return false;
        } finally {
            store.delete(name);
        }
    }

    /** Brings what a location lacks of a volume from the spare location, and says whether that was all. It blocks. */
    boolean restores(Volume volume, String spare, String location, Path scratch) {
        try {
            return at(location, volume.shard()).copy(VolumeFiles.Name.of(volume), at(spare, volume.shard()), scratch)
                    .isEmpty();
        } catch (IOException e) {
            LOG.warn("Could not copy old history from the spare location: {}", e.getMessage());
            return false;
        }
    }

    Location resolve(String location) {
        return new Location(location).from(nodeDirectory);
    }

    VolumeReader reader(Volume volume) {
        return readerOf(at(volume.location(), volume.shard()), volume);
    }

    /** Reads an evicted transaction. It blocks. */
    public Subject read(Volume volume, long position) throws IOException {
        return read(reader(volume), volume, position);
    }

    /** The same with a {@link #reader} that is kept. If that meets a bad object, any sound copy will do, since a repair may be impossible. */
    Subject read(VolumeReader first, Volume volume, long position) throws IOException {
        try {
            return first.read(position);
        } catch (BadObject fault) {
            met(volume, fault);
            for (VolumeFiles copy : sparesOf(volume)) {
                try {
                    return readerOf(copy, volume).read(position);
                } catch (IOException again) {
                    fault.addSuppressed(again);
                }
            }
            throw fault;
        }
    }

    private List<VolumeFiles> sparesOf(Volume volume) {
        VolumeFiles beside = at(volume.location(), volume.shard()).spares();
        ArchiveSettings archive = map.get().archive();
        String spare = archive == null ? null : archive.spare();
        return spare == null ? List.of(beside) : List.of(beside, at(spare, volume.shard()));
    }

    private VolumeReader readerOf(VolumeFiles files, Volume volume) {
        return new VolumeReader(files, volume, cache, false);
    }

    /** Reports an object that a reader has found missing or damaged, for the {@link VolumeChecks}. */
    public synchronized void met(Volume volume, BadObject bad) {
        if (!bad.object().equals(logged)) LOG.error("Archived history cannot be read: {}", bad.getMessage());
        logged = bad.object();
        suspects.putIfAbsent(volume, bad);
    }

    synchronized Map<Volume, BadObject> takeSuspects() {
        var taken = new LinkedHashMap<>(suspects);
        suspects.clear();
        return taken;
    }
}
