package org.payledger.tools.backup;

import java.util.List;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.storage.lsm.CheckpointFiles;

/**
 * All that a new cluster needs besides the files.
 *
 * @param slots as they were shortly before the cut; the restored cluster repeats any move that they lack
 * @param shards by number. Those of {@code slots} that follow the last had never held a slot, and start empty
 */
record Backup(long timeMicros, LedgerRules rules, SlotMap genesis, SlotMap slots, List<Part> shards) {
    /** One shard's cut. The next backup asks the same node, since only that replica has the files already copied. */
    record Part(String nodeUrl, String manifest) {
        Part {
            if (!CheckpointFiles.isManifest(manifest) || !manifest.matches("[a-z0-9][a-z0-9.-]*")) {
                throw new IllegalArgumentException("impossible manifest name");
            }
        }
    }
}
