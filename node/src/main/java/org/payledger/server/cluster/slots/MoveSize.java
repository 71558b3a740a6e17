package org.payledger.server.cluster.slots;

import org.payledger.ledger.gateway.moves.Pause;
import org.payledger.server.cluster.SlotMove;

/**
 * How many slots to move to one shard at once. Requests for them wait while their accounts pass over, a page at a time, so a slow
 * cluster moves one page and a fast one a few. Less than a page takes as long, unless the target's code is still cold.
 */
final class MoveSize {
    private static final long PAUSE_MICROS = 100_000;
    private static final int FIRST_ROWS = 50;
    /** A page has 1,000, and slots differ. */
    private static final int PAGE_ROWS = 800;
    private static final int MAX_ROWS = 4_000;
    private static final int MAX_SLOTS = 256;

    private int rows = FIRST_ROWS;
    private double rowsPerSlot;
    /** Small until enough slots have moved to show how full they are. */
    private int mostSlots = 1;

    int slots() {
        return Math.clamp((long) (rows / rowsPerSlot), 1, mostSlots);
    }

    void note(SlotMove move, Pause pause) {
        long inTime = pause.rows() * PAUSE_MICROS / Math.max(1, pause.micros());
        rows = Math.min(rows * 4 / 3, Math.clamp(inTime, PAGE_ROWS, MAX_ROWS));

        rowsPerSlot = (double) pause.rows() / (move.to() - move.from());
        mostSlots = Math.min(4 * (move.to() - move.from()), MAX_SLOTS);
    }

}
