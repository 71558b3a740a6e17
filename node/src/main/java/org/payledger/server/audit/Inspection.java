package org.payledger.server.audit;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.MalformedException;
import org.payledger.codec.Since;
import org.payledger.ledger.shard.recovery.LostReservations;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;
import org.payledger.server.audit.findings.Unchecked;
import org.payledger.server.audit.pace.Courtesy;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.StoreView;
import org.payledger.storage.ViewTakenBack;

/** One replica's part in a verification. Its steps run one after another, each started by a question. */
final class Inspection {
    private static final Duration VIEW_LIFE = Duration.ofMillis(500);
    /** Long beside the wait for its time, in which the replicas rest. */
    private static final Duration COMPARISON_STEP = Duration.ofSeconds(2);
    private static final Duration CATCH_UP_LIMIT = Duration.ofSeconds(20);
    private static final Duration ELECTION = Duration.ofSeconds(1);
    private static final int MOST_REPEATS = 1000;
    private static final int MOST_VIEWS = 100;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    /** Work stops when nobody has asked after it for this long. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /**
     * @param busy whether the last step asked for is still running
     * @param keys how many keyed transactions it has to account for
     * @param keyHorizon the time before which its reservations may have gone, as of its latest view
     * @param uncompared the nodes whose replicas did not answer this one
     * @param failure why the check could not be completed
     * @param mended true if a mending may have rebuilt reservations of its results, and otherwise absent
     */
    record Progress(boolean busy, long records, long accounts, long keys, long keyHorizon, List<Finding> findings,
            List<Integer> uncompared, @Nullable String failure,
            @Since(value = 6, ignorable = true) @Nullable Boolean mended) {
        Progress {
            // Nobody asks a replica again that has failed, so nobody may wait for it.
            busy = busy && failure == null;
        }
    }

    private final Site site;
    private final Peers peers;
    private final long job;
    private final Findings findings;
    private final int shard;
    private final long mark;
    private final Set<Integer> uncompared = new ConcurrentSkipListSet<>();
    private volatile KeyCheck keys;
    private final RepeatedKeys repeats;
    private volatile boolean mended;
    private volatile long keyHorizon;
    private volatile boolean busy;
    private volatile long records;
    private volatile long accounts;
    private volatile @Nullable String failure;
    private volatile long askedNanos = System.nanoTime();
    /** No view may be earlier than one already used. */
    private volatile long leastClock;

    /** @param known what the replica's audit has found so far */
    Inspection(Site site, Peers peers, long job, Findings known) {
        this.site = site;
        this.peers = peers;
        this.job = job;
        findings = known.fresh();
        shard = known.shard();
        mark = known.mark();
        keys = new KeyCheck(Long.MAX_VALUE, scratch("keys"));
        repeats = new RepeatedKeys(scratch("results"));
    }

    private Path scratch(String kind) {
        return site.findingsFile(shard).resolveSibling(kind + "-" + peers.self() + "-" + shard + "-" + job);
    }

    /** Where the replica's own findings stood when this began. */
    long mark() {
        return mark;
    }

    Progress progress() {
        askedNanos = System.nanoTime();
        boolean running = busy;
        // Before the findings, which a failing step adds first.
        String failed = failure;
        return new Progress(running, records, accounts, running ? 0 : keys.keyed(), keyHorizon, findings.all(),
                List.copyOf(uncompared), failed, mended ? true : null);
    }

    /** What it has found that a mending could explain, and that so does not stand until the verification has ended. */
    List<Finding> heldBack() {
        return findings.all().stream().filter(Finding::mayAwaitMending).toList();
    }

    boolean closeIfAbandoned() {
        boolean abandoned = abandoned();
        if (abandoned) {
            repeats.close();
            keys.close();
        }
        return abandoned;
    }

    private boolean abandoned() {
        return System.nanoTime() - askedNanos > PATIENCE.toNanos();
    }

