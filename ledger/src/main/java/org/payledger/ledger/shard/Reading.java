package org.payledger.ledger.shard;

import java.util.function.Consumer;
import java.util.function.Function;
import org.payledger.ledger.store.StoreReader;

/** What came of trying to answer a frame of queries from memory. The functions are for another thread, and a view. */
public sealed interface Reading {
    record Answered(byte[] replies) implements Reading {}

    /** Some rows are on disk. This gives the frame of replies. */
    record Cold(Function<StoreReader, byte[]> answer) implements Reading {}

    /** Only the shard itself can answer it. Once these reads have fetched its rows, {@link Shard#read} will not wait. */
    record Unfetched(Consumer<StoreReader> reads) implements Reading {}

    /**
    * It reads too much for the shard's own thread. This gives the frame of replies.
    *
    * @param isAided whether it brings archived history, and so needs little of the disk
    */
    record Bulky(Function<StoreReader, byte[]> answer, boolean isAided) implements Reading {}
}
