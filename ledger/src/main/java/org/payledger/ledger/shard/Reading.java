package org.payledger.ledger.shard;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.StoreReader;

/** What came of trying to answer a frame of queries from memory. The functions are for another thread, and a view. */
public sealed interface Reading {
    /** @param cut null unless another replica might have ended the replies elsewhere */
    record Answered(byte[] replies, @Nullable Cut cut) implements Reading {}

    /**
     * Where replies were cut short.
     *
     * @param queries how many of the frame's were answered by then
     * @param steps how many a page may take, to end there on any replica
     * @param isBySize whether only the size of the replies did it, which is the same for the same queries
     */
    record Cut(int queries, int steps, boolean isBySize) {}

    /** Some rows are on disk. */
    record Cold(Function<StoreReader, Answered> answer) implements Reading {}

    /** Only the shard itself can answer it. Once these reads have fetched its rows, {@link Shard#read} will not wait. */
    record Unfetched(Consumer<StoreReader> reads) implements Reading {}

    /**
    * It reads too much for the shard's own thread.
    *
    * @param isAided whether it brings archived history, and so needs little of the disk
    */
    record Bulky(Function<StoreReader, Answered> answer, boolean isAided) implements Reading {}
}
