package org.payledger.ledger.shard.keys;

import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Tells whether a key has a use that has ended. A search of its {@linkplain KeyUses uses} reads the disk for each past
 * period, so what it finds is kept for as long as the key's present use lasts.
 */
public final class EarlierUses {
    /**
     * What one search found. It holds until a claim of the time {@code since} is forgotten.
     *
     * @param since if no use had ended, none begins before this
     * @param backfilled {@link KeyUses.Past#backfilled} at the search
     */
    public record Finding(long since, boolean ended, long backfilled) {
        public static final Codec<Finding> CODEC = Codec.of(Finding.class);

        private boolean holds(KeyUses.Past past, long horizon) {
            return since >= horizon && backfilled == past.backfilled();
        }
    }

    /**
     * Names the rows that a search will read, on any thread.
     *
     * @param forEveryNotice false before version 6, when only some notices search and no finding is kept
     */
    public record Foresight(KeyUses.Past past, long horizon, boolean forEveryNotice) {
        public void name(NamedRows rows, KeyHash key) {
            BiFunction<Table, byte[], byte @Nullable []> named = (table, row) -> {
                rows.add(table, row);
                return rows.row(table, row);
            };
            byte[] kept = forEveryNotice ? named.apply(Table.KEY_FINDINGS, RowKeys.key(key)) : null;
            if (kept != null && Finding.CODEC.decode(kept).holds(past, horizon)) return;
            ClaimRow claimed = rows.claimOf(key);
            past.hasEnded(key, claimed == null || claimed.claim().time() < horizon ? null : claimed.claim(),
                    row -> named.apply(Table.KEY_USES, row) != null);
        }
    }

    private final Rows<Finding> findings;
    private final Header header;
    private final KeyBook keys;
    private final KeyUses uses;

    public EarlierUses(Store store, Header header, KeyBook keys, KeyUses uses) {
        findings = new Rows<>(store, Table.KEY_FINDINGS, Finding.CODEC);
        this.header = header;
        this.keys = keys;
        this.uses = uses;
    }

    /** For a command on the key's owner, from version 6. */
    public boolean existFor(KeyHash key) {
        byte[] row = RowKeys.key(key);
        KeyUses.Past past = uses.past();
        Finding kept = findings.get(row);
        if (kept != null && kept.holds(past, keys.horizon())) return kept.ended;
        Claim claim = keys.claim(row);
        boolean ended = uses.hasEnded(key, claim);
        // More old uses may follow in this very entry, and would not outdate the finding.
        if (past.backfilled() < header.clock) {
            long since = claim == null ? header.clock : Math.min(claim.time(), header.clock);
            findings.put(row, new Finding(since, ended, past.backfilled()));
        }
        return ended;
    }
}
