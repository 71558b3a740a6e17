package org.payledger.ledger.gateway.accounts;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Outline;

/** Both ends of a {@linkplain ShardPort#delegate shared sweep}, in which one gateway asks the shards for the reads of many. */
public final class SharedSweeps {
    /**
     * The parts that the reads of other gateways may have between them, if each is on every shard: about half a second
     * of work. With more, each would be answered only after its caller had given up and asked again.
     */
    public static final int MAX_SWEPT_PARTS = 300_000;
    private static final Codec<Request> REQUESTS = Codec.of(Request.class);
    private static final Codec<Answer> ANSWERS = Codec.of(Answer.class);

    /** @param outline null if the sweep is to read it */
    private record Request(String account, @Nullable Outline outline) {}

    /** @param completed null if the account must be read again */
    private record Answer(long clock, @Nullable Outline completed) {}

    private final ShardPort port;
    private final Calls calls;
    private final Sweeps sweeps;
    private int serving;

    public SharedSweeps(ShardPort port, Calls calls, SubAccountReads spans) {
        this.port = port;
        this.calls = calls;
        sweeps = new Sweeps(calls, spans, /* paced= */ true);
    }

    /** Whether a read of so many parts is worth sharing. */
    boolean suit(int parts) {
        return parts >= port.sharedFromParts();
    }

    /** Sweeps for another gateway's read. */
    public CompletableFuture<byte[]> serve(byte[] bytes) {
        if (serving >= MAX_SWEPT_PARTS / calls.shards()) return CompletableFuture.failedFuture(SweepQueue.refusal());
        Request request = REQUESTS.decode(bytes);
        serving++;
        return sweeps.read(request.account, request.outline, _ -> {}).whenComplete((_, _) -> serving--)
                .thenApply(completed -> ANSWERS.encode(new Answer(calls.clock(), completed.orElse(null))));
    }

    /** Has the gateway whose turn it is do what {@link Sweeps#read} does. */
    CompletableFuture<Optional<Outline>> read(String id, @Nullable Outline outline) {
        return port.delegate(SlotMap.slotOf(id), REQUESTS.encode(new Request(id, outline))).thenApply(bytes -> {
            Answer answer = ANSWERS.decode(bytes);
            calls.saw(answer.clock);
            return Optional.ofNullable(answer.completed);
        });
    }
}
