package org.payledger.server.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.recovery.SlotOwners;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.audit.Inspection.Progress;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Unchecked;

/** Runs one check of the whole ledger: an {@link Inspection} on every replica at once, their rows, and the keys. */
final class Verification {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);
    private static final int MENDING_WAITS = 5;
    private static final int MAX_REPORTED = 1000;
    private static final Progress NOT_BEGUN = new Progress(false, 0, 0, 0, Long.MIN_VALUE, List.of(), List.of(), null,
            null);

    enum Stage {
        REPLICAS, KEYS, DONE
    }

    /**
     * The counts are of one replica of each shard.
     *
     * @param unchecked what could not be checked, and why
     */
    record Report(Stage stage, int replicas, long records, long subAccounts, long keys, List<Finding> findings,
            List<String> unchecked) {}

    private enum Mending {
        NONE, DUE, UNKNOWN
    }

    private record Replica(int shard, int node) {}

    final boolean readsHistory;

    private final Site site;
    private final Peers peers;
    private final long job;
    private final Map<Replica, Progress> progress = new ConcurrentSkipListMap<>(
            Comparator.comparingInt(Replica::shard).thenComparingInt(Replica::node));
    private final List<String> unchecked = new CopyOnWriteArrayList<>();
    private volatile Stage stage = Stage.REPLICAS;
    /** Whether shards may have differed in ways that a mending repairs. */
    private volatile boolean metMending;

    Verification(Site site, Peers peers, long job, boolean readsHistory) {
        this.readsHistory = readsHistory;
        this.site = site;
        this.peers = peers;
        this.job = job;
    }

    long job() {
        return job;
    }

    Report report() {
        Stage reached = stage;
        List<String> gaps = new ArrayList<>(unchecked);
        progress.forEach((replica, state) -> {
            String place = "Node " + replica.node() + ", shard " + replica.shard() + ": ";
            if (state.failure() != null) gaps.add(place + state.failure() + ".");
            state.uncompared().stream().filter(peer -> wasRead(new Replica(replica.shard(), peer)))
                    .forEach(peer -> gaps.add(place + "it could not be compared with node " + peer + "."));
        });
        return new Report(reached, progress.size(), total(Progress::records), total(Progress::accounts),
                total(Progress::keys),
                progress.values().stream().flatMap(state -> state.findings().stream())
                        .filter(finding -> !metMending || !finding.mayAwaitMending()).limit(MAX_REPORTED)
                        .toList(),
                gaps);
    }

    void run() {
        List<Integer> forcedBefore = List.of();
        try {
            Optional<SlotMap> slots = site.settledSlots();
            int shards = site.shards();
            List<Replica> replicas = IntStream.range(0, shards).boxed()
                    .flatMap(shard -> site.holders(shard).stream().map(node -> new Replica(shard, node))).toList();
            replicas.forEach(replica -> progress.put(replica, NOT_BEGUN));
            forcedBefore = forcedQuorums(0);
            awaitMending();
            complete(replicas, replica -> new Question.Inspect(job, replica.shard(), readsHistory ? true : null));
            complete(oneOfEachShard(replicas), replica -> new Question.CompareRows(job, replica.shard(),
                    site.holders(replica.shard()).stream().filter(node -> !wasRead(new Replica(replica.shard(), node)))
                            .toList()));
            stage = Stage.KEYS;
            if (!metMending) checkKeys(slots, shards, oneOfEachShard(replicas));
            noteForcedSince(forcedBefore);
            if (report().unchecked().isEmpty()) askAll(replicas, replica -> new Question.Settle(job, replica.shard()));
        } catch (Unchecked e) {
            unchecked.add("The keys: " + e.getMessage() + ".");
        } catch (InterruptedException | RuntimeException e) {
            unchecked.add("The verification stopped: " + e + ".");
        } finally {
            if (!unchecked.isEmpty()) noteForcedSince(forcedBefore);
            if (!metMending) confirmFindings();
            stage = Stage.DONE;
        }
    }

    /** A replica holds back what a mending could explain, since only this knows whether there was one. */
    private void confirmFindings() {
        progress.values().stream().flatMap(state -> state.findings().stream()).filter(Finding::mayAwaitMending)
                .map(finding -> peers.ask(finding.node(), new Question.Blame(finding), Question.Done.class)
                        .exceptionally(_ -> new Question.Done(false)))
                .toList().forEach(CompletableFuture::join);
    }

    /** Until a forced quorum has been mended, the rows may lack things in ways that no check of them shows. */
    private void awaitMending() throws InterruptedException {
        List<Mending> states = mendings();
        for (int waits = 0; waits < MENDING_WAITS && states.contains(Mending.DUE); waits++) {
            Thread.sleep(LONGEST_PAUSE);
            states = mendings();
        }
        for (int shard = 0; shard < states.size(); shard++) {
            if (states.get(shard) == Mending.NONE) continue;
            metMending = true;
            unchecked.add("Shard " + shard + (states.get(shard) == Mending.DUE
                    ? ": it is still being mended after a forced quorum."
                    : ": it does not say whether it has a loss to mend."));
        }
    }

    /** Its mending may have ended already, after some rows had been read. */
    private void noteForcedSince(List<Integer> before) {
        if (metMending) return;
        List<Integer> now = forcedQuorums(Integer.MAX_VALUE);
        for (int shard = 0; shard < Math.min(before.size(), now.size()); shard++) {
            if (now.get(shard) <= before.get(shard)) continue;
            metMending = true;
            unchecked.add("Shard " + shard + ": its quorum may have been forced during the check.");
        }
    }

    private List<Integer> forcedQuorums(int ifSilent) {
        return ofEachShard(
                shard -> PatientCalls.ask(site, gateway -> gateway.forcedQuorums(shard)).exceptionally(_ -> ifSilent));
    }

    private List<Mending> mendings() {
        return ofEachShard(shard -> PatientCalls.ask(site, gateway -> Janitor.hasMended(gateway, shard))
                .thenApply(mended -> mended ? Mending.NONE : Mending.DUE).exceptionally(_ -> Mending.UNKNOWN));
    }

    private <T> List<T> ofEachShard(IntFunction<CompletableFuture<T>> question) {
        return IntStream.range(0, site.shards()).mapToObj(question).toList().stream().map(CompletableFuture::join)
                .toList();
    }

    private void checkKeys(Optional<SlotMap> slots, int shards, List<Replica> checkers) throws InterruptedException {
        Unchecked moving = new Unchecked("slots were moving between shards");
        SlotMap owners = slots.orElseThrow(() -> moving);
        for (int shard = 0; shard < shards; shard++) {
            if (shard == checkers.size() || checkers.get(shard).shard() != shard)
                throw new Unchecked("no replica of shard " + shard + " could be read");
        }
        if (!areInPlace(owners, shards)) throw moving;
        List<Integer> nodes = checkers.stream().map(Replica::node).toList();
        completeAll(checkers, replica -> new Question.SendReservations(job, replica.shard(), owners, nodes));
        if (!site.settledSlots().equals(slots)) throw moving;
        if (progress.values().stream().anyMatch(state -> state.mended() != null)) {
            completeAll(checkers, replica -> new Question.SendResults(job, replica.shard(), nodes));
            long expiredUpTo = latestHorizon();
            completeAll(checkers, replica -> new Question.CompareResults(job, replica.shard(), expiredUpTo, nodes));
        }
        long horizon = latestHorizon();
        complete(checkers, replica -> new Question.Conclude(job, replica.shard(), horizon));
    }

    /** Like {@link #complete}, for a step whose every part the next one needs. */
    private void completeAll(List<Replica> checkers, Function<Replica, Question> step) throws InterruptedException {
        complete(checkers, step);
        if (!checkers.stream().allMatch(this::wasRead))
            throw new Unchecked("a replica failed while they were compared");
    }

    private long latestHorizon() {
        return progress.values().stream().mapToLong(Progress::keyHorizon).max().orElseThrow();
    }

    /** After a forced quorum or a restore, slots may still be on their way to where a settled map has them. */
    private boolean areInPlace(SlotMap owners, int shards) {
        return IntStream.range(0, shards)
                .mapToObj(shard -> PatientCalls.ask(site, gateway -> SlotOwners.astray(gateway, shard, owners)))
                .toList().stream().allMatch(astray -> astray.join().isEmpty());
    }

    /** Of those that could be read. Successive verifications use different ones, and each spreads over the nodes. */
    private List<Replica> oneOfEachShard(List<Replica> replicas) {
        return replicas.stream().filter(this::wasRead)
                .collect(Collectors.groupingBy(Replica::shard, TreeMap::new, Collectors.toList())).values().stream()
                .map(usable -> usable.get(Math.floorMod(job + usable.getFirst().shard(), usable.size()))).toList();
    }

    private boolean wasRead(Replica replica) {
        Progress state = progress.get(replica);
        return state != null && state.failure() == null;
    }

    /** Starts a step on each replica, and returns when none is busy. It keeps asking all, so that none gives up. */
    private void complete(Collection<Replica> replicas, Function<Replica, Question> step) throws InterruptedException {
        askAll(replicas, step);
        Duration pause = FIRST_PAUSE;
        while (progress.values().stream().anyMatch(Progress::busy)) {
            Thread.sleep(pause);
            pause = pause.compareTo(LONGEST_PAUSE) < 0 ? pause.multipliedBy(3).dividedBy(2) : LONGEST_PAUSE;
            askAll(progress.keySet().stream().filter(this::wasRead).toList(),
                    replica -> new Question.Poll(job, replica.shard()));
        }
    }

    private void askAll(Collection<Replica> replicas, Function<Replica, Question> question) {
        replicas.stream().map(replica -> peers.ask(replica.node(), question.apply(replica), Progress.class)
                .exceptionally(failure -> failed(replica, failure)).thenAccept(state -> progress.put(replica, state)))
                .toList().forEach(CompletableFuture::join);
    }

    private Progress failed(Replica replica, Throwable failure) {
        Progress last = progress.get(replica);
        return new Progress(false, 0, 0, 0, Long.MIN_VALUE, last == null ? List.of() : last.findings(), List.of(),
                Unchecked.reason(failure), null);
    }

    private long total(ToLongFunction<Progress> count) {
        return progress.entrySet().stream()
                .collect(Collectors.toMap(entry -> entry.getKey().shard(), entry -> count.applyAsLong(entry.getValue()),
                        Math::max))
                .values().stream().mapToLong(Long::longValue).sum();
    }
}
