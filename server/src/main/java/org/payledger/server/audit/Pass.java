package org.payledger.server.audit;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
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
    /** Bounds the memory that naming takes. */
    private static final int MAX_NAMED_SLOTS = 64;
    /** A node has no more passes at work than cores. */
    private static final long RUNNING_BALANCES_BYTES = Runtime.getRuntime().maxMemory() / 8
            / Runtime.getRuntime().availableProcessors();

    private final Findings findings;
    private final Rights rights;
    private final Sketch sketch = new Sketch(SlotMap.SLOTS);
    private final FileCheck files;
    private final Sweep sweep;
    private final JournalReader first;
    private final BitSet suspects = new BitSet(SlotMap.SLOTS);
    private Tallies tallies = new Tallies(suspects::get);
    private final StoredAccount stored;
    private final RunningBalances balances;
    private @Nullable JournalReader second;
    private long seenPosition = -1;
    private boolean filesChecked;
    private boolean balancesChecked;
    private long newRecords;
    private int nextSlot;
    private long accounts;
    private long accountsInSlot;

    /** The observer sees each transaction once. */
    Pass(Findings findings, Rights rights, FileCheck files, Sample sample, JournalReader.Observer observer) {
        this.findings = findings;
        this.rights = rights;
        this.files = files;
        stored = new StoredAccount(findings);
        Sequels sequels = new Sequels(findings, sample);
        balances = new RunningBalances(sample.wholeUpTo(), RUNNING_BALANCES_BYTES, this::position);
        this.sweep = new Sweep(new Marks(findings, sample, balances), sequels);
        this.first = new JournalReader(findings, (view, position, time, cause) -> {
            sequels.checkRecord(view, position, cause);
            observer.observe(view, position, time, cause);
        });
    }

    long records() {
        return first.position();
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
    boolean advance(StoreReader view, long deadlineNanos) {
        filesChecked = filesChecked || files.advance(() -> System.nanoTime() - deadlineNanos >= 0);
        if (!filesChecked) return false;
        newRecords = seenPosition < 0 ? 0 : view.lastPosition() - seenPosition;
        seenPosition = view.lastPosition();
        try {
            balancesChecked = balancesChecked || checkBalances(view, deadlineNanos);
            return balancesChecked && sweep.advance(view, newRecords, deadlineNanos);
        } catch (ViewTakenBack _) {
            return false;
        }
    }

    private boolean checkBalances(StoreReader view, long deadlineNanos) {
        if (second == null) {
            if (!balances.load(view, deadlineNanos)) return false;
            if (!read(first, view, balances.beside(sketch), deadlineNanos)) return false;
            compareSlots(view, deadlineNanos);
            if (nextSlot < SlotMap.SLOTS) return false;
            if (suspects.isEmpty()) return true;
            limitSuspects();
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

    /** Reads at least as many records as are new since the last step, so that it gains on any rate of writing. */
    private boolean read(JournalReader reader, StoreReader view, Figure.Sink sink, long deadlineNanos) {
        boolean atEnd = reader.readTo(view, reader.position() + newRecords + RECORDS_PER_CLOCK_READING, sink);
        while (!atEnd && System.nanoTime() - deadlineNanos < 0) {
            atEnd = reader.readTo(view, reader.position() + RECORDS_PER_CLOCK_READING, sink);
        }
        return atEnd;
    }

    private void compareSlots(StoreReader view, long deadlineNanos) {
        if (nextSlot == SlotMap.SLOTS) return;
        beginSlot();
        boolean[] late = {false};
        view.scan(Table.ACCOUNTS, firstKeyOf(nextSlot), (key, value) -> {
            if (RowKeys.slotOf(key) != nextSlot) {
                endSlotsBefore(Math.min(RowKeys.slotOf(key), SlotMap.SLOTS));
                late[0] = System.nanoTime() - deadlineNanos >= 0;
                if (late[0] || nextSlot == SlotMap.SLOTS) return false;
            }
            if (stored.name(key, 0, key.length).load(value, 0, value.length)) {
                sketch.subtract(stored);
                rights.check(view, stored, Exact.ZERO);
            }
            accountsInSlot++;
            return true;
        });
        if (!late[0] && nextSlot < SlotMap.SLOTS) endSlotsBefore(SlotMap.SLOTS);
    }

    private long position() {
        return first.position();
    }

    private void beginSlot() {
        sketch.beginRows();
        accountsInSlot = 0;
    }

    /** Judges the slot whose rows have been read, and the empty ones that follow it. */
    private void endSlotsBefore(int end) {
        sketch.endRows(nextSlot);
        accounts += accountsInSlot;
        for (; nextSlot < end; nextSlot++) {
            if (!sketch.agrees(nextSlot)) suspects.set(nextSlot);
        }
        beginSlot();
    }

    private void limitSuspects() {
        if (suspects.cardinality() <= MAX_NAMED_SLOTS) return;
        findings.add(Finding.Kind.BALANCE, "the accounts of " + suspects.cardinality() + " slots",
                "differ from their entries, and only some are named");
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

    private static byte[] firstKeyOf(int slot) {
        return ByteBuffer.allocate(Character.BYTES).putChar((char) slot).array();
    }
}
