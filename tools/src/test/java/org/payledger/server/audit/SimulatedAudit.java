package org.payledger.server.audit;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import org.payledger.ledger.model.Ids;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;
import org.payledger.server.audit.findings.Unchecked;
import org.payledger.storage.DamagedStore;

/**
 * One node's continuous audit and scrub, with no thread or budget of time. Where the audit would block, the simulation runs
 * on. Copies are compared with their peers by a {@link SimulatedComparison}.
 */
public final class SimulatedAudit {
    private static final long NO_HURRY_NANOS = Duration.ofDays(1).toNanos();

    private final int node;
    private final Site site;
    private final Meters meters = new Meters(new CompositeMeterRegistry());
    private final Map<Integer, Watch> watches = new TreeMap<>();

    /** @param await runs the simulation until a future is done, and returns one that is */
    public SimulatedAudit(int node, Site real, UnaryOperator<CompletableFuture<?>> await) {
        this.node = node;
        site = (Site) Proxy.newProxyInstance(Site.class.getClassLoader(), new Class<?>[]{Site.class},
                (_, method, given) -> switch (method.getName()) {
                    case "view", "checkFiles", "endRound" ->
                        await.apply((CompletableFuture<?>) method.invoke(real, given));
                    default -> method.invoke(real, given);
                });
    }

    /** Returns whether any replica could be audited. */
    public boolean round(long nowNanos) {
        boolean audited = false;
        watches.keySet().retainAll(site.localShards());
        for (int shard : site.localShards()) {
            Watch watch = watches.computeIfAbsent(shard,
                    _ -> new Watch(site, new Findings(node, shard, new Ids(site.rules())), meters));
            try {
                watch.round(watch.next(), nowNanos, NO_HURRY_NANOS);
                audited = true;
            } catch (CompletionException | Unchecked | CancellationException | UncheckedIOException _) {
                watch.interrupt();
                watch.restartScrub();
            } catch (DamagedStore damage) {
                site.reportFault(shard, damage);
                watches.remove(shard);
                watch.close();
            }
        }
        return audited;
    }

    public List<Finding> findings() {
        return watches.values().stream().flatMap(watch -> watch.allFindings().stream()).toList();
    }
}
