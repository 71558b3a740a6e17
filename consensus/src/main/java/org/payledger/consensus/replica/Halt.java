package org.payledger.consensus.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.log.Damaged;
import org.payledger.storage.UnknownFormat;

/** Why a replica stopped, and what it must do before it runs again. */
final class Halt extends Exception {
    /** What becomes of a replica's files. */
    enum Remedy {
        /** They are sound: open them again after a pause. */
        REOPEN,
        /** They may be wrong: be rebuilt if the group can do without this replica, or else check them and go on. */
        DOUBT,
        /** They have lost promises: wait to be rebuilt. */
        REBUILD,
        /** A leader has asked for a new incarnation: replace them. */
        RENEW,
        /** Nothing: the replica was closed or has an operator's order to carry out. */
        NONE
    }

    final Remedy remedy;

    Halt(Remedy remedy, String reason) {
        this(remedy, reason, null);
    }

    private Halt(Remedy remedy, String reason, @Nullable Throwable cause) {
        super(reason, cause, false, false);
        this.remedy = remedy;
    }

    /** Judges a failure of the log, the checkpoints or the engine. */
    static Halt of(Throwable failure) {
        return switch (unwrap(failure)) {
            case Halt halt -> halt;
            case Damaged damaged -> new Halt(Remedy.REBUILD, String.valueOf(damaged.getMessage()));
            case UnknownFormat unknown -> new Halt(Remedy.REOPEN, String.valueOf(unknown.getMessage()));
            case FileSystemException named when named.getReason() == null ->
                new Halt(Remedy.REOPEN, "its disk failed: " + named);
            case IOException io -> new Halt(Remedy.REOPEN, "its disk failed: " + io.getMessage());
            case Throwable other -> new Halt(Remedy.REOPEN, other.toString(), other);
        };
    }

    /** Judges a failure of the state machine, which may come from a bad file in its checkpoint. */
    static Halt ofStateMachine(Throwable failure) {
        Throwable cause = unwrap(failure);
        if (cause instanceof UnknownFormat) return of(cause);
        return new Halt(Remedy.DOUBT, "its state machine failed: " + cause, cause);
    }

    String reason() {
        return String.valueOf(getMessage());
    }

    private static Throwable unwrap(Throwable failure) {
        boolean wrapper = failure instanceof CompletionException || failure instanceof UncheckedIOException;
        return wrapper && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
    }
}
