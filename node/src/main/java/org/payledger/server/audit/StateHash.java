package org.payledger.server.audit;

import java.security.MessageDigest;
import java.util.HexFormat;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/** A hash of all of a state's live rows and records. Sound replicas have the same at the same time, however their files lie. */
public final class StateHash {
    private static final int RECORDS_PER_STEP = 10_000;

    private StateHash() {}

    /** @param eachStep may throw to end it */
    public static String of(StoreReader state, LedgerRules rules, Runnable eachStep) {
        MessageDigest digest = Hashes.sha256();
        for (Table table : Table.values()) {
            for (byte[] from = {}; from != null;) {
                eachStep.run();
                RowRange.Summary some = new RowRange(table, from, null).summarize(state, rules, false, false);
                digest.update(some.hash());
                from = some.next();
            }
        }
        for (long position = new Catalogue(state).floor() + 1; position <= state.lastPosition(); position++) {
            if (position % RECORDS_PER_STEP == 0) eachStep.run();
            digest.update(state.read(position));
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
