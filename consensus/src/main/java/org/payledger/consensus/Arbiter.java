package org.payledger.consensus;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A record outside the nodes, which says which of a group's histories may serve. Any loop may call it. */
public interface Arbiter {
    /** Leaves all to the nodes. */
    Arbiter NONE = new Arbiter() {
    };

    /** Names one lineage of a group. */
    record History(int forcedQuorums, long id) {
        /** A second, as ids count time. */
        private static final long STEP = 1_000_000L << 10;

        /** This history, with an id that is later than another, whatever the clocks have said. */
        public History after(long earlierId) {
            return new History(forcedQuorums, Math.max(id, earlierId + STEP + (id & 1023)));
        }
    }

    /** What is known of a lineage's fence to its group. */
    enum FenceStatus {
        /** No fences are kept, so counts and dates decide. */
        NOT_KEPT,
        /** None has been seen, so nothing says whether another lineage came before it or after. */
        UNSEEN,
        SUPERSEDED, LATEST
    }

    default FenceStatus fenceStatusOf(int group, long lineageId) {
        return FenceStatus.NOT_KEPT;
    }

    /** Why this node's replica must count for no majority, by the fences that have been read. It is part of a sentence. */
    default Optional<String> objectionToCounting(int group, History history) {
        return Optional.empty();
    }

    /** Says that a replica has been stopped by a fence while its group was serving, which the fence's writer must learn. */
    default void dispute(int group, History history) {}

    /** Reads the fences again. It completes within seconds, whether or not they could be read. */
    default CompletableFuture<?> refresh() {
        return CompletableFuture.completedFuture(true);
    }

    /** The last entry that the record has of a lineage, or the start if that cannot be read within seconds. */
    default CompletableFuture<LogMark> endOf(int group, History history) {
        return CompletableFuture.completedFuture(LogMark.START);
    }

    /**
     * Why this node's replica must not be elected without a sure majority, as part of a sentence for an operator. It does not
     * fail: a record that cannot be read is an objection. If there is none, the election has been {@linkplain #announce announced}.
     *
     * @param isFirst whether the replica's log has nothing from any leader
     */
    default CompletableFuture<Optional<String>> objectionToElecting(int group, History history, boolean isFirst) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /**
     * Notes in the record that a group which has long had no leader is about to elect one, which a fence's writer must learn. It
     * completes within seconds, whether or not that could be done.
     */
    default CompletableFuture<?> announce(int group) {
        return CompletableFuture.completedFuture(true);
    }

    /**
     * Adds its own demands to the state machine's check of a force request.
     *
     * @param next the lineage that the force request would begin, unless the ruling gives it a later id
     */
    default Examination guard(int group, ForceRequest forceRequest, History next, Examination examination) {
        return examination;
    }
}
