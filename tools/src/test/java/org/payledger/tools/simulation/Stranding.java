package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.payledger.ledger.model.Case;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;

/**
 * The one wait without end that the manual lists. Shards were ordered together, one obeyed, and another got its lost nodes back
 * instead. The forced shard then refuses until a restore, so the books cannot be read, and only the answers can be judged.
 */
record Stranding(Cluster cluster, Traffic traffic) {
    /** Whether orders have parted in that way, and the ledger tells its operator of it. */
    boolean isListed() {
        if (!cluster.lineages.haveOrdersParted() || cluster.isMended()) return false;
        var listed = new AtomicBoolean();
        cluster.running().getFirst().enter(cluster.scheduler.random(),
                gateway -> gateway.cases(true, null, 1000).thenAccept(page -> listed.set(page.data().stream()
                        .anyMatch(each -> each.toString().contains(Case.Kind.STRANDED_SLOTS.name())))));
        return cluster.await(listed::get, Duration.ofSeconds(10));
    }

    /** Sends every keyed request once more. A key may succeed anew only if a loss can have taken its earlier success. */
    void check() {
        cluster.diary.reached.add(Rare.STRANDED);
        keyed().stream().map(Exchange::operation).distinct()
                .forEach(request -> traffic.callers.once(cluster.running().getFirst().id, request));
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        Aftermath.require(!cluster.isMended(), "a stranded shard goes on refusing");
        if (cluster.plan.shortKeys()) return;
        Map<String, Exchange> firstOfKey = new HashMap<>();
        for (Exchange success : keyed().stream().filter(exchange -> exchange.reply().succeeded()).toList()) {
            Exchange first = firstOfKey.computeIfAbsent(((Operation.Keyed) success.operation()).key(), _ -> success);
            if (Resending.idOf(first.reply()).equals(Resending.idOf(success.reply()))) continue;
            Aftermath.require(cluster.lineages.mayHaveLost(Resending.shardOf(first.reply()), first.window()),
                    first + " is replayed, not answered by " + success);
            firstOfKey.put(((Operation.Keyed) success.operation()).key(), success);
        }
    }

    /** In the order of their answers. */
    private List<Exchange> keyed() {
        return traffic.history(List.of()).exchanges().stream()
                .filter(exchange -> exchange.operation() instanceof Operation.Keyed).toList();
    }
}
