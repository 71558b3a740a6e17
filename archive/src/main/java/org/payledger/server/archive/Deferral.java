package org.payledger.server.archive;

import java.util.concurrent.Executor;

/**
 * What a restore leaves at its source, for the nodes to fetch while they serve.
 *
 * @param location the source's, as the nodes will open it
 * @param newestBytes how much of a shard's newest history is fetched first all the same
 * @param filterBytes the memory that a shard's filters of keys can count on
 * @param threads for the files that come first
 */
public record Deferral(String location, long newestBytes, long filterBytes, Executor threads) {

    public static final Deferral NONE = new Deferral("", Long.MAX_VALUE, 0, Runnable::run);
}
