package org.payledger.ledger.shard.keys;

import org.payledger.codec.Codec;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.protocol.Claim;

/**
 * A claim as it is stored. If it was made and posted in one step, its row is its result too.
 *
 * @param position the transaction's in that case, and otherwise 0, which takes no bytes
 */
public record ClaimRow(Claim claim, long position) {
    private static final Codec<Claim> CLAIMS = Codec.of(Claim.class);

    public static final Codec<ClaimRow> CODEC = Codec.of(ClaimRow.class, (out, row) -> {
        CLAIMS.write(out, row.claim);
        if (row.position != 0) out.writeLong(row.position);
    }, in -> new ClaimRow(CLAIMS.read(in), in.hasMore() ? in.readLong() : 0));

    /** Takes the place of a row that is discarded, since none can be deleted. It has always expired. */
    public static final ClaimRow VOID = new ClaimRow(new Claim(new Digest(0, 0), 0, Long.MIN_VALUE / 2), 0);

    /** The position that the row holds for the claim of a time, or 0. */
    public long positionFor(long claimTime) {
        return claim.time() == claimTime ? position : 0;
    }
}
