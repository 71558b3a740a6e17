package org.payledger.server.audit;

import java.security.SecureRandom;
import java.util.Arrays;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Hashes;

/**
 * Where the latest note of each of some accounts starts. A busy round has a hundred thousand. As objects they would
 * outlive a young collection, and lengthen its pause for the whole node.
 */
final class LatestNotes {
    static final int NONE = -1;
    private static final int FIRST_SLOTS = 1 << 10;
    private static final int LINE_BYTES = 64;
    private static final int NOTE_LINES = 3;
    /** Callers choose account ids, and must not be able to choose slots. */
    private static final long SEED = new SecureRandom().nextLong();

    /** It keeps the compiler from dropping the loads of {@link #prefetch}. */
    long loadedSum;

    private final RowNotes kept;
    /** Each is 32 bits of a key's hash above its note's start plus one, or 0. */
    private long[] slots = new long[FIRST_SLOTS];
    private int count;

    LatestNotes(Encoder notes) {
        kept = new RowNotes(notes);
    }

    /**
     * Loads the slots of some {@linkplain #hashOf hashes}, and the notes that they lead to. Such loads wait for memory together.
     */
    void prefetch(int[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++)
            sum += slots[homeOf(hashes[i])];
        for (int i = 0; i < count; i++) {
            int start = (int) slots[homeOf(hashes[i])];
            for (int line = 0; line < NOTE_LINES; line++)
                sum += kept.bytes[Math.min(start + line * LINE_BYTES, kept.bytes.length - 1)];
        }
        loadedSum += sum;
    }

    /** If a note's account is here, makes this its latest note and returns the one before. Otherwise {@link #NONE}. */
    int replace(RowNotes note, int hash) {
        for (int at = homeOf(hash); slots[at] != 0; at = homeOf(at + 1)) {
            if (hashIn(slots[at]) != hash || !kept.moveTo(startIn(slots[at])).hasKeyOf(note)) continue;
            slots[at] = slot(hash, note.start);
            return kept.start;
        }
        return NONE;
    }

    /** Adds the note of an account that is not here. */
    void add(RowNotes note, int hash) {
        if (++count > slots.length / 2) {
            long[] old = slots;
            slots = new long[2 * old.length];
            Arrays.stream(old).filter(slot -> slot != 0).forEach(this::place);
        }
        place(slot(hash, note.start));
    }

    /** In the order of the notes. */
    int[] starts() {
        int[] starts = Arrays.stream(slots).filter(slot -> slot != 0).mapToInt(LatestNotes::startIn).toArray();
        Arrays.sort(starts);
        return starts;
    }

    private void place(long slot) {
        int at = homeOf(hashIn(slot));
        while (slots[at] != 0)
            at = homeOf(at + 1);
        slots[at] = slot;
    }

    private int homeOf(int hash) {
        return hash & (slots.length - 1);
    }

    static int hashOf(RowNotes note) {
        long hash = SEED;
        for (int at = 0; at < note.keyLength; at += Long.BYTES)
            hash = Hashes
                    .mix(hash ^ Hashes.quick(note.bytes, note.keyAt + at, Math.min(Long.BYTES, note.keyLength - at)));
        return (int) hash;
    }

    private static long slot(int hash, int start) {
        return (long) hash << Integer.SIZE | (start + 1);
    }

    private static int hashIn(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }

    private static int startIn(long slot) {
        return (int) slot - 1;
    }
}
