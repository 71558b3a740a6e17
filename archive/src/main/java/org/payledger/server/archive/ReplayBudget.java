package org.payledger.server.archive;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import org.payledger.consensus.LogRoom;

/**
 * The memory and the disk that a running node's rebuilds from an archive share. Each has a store of its own, outside the budget of the
 * replicas' stores. Any thread may call it, and it blocks.
 */
public final class ReplayBudget {
    /** Leave to rebuild one state at a time. One thread uses it. */
    public final class Turn implements AutoCloseable {
        private long bytes;

        private Turn() {}

        /** Sets room aside for a checkpoint, in place of any before. It waits for other downloads, and then throws if there is too little. */
        void reserve(long checkpointBytes) throws IOException {
            synchronized (ReplayBudget.this) {
                hold(0);
                for (long lacking; (lacking = LogRoom.shortBytes(reservedBytes + checkpointBytes,
                        room.freeBytes())) > 0;) {
                    if (reservedBytes == 0) {
                        throw new IOException("the disk lacks room for the archive's checkpoint, by "
                                + Math.ceilDiv(lacking, 1_000_000) + " MB");
                    }
                    try {
                        ReplayBudget.this.wait();
                    } catch (InterruptedException _) {
                        throw interruption();
                    }
                }
                hold(checkpointBytes);
            }
        }

        @Override
        public void close() {
            hold(0);
            turns.release();
        }

        private void hold(long next) {
            synchronized (ReplayBudget.this) {
                reservedBytes += next - bytes;
                bytes = next;
                ReplayBudget.this.notifyAll();
            }
        }
    }

    private final LogRoom room;
    private final Semaphore turns;
    /** It includes what has already arrived, so a rebuild may wait needlessly, but is never refused because of it. */
    private long reservedBytes;

    public ReplayBudget(LogRoom room, int atOnce) {
        this.room = room;
        turns = new Semaphore(atOnce, true);
    }

    public Turn awaitTurn() throws InterruptedIOException {
        try {
            turns.acquire();
            return new Turn();
        } catch (InterruptedException _) {
            throw interruption();
        }
    }

    private static InterruptedIOException interruption() {
        return new InterruptedIOException("the node is stopping");
    }
}
