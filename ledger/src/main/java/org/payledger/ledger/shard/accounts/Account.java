package org.payledger.ledger.shard.accounts;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.codec.Exacts;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.state.CurrencyTotals;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Slice;

/**
 * This shard's part of an account, while one log entry or read works on it. It holds an {@link AccountRow} as plain
 * numbers and is used again for another account, so loading and storing it allocates nothing.
 */
public final class Account {
    private static final int AT_HOME = Codec.tagOf(AccountRow.AtHome.class);
    private static final int AWAY = Codec.tagOf(AccountRow.Away.class);
    private static final Codec<Sums> SUMS = Codec.of(Sums.class);
    private static final Codec<Home> HOMES = Codec.of(Home.class);
    private static final AccountKind[] KINDS = AccountKind.values();
    private static final AccountRow.Phase[] PHASES = AccountRow.Phase.values();

    private static final VarHandle NUMBERS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    // Where the last four lie among the six numbers that end a short row.
    private static final int CREDITS_AT = 2 * Long.BYTES;
    private static final int DEBITS_AT = 3 * Long.BYTES;
    private static final int TIME_AT = 4 * Long.BYTES;
    private static final int LAST_AT = 5 * Long.BYTES;
    private static final int NUMBERS_BYTES = 6 * Long.BYTES;

    // The places of its sums, which are in the order of the row.
    private static final int BORROWED = 0;
    private static final int REPAID = 1;
    private static final int CREDITS = 2;
    private static final int DEBITS = 3;
    private static final int RESERVED = 4;
    private static final int RELEASED = 5;
    private static final int GIVEN = 6;
    private static final int RECEIVED = 7;
    private static final int PENDING = 8;
    private static final int UNDONE = 9;
    private static final int STORED_BALANCE = 10;
    private static final int SCRATCH = 11;

    /** The next account with the same hash, in {@link AccountBook}. */
    @Nullable
    Account sibling;
    int chain;
    public AccountKind kind = AccountKind.CUSTOMER;
    public String currency = "";
    long lastPosition;
    public long lastTime;
    int unmarked;
    /** Whether anything was set since it was loaded or stored. */
    boolean touched;
    /** The row's key, and after it the row that the store holds, which is empty for a new part. */
    byte[] bytes = new byte[96];
    int keyLength;
    int storedLength;
    /** The last position in the row that the store holds, or 0. */
    long storedPosition;
    /** See {@link Slice#place}. */
    long place;

    private final Exacts sums = new Exacts(SCRATCH + 1);
    /** Whether the stored row is a {@link ShortAccountRow}, and nothing but entries has changed the account since it was loaded. */
    private boolean plain;
    private int era;
    private boolean atHome;
    private long created;
    private long openingBalance;
    private long creditLimit;
    private boolean blocked;
    private @Nullable PayoutTerms terms;
    private int links;
    private int activeLinks;
    private AccountRow.Phase phase = AccountRow.Phase.OPEN;
    private long epoch;
    private long since;

    /** Makes this the account with an id, as yet without a row. */
    void name(int slot, byte[] id, int from, int length) {
        keyLength = RowKeys.SLOT_BYTES + length;
        if (bytes.length < keyLength) bytes = new byte[2 * keyLength];
        RowKeys.account(bytes, slot, id, from, length);
        storedLength = 0;
        storedPosition = 0;
        place = Slice.NOWHERE;
    }

    boolean isNamed(byte[] id, int from, int length) {
        return Arrays.equals(bytes, RowKeys.SLOT_BYTES, keyLength, id, from, from + length);
    }

    public String id() {
        return new String(bytes, RowKeys.SLOT_BYTES, keyLength - RowKeys.SLOT_BYTES, StandardCharsets.UTF_8);
    }

    void writeId(Encoder out) {
        out.writeBytes(bytes, RowKeys.SLOT_BYTES, keyLength - RowKeys.SLOT_BYTES);
    }

    byte[] key() {
        return Arrays.copyOf(bytes, keyLength);
    }

    public int slot() {
        return RowKeys.slotOf(bytes);
    }

    /** Starts a part that nothing has been posted to. */
    void open(AccountKind newKind, String newCurrency, AccountRow.Role role) {
        kind = newKind;
        currency = newCurrency;
        sums.clear();
        blocked = false;
        terms = null;
        era = 0;
        lastPosition = 0;
        lastTime = 0;
        unmarked = 0;
        setRole(role);
    }

    /** Takes a stored row of either form, which must fill the decoder. */
    public void load(Decoder in) {
        int from = in.position();
        if (in.skipIf(ShortAccountRow.MARK)) loadShort(in);
        else
            loadFull(in);
        in.requireEnd();
        stored(in.array(), from, in.position() - from);
    }

