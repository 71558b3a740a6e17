package org.payledger.server.host;

import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Tail;

/** Decides how much of a replica's {@link Tail} a forced quorum may commit. Any loop may call it. */
public interface Tails {
    /** Whether any slot can ever have changed hands. If none has, every tail is kept whole. */
    boolean areChecked();

    /** Whether a shard whose replica has this map of the slots would have to take part in some move to reach the cluster's goal. */
    boolean missesMoves(int shard, SlotMap own);

    /** How many of its entries to keep. It fails if that cannot be told now. */
    CompletableFuture<Integer> countKept(Tail tail);
}
