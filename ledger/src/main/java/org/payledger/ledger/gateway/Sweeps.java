package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Reads the parts of widely split accounts. Alone, each such read would cost a message to every shard. Instead it goes
 * to one of a few <b>sweepers</b>, which visits the shards at intervals for all the reads that are waiting. A sweep
 * serves only reads that arrived before it began.
 */
final class Sweeps {
    private static final long INTERVAL_MILLIS = 120;
    private static final Codec<Request> REQUESTS = Codec.of(Request.class);
    private static final Codec<Swept> ANSWERS = Codec.of(Swept.class);

    private record Request(String account, List<Integer> shards) {}

    private record Swept(long clock, List<Reply.Part> parts) {}

    private record Waiting(Request request, CompletableFuture<List<Reply.Part>> parts) {}

    private final ShardPort port;
    private final Calls calls;
    private final int wideShards;
    private Map<Request, Waiting> waiting = new LinkedHashMap<>();
    private boolean resting;

    Sweeps(ShardPort port, Calls calls) {
        this.port = port;
        this.calls = calls;
        wideShards = port.wideShards();
    }

    /** The account's parts on these shards, in order. */
    CompletableFuture<List<Reply.Part>> parts(String account, List<Integer> shards) {
        Request request = new Request(account, shards);
        if (shards.size() < wideShards) return visit(request);
        return port.delegate(SlotMap.slotOf(account), REQUESTS.encode(request)).thenCompose(answer -> {
            if (answer.isEmpty()) return inNextSweep(request);
            Swept swept = ANSWERS.decode(answer.get());
            calls.saw(swept.clock);
            return completedFuture(swept.parts);
        });
    }

    /** Acts as the sweeper for another gateway's read. */
    CompletableFuture<byte[]> serve(byte[] request) {
        return inNextSweep(REQUESTS.decode(request))
                .thenApply(parts -> ANSWERS.encode(new Swept(calls.clock(), parts)));
    }

    private CompletableFuture<List<Reply.Part>> inNextSweep(Request request) {
        Waiting shared = waiting.computeIfAbsent(request, _ -> new Waiting(request, new CompletableFuture<>()));
        if (!resting) sweep();
        return shared.parts;
    }

    private void sweep() {
        resting = !waiting.isEmpty();
        if (!resting) return;
        port.after(INTERVAL_MILLIS, this::sweep);
        Collection<Waiting> due = waiting.values();
        waiting = new LinkedHashMap<>();
        due.forEach(each -> visit(each.request).thenAccept(each.parts::complete).exceptionally(failure -> {
            each.parts.completeExceptionally(failure);
            return null;
        }));
    }

    private CompletableFuture<List<Reply.Part>> visit(Request request) {
        Query query = new Query.PartOf(request.account);
        return Futures.all(request.shards, shard -> calls.read(shard, query).thenApply(Reply.Part.class::cast));
    }
}
