package org.payledger.server.audit;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/**
 * Audits an era that is about to leave the nodes, and sums it up for later audits: a {@link Sketch} of all entries up to its
 * end. That also counts the end of each of its holds that had ended when it was frozen, since the hold will not be at hand when a
 * later record tells of that. One thread at a time uses it.
 */
public final class ClosingSums {
    private final Era era;
    private final long seed;
    private final Findings findings;
    private @Nullable Progress progress;

    private record Progress(JournalReader reader, Sketch sketch) {}

    public ClosingSums(int shard, LedgerRules rules, Era era) {
        this.era = era;
        seed = Hashes.mix(rules.ledgerId() + era.frozenTime());
        findings = new Findings(0, shard, new Ids(rules));
    }

    /** Those of the history that has left, or null if none has. */
    static @Nullable Sketch at(HotReader view) {
        if (view.catalogue.floor() == 0) return null;
        return Sketch.decode(Objects.requireNonNullElse(view.get(Table.REGISTERS, RowKeys.CLOSING_SUMS), new byte[0]));
    }

    /** Goes on to a position, in a view that has the era frozen. If the view is taken back, it can go on in another. */
    public void readTo(HotReader view, long position) {
        if (progress == null) {
            progress = new Progress(JournalReader.atFloor(findings, null, view, era),
                    Objects.requireNonNullElseGet(at(view), () -> new Sketch(SlotMap.SLOTS, seed)));
        }
        // The seal after the era vouches for its last records.
        progress.reader.readTo(view, position == era.last() ? position + 1 : position, progress.sketch);
    }

    /** Fails if the era's records are not what was written. */
    public byte[] finish() throws IOException {
        List<Finding> found = findings.all();
        if (!found.isEmpty()) throw new IOException(found.getFirst().subject() + " " + found.getFirst().detail());
        return Objects.requireNonNull(progress).sketch.encode();
    }
}
