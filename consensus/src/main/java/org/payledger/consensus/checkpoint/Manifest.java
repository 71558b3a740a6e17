package org.payledger.consensus.checkpoint;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Since;
import org.payledger.consensus.core.Lag;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.RaftLog;

/**
 * Describes a checkpoint. A new field goes at the end.
 *
 * @param last the last entry that it holds
 * @param members as of that entry
 * @param termStarts the first entry of each of the latest terms up to that one, oldest first
 * @param trails those of the other members
 */
public record Manifest(Position last, Membership members, List<StoredFile> files, List<Position> termStarts,
        @Since(Manifest.VERSION_OF_TRAILS) @Nullable List<Trail> trails,
        @Since(Manifest.VERSION_OF_LANDMARKS) @Nullable Landmarks landmarks) {
    public static final int VERSION_OF_TRAILS = 7;
    public static final int VERSION_OF_LANDMARKS = Lag.VERSION_OF_LANDMARKS;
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
        return new Manifest(last, members, List.of(), List.of(), null, null);
    }

    /** The same for a state that was rebuilt from a copy of the log, whose last entry is the first that is known of its term. */
    public static Manifest ofCopy(Position last, Membership members) {
        return new Manifest(last, members, List.of(), last.index() == 0 ? List.of() : List.of(last), null, null);
    }

    public static Manifest decode(byte[] bytes) {
        return CODEC.read(new Decoder(bytes));
    }

    public byte[] encode() {
        return CODEC.encode(this);
    }

    /**
     * Whether this checkpoint is known to have another entry in the place of one that a log has committed.
     *
     * @param own that log's checkpoint
     */
    public boolean contradicts(RaftLog log, Manifest own) {
        Position committed = log.at(log.commit());
        boolean inAnotherTerm = committed.index() < index() && termStartOf(committed.index())
                .filter(start -> start.term() != committed.term()).isPresent();
        boolean lacksALandmark = landmarks != null && committed.index() <= index()
                && landmarks.contradict(Landmarks.of(own.landmarks, log, committed.index()));
        return inAnotherTerm || lacksALandmark || allTrails().anyMatch(trail -> trail.contradicts(log));
    }

    /** Whether this checkpoint is known to follow from all that a log has committed. */
    public boolean continues(RaftLog log) {
        return allTrails().anyMatch(trail -> trail.confirms(log));
    }

    public Optional<Position> termStartOf(long index) {
        return termStarts.reversed().stream().filter(start -> start.index() <= index).findFirst();
    }

    public @Nullable Trail trailOf(int node) {
        return allTrails().filter(trail -> trail.node() == node).findAny().orElse(null);
    }

    private Stream<Trail> allTrails() {
        return trails == null ? Stream.empty() : trails.stream();
    }

    public long index() {
        return last.index();
    }
}
