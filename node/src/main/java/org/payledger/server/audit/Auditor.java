package org.payledger.server.audit;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.payledger.consensus.Origin;
import org.payledger.ledger.model.Ids;
import org.payledger.net.Network;
import org.payledger.runtime.LowPriority;
import org.payledger.server.audit.findings.AuditStatus;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;
import org.payledger.server.audit.findings.KeptFindings;
import org.payledger.server.audit.findings.LoggedFindings;
import org.payledger.server.audit.findings.Unchecked;
import org.payledger.server.audit.pace.RoundPace;
import org.payledger.server.http.Routes;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.StoreView;
import org.payledger.storage.ViewTakenBack;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's audit: one thread watches and scrubs its replicas, and another compares them with their peers. Both give way
 * to the loops.
 */
public final class Auditor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
    private static final Duration ROUND = RoundPace.LONGEST;
    private static final Duration COMPARISON = Duration.ofSeconds(5);
    /** The scrubs of all the node's replicas get one part in so many of each rest: 2% of one core. */
    private static final int SCRUB_SHARE = 50;
    /** Of each comparison, for all of them: at most 2% of one core. */
    private static final Duration ROWS_BUDGET = Duration.ofMillis(100);

    /** For the notes of all the shards that the node leads. */
    private static final long NOTES_BYTES = Runtime.getRuntime().maxMemory() / 6;

    private final Site site;
    private final Peers peers;
    private final Desk desk;
    private final Map<Integer, Watch> watches = new ConcurrentHashMap<>();
    private final Map<Integer, KeptFindings> kept = new HashMap<>();
    private final LoggedFindings logged = new LoggedFindings();
    private final ScheduledExecutorService rounds = thread("audit-");
    private final ScheduledExecutorService comparisons = thread("audit-peers-");
    private final RoundPace pace = new RoundPace();
    private final Meters meters;

    public Auditor(Site site, Network network, MeterRegistry registry) {
        this.site = site;
        meters = new Meters(registry);
        peers = new Peers(network);
        desk = new Desk(site, peers, shard -> watch(shard).findings());
        Gauge.builder("payledger.audit.lag", () -> status().lagMillis() / 1000.0).baseUnit("seconds")
                .description("How far the audit of this node's replicas is behind").register(registry);
        Gauge.builder("payledger.audit.findings", () -> status().findings().size())
                .description("What the audit has found wrong on this node").register(registry);
        recallFindings(site.localShards());
        rest();
        comparisons.scheduleWithFixedDelay(this::compare, COMPARISON.toMillis(), COMPARISON.toMillis(),
                TimeUnit.MILLISECONDS);
        comparisons.scheduleWithFixedDelay(this::compareCopies, 0, ROUND.toMillis(), TimeUnit.MILLISECONDS);
    }

    public void addTo(Routes routes) {
        new VerifyRoutes(desk, peers).addTo(routes);
    }

    public AuditStatus status() {
        long lagNanos = watches.values().stream().mapToLong(Watch::lagNanos).max().orElse(0);
        return new AuditStatus(TimeUnit.NANOSECONDS.toMillis(lagNanos),
                watches.values().stream().flatMap(watch -> watch.allFindings().stream()).toList());
    }

    /** Whether this node's replica is a copy that confirms nothing yet, since it has not been compared. */
    public boolean isUncompared(int shard) {
        Origin origin = site.origin(shard);
        return origin != null && origin.isCopy() && site.holders(shard).size() > 1
                && site.holders(shard).contains(peers.self());
    }

    /** Returns at once. Views that are still open keep their files until their readers stop. */
    @Override
    public void close() {
        desk.close();
        comparisons.shutdown();
        rounds.execute(() -> {
            watches.values().forEach(Watch::close);
            rounds.shutdownNow();
        });
    }

    private Watch watch(int shard) {
        return watches.computeIfAbsent(shard,
                _ -> new Watch(site, new Findings(peers.self(), shard, new Ids(site.rules())), meters));
    }

    private void rest() {
        var _ = rounds.schedule(this::round, pace.restNanos(), TimeUnit.NANOSECONDS);
    }

    private void round() {
        List<Integer> shards = site.localShards();
        watches.keySet().stream().filter(shard -> !shards.contains(shard)).toList().forEach(this::forget);
        recallFindings(shards);
        long led = shards.stream().filter(site::leads).count();
        for (int shard : shards) {
            watch(shard).shareNotes(NOTES_BYTES, led);
            try {
                long takenNanos = System.nanoTime();
                watch(shard).round(watch(shard).next(), takenNanos, pace.restNanos() / SCRUB_SHARE / shards.size());
            } catch (CompletionException | Unchecked notCaughtUp) {
                watch(shard).interrupt();
            } catch (ViewTakenBack _) {
                watch(shard).close();
            } catch (CancellationException | UncheckedIOException e) {
                // The store was closed, or a file could not be read. Neither says that the books are wrong.
                LOG.warn("Could not audit shard {}: {}", shard, e.toString());
                if (e instanceof UncheckedIOException) site.reportFault(shard, e);
                watch(shard).interrupt();
                watch(shard).restartScrub();
            } catch (DamagedStore damage) {
                // It runs on until a sound peer can rebuild it, so the damage may be met in every round.
                watch(shard).findings().add(Finding.Kind.UNREADABLE, "the store",
                        "cannot be read: " + damage.getMessage());
                site.reportFault(shard, damage);
                watch(shard).interrupt();
            } catch (RuntimeException e) {
                watch(shard).findings().add(Finding.Kind.UNREADABLE, "the store", "stopped the audit: " + e);
                watch(shard).interrupt();
            }
        }
        watches.forEach((shard, watch) -> site.suspect(shard, watch.findings().blamesOwn()));
        kept.values().forEach(KeptFindings::save);
        for (Finding finding : logged.newAmong(status().findings()))
            LOG.atError().addKeyValue("shard", finding.shard()).log("Audit finding. {}", finding.sentence());
        desk.dropAbandoned();
        pace.ended(watches.values().stream().mapToDouble(Watch::takeFullness).max().orElse(0));
        rest();
    }

    private void recallFindings(List<Integer> shards) {
        for (int shard : shards) {
            kept.computeIfAbsent(shard, _ -> new KeptFindings(site.findingsFile(shard), watch(shard).findings()));
            site.suspect(shard, watch(shard).findings().blamesOwn());
        }
    }

    private void forget(int shard) {
        kept.remove(shard);
        Watch watch = watches.remove(shard);
        if (watch != null) watch.close();
    }

    private void compare() {
        watches.forEach(this::compare);
    }

    /** Returns whether the next step is due at once. */
    private boolean compare(int shard, Watch watch) {
        try {
            try (StoreView view = site.view(shard).join()) {
                watch.compareWith(peers, view);
            }
            watch.compareRows(peers, ROWS_BUDGET.dividedBy(Math.max(1, watches.size())));
            return watch.isHurried();
        } catch (RuntimeException e) {
            LOG.debug("Could not compare shard {} with its peers", shard, e);
            return false;
        }
    }

    private void compareCopies() {
        for (boolean hurried = true; hurried && !comparisons.isShutdown();) {
            hurried = false;
            for (var each : watches.entrySet()) {
                if (isUncompared(each.getKey())) hurried |= compare(each.getKey(), each.getValue());
            }
        }
    }

    private static ScheduledExecutorService thread(String name) {
        return Executors.newSingleThreadScheduledExecutor(LowPriority.threads(name));
    }
}
