package org.payledger.ledger.gateway.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Calls every shard, including those that are newer than the gateway's map. A shard knows of each that it has given slots to,
 * and of each that has been mended after a forced quorum.
 *
 * @param known how many shards there are at least, by a shard's answer
 */
public record EveryShard<T>(Function<Integer, CompletableFuture<T>> call, ToIntFunction<T> known) {
    /** The call must be one that a shard answers with its status. */
    public static CompletableFuture<List<ShardStatus>> statuses(Calls calls,
            Function<Integer, CompletableFuture<Reply>> call) {
        return ofStatuses(call).ask(calls);
    }

    public static CompletableFuture<List<ShardStatus>> statuses(Calls calls) {
        return statuses(calls, shard -> calls.read(shard, new Query.Status()));
    }

    /**
     * Includes the shards that the others know only for having been forced, which a status does not before cluster version 8. If both
     * sides have lost a shard's first move, it owns no slot, but reservations still lead to it.
     */
    public static CompletableFuture<List<ShardStatus>> statusesWithForced(Calls calls,
            Function<Integer, CompletableFuture<Reply>> call) {
        return new EveryShard<>(calls::milestones, Milestones::shardsNamed).ask(calls)
                .thenCompose(named -> ofStatuses(call).ask(0, named.size()));
    }

    private static EveryShard<ShardStatus> ofStatuses(Function<Integer, CompletableFuture<Reply>> call) {
        return new EveryShard<>(shard -> call.apply(shard).thenApply(reply -> ((Reply.Status) reply).status()),
                ShardStatus::shardsKnown);
    }

    /** Whether the ledger has a shard. Only the shards themselves can say that it has none beyond the gateway's map. */
    public static CompletableFuture<Boolean> includes(Calls calls, int shard) {
        return shard < calls.shards()
                ? completedFuture(true)
                : statuses(calls).thenApply(statuses -> shard < statuses.size());
    }

    /** The answers, by shard. */
    public CompletableFuture<List<T>> ask(Calls calls) {
        return ask(0, calls.shards());
    }

    private CompletableFuture<List<T>> ask(int from, int to) {
        return Futures.all(IntStream.range(from, to).boxed().toList(), call).thenCompose(first -> {
            int count = first.stream().mapToInt(known).max().orElse(0);
            return count <= to
                    ? completedFuture(first)
                    : ask(to, count).thenApply(rest -> Stream.concat(first.stream(), rest.stream()).toList());
        });
    }
}