    /** Reads what follows the mark of a {@link ShortAccountRow}. */
    void loadShort(Decoder in) {
        kind = in.readConstant(KINDS);
        currency = in.readString();
        byte[] row = in.array();
        int at = in.skip(NUMBERS_BYTES);
        created = since = (long) NUMBERS.get(row, at);
        openingBalance = epoch = (long) NUMBERS.get(row, at + Long.BYTES);
        if (!plain) clearAllButEntries();
        plain = true;
        sums.set(CREDITS, (long) NUMBERS.get(row, at + CREDITS_AT));
        sums.set(DEBITS, (long) NUMBERS.get(row, at + DEBITS_AT));
        lastTime = (long) NUMBERS.get(row, at + TIME_AT);
        long last = (long) NUMBERS.get(row, at + LAST_AT);
        lastPosition = last >>> ShortAccountRow.POSITION_SHIFT;
        unmarked = (int) (last >>> Byte.SIZE) & 0xFF;
        int role = (int) last & 0xFF;
        if (role > PHASES.length) throw new MalformedException("an account has an unknown role");
        atHome = role == 0;
        if (!atHome) phase = PHASES[role - 1];
    }

    private void clearAllButEntries() {
        sums.clear();
        creditLimit = era = links = activeLinks = 0;
        blocked = false;
        terms = null;
    }

    private void loadFull(Decoder in) {
        plain = false;
        kind = in.readConstant(KINDS);
        currency = in.readString();
        atHome = in.skipIf(AT_HOME);
        if (atHome) {
            loadHome(in);
            links = in.readInt();
            activeLinks = in.readInt();
        } else if (in.skipIf(AWAY)) {
            setAway(in.readConstant(PHASES), in.readLong(), in.readLong());
        } else {
            throw new MalformedException("an account has an unknown role");
        }
        if (in.hasAdditions()) {
            load(SUMS.read(in));
        } else {
            sums.read(in, CREDITS, RELEASED);
            sums.set(PENDING, 0);
            sums.set(UNDONE, 0);
        }
        era = in.readInt();
        sums.read(in, GIVEN, RECEIVED);
        lastPosition = in.readLong();
        lastTime = in.readLong();
        unmarked = in.readInt();
    }

    private void loadHome(Decoder in) {
        if (in.hasAdditions()) {
            setHome(HOMES.read(in));
            return;
        }
        created = in.readLong();
        openingBalance = in.readLong();
        creditLimit = in.readLong();
        sums.read(in, BORROWED, REPAID);
        blocked = false;
        terms = null;
    }

    private void load(Sums stored) {
        sums.set(CREDITS, stored.credits());
        sums.set(DEBITS, stored.debits());
        sums.set(RESERVED, stored.reserved());
        sums.set(RELEASED, stored.released());
        sums.set(PENDING, stored.pending());
        sums.set(UNDONE, stored.undone());
    }

    /** Writes its row as a {@link ShortAccountRow} if that can hold it, and otherwise in full. */
    void write(Encoder out) {
        boolean fits = creditLimit == 0 && !blocked && terms == null && era == 0 && (!atHome || links == 0)
                && sums.areZero(BORROWED, REPAID) && sums.areZero(RESERVED, UNDONE) && entriesFitShortRow();
        if (!fits) {
            writeFull(out);
            return;
        }
        out.writeByte(ShortAccountRow.MARK);
        out.writeByte(kind.ordinal());
        out.writeString(currency);
        out.writeFixed(atHome ? created : since);
        out.writeFixed(atHome ? openingBalance : epoch);
        for (int at = CREDITS_AT; at < NUMBERS_BYTES; at += Long.BYTES)
            out.writeFixed(0);
        writeEntries(out.array(), out.size());
    }

    private boolean entriesFitShortRow() {
        return sums.fitsLong(CREDITS) && sums.fitsLong(DEBITS);
    }

    /** Writes what entries change in the {@link ShortAccountRow} that ends at an index. */
    private void writeEntries(byte[] row, int end) {
        int at = end - NUMBERS_BYTES;
        NUMBERS.set(row, at + CREDITS_AT, sums.low(CREDITS));
        NUMBERS.set(row, at + DEBITS_AT, sums.low(DEBITS));
        NUMBERS.set(row, at + TIME_AT, lastTime);
        NUMBERS.set(row, at + LAST_AT, lastPosition << ShortAccountRow.POSITION_SHIFT | (long) unmarked << Byte.SIZE
                | (atHome ? 0 : phase.ordinal() + 1));
    }

    /** Whether it has had entries since it was stored, and its row can take them {@linkplain #storeInPlace where it is}. */
    boolean changesInPlace() {
        return plain && lastPosition != storedPosition && entriesFitShortRow();
    }

