package org.payledger.server.audit;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/**
 * Checks the stored past balances, which it is shown in key order: each is the one before it plus the entries between
 * the two. Those entries lie far apart in the journal, so it checks only a {@link Sample} of those that {@link RunningBalances} has not proved.
 */
final class Marks {
    private static final Codec<Exact> BALANCE = Codec.of(Exact.class);
    /** After the account's id come a zero, a time and a position. */
    private static final int SUFFIX_BYTES = 1 + 8 + 6;

    private final Sample sample;
    private final BalanceRounds balances;
    private final Findings findings;
    private String account = "";
    private long previousPosition;
    private Exact previousBalance = Exact.ZERO;

    Marks(Findings findings, Sample sample, BalanceRounds balances) {
        this.balances = balances;
        this.sample = sample;
        this.findings = findings;
    }

    void check(HotReader view, byte[] key, byte[] value) {
        String owner = new String(key, 0, idLength(key), StandardCharsets.UTF_8);
        if (!owner.equals(account)) {
            account = owner;
            previousPosition = 0;
            previousBalance = Exact.ZERO;
        }
        long position = RowKeys.positionOf(key);
        Exact stored = AccountRows.decode(BALANCE, account, value, findings);
        // While a balance is known to be wrong nothing is left out, since this pass may clear that finding.
        if (stored != null && !balances.proves(key, previousPosition)
                && (sample.includes(view, position) || findings.hasHad(Finding.Kind.BALANCE))) {
            stored = compare(view, position, stored);
        }
        previousPosition = position;
        if (stored != null) previousBalance = stored;
    }

    /** Returns the balance that the entries give, or the stored one if some have left the nodes. */
    private Exact compare(HotReader view, long position, Exact stored) {
        Exact expected = previousBalance;
        long at = position;
        while (at > previousPosition && at <= view.lastPosition()) {
            if (at <= view.catalogue.floor()) return stored;
            Recorded recorded = JournalReader.recordAt(view, findings.shard(), at);
            Entry entry = recorded == null ? null : entryOf(recorded);
            if (entry == null || entry.back() < 0) break;
            expected = expected.add(Exact.valueOf(entry.amount()));
            at = entry.back() == 0 ? 0 : at - entry.back();
        }
        if (at != previousPosition) {
            findings.addAccount(Finding.Kind.BALANCE, account,
                    "has a past balance at position " + position + " that its entries do not lead to");
        } else if (!expected.equals(stored)) {
            findings.addAccount(Finding.Kind.BALANCE, account,
                    "has a past balance of " + stored + " at position " + position + ", but its entries give "
                            + expected);
        }
        return expected;
    }

    /** The length of the account's id, with which a mark's key begins. */
    static int idLength(byte[] key) {
        return Math.max(0, key.length - SUFFIX_BYTES);
    }

    private @Nullable Entry entryOf(Recorded recorded) {
        for (Entry entry : recorded.entries()) {
            if (entry.account().equals(account)) return entry;
        }
        return null;
    }
}
