package org.payledger.consensus.migration;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Tag;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.checkpoint.StoredFile;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.HardState;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.log.Change;
import org.payledger.consensus.log.Log;
import org.payledger.storage.files.SealedFile;

/**
 * One replica's log and checkpoints, as far as an earlier release wrote them. They are read in place, and give way to
 * new files as the log moves on. Their entries have no hash.
 */
public final class EarlierFiles implements Log.Format {
    /** A node that lost its log came back as a new incarnation. Founders had incarnation 0. */
    record Member(int node, int incarnation) {}

    /** While a change was half done, {@code former} had the members before it. They differed by one member. */
    record Configuration(List<Member> members, List<Member> former) {}

    record Vote(long term, @Nullable Member candidate) {}

    record Last(long term, long index) {}

    record EarlierManifest(Last last, Configuration configuration, List<StoredFile> files) {}

    /** A record of the log that is not an entry of data. */
    sealed interface EarlierChange {
        @Tag(1)
        record Start(long logId, Member self, Vote vote, long nextIndex) implements EarlierChange {}

        @Tag(2)
        record Voted(Vote vote) implements EarlierChange {}

        @Tag(3)
        record Reconfigured(long term, long index, Configuration configuration) implements EarlierChange {}

        @Tag(4)
        record Cut(long nextIndex) implements EarlierChange {}

        @Tag(5)
        record Reset(long nextIndex) implements EarlierChange {}
    }

    private static final byte DATA = 0;
    /** Each forced quorum added this to the term, which was the only record of it. */
    private static final long FORCED_TERM_LEAP = 1 << 20;
    /** Stands for a vote that was cast, and matches no candidacy. */
    private static final long UNKNOWN_BALLOT = -1;
    private static final SealedFile MANIFEST = new SealedFile(0x504c4350, 1);

    private @Nullable Member self;
    private final Set<Member> everNamed = ConcurrentHashMap.newKeySet();

    @Override
    public Change decode(ByteBuffer record) {
        if (record.get() == DATA) {
            var position = new Position(record.getLong(), record.getLong(), 0);
            return new Change.Appended(new Entry(position, Entry.Kind.DATA, Log.Format.rest(record)));
        }
        return switch (Codec.of(EarlierChange.class).decode(Log.Format.rest(record))) {
            case EarlierChange.Start(long logId, Member member, Vote vote, long nextIndex) -> {
                self = member;
                yield new Change.Start(logId, member.node(), state(vote), nextIndex);
            }
            case EarlierChange.Voted(Vote vote) -> new Change.Stated(state(vote));
            case EarlierChange.Reconfigured(long term, long index, Configuration configuration) -> new Change.Appended(
                    new Entry(new Position(term, index, 0), Entry.Kind.MEMBERS, members(configuration).encode()));
            case EarlierChange.Cut(long nextIndex) -> new Change.Cut(nextIndex);
            case EarlierChange.Reset(long nextIndex) -> new Change.Reset(nextIndex);
        };
    }

    public Manifest manifest(Path file) throws IOException {
        EarlierManifest found = Codec.of(EarlierManifest.class).decode(MANIFEST.read(file));
        return new Manifest(new Position(found.last.term, found.last.index, 0), members(found.configuration),
                found.files, List.of(), null, null);
    }

    /**
     * The state with which a log that has just been read goes on. Members are now known by their nodes alone, so a new
     * incarnation that had not yet been made a member could pass for the old one. It is marked as damaged.
     *
     * @param last where the replica's history ends. Its vote may have a higher term, of a history that it never joined
     */
    public HardState upgrade(HardState state, Position last) {
        boolean forgot = self != null && self.incarnation() != 0 && !everNamed.contains(self);
        var lineage = new Lineage((int) (last.term() / FORCED_TERM_LEAP), 0, 0);
        return new HardState(lineage, state.term(), state.ballot(), forgot);
    }

    /**
     * A half-done change counts as done. Whatever was committed under it had a majority of the new members, and those
     * meet every majority of the old.
     */
    private Membership members(Configuration configuration) {
        everNamed.addAll(configuration.members());
        return Membership.of(configuration.members().stream().map(Member::node).toList());
    }

    private static HardState state(Vote vote) {
        return new HardState(Lineage.FIRST, vote.term, vote.candidate == null ? HardState.NO_BALLOT : UNKNOWN_BALLOT,
                false);
    }
}
