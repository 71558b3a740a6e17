package org.payledger.storage.lsm.run;

import java.io.IOException;
import java.io.OutputStream;

/** Says which keys a run cannot hold, from their {@linkplain Bytes#prefix prefixes} and hashes alone. Thread-safe. */
public interface Filter {
    /** Manifests record a kind's place in this list. */
    enum Kind {
        BLOOM, DENSE_BLOOM, RIBBON
    }

    /** Collects a filter while a run is written. */
    interface Builder extends AutoCloseable {
        /** Keys come in ascending order. */
        void add(long prefix, long hash) throws IOException;

        /** Returns the number of bytes written. */
        long writeTo(OutputStream out) throws IOException;

        @Override
        void close() throws IOException;
    }

    static Filter read(RunInfo run, Region bytes) {
        return run.filterKind() == Kind.RIBBON
                ? new RibbonFilter(bytes, run.file())
                : new BloomFilter(bytes, run.filterKind() == Kind.DENSE_BLOOM);
    }

    boolean mayHold(long prefix, long hash);

    /**
     * Asks about up to 64 keys, so that their waits for memory overlap.
     *
     * @param scratch six words for each key
     * @return a bit for each key that the run may hold
     */
    long mayHold(long[] prefixes, long[] hashes, int count, long[] scratch);
}
