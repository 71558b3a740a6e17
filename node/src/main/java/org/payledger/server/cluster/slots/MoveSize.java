package org.payledger.server.cluster.slots;

import org.payledger.ledger.gateway.moves.Pause;
import org.payledger.server.cluster.SlotMove;

/**
 * How many slots to move to one shard at once. Requests for them wait while their accounts pass over. That takes a few round trips
 * however few they are, so a move is sized by what its rows add to the shortest pause. It starts small, as the target's code is cold.
 */
final class MoveSize {
    /** What the rows may add to the round trips. */
    private static final long ROWS_MICROS = 120_000;
    /** Where the round trips are slow, they add less. The rest of half a second is left for chance. */
    private static final long PAUSE_MICROS = 320_000;
    private static final int FIRST_ROWS = 100;
    /** Fewer would make no pause shorter. */
    private static final int LEAST_ROWS = 800;
    private static final int MAX_ROWS = 8_000;
    private static final int MAX_SLOTS = 256;

    private int rows = FIRST_ROWS;
    private double rowsPerSlot;
    /** Small until enough slots have moved to show how full they are. */
    private int mostSlots = 1;
    private long shortestMicros = Long.MAX_VALUE;

    int slots() {
        return Math.clamp(Math.round(rows / rowsPerSlot), 1, mostSlots);
    }

    void note(SlotMove move, Pause pause) {
        int slots = move.to() - move.from();
        mostSlots = Math.min(4 * slots, MAX_SLOTS);
        // The slots were there already, as many may be after a restore, but the next ones may be full.
        if (pause.rows() == 0 && pause.micros() == 0) {
            rowsPerSlot /= 2;
            return;
        }
        shortestMicros = Math.min(shortestMicros, pause.micros());
        long allowed = Math.min(ROWS_MICROS, PAUSE_MICROS - shortestMicros);
        long inTime = pause.rows() * allowed / Math.max(1, pause.micros() - shortestMicros);
        // One slow move is more often bad luck than a sign of its size.
        rows = Math.min(rows * 3 / 2, Math.clamp(Math.max(inTime, rows / 2), LEAST_ROWS, MAX_ROWS));

        rowsPerSlot = (double) pause.rows() / slots;
    }
}
