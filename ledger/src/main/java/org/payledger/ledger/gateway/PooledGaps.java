package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * The gaps of all shards that have slots. At cluster version 4 a new shard takes only the first gaps that reach it, so those
 * must stand for every source that is yet to come.
 */
record PooledGaps(List<Gap> gaps) {
    static final PooledGaps NONE = new PooledGaps(List.of());

    /** Leaves out a shard that is silent, or whose leader runs release 0.4.0. */
    static CompletableFuture<PooledGaps> gather(Calls calls, int clusterVersion) {
        if (clusterVersion >= Gateway.VERSION_5) return completedFuture(NONE);
        return Futures.all(IntStream.range(0, calls.shards()).boxed().toList(),
                shard -> calls.read(shard, Query.Claims.onlyGaps()).exceptionally(_ -> Reply.ABSENT))
                .thenApply(replies -> new PooledGaps(
                        replies.stream().map(PooledGaps::gapsOf).reduce(List.of(), Gap::mostOf)));
    }

    private static List<Gap> gapsOf(Reply reply) {
        return reply instanceof Reply.Parcels page ? ((Parcel.OfGaps) page.parcels().getFirst()).gaps() : List.of();
    }

    /** A source's parcels, with these added to its own gaps. */
    List<Parcel> widen(List<Parcel> parcels) {
        if (gaps.isEmpty()) return parcels;
        return parcels.stream().map(
                parcel -> parcel instanceof Parcel.OfGaps own
                        ? new Parcel.OfGaps(Gap.mostOf(own.gaps(), gaps))
                        : parcel)
                .toList();
    }
}
