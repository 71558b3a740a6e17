package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.codec.Exacts;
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

    /** A row has two stretches of this many numbers, which are all zero in most accounts. */
    private static final int SELDOM_SET = 5;
    // The places of its sums. The figures come first, in their own order.
    private static final int CREDITS = Figure.CREDITS.ordinal();
    private static final int DEBITS = Figure.DEBITS.ordinal();
    private static final int RESERVED = Figure.RESERVED.ordinal();
    private static final int RELEASED = Figure.RELEASED.ordinal();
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
    /** The bytes of its kind, currency and role. */
    private int headLength;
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
        headLength = 0;
    }

    /** Returns false, having made it a finding, if the bytes are no row. */
    boolean load(byte[] row, int from, int length) {
        try {
            readHead(in.reset(row, from, length));
            headLength = in.position() - from;
            readRest(in);
            return true;
        } catch (MalformedException _) {
            return unreadable();
        }
    }

    /** The same, for a row that starts with so many bytes of another, which must be that one's head. */
    boolean loadAfterHead(StoredAccount other, int sharedLength, byte[] rest, int from, int length) {
        if (sharedLength != other.headLength) return unreadable();
        kind = other.kind;
        currency = other.currency;
        atHome = other.atHome;
        creditLimit = other.creditLimit;
        links = other.links;
        try {
            readRest(in.reset(rest, from, length));
            return true;
        } catch (MalformedException _) {
            return unreadable();
        }
    }

    private boolean unreadable() {
        AccountRows.reportUnreadable(name(), findings);
        return false;
    }

    private void readHead(Decoder row) {
        kind = row.readConstant(KINDS);
        currency = row.readString();
        atHome = row.skipIf(AT_HOME);
        if (!atHome && !row.skipIf(AWAY)) throw new MalformedException("an account has an unknown role");
        if (!atHome) row.readConstant(PHASES);
        // A home's time of creation and opening balance, or another part's epoch and time of opening.
        row.readLong();
        row.readLong();
        creditLimit = 0;
        links = 0;
        if (!atHome || row.skipZeros(SELDOM_SET)) return;
        creditLimit = row.readLong();
        // What it has borrowed and repaid.
        sums.read(row, SCRATCH, SCRATCH + 1);
        links = row.readInt();
        row.readInt();
    }

    private void readRest(Decoder row) {
        sums.clear();
        sums.read(row, CREDITS, DEBITS);
        era = 0;
        if (!row.skipZeros(SELDOM_SET)) {
            sums.read(row, RESERVED, RELEASED);
            era = row.readInt();
            sums.read(row, GIVEN, RECEIVED);
        }
        sums.set(Figure.LAST_POSITION.ordinal(), row.readLong());
        // The last entry's time, and the entries since the last mark.
        row.readLong();
        row.readInt();
        row.requireEnd();
    }

    /** By how much it has used more than it had, or zero. */
    Exact overdraft() {
        sums.setDifference(SCRATCH, DEBITS, CREDITS);
        sums.addDifference(SCRATCH, RESERVED, RELEASED);
        sums.addDifference(SCRATCH, GIVEN, RECEIVED);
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
