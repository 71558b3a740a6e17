package org.payledger.server.audit;

import java.security.SecureRandom;
import java.util.Arrays;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Hashes;

/**
 * The accounts whose notes may repeat. A round that is full of holds has a hundred thousand. As objects they would
 * outlive a young collection, and lengthen its pause for the whole node.
 */
final class NotedAccounts {
    private static final int FIRST_SLOTS = 1 << 10;
    /** Callers choose account ids, and must not be able to choose slots. */
    private static final long SEED = new SecureRandom().nextLong();

    private final RowNotes kept;
    /** Each is 32 bits of a key's hash above its note's start plus one, or 0. */
    private long[] slots = new long[FIRST_SLOTS];
    private int count;

    NotedAccounts(Encoder notes) {
        kept = new RowNotes(notes);
    }

    /** Whether a note is its account's first. It must be asked about every note, in order. */
    boolean isFirst(RowNotes note) {
        if (count == 0 && !note.mayRepeat) return true;
        int hash = hashOf(note);
        for (int at = homeOf(hash); slots[at] != 0; at = homeOf(at + 1)) {
            if (hashIn(slots[at]) == hash && kept.moveTo(startIn(slots[at])).hasKeyOf(note)) return false;
        }
        if (note.mayRepeat) add(note, hash);
        return true;
    }

    private void add(RowNotes note, int hash) {
        if (++count > slots.length / 2) {
            long[] old = slots;
            slots = new long[2 * old.length];
            Arrays.stream(old).filter(slot -> slot != 0).forEach(this::place);
        }
        place(slot(hash, note.start));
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

    private static int hashOf(RowNotes note) {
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
