package org.payledger.server.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.MalformedException;
import org.payledger.ledger.shard.Header;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.StoreView;

/** One replica's part in a verification. Its steps run one after another, each started by a question. */
final class Inspection {
    private static final Duration VIEW_LIFE = Duration.ofMillis(500);
    private static final Duration CATCH_UP_LIMIT = Duration.ofSeconds(20);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    /** Work stops when nobody has asked after it for this long. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /**
     * @param busy whether the last step asked for is still running
     * @param keys how many keyed transactions it has to account for
     * @param uncompared the nodes whose replicas did not answer this one
     * @param failure why the check could not be completed
     */
    record Progress(boolean busy, long records, long accounts, long keys, List<Finding> findings,
            List<Integer> uncompared, @Nullable String failure) {}

    private final Site site;
    private final Peers peers;
    private final long job;
    private final Findings findings;
    private final int shard;
    private final List<Integer> uncompared = new CopyOnWriteArrayList<>();
    private volatile KeyCheck keys = new KeyCheck(Long.MAX_VALUE);
    private volatile boolean busy;
    private volatile long records;
    private volatile long accounts;
    private volatile @Nullable String failure;
    private volatile long askedNanos = System.nanoTime();
    /** No view may be earlier than one already used. */
    private volatile long leastClock;

    Inspection(Site site, Peers peers, long job, Findings findings) {
        this.site = site;
        this.peers = peers;
        this.job = job;
        this.findings = findings;
        this.shard = findings.shard();
    }

    Progress progress() {
        askedNanos = System.nanoTime();
        boolean running = busy;
        return new Progress(running, records, accounts, running ? 0 : keys.keyed(), findings.all(),
                List.copyOf(uncompared), failure);
    }

    boolean abandoned() {
        return System.nanoTime() - askedNanos > PATIENCE.toNanos();
    }

    void inspect(Executor workers) {
        start(workers, () -> {
            keys = new KeyCheck(catchUp() - site.rules().retentionMicros());
            Rights rights = new Rights(site, findings, true);
            Pass pass = new Pass(findings, rights, keys::observe);
            for (boolean complete = false; !complete;) {
                Courtesy step = new Courtesy();
                try (StoreView view = view()) {
                    complete = pass.advance(view, System.nanoTime() + VIEW_LIFE.toNanos());
                }
                records = pass.records();
                accounts = pass.accounts();
                if (!complete) step.rest(step.contention());
            }
            try (StoreView view = view()) {
                compareWithPeers(view, pass.broken());
            }
            rights.await();
        });
    }

    void sendClaims(Question.SendClaims order, Executor workers) {
        start(workers, () -> {
            catchUp();
            for (byte[] cursor = {}; cursor != null;) {
                Courtesy step = new Courtesy();
                List<CompletableFuture<Progress>> deliveries = new ArrayList<>();
                try (StoreView view = view()) {
                    cursor = KeyCheck.readClaims(view, shard, order.slots(), cursor, (executor, claims) -> {
                        if (executor >= order.checkers().size()) return;
                        deliveries.add(peers.ask(order.checkers().get(executor),
                                new Question.Claims(job, executor, claims), Progress.class));
                    });
                }
                double contention = step.contention();
                deliveries.forEach(CompletableFuture::join);
                if (cursor != null) step.rest(contention);
            }
        });
    }

    void match(byte[] resultKeys) {
        try (StoreView view = view()) {
            keys.match(view, resultKeys);
        }
    }

    void conclude() {
        try (StoreView view = view()) {
            keys.conclude(view, Header.read(view).clock() - site.rules().retentionMicros(), findings);
        }
    }

    private void compareWithPeers(StoreView view, List<JournalReader.Stretch> broken) {
        for (int peer : site.holders(shard)) {
            try {
                if (peer != peers.self()) new Agreement(view, peers, peer, findings).check(broken);
            } catch (CompletionException e) {
                uncompared.add(peer);
            }
        }
    }

    private void start(Executor workers, Runnable step) {
        busy = true;
        workers.execute(() -> {
            try {
                step.run();
            } catch (DamagedStore | MalformedException e) {
                findings.add(Finding.Kind.UNREADABLE, "the store", "cannot be read: " + e.getMessage());
                failure = "its store is damaged";
                if (e instanceof DamagedStore damage) site.halt(shard, damage);
            } catch (RuntimeException e) {
                failure = Unchecked.reason(e);
            } finally {
                busy = false;
            }
        });
    }

    /** Makes later views hold everything that the shard has committed so far. Returns its time. */
    private long catchUp() {
        leastClock = site.ask(gateway -> gateway.status(shard)).join().clock();
        return leastClock;
    }

    private StoreView view() {
        long deadline = System.nanoTime() + CATCH_UP_LIMIT.toNanos();
        while (true) {
            if (abandoned() || Thread.currentThread().isInterrupted()) throw new Unchecked("it was stopped");
            StoreView view = site.view(shard).exceptionally(_ -> null).join();
            if (view != null) {
                long clock = Header.read(view).clock();
                if (clock >= leastClock) {
                    leastClock = clock;
                    return view;
                }
                view.close();
            }
            if (System.nanoTime() - deadline > 0) throw new Unchecked("the replica is not caught up");
            LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        }
    }
}