    /** Brings the row after its key up to date. */
    void storeInPlace() {
        Checks.invariant(storedLength > NUMBERS_BYTES && bytes[keyLength] == ShortAccountRow.MARK,
                "only a short row changes in place", this);
        writeEntries(bytes, keyLength + storedLength);
        noteStored();
    }

    /** Writes the bytes of its {@link #row}. */
    void writeFull(Encoder out) {
        out.writeByte(kind.ordinal());
        out.writeString(currency);
        out.writeByte(atHome ? AT_HOME : AWAY);
        if (atHome) {
            writeHome(out);
            out.writeInt(links);
            out.writeInt(activeLinks);
        } else {
            out.writeByte(phase.ordinal());
            out.writeLong(epoch);
            out.writeLong(since);
        }
        if (sums.areZero(PENDING, UNDONE)) {
            sums.write(out, CREDITS, RELEASED);
        } else {
            SUMS.write(out, sums());
        }
        out.writeInt(era);
        sums.write(out, GIVEN, RECEIVED);
        out.writeLong(lastPosition);
        out.writeLong(lastTime);
        out.writeInt(unmarked);
    }

    /** Writes the bytes of its {@link #home}. */
    void writeHome(Encoder out) {
        if (blocked || terms != null) {
            HOMES.write(out, home());
            return;
        }
        out.writeLong(created);
        out.writeLong(openingBalance);
        out.writeLong(creditLimit);
        sums.write(out, BORROWED, REPAID);
    }

    /** Writes the bytes of its {@link #balance}. */
    void writeBalance(Encoder out) {
        sums.setDifference(SCRATCH, CREDITS, DEBITS);
        sums.write(out, SCRATCH, SCRATCH);
    }

    /** Writes the bytes of its {@link Sums#earned}. */
    void writeEarned(Encoder out) {
        sums.setDifference(SCRATCH, CREDITS, PENDING);
        sums.addDifference(SCRATCH, RELEASED, UNDONE);
        sums.write(out, SCRATCH, SCRATCH);
    }

    /** Checks what holds for the rows of every release, also after a forced quorum. */
    void checkBeforeStoring(long endOfJournal) {
        Checks.invariant(storedPosition <= lastPosition && lastPosition <= endOfJournal,
                "an account's last entry moves forward within the journal", this);
        Checks.invariant(sums.signum(CREDITS) >= 0 && sums.signum(DEBITS) >= 0,
                "credits and debits are never negative", this);
        Checks.invariant(!atHome || (activeLinks >= 0 && activeLinks <= links),
                "a home's active sub-accounts are among its sub-accounts", this);
    }

    boolean isStoredAs(byte[] row, int length) {
        return Arrays.equals(bytes, keyLength, keyLength + storedLength, row, 0, length);
    }

    /** Notes that the store holds the account as it is now, in these bytes. */
    void stored(byte[] row, int from, int length) {
        if (bytes.length < keyLength + length) bytes = Arrays.copyOf(bytes, 2 * (keyLength + length));
        System.arraycopy(row, from, bytes, keyLength, length);
        storedLength = length;
        plain &= row[from] == ShortAccountRow.MARK;
        noteStored();
    }

    private void noteStored() {
        storedPosition = lastPosition;
        sums.setDifference(STORED_BALANCE, CREDITS, DEBITS);
        touched = false;
    }

    /** Adds by how much its balance differs from the stored one. */
    void addChangeTo(CurrencyTotals totals) {
        sums.setDifference(SCRATCH, CREDITS, DEBITS);
        sums.setDifference(SCRATCH, SCRATCH, STORED_BALANCE);
        totals.add(currency, sums.high(SCRATCH), sums.low(SCRATCH));
    }

    AccountRow row() {
        return new AccountRow(kind, currency, role(), sums(), counters(), lastPosition, lastTime, unmarked);
    }

    AccountRow.Role role() {
        return atHome ? new AccountRow.AtHome(home(), links, activeLinks) : new AccountRow.Away(phase, epoch, since);
    }

    public void setRole(AccountRow.Role role) {
        touched = true;
        plain = false;
        atHome = role instanceof AccountRow.AtHome;
        switch (role) {
            case AccountRow.AtHome at -> {
                setHome(at.home());
                links = at.links();
                activeLinks = at.activeLinks();
            }
            case AccountRow.Away away -> setAway(away.phase(), away.epoch(), away.since());
        }
    }

    public boolean isHome() {
        return atHome;
    }

    /** Whether it is the home, or a part that may be posted to. */
    boolean isOpen() {
        return atHome || phase == AccountRow.Phase.OPEN;
    }

    AccountRow.AtHome atHome() {
        return (AccountRow.AtHome) role();
    }