    void inspect(boolean history, Executor workers) {
        start(workers, () -> {
            catchUp();
            // What is written meanwhile is only sampled, or the check might never catch up with it.
            Sample sample = new Sample(site.sampledRecords(), fromView(view -> new Catalogue(view).floor()),
                    fromView(StoreView::lastPosition));
            patiently(() -> site.checkLog(shard).join()).ifPresent(findings::addLogDamage);
            keys = new KeyCheck(surelyRetainedAfter(keyHorizon), scratch("keys"));
            Rights rights = new Rights(site, findings, true);
            Pass pass = new Pass(findings, rights, patiently(() -> site.checkFiles(shard).join()), sample,
                    Pass.URGENT_BYTES,
                    history ? new ArchivedRecords(site) : null,
                    (_, position, time, cause) -> keys.observe(position, time, cause));
            for (boolean complete = false; !complete;) {
                Courtesy step = new Courtesy();
                try (StoreView view = view()) {
                    complete = pass.advance(view, System.nanoTime() + VIEW_LIFE.toNanos());
                }
                records = pass.records();
                accounts = pass.accounts();
                if (!complete) step.rest(step.contention());
            }
            inView(view -> compareWithPeers(view, pass.broken()));
            rights.await();
        });
    }

    void compareRows(List<Integer> absent, Executor workers) {
        start(workers, () -> {
            RowComparison comparison = new RowComparison(site, peers, findings, absent);
            while (!comparison.advance(COMPARISON_STEP)) {
                if (abandoned()) throw new Unchecked("it was stopped");
            }
            if (comparison.uncompared().contains(peers.self())) throw new Unchecked("its rows could not be compared");
            uncompared.addAll(comparison.uncompared());
            comparison.rebuildOutvoted(true);
        });
    }

    void sendReservations(Question.SendReservations sending, Executor workers) {
        start(workers, () -> {
            catchUp();
            mended = fromView(LostReservations::wereSearchedFor);
            send(Table.CLAIMS, keys.packer(shard, sending.slots()), sending.checkers(),
                    (to, reservations) -> new Question.Reservations(job, to, reservations));
        });
    }

    void sendResults(List<Integer> checkers, Executor workers) {
        start(workers,
                () -> RepeatedKeys.TABLES
                        .forEach(table -> send(table, RepeatedKeys.packer(table, shard, checkers.size()), checkers,
                                (to, parcels) -> new Question.Results(job, to, parcels))));
    }

    private void send(Table table, RowParcels.Packer packer, List<Integer> checkers,
            BiFunction<Integer, byte[], Question> delivery) {
        for (byte[] cursor = {}; cursor != null;) {
            Courtesy step = new Courtesy();
            byte[] from = cursor;
            RowParcels page = fromView(view -> RowParcels.read(view, table, from, packer));
            List<CompletableFuture<Progress>> deliveries = new ArrayList<>();
            page.byShard().forEach((to, parcels) -> {
                if (to < checkers.size())
                    deliveries.add(
                            peers.ask(checkers.get(to), delivery.apply(to, parcels.toByteArray()), Progress.class));
            });
            double contention = step.contention();
            deliveries.forEach(CompletableFuture::join);
            cursor = page.next();
            if (cursor != null) step.rest(contention);
        }
    }

    void takeResults(byte[] parcels) {
        repeats.add(parcels);
    }

    void compareResults(long latestHorizon, List<Integer> checkers, Executor workers) {
        start(workers, () -> {
            List<RepeatedKeys.Use> found = new ArrayList<>();
            try (repeats) {
                repeats.find(latestHorizon, use -> {
                    if (found.size() < MOST_REPEATS) found.add(use);
                });
            }
            for (RepeatedKeys.Use use : found)
                peers.ask(checkers.get(use.shard()), new Question.Repeated(job, use.shard(), use.position()),
                        Progress.class).join();
        });
    }

    void takeBack(long position) {
        keys.takeBack(position);
    }

