package org.payledger.storage.lsm;

import java.util.concurrent.atomic.AtomicLong;
import org.payledger.ledger.store.ChangedRow;
import org.payledger.ledger.store.Integrity;

/** The {@link Integrity} of one {@link Forest}. */
final class FaultCount implements Integrity {
    private final AtomicLong faults = new AtomicLong();
    private final AtomicLong provedAt;
    private volatile boolean hasWrongMemory;
    private volatile boolean checksEachRead;
    private volatile boolean hasReadWrongRow;

    FaultCount(boolean isProved) {
        provedAt = new AtomicLong(isProved ? 0 : -1);
    }

    @Override
    public long faults() {
        return faults.get();
    }

    @Override
    public boolean isProved() {
        return provedAt.get() == faults.get();
    }

    @Override
    public boolean hasWrongMemory() {
        return hasWrongMemory;
    }

    /** Counts a fault in a resident memtable. */
    void doubtMemory() {
        hasWrongMemory = true;
        doubt();
    }

    @Override
    public void checkEachRead(boolean isOn) {
        checksEachRead = isOn;
    }

    boolean checksEachRead() {
        return checksEachRead;
    }

    @Override
    public boolean hasReadWrongRow() {
        return hasReadWrongRow;
    }

    /** Counts a fault, and returns what the read must throw. */
    ChangedRow readWrongRow() {
        if (!hasReadWrongRow) doubt();
        hasReadWrongRow = true;
        return new ChangedRow();
    }

    @Override
    public void prove(long then) {
        provedAt.accumulateAndGet(then, Math::max);
    }

    @Override
    public void doubt() {
        faults.incrementAndGet();
    }
}
