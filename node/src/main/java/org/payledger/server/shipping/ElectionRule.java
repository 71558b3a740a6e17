package org.payledger.server.shipping;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.Answer;

/**
 * Whether a replica may be elected without a sure majority. It may once the cluster's own archive has shown, just now, that no other
 * history has taken its place and that it lacks nothing. What cannot be told counts against it. The rule reads nothing itself.
 */
final class ElectionRule {
    /** Only {@link #WAIT} can be overruled by {@code skip-archive}. */
    enum Verdict {
        ELECT, FENCED, WENT_BACK, INCOMPARABLE, WAIT
    }

    /**
     * @param isFirst whether its log has nothing from any leader
     * @param isFenced by any listing that the node has read, wherever and whenever that was
     * @param hasIdentity whether its map records the archive's identity
     * @param hasSlots whether its map gives the shard any
     */
    record Candidate(boolean isFirst, boolean isFenced, boolean hasIdentity, boolean hasSlots) {}

    /**
     * What tells the archive from a wrong or empty store.
     *
     * @param isRecorded whether it has the identity that the map records
     * @param holdsOwnFence the one with which the candidate's history began
     * @param isShared whether most of the shard's nodes see the same archive there
     * @param isTheOnlyOne whether each of them says that it has used no other, and knows of no upload of the shard's log
     */
    record Store(boolean isRecorded, boolean holdsOwnFence, boolean holdsLog, boolean isShared, boolean isTheOnlyOne) {
        /** A forced survivor may be alone, so its fence needs no witnesses. */
        boolean isKnownToBeTheArchive() {
            return isRecorded || holdsOwnFence || (isShared && (holdsLog || isTheOnlyOne));
        }
    }

    /**
     * @param holdsEnd whether the candidate holds all of its history that the store does
     * @param ageNanos since the fences were asked for, after the election had been noted in the store
     */
    record Reading(Store store, Answer holdsEnd, long ageNanos) {
        Reading aged(long nanos) {
            return new Reading(store, holdsEnd, nanos);
        }
    }

    /** Less than a fence's writer waits. An older listing may lack a fence that was made while it hung, or the node was paused. */
    static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(3);

    private ElectionRule() {}

    /** @param reading null if the store is down or late, or has another identity than the map's */
    static Verdict decide(Candidate candidate, @Nullable Reading reading, boolean isWaived) {
        if (candidate.isFenced) return Verdict.FENCED;
        if (reading != null && reading.holdsEnd == Answer.NO) return Verdict.WENT_BACK;
        if (reading != null && reading.holdsEnd == Answer.UNKNOWN) return Verdict.INCOMPARABLE;
        boolean isCleared = reading != null && reading.store.isKnownToBeTheArchive() && reading.ageNanos <= FRESH_NANOS;
        // A new cluster may have yet to begin its archive, and a new shard has nothing that it could pay twice.
        boolean isNew = candidate.isFirst && !(candidate.hasIdentity && candidate.hasSlots);
        return isCleared || isNew || isWaived ? Verdict.ELECT : Verdict.WAIT;
    }
}
