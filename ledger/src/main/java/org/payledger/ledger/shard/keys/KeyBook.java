package org.payledger.ledger.shard.keys;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.KeyedCommand;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Claims and results: the two records that make a keyed request happen once. They share a {@link ClaimRow} where they
 * are made together.
 *
 * <p>A result from before 0.3.0 does not tell its key's tag. If a forced quorum may have lost its claim, that is kept under
 * {@link KeyHash#UNKNOWN_SLOT}, where every tagged key is looked for. Such claims go along with every move.
 */
public final class KeyBook {
    private static final int POSTED = Codec.tagOf(KeyResult.Posted.class);
    /** Its claim bears the time when the last claim of an unknown slot was rebuilt. */
    private static final KeyHash REBUILT = new KeyHash(KeyHash.UNKNOWN_SLOT, new Digest(0, 0));

    public final Rows<ClaimRow> claims;

    public final Rows<KeyResult> results;
    private final LedgerRules rules;
    private final Header header;
    private final OwnedSlots ownedSlots;
    private final byte[] claimRow = new byte[RowKeys.KEY_BYTES];
    private final byte[] resultRow = new byte[RowKeys.RESULT_BYTES];
    private long rebuiltAt;

    public KeyBook(Store store, LedgerRules rules, Header header, OwnedSlots ownedSlots) {
        this.ownedSlots = ownedSlots;
        claims = new Rows<>(store, Table.CLAIMS, ClaimRow.CODEC);
        results = new Rows<>(store, Table.RESULTS, KeyResult.class);
        this.rules = rules;
        this.header = header;
        ClaimRow rebuilt = header.follows(RuleVersion.V0_5) ? claims.get(RowKeys.key(REBUILT)) : null;
        rebuiltAt = rebuilt == null ? 0 : rebuilt.claim().time();
    }

    /** Whether a claim of this time, or its result, may have left the store. Such rows count as gone either way. */
    public boolean forgotten(long claimTime) {
        return claimTime < horizon();
    }

    public long horizon() {
        return header.ageing.horizon(header.clock);
    }

    public boolean pastWindow(long claimTime) {
        return header.clock - claimTime > rules.windowMicros();
    }

    /** Whether the window has passed even without downtime and jumps of the clock. */
    public boolean reallyPastWindow(long claimTime) {
        return header.ageing.leastSince(claimTime, header.clock) > rules.windowMicros();
    }

    public boolean hasClaimsOfUnknownSlots() {
        return rebuiltAt != 0 && !forgotten(rebuiltAt);
    }

    /** A rebuilt claim has a result, so only one that was made since then takes its place. */
    public @Nullable Claim claim(byte[] key) {
        Claim own = stored(key);
        if (!hasClaimsOfUnknownSlots() || (own != null && own.time() > rebuiltAt)) return own;
        KeyHash hash = RowKeys.keyOf(key);
        Claim rebuilt = hash.slot() == KeyHash.untaggedSlot(hash.digest())
                ? null
                : stored(RowKeys.key(new KeyHash(KeyHash.UNKNOWN_SLOT, hash.digest())));
        if (rebuilt == null || own == null) return rebuilt == null ? own : rebuilt;
        // Release 0.5.0 kept only the time of the last one.
        Claim dated = stored(RowKeys.key(dateOf(hash.digest())));
        return dated != null && own.time() > dated.time() ? own : rebuilt;
    }

    /** Its claim bears the time when a key's was last rebuilt. It sorts just before that, so a move brings it first. */
    private static KeyHash dateOf(Digest rebuilt) {
        return new KeyHash(KeyHash.UNKNOWN_SLOT, new Digest(rebuilt.high(), rebuilt.low() - 1));
    }

    /**
     * Has a rebuilt claim follow its key's later one, and returns it. Its own result has then been lost, and after the next
     * search it would hide the later claim.
     */
    public Parcel.@Nullable OfClaim updateRebuilt(KeyHash key, Claim later) {
        if (!hasClaimsOfUnknownSlots() || !header.follows(RuleVersion.V0_6)) return null;
        KeyHash unknown = new KeyHash(KeyHash.UNKNOWN_SLOT, key.digest());
        if (stored(RowKeys.key(unknown)) == null) return null;
        adopt(unknown, later);
        return new Parcel.OfClaim(unknown, later);
    }

    private @Nullable Claim stored(byte[] key) {
        ClaimRow row = claims.get(key);
        return row == null || forgotten(row.claim().time()) ? null : row.claim();
    }

    public @Nullable Claim claim(KeyedCommand command) {
        return claim(claimRow(command));
    }

    /** Stores the {@link ClaimRow} of a key that has no claim, at the present time. */
    public void putClaim(KeyedCommand command, long position) {
        Encoder out = claims.encoder();
        out.writeFixed(command.fingerprintHigh);
        out.writeFixed(command.fingerprintLow);
        out.writeInt(command.shard);
        out.writeLong(header.clock);
        if (position != 0) out.writeLong(position);
        claims.putEncoded(claimRow(command));
    }

    /** Stores a claim in place of the key's last one, whose result is kept. */
    public void replace(KeyHash key, Claim claim) {
        ClaimRow old = claims.get(RowKeys.key(key));
        if (old != null && old.position() != 0 && !forgotten(old.claim().time())) {
            results.put(RowKeys.result(old.claim().time(), key.digest()), new KeyResult.Posted(old.position()));
        }
        claims.put(RowKeys.key(key), new ClaimRow(claim, 0));
        if (key.equals(REBUILT)) rebuiltAt = claim.time();
    }

    /** Takes a claim that was made elsewhere or before, unless the key has a later one. */
    public void adopt(KeyHash key, Claim claim) {
        Claim known = stored(RowKeys.key(key));
        if (known == null || known.time() < claim.time()) replace(key, claim);
    }

    /** Takes a claim that was rebuilt under {@link KeyHash#UNKNOWN_SLOT}. */
    public void adoptRebuilt(KeyHash key, Claim claim) {
        adopt(key, claim);
        Claim now = new Claim(REBUILT.digest(), ownedSlots.shard, header.clock);
        if (header.follows(RuleVersion.V0_6)) adopt(dateOf(key.digest()), now);
        adopt(REBUILT, now);
    }

    /** From cluster version 6, whether a key may have expired between two of its claims. */
    public boolean areOfTwoUses(Claim one, Claim other) {
        return header.follows(RuleVersion.V0_6) && Math.abs(one.time() - other.time()) > rules.keyLifeMicros();
    }

    /** Whether the search for a doubt's claims has already brought that of the key's next use. The shard made none so late. */
    public boolean hasNextUse(Doubt doubt, KeyHash key, Claim claim) {
        Claim known = header.follows(RuleVersion.V0_6) ? stored(RowKeys.key(key)) : null;
        return known != null && known.time() > Math.max(doubt.after(), claim.time() + rules.keyLifeMicros());
    }

    /**
     * Takes a claim that has a result. A later one can only be from a log entry that the lost replicas never had, unless
     * the key had expired.
     *
     * @return false if a later claim stays in its place, as it must under the rules of version 4, and has no result here
     */
    public boolean adoptExecuted(KeyHash key, Claim claim) {
        adopt(key, claim);
        Claim known = stored(RowKeys.key(key));
        boolean mayHaveExpired = header.ageing.leastSince(claim.time(), header.clock) > rules.keyLifeMicros()
                - rules.windowMicros();
        if (known == null || known.equals(claim) || mayHaveExpired || forgotten(claim.time())) return true;
        if (!header.follows(RuleVersion.V0_5)) return known.time() == claim.time() || result(key, known.time()) != null;
        replace(key, claim);
        return true;
    }

    public @Nullable KeyResult result(KeyHash key, long claimTime) {
        return result(key.slot(), key.digest().high(), key.digest().low(), claimTime);
    }

    public @Nullable KeyResult result(int slot, long keyHigh, long keyLow, long claimTime) {
        if (ownedSlots.tenure().mayHaveOwned(slot, claimTime)) {
            ClaimRow row = claims.get(RowKeys.key(claimRow, slot, keyHigh, keyLow));
            if (row != null && row.positionFor(claimTime) != 0) return new KeyResult.Posted(row.position());
        }
        return results.get(RowKeys.result(resultRow, claimTime, keyHigh, keyLow));
    }

    /** The key's row, if it was claimed and posted here within the window before another claim, and so for the same use. */
    public @Nullable ClaimRow postedShortlyBefore(KeyedCommand command, long claimTime) {
        ClaimRow row = ownedSlots.tenure().mayHaveOwned(command.slot, claimTime) ? claims.get(claimRow(command)) : null;
        if (row == null || row.position() == 0 || forgotten(row.claim().time())) return null;
        long apart = claimTime - row.claim().time();
        return apart > 0 && apart <= rules.windowMicros() ? row : null;
    }

    public void putResult(KeyedCommand command, long claimTime, KeyResult result) {
        results.put(resultRow(command, claimTime), result);
    }

    /** Stores a {@link KeyResult.Posted}. */
    public void putPosted(KeyedCommand command, long claimTime, long position) {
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
