package org.payledger.server.audit;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.FileCheck;
import org.payledger.storage.ViewTakenBack;

/**
 * Checks all of a replica, in steps that each use a new view, so that none is held for long. It first tests the
 * files' checksums. It reads the journal into a {@link Sketch}; then each step reads the journal's new records and compares some slots' rows. If any slot differs,
 * it reads the journal again, tallying only those slots' accounts, to name the ones that are wrong. A {@link Sweep}
 * of the other tables comes last.
 */
final class Pass {
    private static final int RECORDS_PER_CLOCK_READING = 1024;
    /** Each of these may need several reads of the disk. */
    private static final int WHOLE_RECORDS_PER_CLOCK_READING = 32;
    /** Bounds the memory that naming takes. */
    private static final int MAX_NAMED_SLOTS = 64;
    /** For all of a node's passes but the scrubs. */
    static final long NODE_BYTES = Runtime.getRuntime().maxMemory() / 8;
    /** For each pass that somebody waits for. A node has no more of those at work than cores. */
    static final long URGENT_BYTES = NODE_BYTES / Runtime.getRuntime().availableProcessors();

    private final Findings findings;
    private final Rights rights;
    private final Definitions definitions;

    private final FileCheck files;
    private final long wholeUpTo;
    private final Sweep sweep;
    private final JournalReader.Observer observer;
    private final @Nullable ArchivedRecords history;
    private Sketch sketch = new Sketch(SlotMap.SLOTS);
    private JournalReader first;
    /** Up to here, the sketch has the closing sums in place of the records. */
    private long floor;
    private long observed;
    private final BitSet suspects = new BitSet(SlotMap.SLOTS);
    private Tallies tallies = new Tallies(suspects::get);
    private final StoredAccount stored;
    private final RunningBalances balances;
    private @Nullable JournalReader second;
    private @Nullable SalesCheck sales;
    private long seenPosition = -1;
    private boolean filesChecked;
    private boolean balancesChecked;
    private long newRecords;
    private int nextSlot;
    private long accounts;
    private long accountsInSlot;
    private Consumer<DamagedStore> whenStateIsDamaged = damage -> {
        throw damage;
    };

    /**
    * The observer sees each transaction once.
    *
    * @param mostBytes for its {@link RunningBalances}
    * @param history null to start from the closing sums of what has left the nodes
    */
    Pass(Findings findings, Rights rights, FileCheck files, Sample sample, long mostBytes,
            @Nullable ArchivedRecords history,
            JournalReader.Observer observer) {
        this.history = history;
        this.findings = findings;
        this.rights = rights;
        this.files = files;
        wholeUpTo = sample.wholeUpTo();
        stored = new StoredAccount(findings);
        definitions = new Definitions(findings, sample);
        Sequels sequels = new Sequels(findings, sample);
        balances = new RunningBalances(wholeUpTo, mostBytes, this::position);
        var rounds = new BalanceRounds(balances, wholeUpTo);
        this.sweep = new Sweep(new Marks(findings, sample, rounds), rounds, sequels, wholeUpTo);
        this.observer = (view, position, time, cause) -> {
            if (position <= observed) return;
            try {
                sequels.checkRecord(view, position, cause);
            } catch (DamagedStore damage) {
                whenStateIsDamaged.accept(damage);
            }
            definitions.checkRecord(view, position, time, cause);
            observer.observe(view, position, time, cause);
            observed = position;
        };
        first = new JournalReader(findings, this.observer);
    }

    /** Has it only report a transaction's state that it cannot read, so that the balances are still checked. */
    void goPastDamagedStates(Consumer<DamagedStore> report) {
        whenStateIsDamaged = report;
    }

    /** Whether the observer has seen every transaction that the journal had when the pass began. */
    boolean hasShownAll() {
        return balancesChecked || observed >= wholeUpTo;
    }

    long records() {
        return first.position() - floor;
    }

    long accounts() {
        return accounts;
    }

    List<JournalReader.Stretch> broken() {
        return first.broken();
    }

    /** Whether something is known to be wrong, and is being looked for. */
    boolean suspicious() {
        return !suspects.isEmpty() && !balancesChecked;
    }

    /** Works until about a deadline, by {@link System#nanoTime}. Returns whether the pass is complete. If the view is taken back, the next step goes on from the record, slot or row that was cut short. */
    boolean advance(StoreReader store, long deadlineNanos) {
        filesChecked = filesChecked || files.advance(() -> System.nanoTime() - deadlineNanos >= 0);
        if (!filesChecked) return false;
        newRecords = seenPosition < 0 ? 0 : store.lastPosition() - seenPosition;
        seenPosition = store.lastPosition();
        try {
            var view = new HotReader(store);
            definitions.changeView();
            if (history != null) history.supply(view);
            balancesChecked = balancesChecked || checkBalancesAboveFloor(view, deadlineNanos);
            return balancesChecked && sweep.advance(view, newRecords, deadlineNanos);
        } catch (ViewTakenBack _) {
            return false;
        }
    }

    /** It starts again from the floor whenever it needs a record below that. */
    private boolean checkBalancesAboveFloor(HotReader view, long deadlineNanos) {
        try {
            return checkBalances(view, deadlineNanos);
        } catch (Evicted evicted) {
            if (floor == view.catalogue.floor()) {
                findings.add(Finding.Kind.STATE, "the hold at position " + evicted.positions().getFirst(),
                        "left the nodes while it was open");
                return true;
            }
            JournalReader reader = JournalReader.atFloor(findings, observer, view, null);
            sketch = Objects.requireNonNull(ClosingSums.at(view));
            first = reader;
            floor = view.catalogue.floor();
            definitions.skip();
            sales = null;
            second = null;
            tallies = new Tallies(suspects::get);
            suspects.clear();
            nextSlot = 0;
            accounts = 0;
            return checkBalancesAboveFloor(view, deadlineNanos);
        }
    }