    void takeReservations(byte[] parcels) {
        keys.add(parcels);
    }

    void conclude(long latestHorizon, Executor workers) {
        start(workers, () -> {
            keys.forEachPileOfReservations(reservations -> {
                Courtesy step = new Courtesy();
                inView(view -> keys.match(view, reservations));
                step.rest(step.contention());
            });
            keys.forEachUnreserved(positions -> inView(view -> keys.name(view, positions,
                    surelyRetainedAfter(Math.max(keyHorizon, latestHorizon)), findings)));
        });
    }

    /**
     * A transaction comes at most a window after its reservation. The horizon is behind the date by all the time that the
     * shard was off, so keys that outlive their retention by the calendar are checked too.
     */
    private long surelyRetainedAfter(long horizon) {
        return horizon + site.rules().windowMicros();
    }

    private void compareWithPeers(StoreView view, List<JournalReader.Stretch> broken) {
        for (int peer : site.holders(shard)) {
            try {
                if (peer == peers.self()) continue;
                patiently(() -> {
                    new Agreement(new HotReader(view), peers, peer, findings).check(broken);
                    return true;
                });
            } catch (CompletionException e) {
                uncompared.add(peer);
            }
        }
    }

    /** A replica refuses for a moment whenever its shard's leader changes. */
    private static <T> T patiently(Supplier<T> attempt) {
        for (long deadline = System.nanoTime() + ELECTION.toNanos();; LockSupport.parkNanos(RETRY_PAUSE.toNanos())) {
            try {
                return attempt.get();
            } catch (CompletionException e) {
                if (System.nanoTime() - deadline > 0) throw e;
            }
        }
    }

    private void start(Executor workers, Runnable step) {
        busy = true;
        workers.execute(() -> {
            try {
                step.run();
            } catch (ArchivedRecords.Unreadable e) {
                e.reportDamage(site, findings);
                failure = "its archived history cannot be read: " + e.getMessage();
            } catch (DamagedStore | MalformedException e) {
                findings.add(Finding.Kind.UNREADABLE, "the store", "cannot be read: " + e.getMessage());
                failure = "its store is damaged";
                if (e instanceof DamagedStore damage) site.reportFault(shard, damage);
            } catch (RuntimeException e) {
                failure = Unchecked.reason(e);
                if (e instanceof UncheckedIOException) site.reportFault(shard, e);
            } finally {
                busy = false;
            }
        });
    }

    /** Makes later views hold everything that the shard has committed so far. */
    private void catchUp() {
        leastClock = PatientCalls.ask(site, gateway -> gateway.status(shard)).join().clock();
    }

    private void inView(Consumer<StoreView> step) {
        fromView(view -> {
            step.accept(view);
            return true;
        });
    }

    /** Repeats a step with a new view for as long as the store takes its view back. */
    private <T> T fromView(Function<StoreView, T> step) {
        for (int tries = 1;; tries++) {
            try (StoreView view = view()) {
                return step.apply(view);
            } catch (ViewTakenBack again) {
                if (tries == MOST_VIEWS) throw again;
            }
        }
    }

    private StoreView view() {
        long deadline = System.nanoTime() + CATCH_UP_LIMIT.toNanos();
        while (true) {
            if (abandoned() || Thread.currentThread().isInterrupted()) throw new Unchecked("it was stopped");
            StoreView view = site.view(shard).exceptionally(_ -> null).join();
            if (view != null) {
                if (adopt(view)) return view;
                view.close();
            }
            if (System.nanoTime() - deadline > 0) throw new Unchecked("the replica is not caught up");
            LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        }
    }

    /** Returns false if the view is too early, or has been taken back already. */
    private boolean adopt(StoreView view) {
        try {
            long clock = Header.read(view).clock();
            if (clock < leastClock) return false;
            keyHorizon = Header.keyHorizon(view, site.rules());
            leastClock = clock;
            return true;
        } catch (ViewTakenBack _) {
            return false;
        }
    }
}
