package org.payledger.ledger.gateway.janitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Delivers the openings that a shard's accounts gave and that never arrived, as when their gateway died. Only a part's own
 * shard retires it, so such a link would stay on its account's reads for ever. It looks at a page of accounts in each run,
 * and rests between passes for as long as a part may be idle.
 */
final class StrayLinks {
    private static final int ACCOUNTS_PER_RUN = 200;

    private final Calls calls;
    private final int shard;
    private final long restMicros;
    private int slot;
    private String id = "";
    private long dueMicros;

    StrayLinks(Calls calls, int shard, long restMicros) {
        this.calls = calls;
        this.shard = shard;
        this.restMicros = restMicros;
    }

    CompletableFuture<?> run() {
        if (calls.clock() < dueMicros) return completedFuture(true);
        while (slot < SlotMap.SLOTS && calls.shardOf(slot) != shard)
            goTo(slot + 1, "");
        if (slot == SlotMap.SLOTS) {
            goTo(0, "");
            dueMicros = calls.clock() + restMicros;
            return completedFuture(true);
        }
        long since = calls.clock();
        return calls.read(shard, new Query.Homes(slot, id, SlotMap.SLOTS, 0, ACCOUNTS_PER_RUN)).thenCompose(reply -> {
            if (!(reply instanceof Reply.Homes page)) return completedFuture(true);
            goTo(page.nextSlot(), page.nextId());
            return Futures.all(page.homes().stream().filter(StrayLinks::hasPartsThatRetire).toList(),
                    home -> Futures.all(home.activeLinks(), link -> deliverIfMissed(home, link, since)))
                    .thenApply(_ -> true);
        });
    }

    private void goTo(int nextSlot, String nextId) {
        slot = nextSlot;
        id = nextId;
    }

    private static boolean hasPartsThatRetire(HomeView home) {
        return home.kind().retires();
    }

    private CompletableFuture<Reply> deliverIfMissed(HomeView home, Link link, long since) {
        return calls.read(link.shard(), new Query.PartOf(home.id())).thenCompose(reply -> {
            if (!(reply instanceof Reply.Part part) || part.epoch() >= link.epoch()) return completedFuture(reply);
            var opening = new Evidence.Opening(home.id(), link.shard(), home.kind(), home.currency(),
                    link.counters().era(),
                    link.epoch());
            return calls.write(link.shard(), new Command.Dated(since, new Command.Open(opening)));
        });
    }
}
