package org.payledger.ledger.shard;

import java.util.function.Consumer;
import java.util.function.Function;
import org.payledger.ledger.store.StoreReader;

/** What came of trying to answer a frame of queries from memory. The functions are for another thread, and a view. */
public sealed interface Reading {
    record Answered(byte[] replies) implements Reading {}

    /** Some rows are on disk. Once these reads have fetched them, {@link Shard#read} will not wait. */
    record Cold(Consumer<StoreReader> reads) implements Reading {}

    /** It reads too much for the shard's own thread. This gives the frame of replies. */
    record Bulky(Function<StoreReader, byte[]> answer) implements Reading {}
}
