package org.payledger.consensus.checkpoint;

import java.util.List;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Decoder;

/**
 * Describes a checkpoint. A new field goes at the end.
 *
 * @param last the last entry that it holds
 * @param members as of that entry
 */
public record Manifest(Position last, Membership members, List<StoredFile> files) {
    /** Stands for the empty state before the first entry. */
    public static final Manifest NONE = new Manifest(Position.START, Membership.NONE, List.of());
    private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);

    public Manifest {
        files = List.copyOf(files);
    }

    public static Manifest decode(byte[] bytes) {
        return CODEC.read(new Decoder(bytes));
    }

    public byte[] encode() {
        return CODEC.encode(this);
    }

    public long index() {
        return last.index();
    }
}
