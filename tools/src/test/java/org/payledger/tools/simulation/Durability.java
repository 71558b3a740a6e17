package org.payledger.tools.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.log.Log;
import org.payledger.simulator.Machine;

/**
 * Looks at what a replica's disk would hold if the power failed now. A real failure seldom falls between an answer and a
 * late sync, but this can be asked at the very moment of an answer, again and again.
 */
final class Durability {
    private Durability() {}

    /** The last index that would survive, or 0 without a replica. It throws if the files would be damaged. */
    static long survivingIndex(Machine machine, int shard) throws IOException {
        Path replica = NodeProcess.directoryOn(machine.disk().afterPowerLoss()).consensus().resolve("group-" + shard);
        if (!Files.isDirectory(replica.resolve("log"))) return 0;
        var checkpoints = new Checkpoints(replica.resolve("checkpoints"));
        Manifest checkpoint = checkpoints.latest(file -> {
            throw new IOException(file + " is not a manifest");
        });
        checkpoints.verify(checkpoint, checkpoint.files());
        try (Log log = Log.open(replica.resolve("log"), 1 << 20, _ -> {
            throw new IllegalStateException("no earlier release has run");
        })) {
            if (log.firstIndex() > checkpoint.index() + 1) throw new IOException("no checkpoint reaches the log");
            Position last = log.last();
            return Math.max(checkpoint.index(), last == null ? 0 : last.index());
        }
    }
}
