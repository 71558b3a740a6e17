package org.payledger.tools.export;

import java.io.IOException;
import java.util.List;

/** Where an export's rows go. */
interface Sink {
    /** Several threads may call this at once, and the rows of one call stay together. */
    void write(List<? extends Row> rows) throws IOException;

    /** Writes whatever is still held back, once every row has come. */
    void finish() throws IOException;
}
