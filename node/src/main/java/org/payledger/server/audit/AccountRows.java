package org.payledger.server.audit;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/** Decodes the rows of accounts, where one that makes no sense is a finding and not a failure. */
final class AccountRows {
    static final Codec<AccountRow> ROW = Codec.of(AccountRow.class);
    static final Codec<AccountRow.Span> SPAN = Codec.of(AccountRow.Span.class);

    private AccountRows() {}

    static <T> @Nullable T decode(Codec<T> codec, String account, byte @Nullable [] bytes, Findings findings) {
        try {
            return bytes == null ? null : codec.decode(bytes);
        } catch (MalformedException e) {
            reportUnreadable(account, findings);
            return null;
        }
    }

    /** Null if there is no row, which a note gives as no bytes. */
    static @Nullable AccountRow decodeNoted(String account, byte @Nullable [] bytes, Findings findings) {
        return bytes == null || bytes.length == 0 ? null : decode(ROW, account, bytes, findings);
    }

    static void reportUnreadable(String account, Findings findings) {
        findings.addAccount(Finding.Kind.UNREADABLE, account, "has a row that cannot be decoded");
    }
}
