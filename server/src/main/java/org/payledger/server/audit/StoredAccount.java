package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.codec.MalformedException;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.shard.AccountRow;
import org.payledger.ledger.store.Slice;

/** Reads what the audit needs from the bytes of one {@link AccountRow} after another, and allocates nothing. */
final class StoredAccount {
    private static final int SLOT_BYTES = Character.BYTES;
    private static final int AT_HOME = Codec.tagOf(AccountRow.AtHome.class);
    private static final int AWAY = Codec.tagOf(AccountRow.Away.class);
    private static final AccountKind[] KINDS = AccountKind.values();
    private static final AccountRow.Phase[] PHASES = AccountRow.Phase.values();

    // Where each sum's two halves are. The figures come first, in their own order.
    private static final int LAST_POSITION = 2 * Figure.LAST_POSITION.ordinal();
    private static final int COUNTERS = 2 * Figure.ALL.size();
    private static final int DEBT = COUNTERS + 4;

    /** Points into the key that it was named by. */
    final Slice id = new Slice();
    AccountKind kind = AccountKind.CUSTOMER;
    String currency = "";
    boolean atHome;
    long creditLimit;
    int links;

    private final Findings findings;
    private final Decoder in = new Decoder(new byte[0]);
    private final long[] halves = new long[DEBT + 4];
    private int era;

    StoredAccount(Findings findings) {
        this.findings = findings;
    }

    /** Takes the id from a row's key. */
    StoredAccount name(byte[] key, int from, int length) {
        id.set(key, from + SLOT_BYTES, length - SLOT_BYTES);
        return this;
    }

    String name() {
        return new String(id.bytes, id.offset, id.length, UTF_8);
    }

    /** Returns false, having made it a finding, if the bytes are no row. */
    boolean load(byte[] row, int from, int length) {
        try {
            read(in.reset(row, from, length));
            return true;
        } catch (MalformedException _) {
            AccountRows.reportUnreadable(name(), findings);
            return false;
        }
    }

    private void read(Decoder row) {
        kind = row.readConstant(KINDS);
        currency = row.readString();
        readRole(row);
        row.readExacts(halves, 0, Figure.LAST_POSITION.ordinal());
        era = row.readInt();
        row.readExacts(halves, COUNTERS, 2);
        halves[LAST_POSITION + 1] = row.readLong();
        halves[LAST_POSITION] = halves[LAST_POSITION + 1] >> 63;
        // The last entry's time, and the entries since the last mark.
        row.readLong();
        row.readInt();
        row.requireEnd();
    }

    private void readRole(Decoder row) {
        atHome = row.skipIf(AT_HOME);
        if (!atHome && !row.skipIf(AWAY)) throw new MalformedException("an account has an unknown role");
        if (!atHome) row.readConstant(PHASES);
        // A home's time of creation and opening balance, or another part's epoch and time of opening.
        row.readLong();
        row.readLong();
        creditLimit = atHome ? row.readLong() : 0;
        if (atHome) row.readExacts(halves, DEBT, 2);
        links = atHome ? row.readInt() : 0;
        if (atHome) row.readInt();
    }

    Exact get(Figure figure) {
        return sumAt(2 * figure.ordinal());
    }

    Exact given() {
        return sumAt(COUNTERS);
    }

    Exact received() {
        return sumAt(COUNTERS + 2);
    }

    Counters counters() {
        return new Counters(era, given(), received());
    }

    private Exact sumAt(int index) {
        return new Exact(halves[index], halves[index + 1]);
    }
}