    public Home home() {
        if (!atHome) throw new IllegalStateException(id() + " is not at home");
        return new Home(created, openingBalance, creditLimit, get(BORROWED), get(REPAID)).with(status()).with(terms);
    }

    /** Only a home knows it. */
    public AccountStatus status() {
        return blocked ? AccountStatus.DEBITS_BLOCKED : AccountStatus.ACTIVE;
    }

    public void setStatus(AccountStatus status) {
        setHome(home().with(status));
    }

    /** Only a merchant's home has any. */
    @Nullable
    PayoutTerms terms() {
        return terms;
    }

    public void setTerms(PayoutTerms next) {
        Checks.invariant(kind == AccountKind.MERCHANT, "only a merchant is given payout terms", this);
        setHome(home().with(next.orNull()));
    }

    boolean isBlocked() {
        return blocked;
    }

    void setHome(Home home) {
        created = home.created();
        openingBalance = home.openingBalance();
        creditLimit = home.creditLimit();
        blocked = home.status() == AccountStatus.DEBITS_BLOCKED;
        terms = home.terms();
        set(BORROWED, home.borrowed());
        set(REPAID, home.repaid());
    }

    public Sums sums() {
        return new Sums(get(CREDITS), get(DEBITS), get(RESERVED), get(RELEASED),
                Sums.Unconfirmed.of(get(PENDING), get(UNDONE)));
    }

    /** Credits a positive amount, or debits a negative one. */
    void post(long amount) {
        sums.add(amount > 0 ? CREDITS : DEBITS, Math.abs(amount));
        touched = true;
    }

    /** Changes its pending money, in a transaction whose entry for it was of some amount. The rest of that was confirmed money. */
    void pend(long change, long entry) {
        add(PENDING, change);
        add(UNDONE, Math.max(0, -entry) - Math.max(0, change - entry));
    }

    void reserve(long amount) {
        add(RESERVED, amount);
    }

    void release(long amount) {
        add(RELEASED, amount);
    }

    public Counters counters() {
        return new Counters(era, get(GIVEN), get(RECEIVED));
    }

    public void setCounters(Counters counters) {
        era = counters.era();
        set(GIVEN, counters.given());
        set(RECEIVED, counters.received());
    }

    /** On a part that is not the home: takes in the home's counters. */
    void receive(Counters home) {
        setCounters(counters().receive(counters().dueFrom(home)));
    }

    Exact balance() {
        return get(CREDITS).subtract(get(DEBITS));
    }

    Exact debt() {
        return get(BORROWED).subtract(get(REPAID));
    }

    public boolean owes() {
        return sums.exceeds(BORROWED, REPAID);
    }

    public boolean hasPending() {
        return sums.signum(PENDING) != 0;
    }

    /** Whether any of its holds is open. */
    public boolean holds() {
        return sums.exceeds(RESERVED, RELEASED);
    }

    /** Whether it is a home that has never had another part. */
    boolean isWhole() {
        return atHome && links == 0;
    }

    public Exact rights() {
        return missing(0, false).negate();
    }

    /** A debit, and with {@code repays} the debt that must be repaid first, less the part's rights. */
    Exact missing(long debit, boolean repays) {
        workOutMissing(debit, repays);
        return get(SCRATCH);
    }

    /** Whether anything is {@link #missing}. */
    public boolean lacks(long debit, boolean repays) {
        workOutMissing(debit, repays);
        return sums.signum(SCRATCH) > 0;
    }

    private void workOutMissing(long debit, boolean repays) {
        sums.setDifference(SCRATCH, DEBITS, CREDITS);
        sums.add(SCRATCH, debit);
        if (creditLimit != 0) sums.add(SCRATCH, -creditLimit);
        if (!plain && !sums.areZero(RESERVED, PENDING)) {
            sums.add(SCRATCH, sums.high(PENDING), sums.low(PENDING));
            sums.addDifference(SCRATCH, RESERVED, RELEASED);
            sums.addDifference(SCRATCH, GIVEN, RECEIVED);
        }
        if (repays) sums.addDifference(SCRATCH, BORROWED, REPAID);
    }

    @Override
    public String toString() {
        return id();
    }

    /** A part that is not the home has neither debt nor a credit limit. */
    private void setAway(AccountRow.Phase newPhase, long newEpoch, long newSince) {
        phase = newPhase;
        epoch = newEpoch;
        since = newSince;
        blocked = false;
        terms = null;
        creditLimit = 0;
        sums.set(BORROWED, 0);
        sums.set(REPAID, 0);
    }

    private Exact get(int sum) {
        return sums.get(sum);
    }

    private void set(int sum, Exact value) {
        sums.set(sum, value);
        touched = true;
        plain = false;
    }

    private void add(int sum, long amount) {
        sums.add(sum, amount);
        touched = true;
        plain = false;
    }
}
