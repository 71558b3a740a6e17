package org.payledger.ledger.store;

/**
 * Whether a store's tables hold exactly what was {@linkplain Store#write written} to them. Each memtable
 * keeps the sum of its writes' hashes, and each new run is read back and compared with the sum of what went into it. So a row is
 * checked once for each file that it enters, and only the memtables are ever left to check. The journal has its own chain of hashes.
 *
 * <p>A <b>fault</b> is a sum that did not match, or a doubt of the owner's. A store is <b>proved</b> if its rows were known to be right
 * at some time, and it has had no fault since. An empty store is proved, and so is one that opens at a checkpoint which
 * {@linkplain Handover carries a proof}. A restore begins a new integrity. Any thread may call it.
 */
public interface Integrity {
    /** Whether a checkpoint carries the proof, if the store has one. */
    enum Handover {
        NEVER,
        /** For a store whose writes another replica has confirmed, so that a wrong row in memory has led to no other. */
        AT_ONCE,
        /** Once a {@link MemoryCheck} has passed. */
        AFTER_CHECK
    }

    /** Compares the memtables with their sums, as they were when it was made. Like a view, it pins memory until it is closed. */
    interface MemoryCheck extends AutoCloseable {
        /** Counts a fault for each difference that is new. It may take a second, and throws if the store takes its memory back. */
        void run();

        @Override
        void close();
    }

    long faults();

    boolean isProved();

    /** Whether a table that stays in memory has been found to differ from its sum. Its files may be right, so only a reopening ends that. */
    boolean hasWrongMemory();

    /**
     * Has each row that is read from a memtable compared with the checksum that it was written with, or ends that. A read of a wrong one
     * counts a fault and throws {@link ChangedRow}. It is off at first, since it hashes every such row.
     */
    void checkEachRead(boolean isOn);

    /** Whether such a read has thrown. */
    boolean hasReadWrongRow();

    /** Says that every row has been found right, by a check that began when there had been so many faults. */
    void prove(long faults);

    /** Counts a fault. */
    void doubt();
}
