package org.payledger.server.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Volume;
import org.payledger.server.archive.ArchiveSettings.Days;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.storage.lsm.CheckpointFiles;

/**
 * All that a new cluster needs besides the objects. A backup is one of these under a name. Each shard's state is either a cut that
 * was copied from a node, or is replayed from the archive. Those of {@code slots} that follow the last of either had never held
 * a slot, and start empty.
 *
 * @param slots as they were shortly before the time; the restored cluster repeats any move that they lack
 * @param cuts by shard
 * @param source of a copied backup. Null if 0.6.0 or an earlier release made it, or its cluster was at an earlier version
 * @param days null if its cluster had no archive, or was at an earlier version
 */
public record RestorePoint(long timeMicros, LedgerRules rules, SlotMap genesis, SlotMap slots, List<Cut> cuts,
        @Since(6) @Nullable Replays replays, @Since(value = 7, ignorable = true) @Nullable Source source,
        @Since(Days.FIRST_VERSION) @Nullable Days days) {
    private static final String SUFFIX = ".backup";
    private static final Sealed<RestorePoint> FORMAT = new Sealed<>(0x504c424b, RestorePoint.class);

    /** The next backup asks the same node, since only that replica has the files already copied. */
    public record Cut(String nodeUrl, String manifest, @Since(6) @Nullable List<VolumeFiles.Name> storedVolumes) {
        /** A cut of a shard whose history is all on the nodes has the bytes that earlier releases wrote. */
        public static Cut of(String nodeUrl, String manifest, List<Volume> volumes) {
            return new Cut(nodeUrl, manifest,
                    volumes.isEmpty() ? null : volumes.stream().map(VolumeFiles.Name::of).toList());
        }

        public List<VolumeFiles.Name> volumes() {
            return storedVolumes == null ? List.of() : storedVolumes;
        }

        public Cut {
            if (!CheckpointFiles.isManifest(manifest) || !manifest.matches("[a-z0-9][a-z0-9.-]*"))
                throw new IllegalArgumentException("impossible manifest name");
        }
    }

    /** @param shards by number */
    public record Replays(String cluster, List<Route> shards) {}

    /**
     * How one shard reaches the time: from a checkpoint, through the chunks up to the one that begins at an index.
     *
     * @param floor up to which its records are in volumes
     * @param volumes those that the checkpoint and the chunks name, or null if they name none
     */
    public record Route(Stretch stretch, Checkpoint.Name checkpoint, long lastChunk, long floor,
            @Since(9) @Nullable List<VolumeFiles.Name> volumes) {}

    /**
     * The cluster that a backup was copied from.
     *
     * @param archive the location of that cluster's archive, if it had one
     * @param lacking the names of the objects of old history that it could not give
     */
    public record Source(String cluster, @Nullable String archive, List<String> lacking) {
        /** A backup of a cluster at an earlier version leaves it out, since that version's release may have to restore it. */
        public static final int FIRST_VERSION = 6;
    }

    public RestorePoint(long timeMicros, LedgerRules rules, SlotMap genesis, SlotMap slots, List<Cut> cuts,
            @Nullable Replays replays) {
        this(timeMicros, rules, genesis, slots, cuts, replays, null, null);
    }

    /** Its cluster's id. The backups of a ledger that name no cluster cannot be told apart, and so count as one history. */
    public String history() {
        if (replays != null) return replays.cluster;
        return source != null ? source.cluster : "unknown, of ledger " + HexFormat.of().toHexDigits(rules.ledgerId());
    }

    /** The names of the objects of old history that could not be copied when this backup was made. */
    public List<String> neverCopied() {
        return source == null ? List.of() : source.lacking;
    }

    /** This copied backup, with a note of the objects that it lacks. */
    public RestorePoint without(List<BadObject> objects) {
        if (source == null) return this;
        List<String> names = objects.stream().map(each -> each.object().replaceFirst(".*/", "")).toList();
        return new RestorePoint(timeMicros, rules, genesis, slots, cuts, replays,
                new Source(source.cluster, source.archive, names), days);
    }

    public static boolean isBackup(String name) {
        return name.endsWith(SUFFIX);
    }

    public static String backupName(String stem) {
        return stem + SUFFIX;
    }

    public static RestorePoint read(ObjectStore store, String name) throws IOException {
        return FORMAT.read(store, name);
    }

    /** Makes it a backup, once all that it needs is in the store. Returns false if something else has the name. */
    public boolean write(ObjectStore store, String name) throws IOException {
        byte[] bytes = FORMAT.seal(this);
        store.create(name, bytes);
        return Arrays.equals(store.read(name), bytes);
    }

    /** The volumes in a store that it may need, which are not those that left the nodes later. Only replaying a shard would tell exactly. */
    public List<VolumeFiles.Name> volumesIn(ObjectStore store) throws IOException {
        List<VolumeFiles.Name> all = new ArrayList<>();
        cuts.forEach(cut -> all.addAll(cut.volumes()));
        for (int shard = 0; replays != null && shard < shards(); shard++) {
            long floor = replays.shards.get(shard).floor;
            new VolumeFiles(store, rules.ledgerId(), shard).list().stream().filter(volume -> volume.first() <= floor)
                    .forEach(all::add);
        }
        return all;
    }

    /** For each shard of which {@link #volumesIn} leaves out some history, the first volume that the store lacks. */
    public List<BadObject> gapsIn(ObjectStore store) throws IOException {
        List<BadObject> gaps = new ArrayList<>();
        for (int shard = 0; replays != null && shard < shards(); shard++) {
            try {
                Route route = replays.shards.get(shard);
                new VolumeFiles(store, rules.ledgerId(), shard).requireUpTo(route.floor,
                        Objects.requireNonNullElse(route.volumes, List.of()));
            } catch (BadObject e) {
                gaps.add(e);
            }
        }
        return gaps;
    }

    /** How many shards held anything. */
    public int shards() {
        return replays == null ? cuts.size() : replays.shards().size();
    }
}