    private boolean checkBalances(HotReader view, long deadlineNanos) {
        if (second == null) {
            if (sales == null) sales = new SalesCheck(findings, view, floor == 0 ? 0 : view.catalogue.floorTime());
            first.feed(sales);
            if (!balances.load(view, deadlineNanos)) return false;
            Figure.Sink sink = balances.beside(sketch);
            if (!readWholePart(view, sink, deadlineNanos) || !read(first, view, sink, deadlineNanos)) return false;
            definitions.conclude();
            compareSlots(view, sales, deadlineNanos);
            if (nextSlot < SlotMap.SLOTS) return false;
            sales.conclude(view, suspects);
            if (suspects.isEmpty()) return true;
            limitSuspects();
            if (floor > 0) {
                suspects.stream().forEach(findings.subjects::slot);
                suspects.stream().forEach(slot -> findings.add(Finding.Kind.BALANCE, "an account of slot " + slot,
                        "differs from its entries, and `payledger verify --history` names it"));
                return true;
            }
            second = JournalReader.after(0, findings.fresh());
        }
        if (!read(second, view, tallies, deadlineNanos)) return false;
        // Naming uses the tallies up, so if it is cut short they are made again.
        Tallies counted = tallies;
        tallies = new Tallies(suspects::get);
        second = JournalReader.after(0, findings.fresh());
        name(view, counted);
        return true;
    }

    /** The part that gets every check does not grow, so there is no rate of writing to gain on. */
    private boolean readWholePart(StoreReader view, Figure.Sink sink, long deadlineNanos) {
        while (first.position() < wholeUpTo) {
            long next = Math.min(wholeUpTo, first.position() + WHOLE_RECORDS_PER_CLOCK_READING);
            if (first.readTo(view, next, sink)) break;
            if (System.nanoTime() - deadlineNanos >= 0) return false;
        }
        return true;
    }

    /** Reads at least as many records as are new since the last step, so that it gains on any rate of writing. */
    private boolean read(JournalReader reader, StoreReader view, Figure.Sink sink, long deadlineNanos) {
        boolean atEnd = reader.readTo(view, reader.position() + newRecords + RECORDS_PER_CLOCK_READING, sink);
        while (!atEnd && System.nanoTime() - deadlineNanos < 0) {
            atEnd = reader.readTo(view, reader.position() + RECORDS_PER_CLOCK_READING, sink);
        }
        return atEnd;
    }

    private void compareSlots(StoreReader view, SalesCheck sold, long deadlineNanos) {
        if (nextSlot == SlotMap.SLOTS) return;
        beginSlot();
        sold.beginRows();
        boolean[] late = {false};
        view.scan(Table.ACCOUNTS, firstKeyOf(nextSlot), (key, value) -> {
            if (RowKeys.slotOf(key) != nextSlot) {
                endSlotsBefore(Math.min(RowKeys.slotOf(key), SlotMap.SLOTS), sold);
                late[0] = System.nanoTime() - deadlineNanos >= 0;
                if (late[0] || nextSlot == SlotMap.SLOTS) return false;
            }
            if (stored.name(key, 0, key.length).load(value, 0, value.length)) {
                sketch.subtract(stored);
                rights.check(view, stored, Exact.ZERO);
                if (stored.kind == AccountKind.MERCHANT) sold.subtract(view, key, value);
            }
            accountsInSlot++;
            return true;
        });
        if (!late[0] && nextSlot < SlotMap.SLOTS) endSlotsBefore(SlotMap.SLOTS, sold);
    }

    private long position() {
        return first.position();
    }

    private void beginSlot() {
        sketch.beginRows();
        accountsInSlot = 0;
    }

    /** Judges the slot whose rows have been read, and the empty ones that follow it. */
    private void endSlotsBefore(int end, SalesCheck sold) {
        sketch.endRows(nextSlot);
        accounts += accountsInSlot;
        for (; nextSlot < end; nextSlot++) {
            if (!sketch.agrees(nextSlot)) suspects.set(nextSlot);
            sold.endRows(nextSlot);
        }
        beginSlot();
    }

    private void limitSuspects() {
        if (suspects.cardinality() <= MAX_NAMED_SLOTS) return;
        findings.add(Finding.Kind.BALANCE, "the accounts of " + suspects.cardinality() + " slots",
                "differ from their entries, and only some are named");
        suspects.stream().skip(MAX_NAMED_SLOTS).forEach(findings.subjects::slot);
        suspects.clear(suspects.stream().skip(MAX_NAMED_SLOTS).findFirst().orElseThrow(), SlotMap.SLOTS);
    }

    private void name(StoreReader view, Tallies counted) {
        suspects.stream().forEach(slot -> view.scan(Table.ACCOUNTS, firstKeyOf(slot), (key, value) -> {
            if (RowKeys.slotOf(key) != slot) return false;
            String account = RowKeys.accountOf(key);
            AccountRow row = AccountRows.decode(AccountRows.ROW, account, value, findings);
            if (SlotMap.slotOf(account) != slot) {
                findings.addAccount(Finding.Kind.BALANCE, account, "has a row under the wrong slot");
            } else if (row != null) {
                Tallies.check(account, counted.remove(account), null, row, findings);
            }
            return true;
        }));
        counted.all().forEach(tally -> Tallies.check(tally.account, tally, null, null, findings));
    }

    static byte[] firstKeyOf(int slot) {
        return ByteBuffer.allocate(Character.BYTES).putChar((char) slot).array();
    }
}
