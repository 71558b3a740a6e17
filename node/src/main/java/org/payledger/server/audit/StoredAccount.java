package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Exact;
import org.payledger.codec.Exacts;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.accounts.ShortAccountRow;
import org.payledger.ledger.store.Slice;
import org.payledger.server.audit.findings.Findings;

/** Reads what the audit needs from the bytes of one {@link AccountRow} after another, and allocates nothing. */
final class StoredAccount {
    private static final Codec<Sums> SUMS = Codec.of(Sums.class);
    private static final Codec<Home> HOMES = Codec.of(Home.class);
    private static final int SLOT_BYTES = Character.BYTES;
    private static final int AT_HOME = Codec.tagOf(AccountRow.AtHome.class);
    private static final int AWAY = Codec.tagOf(AccountRow.Away.class);
    private static final AccountKind[] KINDS = AccountKind.values();
    private static final AccountRow.Phase[] PHASES = AccountRow.Phase.values();

    // The places of its sums. The figures come first, in their own order.
    private static final int CREDITS = Figure.CREDITS.ordinal();
    private static final int DEBITS = Figure.DEBITS.ordinal();
    private static final int RESERVED = Figure.RESERVED.ordinal();
    private static final int RELEASED = Figure.RELEASED.ordinal();
    private static final int PENDING = Figure.PENDING.ordinal();
    private static final int GIVEN = Figure.ALL.size();
    private static final int RECEIVED = GIVEN + 1;
    private static final int SCRATCH = RECEIVED + 1;

    /** Points into the key that it was named by. */
    final Slice id = new Slice();
    /** Each {@link Figure} is in the place of its ordinal. */
    final Exacts sums = new Exacts(SCRATCH + 2);
    AccountKind kind = AccountKind.CUSTOMER;
    String currency = "";
    boolean atHome;
    int links;

    private final Findings findings;
    private final Decoder in = new Decoder(new byte[0]);
    private long creditLimit;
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

    /** Makes it an account that has no row yet. */
    void clear() {
        sums.clear();
    }

    /** Returns false, having made it a finding, if the bytes are no row. */
    boolean load(byte[] row, int from, int length) {
        try {
            if (in.reset(row, from, length).skipIf(ShortAccountRow.MARK)) readShort(in);
            else
                readFull(in);
            in.requireEnd();
            return true;
        } catch (MalformedException _) {
            AccountRows.reportUnreadable(name(), findings);
            return false;
        }
    }

    private void readShort(Decoder row) {
        kind = row.readConstant(KINDS);
        currency = row.readString();
        row.skip(2 * Long.BYTES);
        sums.clear();
        sums.set(CREDITS, row.readFixed());
        sums.set(DEBITS, row.readFixed());
        row.skip(Long.BYTES);
        long last = row.readFixed();
        sums.set(Figure.LAST_POSITION.ordinal(), last >>> ShortAccountRow.POSITION_SHIFT);
        if ((last & 0xFF) > PHASES.length) throw new MalformedException("an account has an unknown role");
        atHome = (last & 0xFF) == 0;
        creditLimit = links = era = 0;
    }

    private void readFull(Decoder row) {
        kind = row.readConstant(KINDS);
        currency = row.readString();
        atHome = row.skipIf(AT_HOME);
        if (!atHome && !row.skipIf(AWAY)) throw new MalformedException("an account has an unknown role");
        if (!atHome) row.readConstant(PHASES);
        if (atHome && row.hasAdditions()) {
            creditLimit = HOMES.read(row).creditLimit();
        } else {
            // A home's time of creation and opening balance, or another part's epoch and time of opening.
            row.readLong();
            row.readLong();
            creditLimit = atHome ? row.readLong() : 0;
            // What it has borrowed and repaid.
            if (atHome) sums.read(row, SCRATCH, SCRATCH + 1);
        }
        links = atHome ? row.readInt() : 0;
        if (atHome) row.readInt();
        if (row.hasAdditions()) {
            Sums stored = SUMS.read(row);
            sums.set(CREDITS, stored.credits());
            sums.set(DEBITS, stored.debits());
            sums.set(RESERVED, stored.reserved());
            sums.set(RELEASED, stored.released());
            sums.set(PENDING, stored.pending());
        } else {
            sums.read(row, CREDITS, RELEASED);
            sums.set(PENDING, 0);
        }
        era = row.readInt();
        sums.read(row, GIVEN, RECEIVED);
        sums.set(Figure.LAST_POSITION.ordinal(), row.readLong());
        // The last entry's time, and the entries since the last mark.
        row.readLong();
        row.readInt();
    }

    /** By how much it has used more than it had, or zero. */
    Exact overdraft() {
        sums.setDifference(SCRATCH, DEBITS, CREDITS);
        sums.addDifference(SCRATCH, RESERVED, RELEASED);
        sums.addDifference(SCRATCH, GIVEN, RECEIVED);
        sums.add(SCRATCH, sums.high(PENDING), sums.low(PENDING));
        sums.add(SCRATCH, -creditLimit);
        return sums.signum(SCRATCH) > 0 ? sums.get(SCRATCH) : Exact.ZERO;
    }

    boolean hasMovedRights() {
        return sums.signum(GIVEN) != 0 || sums.signum(RECEIVED) != 0;
    }

    boolean hasReceivedSince(StoredAccount earlier) {
        return sums.low(RECEIVED) != earlier.sums.low(RECEIVED) || sums.high(RECEIVED) != earlier.sums.high(RECEIVED);
    }

    Exact given() {
        return sums.get(GIVEN);
    }

    Exact received() {
        return sums.get(RECEIVED);
    }

    Counters counters() {
        return new Counters(era, given(), received());
    }
}
