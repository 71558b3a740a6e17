package org.payledger.server.audit;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.consensus.Origin;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.net.Service;
import org.payledger.runtime.LowPriority;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;
import org.payledger.server.audit.findings.Unchecked;
import org.payledger.storage.StoreView;

/** Answers other nodes' {@link Question}s, and runs the verifications that are started on this node. */
final class Desk implements AutoCloseable {
    /** Half of the cores, so that payments keep the rest. */
    private static final int THREADS = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    private static final long IDLE_SECONDS = 1;
    /** So that a report can still be fetched when later verifications have been asked for. */
    private static final int KEPT_VERIFICATIONS = 16;
    private static final ThreadFactory FACTORY = Thread.ofPlatform().name("verify-", 0).daemon().factory();

    private static final Codec<Question.Held> HELD = Codec.of(Question.Held.class);
    private static final Codec<Question.Done> DONE = Codec.of(Question.Done.class);

    private record Part(long job, int shard) {}

    private final Site site;
    private final Peers peers;
    private final IntFunction<Findings> replicaFindings;
    private final Map<Part, Inspection> inspections = new ConcurrentHashMap<>();
    // Steps wait for other nodes' answers, so the two must not share threads.
    private final ExecutorService steps = boundedThreads();
    private final ExecutorService matches = boundedThreads();
    /** An answer may wait for its replica's clock, or for other nodes, so none waits for a thread. */
    private final ExecutorService answers = new ThreadPoolExecutor(0, Integer.MAX_VALUE, IDLE_SECONDS, TimeUnit.SECONDS,
            new SynchronousQueue<>(), LowPriority.threads("audit-desk-"));
    private final HeldViews views;
    /** Oldest first. */
    private final List<Verification> verifications = new ArrayList<>();
    private CompletableFuture<Void> lastRun = CompletableFuture.completedFuture(null);
    /** The verification that has been asked for and has yet to begin. */
    private @Nullable Verification next;

    /** What an inspection finds is added to the replica's own findings. */
    Desk(Site site, Peers peers, IntFunction<Findings> replicaFindings) {
        this.site = site;
        this.peers = peers;
        this.replicaFindings = replicaFindings;
        views = new HeldViews(site);
        peers.network().serve(Service.AUDIT, (_, request, responder) -> {
            Question question = Peers.QUESTIONS.decode(request);
            ExecutorService threads = question instanceof Question.Reservations || question instanceof Question.Results
                    ? matches
                    : answers;
            if (threads.isShutdown()) {
                responder.refuse("the node is stopping");
                return;
            }
            threads.execute(() -> {
                try {
                    responder.reply(answer(question));
                } catch (RuntimeException e) {
                    responder.refuse(Unchecked.reason(e));
                }
            });
        });
    }

