package org.payledger.consensus.checkpoint;

import java.util.List;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;

/**
 * Describes a checkpoint. A new field goes at the end.
 *
 * @param last the last entry that it holds
 * @param members as of that entry
 * @param termStarts the first entry of each of the latest terms up to that one, oldest first
 */
public record Manifest(Position last, Membership members, List<StoredFile> files, List<Position> termStarts) {
    /** Stands for the empty state before the first entry. */
    public static final Manifest NONE = of(Position.START, Membership.NONE);
    private static final int MAX_TERMS = 1000;
    private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);

    public Manifest {
        files = List.copyOf(files);
        termStarts = List.copyOf(termStarts.subList(Math.max(0, termStarts.size() - MAX_TERMS), termStarts.size()));
    }

    /** Describes a checkpoint that has no files yet, and no known history. */
    public static Manifest of(Position last, Membership members) {
        return new Manifest(last, members, List.of(), List.of());
    }

    public static Manifest decode(byte[] bytes) {
        return CODEC.read(new Decoder(bytes));
    }

    public byte[] encode() {
        return CODEC.encode(this);
    }

    /** Whether this checkpoint is known to have another entry in the place of one that is before its last. */
    public boolean contradicts(Position entry) {
        return termStarts.reversed().stream().filter(start -> start.index() <= entry.index()).findFirst()
                .filter(start -> start.term() != entry.term()).isPresent();
    }

    public long index() {
        return last.index();
    }
}
