package org.payledger.storage;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A read needed one of the {@link RemoteFiles}, and did not get sound bytes. That says nothing against this node's disk. */
public final class NotFetched extends UncheckedIOException {
    public NotFetched(String object, String problem) {
        super(object + " has yet to be fetched, and " + problem,
                new IOException(object + " has yet to be fetched, and " + problem));
    }
}
