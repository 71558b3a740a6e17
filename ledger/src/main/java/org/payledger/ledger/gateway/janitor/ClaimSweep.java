package org.payledger.ledger.gateway.janitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.OpenClaim;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Has the adapter judge one shard's open claims. One may stay open for as long as a hold does, so it is tried ever less often. */
final class ClaimSweep {
    private static final int MOST_SWEEPS_BETWEEN_TRIES = 32;

    private final Gateway gateway;
    private final int shard;
    private final ChargeAdapter adapter;
    /** How many sweeps have met each claim, by this one and by the one before. */
    private Map<OpenClaim, Integer> met = new HashMap<>();
    private Map<OpenClaim, Integer> metBefore = Map.of();

    ClaimSweep(Gateway gateway, int shard, ChargeAdapter adapter) {
        this.gateway = gateway;
        this.shard = shard;
        this.adapter = adapter;
    }

    /** Goes through a page, and returns the next one's cursor. */
    CompletableFuture<byte[]> step(byte[] cursor) {
        if (adapter.equals(ChargeAdapter.UNKNOWN) || gateway.clusterVersion() < Gateway.VERSION_9)
            return completedFuture(cursor);
        return gateway.calls.read(shard, new Query.OpenClaims(cursor)).thenCompose(reply -> {
            var page = (Reply.OpenClaims) reply;
            if (cursor.length == 0) {
                metBefore = met;
                met = new HashMap<>();
            }
            return Futures.all(page.claims().stream().filter(this::isDue).toList(), this::judge)
                    .handle((_, _) -> page.cursor());
        });
    }

    private boolean isDue(OpenClaim claim) {
        int sweeps = metBefore.getOrDefault(claim, 0) + 1;
        met.put(claim, sweeps);
        return Integer.bitCount(sweeps) == 1 || sweeps % MOST_SWEEPS_BETWEEN_TRIES == 0;
    }

    private CompletableFuture<Reply> judge(OpenClaim claim) {
        return adapter.judge(gateway, claim).thenCompose(isJudged -> isJudged
                ? gateway.calls.write(shard, new Command.ForgetClaim(claim))
                : completedFuture(Reply.OK));
    }
}
