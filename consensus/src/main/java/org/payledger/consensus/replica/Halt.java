package org.payledger.consensus.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.LaterFormat;
import org.payledger.consensus.core.Diverged;
import org.payledger.consensus.log.Damaged;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.UnreadableFile;

/** Why a replica stopped, and what it must do before it runs again. */
final class Halt extends RuntimeException {
    /** What becomes of a replica's files. */
    enum Remedy {
        /** Nothing is wrong: it has a checkpoint to load or a force request to obey, or was overruled or closed. */
        RESTART,
        /** They are sound: open them again after a pause. */
        REOPEN,
        /** They may be wrong: be rebuilt if the group can do without this replica, or else go on. */
        DOUBT,
        /** They are damaged: start afresh once a leader can replace them, or the others cannot elect one otherwise. */
        REBUILD,
        /** There are none: start afresh once the others turn to this replica. */
        FILL,
        /** Only an operator can say: leave them as they are. */
        STOP
    }

    final Remedy remedy;

    Halt(Remedy remedy, String reason) {
        this(remedy, reason, null);
    }

    private Halt(Remedy remedy, String reason, @Nullable Throwable cause) {
        super(reason, cause, false, false);
        this.remedy = remedy;
    }

    /** Judges a failure of the log, the checkpoints or the protocol. */
    static Halt of(Throwable failure) {
        return switch (unwrap(failure)) {
            case Halt halt -> halt;
            case Damaged damaged -> new Halt(Remedy.REBUILD, String.valueOf(damaged.getMessage()));
            case Diverged diverged -> new Halt(Remedy.STOP, String.valueOf(diverged.getMessage()));
            case UnknownFormat unknown -> new Halt(Remedy.REOPEN, String.valueOf(unknown.getMessage()));
            case LaterFormat later -> new Halt(Remedy.REOPEN, String.valueOf(later.getMessage()));
            case FileSystemException named when named.getReason() == null ->
                new Halt(Remedy.REOPEN, "its disk failed: " + named);
            case UnreadableFile read -> new Halt(Remedy.REOPEN, "its disk failed: " + read.getMessage(), read);
            case IOException io -> new Halt(Remedy.REOPEN, "its disk failed: " + io.getMessage());
            case Throwable other -> new Halt(Remedy.REOPEN, other.toString(), other);
        };
    }

    /** Judges a failure of the state machine. An I/O error says nothing against the files, but anything else may. */
    static Halt ofStateMachine(Throwable failure) {
        Throwable cause = unwrap(failure);
        for (Throwable inner = cause; inner != null; inner = inner.getCause()) {
            // A file that was there a moment ago and is gone now is damage, and not a passing error.
            boolean passing = inner instanceof IOException && !(inner instanceof NoSuchFileException);
            if (passing || inner instanceof UnknownFormat || inner instanceof LaterFormat || inner instanceof Halt)
                return of(inner);
        }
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
