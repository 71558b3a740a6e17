package org.payledger.tools.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.log.DiskFreshnessMarker;
import org.payledger.consensus.log.Log;
import org.payledger.simulator.Machine;
import org.payledger.storage.lsm.CheckpointFiles;

/**
 * Looks at what a replica's disk would hold if the power failed now. A real failure seldom falls between an answer and a
 * late sync, but this can be asked at the very moment of an answer, again and again.
 */
final class Durability {
    /** A replica's log, with the place of each entry that no checkpoint has replaced. */
    record StoredLog(Lineage lineage, List<Integer> voters, NavigableMap<Long, Position> entries) {
        Position last() {
            return exists() ? entries.lastEntry().getValue() : Position.START;
        }

        boolean exists() {
            return !entries.isEmpty();
        }

        /** Of an entry that was committed in this lineage. */
        boolean holds(Position entry) {
            return exists() && (entry.index() < entries.firstKey() || entry.equals(entries.get(entry.index())));
        }

        boolean isBehind(StoredLog other) {
            return lineage.equals(other.lineage) ? last().isBehind(other.last()) : other.lineage.overrules(lineage);
        }
    }

    private Durability() {}

    static StoredLog logOf(Machine machine, int shard) {
        NavigableMap<Long, Position> entries = new TreeMap<>();
        try {
            Path replica = replicaOn(machine, shard);
            if (!Files.isDirectory(replica.resolve("log"))) return new StoredLog(Lineage.FIRST, List.of(), entries);
            try (Log log = open(replica)) {
                log.summaries().forEach(entry -> entries.put(entry.position().index(), entry.position()));
                Manifest checkpoint = new Checkpoints(replica.resolve("checkpoints")).latest(Durability::noManifest);
                if (entries.isEmpty()) entries.put(checkpoint.index(), checkpoint.last());
                Membership members = log.summaries().stream().map(Entry.Summary::members).filter(Objects::nonNull)
                        .reduce(checkpoint.members(), (_, later) -> later);
                return new StoredLog(log.state().lineage(), members.voters(), entries);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * The last index that would survive, or 0 without a replica. It throws if the files would be damaged.
     *
     * @param serves whether the replica has caught up. Its log must then be its own, undamaged, and as long as its
     *     freshness marker says
     */
    static long survivingIndex(Machine machine, int shard, boolean serves) throws IOException {
        Path replica = replicaOn(machine, shard);
        if (!serves && !Files.isDirectory(replica.resolve("log"))) return 0;
        var checkpoints = new Checkpoints(replica.resolve("checkpoints"));
        Manifest checkpoint = checkpoints.latest(Durability::noManifest);
        checkpoints.verify(checkpoint, checkpoint.files());
        try (Log log = open(replica)) {
            if (log.firstIndex() > checkpoint.index() + 1) throw new IOException("no checkpoint reaches the log");
            if (serves && log.node() != machine.number()) throw new IOException("it is the log of node " + log.node());
            if (serves && log.state().damaged()) throw new IOException("the log is marked as damaged");
            var freshnessMarker = new DiskFreshnessMarker(
                    NodeProcess.freshnessMarkersOn(machine).resolve("group-" + shard),
                    Long.toString(machine.bootId()));
            if (serves && freshnessMarker.judge(log, 0) == DiskFreshnessMarker.Finding.OLD)
                throw new IOException("the log has lost a write");
            Position last = log.last();
            return Math.max(checkpoint.index(), last == null ? 0 : last.index());
        }
    }

    private static Path replicaOn(Machine machine, int shard) {
        return machine.disk()
                .afterPowerLoss(NodeProcess.directoryOn(machine.disk()).consensus().resolve("group-" + shard));
    }

    private static Manifest noManifest(Path file) throws IOException {
        throw new IOException(file + " is not a manifest");
    }

    private static Log open(Path replica) throws IOException {
        return Log.open(replica.resolve("log"), 1 << 20, _ -> {
            throw new IllegalStateException("no earlier release has run");
        });
    }

    /** The store's files are only working copies, but a start that finds them damaged has to read every one again. */
    static void checkStore(Machine machine, int shard) throws IOException {
        Path store = machine.disk().afterPowerLoss(NodeProcess.directoryOn(machine.disk()).store(shard));
        if (!Files.exists(store.resolve("manifest"))) return;
        for (String name : new CheckpointFiles(store.resolve("manifest")).names()) {
            if (!Files.exists(store.resolve(name))) throw new IOException(store + " lacks " + name);
        }
    }
}
