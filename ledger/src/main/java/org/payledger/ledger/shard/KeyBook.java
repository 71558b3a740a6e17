package org.payledger.ledger.shard;

import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.protocol.KeyedCommand;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** Claims and results: the two records that make a keyed request happen once. */
final class KeyBook {
    private static final int POSTED = Codec.tagOf(KeyResult.Posted.class);

    final Rows<Claim> claims;

    final Rows<KeyResult> results;
    private final LedgerRules rules;
    private final Header header;
    private final byte[] claimRow = new byte[RowKeys.KEY_BYTES];
    private final byte[] resultRow = new byte[RowKeys.RESULT_BYTES];

    KeyBook(Store store, LedgerRules rules, Header header) {
        claims = new Rows<>(store, Table.CLAIMS, Claim.class);
        results = new Rows<>(store, Table.RESULTS, KeyResult.class);
        this.rules = rules;
        this.header = header;
    }

    /** Whether a claim of this time, or its result, may have left the store. Such rows count as gone either way. */
    boolean forgotten(long claimTime) {
        return claimTime < horizon();
    }

    long horizon() {
        return header.ageing.horizon(header.clock);
    }

    boolean pastWindow(long claimTime) {
        return header.clock - claimTime > rules.windowMicros();
    }

    /** Whether the window has passed even without downtime and jumps of the clock. */
    boolean reallyPastWindow(long claimTime) {
        return header.ageing.leastSince(claimTime, header.clock) > rules.windowMicros();
    }

    @Nullable
    Claim claim(byte[] key) {
        Claim claim = claims.get(key);
        return claim == null || forgotten(claim.time()) ? null : claim;
    }

    @Nullable
    Claim claim(KeyedCommand command) {
        return claim(claimRow(command));
    }

    /** Stores the {@link Claim} that step 1 asks for, at the present time. */
    void putClaim(KeyedCommand command) {
        Encoder out = claims.encoder();
        out.writeFixed(command.fingerprintHigh);
        out.writeFixed(command.fingerprintLow);
        out.writeInt(command.shard);
        out.writeLong(header.clock);
        claims.putEncoded(claimRow(command));
    }

    /** Takes a claim that was made elsewhere or before, unless the key has a later one. */
    void adopt(KeyHash key, Claim claim) {
        Claim known = claim(RowKeys.key(key));
        if (known == null || known.time() < claim.time()) claims.put(RowKeys.key(key), claim);
    }

    @Nullable
    KeyResult result(KeyHash key, long claimTime) {
        return results.get(RowKeys.result(claimTime, key.digest()));
    }

    @Nullable
    KeyResult result(KeyedCommand command, long claimTime) {
        return results.get(resultRow(command, claimTime));
    }

    void putResult(KeyedCommand command, long claimTime, KeyResult result) {
        results.put(resultRow(command, claimTime), result);
    }

    /** Stores a {@link KeyResult.Posted}. */
    void putPosted(KeyedCommand command, long claimTime, long position) {
        results.encoder().writeByte(POSTED);
        results.encoder().writeLong(position);
        results.putEncoded(resultRow(command, claimTime));
    }

    private byte[] claimRow(KeyedCommand command) {
        return RowKeys.key(claimRow, command.slot, command.keyHigh, command.keyLow);
    }

    private byte[] resultRow(KeyedCommand command, long claimTime) {
        return RowKeys.result(resultRow, claimTime, command.keyHigh, command.keyLow);
    }
}
