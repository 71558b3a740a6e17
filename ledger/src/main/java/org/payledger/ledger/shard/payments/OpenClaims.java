package org.payledger.ledger.shard.payments;

import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.protocol.OpenClaim;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** The claims of this shard's payments to charges that may be another's. Each is kept until a janitor has had it judged. */
public final class OpenClaims {
    private static final int PER_PAGE = 100;

    private final Rows<OpenClaim> rows;

    OpenClaims(Store store) {
        rows = new Rows<>(store, Table.REGISTERS, OpenClaim.class);
    }

    Reply keep(OpenClaim claim) {
        rows.put(key(claim), claim);
        return new Reply.Kept();
    }

    public Reply page(byte[] cursor) {
        Rows.Page<OpenClaim> page = rows.page(cursor.length == 0 ? RowKeys.OPEN_CLAIMS : cursor,
                key -> RowKeys.startsWith(key, RowKeys.OPEN_CLAIMS), PER_PAGE);
        return new Reply.OpenClaims(page.map(Rows.Row::value), page.next());
    }

    public Reply forget(OpenClaim claim) {
        rows.delete(key(claim));
        return Reply.OK;
    }

    private byte[] key(OpenClaim claim) {
        return RowKeys.concat(RowKeys.OPEN_CLAIMS,
                RowKeys.raised(Digest.of(Hashes.sha256(), rows.codec().encode(claim))));
    }
}
