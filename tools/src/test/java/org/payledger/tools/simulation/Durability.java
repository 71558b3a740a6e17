package org.payledger.tools.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Witness;
import org.payledger.simulator.Machine;
import org.payledger.storage.lsm.CheckpointFiles;

/**
 * Looks at what a replica's disk would hold if the power failed now. A real failure seldom falls between an answer and a
 * late sync, but this can be asked at the very moment of an answer, again and again.
 */
final class Durability {
    private Durability() {}

    /**
     * The last index that would survive, or 0 without a replica. It throws if the files would be damaged.
     *
     * @param serves whether the replica has caught up. Its log must then be its own, undamaged, and as long as its
     *     witness says
     */
    static long survivingIndex(Machine machine, int shard, boolean serves) throws IOException {
        Path replica = machine.disk()
                .afterPowerLoss(NodeProcess.directoryOn(machine.disk()).consensus().resolve("group-" + shard));
        if (!serves && !Files.isDirectory(replica.resolve("log"))) return 0;
        var checkpoints = new Checkpoints(replica.resolve("checkpoints"));
        Manifest checkpoint = checkpoints.latest(file -> {
            throw new IOException(file + " is not a manifest");
        });
        checkpoints.verify(checkpoint, checkpoint.files());
        try (Log log = Log.open(replica.resolve("log"), 1 << 20, _ -> {
            throw new IllegalStateException("no earlier release has run");
        })) {
            if (log.firstIndex() > checkpoint.index() + 1) throw new IOException("no checkpoint reaches the log");
            if (serves && log.node() != machine.number()) throw new IOException("it is the log of node " + log.node());
            if (serves && log.state().damaged()) throw new IOException("the log is marked as damaged");
            var witness = new Witness(NodeProcess.witnessesOn(machine).resolve("group-" + shard),
                    Long.toString(machine.bootId()));
            if (serves && witness.judge(log, 0) == Witness.Finding.OLD)
                throw new IOException("the log has lost a write");
            Position last = log.last();
            return Math.max(checkpoint.index(), last == null ? 0 : last.index());
        }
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
