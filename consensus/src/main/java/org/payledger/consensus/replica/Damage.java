package org.payledger.consensus.replica;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loop;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.UnreadableFile;

/** What is known to be wrong with the files of a replica that runs on in spite of it, until it can be rebuilt. */
final class Damage {
    /**
     * The disk has no room for the copy that the replica needs.
     *
     * @param isCurable whether giving up the replica's outdated state would make room, and lose nothing
     */
    record Shortage(String problem, boolean isCurable) {}

    final FailedRead failedRead;
    @Nullable
    Shortage shortage;
    /** In the log or a manifest. A later checkpoint may leave it behind, so each check replaces it. */
    @Nullable
    String ofLog;
    /** In the state machine's files. */
    @Nullable
    String ofState;

    Damage(Loop loop) {
        failedRead = new FailedRead(loop);
    }

    /** Whether a failure comes of a read that the disk failed, or of one of the state machine's checksums. */
    static boolean explains(@Nullable Throwable failure) {
        return failure instanceof DamagedStore || UnreadableFile.behind(failure) != null;
    }

    /** Notes a failure, if it is one that this {@link #explains}. */
    void note(@Nullable Throwable failure) {
        UnreadableFile unreadable = UnreadableFile.behind(failure);
        if (unreadable != null) failedRead.note(unreadable);
        else if (failure instanceof DamagedStore) ofState = failure.getMessage();
    }

    /** Whether only a rebuild will cure it. */
    boolean isKnown() {
        return ofLog != null || ofState != null || failedRead.lasts();
    }

    boolean stateMustMakeRoom() {
        return shortage != null && shortage.isCurable;
    }

    /** Whether anything is wrong, even if it may pass. */
    boolean isSuspected() {
        return ofLog != null || ofState != null || failedRead.isOpen();
    }

    /** A sentence for an operator, or null. */
    @Nullable
    String problem() {
        return Stream.of(ofState, ofLog, failedRead.problem()).filter(Objects::nonNull).findFirst()
                .map(what -> what + "; it goes on until a peer with sound files, or the archive, can rebuild it")
                .orElse(shortage == null ? null : shortage.problem);
    }

    void clear() {
        shortage = null;
        ofLog = null;
        ofState = null;
        failedRead.forget();
    }
}