    private static ExecutorService boundedThreads() {
        var pool = new ThreadPoolExecutor(THREADS, THREADS, IDLE_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>(),
                FACTORY);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /**
     * Returns the job of a verification that begins after this call. They run one at a time, and all who ask while one
     * is running share the next.
     */
    synchronized long verify(boolean history) {
        if (next != null && next.readsHistory == history) return next.job();
        Verification asked = new Verification(site, peers, new SecureRandom().nextLong(1L << 48), history);
        next = asked;
        verifications.add(asked);
        if (verifications.size() > KEPT_VERIFICATIONS) verifications.removeFirst();
        lastRun = lastRun.exceptionally(_ -> null).thenRunAsync(() -> begin(asked), answers);
        return asked.job();
    }

    private void begin(Verification verification) {
        synchronized (this) {
            if (verification.equals(next)) next = null;
        }
        verification.run();
    }

    void dropAbandoned() {
        inspections.values().removeIf(Inspection::closeIfAbandoned);
    }

    @Override
    public void close() {
        steps.shutdown();
        matches.shutdown();
        answers.shutdown();
        views.releaseAll();
    }

    private byte[] answer(Question question) {
        return switch (question) {
            case Question.Fingerprints(int shard, long first, int count) -> {
                try (StoreView view = site.view(shard).join()) {
                    yield Codec.of(Agreement.Prints.class)
                            .encode(Agreement.Prints.of(new HotReader(view), first, count));
                }
            }
            case Question.Inspect(long job, int shard, Boolean history) -> {
                if (!site.localShards().contains(shard)) throw new Unchecked("the replica has not been started");
                yield progress(shard, inspections.computeIfAbsent(new Part(job, shard), _ -> {
                    Inspection inspection = new Inspection(site, peers, job, replicaFindings.apply(shard));
                    inspection.inspect(history != null, steps);
                    return inspection;
                }));
            }
            case Question.Poll(long job, int shard) -> progress(shard, inspection(job, shard));
            case Question.SendReservations sending -> {
                inspection(sending.job(), sending.shard()).sendReservations(sending, steps);
                yield progress(sending.shard(), inspection(sending.job(), sending.shard()));
            }
            case Question.Reservations(long job, int shard, byte[] resultKeys) -> {
                inspection(job, shard).takeReservations(resultKeys);
                yield progress(shard, inspection(job, shard));
            }
            case Question.SendResults(long job, int shard, List<Integer> checkers) -> {
                inspection(job, shard).sendResults(checkers, steps);
                yield progress(shard, inspection(job, shard));
            }
            case Question.Results(long job, int shard, byte[] parcels) -> {
                inspection(job, shard).takeResults(parcels);
                yield progress(shard, inspection(job, shard));
            }
            case Question.CompareResults(long job, int shard, long keyHorizon, List<Integer> checkers) -> {
                inspection(job, shard).compareResults(keyHorizon, checkers, steps);
                yield progress(shard, inspection(job, shard));
            }
            case Question.Repeated(long job, int shard, long position) -> {
                inspection(job, shard).takeBack(position);
                yield progress(shard, inspection(job, shard));
            }
            case Question.Conclude(long job, int shard, long keyHorizon) -> {
                inspection(job, shard).conclude(keyHorizon, steps);
                yield progress(shard, inspection(job, shard));
            }
            case Question.Report(long job) -> report(job);
            case Question.Hold(int shard, long time) ->
                HELD.encode(new Question.Held(views.hold(shard, time), site.origin(shard)));
            case Question.Rows rows -> Codec.of(RowRange.Summary.class).encode(views.read(rows.shard(), rows.time(),
                    view -> rows.range().summarize(view, site.rules(), rows.countExpired(), rows.eachRow())));
            case Question.Release(int shard, long time) -> {
                views.release(shard, time);
                yield HELD.encode(new Question.Held(true, null));
            }
            case Question.CompareRows(long job, int shard, List<Integer> absent) -> {
                inspection(job, shard).compareRows(absent, steps);
                yield progress(shard, inspection(job, shard));
            }
            case Question.Blame(Finding finding) -> {
                replicaFindings.apply(finding.shard()).add(finding);
                yield DONE.encode(new Question.Done(true));
            }
            case Question.Vouch vouch -> DONE.encode(new Question.Done(isSound(vouch)));
            case Question.Rebuild(int shard, long time) -> {
                // Several nodes may have seen the same difference, and one rebuild answers them all.
                boolean news = views.disown(shard, time);
                if (news) site.rebuild(shard, "the audit found that its rows differ from those of a majority");
                yield DONE.encode(new Question.Done(news));
            }
            case Question.Matched(int shard, Origin copy) -> {
                site.matchedAll(shard, copy);
                yield DONE.encode(new Question.Done(true));
            }
            case Question.Settle(long job, int shard) -> {
                byte[] last = progress(shard, inspection(job, shard));
                inspection(job, shard).heldBack().forEach(replicaFindings.apply(shard)::add);
                replicaFindings.apply(shard).clearUnconfirmed(inspection(job, shard).mark(),
                        EnumSet.allOf(Finding.Kind.class));
                yield last;
            }
        };
    }

    private boolean isSound(Question.Vouch question) {
        Findings known = replicaFindings.apply(question.shard());
        if (!question.inspected() && !known.hasCheckedJournal()) return false;
        // A divergence is kept by the node that found it, whichever replica it names.
        if (known.all().stream().anyMatch(finding -> finding.kind() != Finding.Kind.DIVERGENCE)) return false;
        if (inspections.entrySet().stream()
                .anyMatch(any -> any.getKey().shard() == question.shard() && !any.getValue().heldBack().isEmpty()))
            return false;
        Findings disagreements = known.fresh();
        try (StoreView view = site.view(question.shard()).join()) {
            for (int peer : question.others()) {
                if (peer != peers.self())
                    new Agreement(new HotReader(view), peers, peer, disagreements).check(List.of());
            }
        }
        return disagreements.all().isEmpty();
    }

    private Inspection inspection(long job, int shard) {
        Inspection inspection = inspections.get(new Part(job, shard));
        if (inspection == null) throw new Unchecked("the node restarted during the verification");
        return inspection;
    }

    private byte[] progress(int shard, Inspection inspection) {
        Inspection.Progress progress = inspection.progress();
        progress.findings().stream()
                .filter(finding -> finding.kind() != Finding.Kind.DISAGREEMENT && finding.kind() != Finding.Kind.ARCHIVE
                        && !finding.mayAwaitMending())
                .forEach(replicaFindings.apply(shard)::add);
        return Codec.of(Inspection.Progress.class).encode(progress);
    }

    private synchronized byte[] report(long job) {
        Verification.Report report = verifications.stream().filter(kept -> kept.job() == job).findAny()
                .map(Verification::report).orElse(null);
        return Codec.of(VerifyRoutes.Lookup.class).encode(new VerifyRoutes.Lookup(report));
    }
}
