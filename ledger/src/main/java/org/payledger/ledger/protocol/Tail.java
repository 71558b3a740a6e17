package org.payledger.ledger.protocol;

import java.util.List;

/**
 * What a replica's last log entries would do, which it does not know to be committed.
 *
 * @param after the shard's time before them
 * @param forcedQuorums that the shard knew of by then
 * @param moves the shard's side of all moves, once they have been applied
 * @param entries the deeds of each, in order
 */
public record Tail(int shard, long after, int forcedQuorums, Reply.MoveHistory moves, List<List<Deed>> entries) {}
