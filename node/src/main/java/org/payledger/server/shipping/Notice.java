package org.payledger.server.shipping;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.server.archive.Stretch;

/**
 * What a leader tells each replica after it has shipped a chunk.
 *
 * @param location as the leader's map has it
 * @param shipped the last index that the archive has, after which the replica should keep its log
 * @param wanted present only for the archivist, while a checkpoint is due
 * @param hasChunk false while the archive's log is only about to begin after {@code shipped}
 */
record Notice(int shard, String location, long shipped, @Nullable Wanted wanted,
        @Since(value = 9, ignorable = true) @Nullable Boolean hasChunk) {
    static final Codec<Notice> CODEC = Codec.of(Notice.class);

    /**
     * A checkpoint that is due.
     *
     * @param chunk the first index of the next chunk. The checkpoint must hold all before that
     */
    record Wanted(Stretch stretch, long chunk) {}

    /**
     * How far the archivist has got.
     *
     * @param problem why it has failed, or what was wrong when it pruned
     */
    record Answer(State state, @Nullable String problem) {
        static final Codec<Answer> CODEC = Codec.of(Answer.class);
        static final Answer UNABLE = new Answer(State.FAILED, null);
    }

    /** The wire carries the ordinal. */
    enum State {
        WORKING, DONE, FAILED
    }
}
