package org.payledger.server.process;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** What a node does to get its code compiled, once its replicas run and before it listens for clients. */
@FunctionalInterface
public interface WarmUp {
    WarmUp NONE = _ -> {};

    /** @param worthwhile whether clients gain if the node stays away for longer; it may take a second to answer */
    void run(BooleanSupplier worthwhile) throws IOException;
}
