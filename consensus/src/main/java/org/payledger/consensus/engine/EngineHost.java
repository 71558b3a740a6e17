package org.payledger.consensus.engine;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What an engine drives. No method throws: after a failure the host ignores the engine until it is closed. */
public interface EngineHost {
    /** Continues from the checkpoint at an index, unless the state is there already. */
    void restore(long index, Path files);

    void apply(long index, ByteBuffer entry, @Nullable Proposal proposal);

    CompletableFuture<?> checkpoint(Path directory);

    /** Says that the leader or the members may have changed. */
    void changed();

    /** Halts the replica. */
    void fail(Throwable cause);
}
