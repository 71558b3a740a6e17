package org.payledger.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The files of a replica whose entries a forced quorum has overruled. It blocks. */
public interface SetAside {
    Path directory();

    /** The state machine's latest, or null if it has none. */
    @Nullable
    Path checkpoint() throws IOException;

    /** Gives every entry after the checkpoint. The last few may never have been committed. */
    void replay(Consumer<ByteBuffer> entries) throws IOException;
}
