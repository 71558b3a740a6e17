package org.payledger.server.auth;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;
import org.payledger.runtime.Loop;
import org.payledger.server.http.Problem;
import org.payledger.server.registers.SharedEdits;

/**
 * Makes a revocation bind every node, even one that is paused or cut off. Every shard keeps a list of the revoked keys.
 * A node trusts its keys only under a <b>lease</b>, which runs from the start of a read of shard 0's list, or of a
 * {@linkplain #quorum quorum} of the others. A revocation is acknowledged a lease after shard 0's list has it, and so
 * many others that the rest make no quorum. So payments need no particular shard, and no read of their own.
 *
 * <p>A shard that is added misses the revocations before it. So its list counts for a lease only once it is
 * <b>founded</b>: it has been given shard 0's list, as that was after the shard had entered the map. A list whose shard had its quorum forced may
 * have lost some, so it counts only once this node has read the keys since, after their {@link KeyReview}.
 */
final class Revocations {
    static final long LEASE_MILLIS = 2000;
    private static final long RENEW_MILLIS = 500;
    /** How often a node whose lease has run out tries other shards, while callers wait. */
    private static final long TICK_MILLIS = 100;
    private static final long PATIENCE_MILLIS = 2000;
    /**
     * Among more nodes than this, one that has long had no caller lets its lease lapse. It reads one list a second, since a
     * revocation of the root key waits for every node.
     */
    private static final int MOST_NODES_ALWAYS_LEASED = 100;
    private static final long IDLE_MILLIS = 10_000;
    private static final long GLANCE_MILLIS = 1000;
    /** Each node of a large cluster reads this many lists twice a second. */
    private static final int LARGEST_QUORUM = 4;
    private static final int LISTS_PER_RECOVERY = 8 * LARGEST_QUORUM;
    private static final int READS_PER_CHANGE = 4;
    /** More than a table remembers, so that nodes whose copies differ do not push each other's keys out. */
    private static final int LONGEST_LIST = 2 * KeyTable.MAX_KEYS;
    /** Stands among the keys of a list that is founded. */
    private static final long FOUNDED = 0;
    /** Follows that, if shard 0 had been forced by then, so that its list may have lacked some. */
    private static final long AFTER_A_LOSS = 1;
    private static final String REGISTER = "revoked_api_keys";
    private static final Codec<Listed> CODEC = Codec.of(Listed.class);

    /** The {@linkplain ApiKey#number numbers} of the latest revoked keys, newest first. */
    private record Listed(List<Long> numbers) {
        static List<Long> in(Register register) {
            return register.version() == 0 ? List.of() : CODEC.decode(register.value()).numbers;
        }
    }

    /** A moment by both clocks, since the monotonic one may stand still while a machine is suspended. */
    private record Moment(long nanos, long wallMicros) {}

    /** Callers who wait for a read with this number or a later one, which therefore began after they came. */
    private record Waiters(long firstRead, CompletableFuture<Boolean> confirmed) {}

    /** A shard's list, and what says whether it may lack a revocation. */
    private record Found(List<Long> numbers, int forcedQuorums, boolean founded) {}

    private record Read(long number, Moment began, int quorum, Set<Integer> answered) {}

    private final Loop loop;
    private final Gateway gateway;
    private final KeyCluster cluster;
    private final KeyReview review;
    private final SpareKeys spares;
    private final SharedEdits<List<Long>> edits;
    private final Consumer<List<Long>> onRead;
    private final Supplier<List<Long>> latest;
    private final Supplier<CompletableFuture<?>> renewKeys;
    private volatile Moment leasedAt = new Moment(0, 0);
    private volatile boolean closed;
    /** Whether a caller has needed the lease since the last tick. */
    private volatile boolean wanted;

    // Only on the loop.
    private final ArrayDeque<Waiters> waiting = new ArrayDeque<>();
    private Moment askedAt = new Moment(0, 0);
    private Moment wantedAt = askedAt;
    private Moment glancedAt = askedAt;
    /** All shards but 0, whose list adds nothing to its table and loses the same revocations in a forced quorum. */
    private List<Integer> others = new ArrayList<>();
    /** For each shard, after how many forced quorums this node last read the keys. */
    private final Map<Integer, Integer> caughtUp = new HashMap<>();
    private CompletableFuture<?> catchingUp = CompletableFuture.completedFuture(true);
    private long reads;
    private long lastAnswered;

    /**
     * @param onRead is told of each list before the lease is renewed
     * @param latest the keys that were revoked last, as far as this node's copy of the table goes
     * @param renewKeys reads the table again, after any review that is due
     */
    Revocations(Loop loop, Gateway gateway, KeyCluster cluster, KeyReview review, SpareKeys spares,
            Consumer<List<Long>> onRead,
            Supplier<List<Long>> latest,
            Supplier<CompletableFuture<?>> renewKeys) {
        this.renewKeys = renewKeys;
        this.loop = loop;
        this.gateway = gateway;
        this.cluster = cluster;
        this.review = review;
        this.spares = spares;
        edits = new SharedEdits<>(loop, gateway, REGISTER, Listed::in, numbers -> CODEC.encode(new Listed(numbers)));
        this.onRead = onRead;
        this.latest = latest;
    }

    /** Half of the shards, so that payments go on when shard 0 takes the other half down with it. */
    private static int quorum(int shards) {
        return Math.min(Math.ceilDiv(shards, 2), LARGEST_QUORUM);
    }

    /** Completes once no node accepts the key in a request that begins later. */
    CompletableFuture<Boolean> publish(ApiKey key) {
        int shards = gateway.shards();
        Set<Integer> missing = new ConcurrentSkipListSet<>(IntStream.range(0, shards).boxed().toList());
        var recorded = new CompletableFuture<Boolean>();
        CompletableFuture.allOf(IntStream.range(0, shards)
                .mapToObj(shard -> add(shard, List.of(key.number())).thenRun(() -> {
                    missing.remove(shard);
                    if (!givesLease(missing, shards)) recorded.complete(true);
                })).toArray(CompletableFuture[]::new))
                .whenComplete((_, _) -> recorded.completeExceptionally(unconfirmed(missing)));
        // Other nodes may have heard of new shards first, and founded their lists without this key.
        return recorded.thenCompose(_ -> cluster.renewMap()).thenComposeAsync(_ -> gateway.shards() == shards
                ? loop.after(MILLISECONDS.toNanos(LEASE_MILLIS)).thenApply(_ -> true)
                : publish(key), loop);
    }

    /** A node that has long been cut off goes by the number of shards that the ledger had then. */
    private boolean givesLease(Set<Integer> lists, int shards) {
        return lists.contains(0) || IntStream.rangeClosed(Math.min(cluster.firstShards(), shards), shards)
                .filter(count -> count <= 2 * LARGEST_QUORUM || count == shards)
                .anyMatch(count -> lists.stream().filter(shard -> shard < count).count() >= quorum(count));
    }

    private static Problem unconfirmed(Set<Integer> missing) {
        return Problem.unavailable("the key is revoked, but the shards " + missing + " did not answer. If they"
                + " are down, the key stops working within two seconds. If they are running behind a partition, it"
                + " works there until that heals or their nodes are stopped. Send this again to be sure");
    }

    private CompletableFuture<?> add(int shard, List<Long> numbers) {
        return edits.apply(shard, listed -> Set.copyOf(listed).containsAll(numbers)
                ? listed
                : Stream.concat(numbers.stream(), listed.stream()).distinct().limit(LONGEST_LIST).toList());
    }

    private Moment now() {
        return new Moment(loop.nanoTime(), loop.wallMicros());
    }

    private boolean isIdle() {
        return cluster.nodes() > MOST_NODES_ALWAYS_LEASED && !isWithin(wantedAt, IDLE_MILLIS);
    }

    private boolean isWithin(Moment moment, long millis) {
        return loop.nanoTime() - moment.nanos < MILLISECONDS.toNanos(millis)
                && Math.abs(loop.wallMicros() - moment.wallMicros) < MILLISECONDS.toMicros(millis);
    }

    boolean isLeased() {
        if (!wanted) wanted = true;
        return isWithin(leasedAt, LEASE_MILLIS);
    }

    /** Completes once this node knows every revocation that was acknowledged before the call, or fails soon. */
    CompletableFuture<Boolean> confirm() {
        if (isLeased()) return CompletableFuture.completedFuture(true);
        return CompletableFuture.supplyAsync(this::join, loop).thenCompose(confirmed -> confirmed)
                .thenApply(confirmed -> {
                    if (confirmed) return true;
                    if (cluster.clocksDisagree()) {
                        throw Problem
                                .unavailable("two nodes' clocks differ, and nothing shows which is right; correct the"
                                        + " wrong one of those that `payledger status` names, or start the nodes that are down");
                    }
                    throw Problem.unavailable("the ledger is unavailable: this node reaches too few shards to check"
                            + " API keys; `payledger status` with the root key shows what is down");
                });
    }

    private CompletableFuture<Boolean> join() {
        waiting.removeIf(waiters -> waiters.confirmed.isDone());
        if (isLeased()) return CompletableFuture.completedFuture(true);
        if (waiting.isEmpty() || waiting.getLast().firstRead <= reads) {
            waiting.add(
                    new Waiters(reads + 1, loop.after(MILLISECONDS.toNanos(PATIENCE_MILLIS)).thenApply(_ -> false)));
        }
        CompletableFuture<Boolean> confirmed = waiting.getLast().confirmed;
        if (isIdle() && !isWithin(askedAt, TICK_MILLIS)) read();
        return confirmed;
    }

    /** Keeps the lease renewed from now on. On the loop. */
    void run() {
        if (closed) return;
        waiting.removeIf(waiters -> waiters.confirmed.isDone());
        if (wanted) wantedAt = now();
        wanted = false;
        // Shards that are only behind must not get ever more reads, so each unanswered one puts the next off by a tick.
        long retryMillis = Math.min(RENEW_MILLIS, (reads - lastAnswered - 1) * TICK_MILLIS);
        if (waiting.isEmpty() ? !isIdle() && !isWithin(askedAt, RENEW_MILLIS) : !isWithin(askedAt, retryMillis)) {
            read();
        } else if (isIdle() && !isWithin(glancedAt, GLANCE_MILLIS)) {
            glancedAt = now();
            listOf(loop.random().nextInt(gateway.shards())).thenAccept(list -> onRead.accept(list.numbers));
        }
        loop.scheduleRound(MILLISECONDS.toNanos(TICK_MILLIS), this::run);
    }

    /** Asks the shards that answered last. After a read that gave no lease, it asks shard 0 and some others too. */
    private void read() {
        int shards = gateway.shards();
        if (others.size() != shards - 1) {
            others = new ArrayList<>(IntStream.range(1, shards).boxed().toList());
            Collections.shuffle(others, loop.random());
        }
        // Every list is read now and then, so that one that has missed a revocation is completed.
        if (reads % READS_PER_CHANGE == 0) Collections.rotate(others, -1);
        boolean widely = lastAnswered < reads || others.isEmpty();
        Read read = new Read(++reads, now(), quorum(shards), new HashSet<>());
        askedAt = read.began;
        List<Integer> asked = new ArrayList<>(
                others.subList(0, Math.min(others.size(), (widely ? 2 : 1) * read.quorum)));
        Collections.rotate(others, -asked.size());
        if (widely) asked.add(0);
        for (int shard : asked)
            listOf(shard).thenAccept(list -> heard(read, shard, list));
    }

    private CompletableFuture<Found> listOf(int shard) {
        return gateway.register(shard, REGISTER).thenCombine(gateway.forcedQuorums(shard), (register, forced) -> {
            List<Long> listed = Listed.in(register);
            return new Found(listed, forced, shard < cluster.firstShards() || listed.contains(FOUNDED));
        });
    }

    private void heard(Read read, int shard, Found list) {
        List<Long> listed = list.numbers;
        onRead.accept(listed);
        if (list.forcedQuorums > 0 && caughtUp.getOrDefault(shard, 0) != list.forcedQuorums) {
            catchUp(shard, list.forcedQuorums);
            return;
        }
        if (!list.founded) {
            found(shard);
            return;
        }
        if (others.remove(Integer.valueOf(shard))) others.addFirst(shard);
        List<Long> known = latest.get();
        // If this fails, a later read of the list tries again.
        if (!Set.copyOf(listed).containsAll(known)) add(shard, known);
        read.answered.add(shard);
        if (read.number <= lastAnswered || (shard != 0 && read.answered.size() < read.quorum)) return;
        lastAnswered = read.number;
        leasedAt = read.began;
        while (!waiting.isEmpty() && waiting.getFirst().firstRead <= read.number)
            waiting.removeFirst().confirmed.complete(true);
    }

    /** If this fails, a later read of the list tries again. */
    private void found(int shard) {
        review().thenCompose(_ -> spares.handTo(shard)).thenCompose(_ -> listOf(0))
                .thenCompose(first -> {
                    Stream<Long> marks = first.forcedQuorums == 0
                            ? Stream.of(FOUNDED)
                            : Stream.of(FOUNDED, AFTER_A_LOSS);
                    return add(shard, Stream.concat(marks, first.numbers.stream()).limit(LONGEST_LIST).toList());
                });
    }

    /** If this fails, or another shard's is under way, a later read of the list tries again. */
    private void catchUp(int shard, int forcedQuorums) {
        if (!catchingUp.isDone()) return;
        catchingUp = renewKeys.get().thenCompose(_ -> listOf(0)).thenAccept(first -> {
            onRead.accept(first.numbers);
            caughtUp.put(shard, forcedQuorums);
        });
    }

    /** See {@link KeyReview#ensure}. On the loop. */
    CompletableFuture<Register> review() {
        return review.ensure(this::recover);
    }

    /** Every revocation that was acknowledged is in any quorum of the lists that have lost nothing. */
    private CompletableFuture<Boolean> recover() {
        int shards = gateway.shards();
        List<List<Long>> whole = new ArrayList<>();
        List<ApiKey> admins = new ArrayList<>();
        return CompletableFuture.allOf(Stream.concat(others.stream(), IntStream.range(1, shards).boxed()).distinct()
                .limit(LISTS_PER_RECOVERY)
                .map(shard -> listOf(shard).thenAcceptBoth(spares.on(shard), (list, kept) -> {
                    if (list.forcedQuorums == 0 && list.founded && !list.numbers.contains(AFTER_A_LOSS))
                        whole.add(list.numbers);
                    admins.addAll(kept);
                }).exceptionally(_ -> null)).toArray(CompletableFuture[]::new))
                .thenCompose(_ -> add(0,
                        whole.stream().flatMap(List::stream).distinct().limit(LONGEST_LIST).toList()))
                .thenCompose(_ -> whole.size() >= quorum(shards)
                        ? regain(admins, whole)
                        : CompletableFuture.completedFuture(false))
                .thenCompose(all -> review.retire(whole.stream().flatMap(List::stream).collect(Collectors.toSet()))
                        .thenApply(_ -> all));
    }

    /** Puts back the admin keys that shard 0 has lost. A list that is full may have dropped the revocation of any. */
    private CompletableFuture<Boolean> regain(List<ApiKey> admins, List<List<Long>> lists) {
        List<ApiKey> live = admins.stream().filter(
                key -> lists.stream().allMatch(list -> list.size() < LONGEST_LIST && !list.contains(key.number())))
                .toList();
        return review.regain(live).thenApply(_ -> true);
    }

    void close() {
        closed = true;
    }
}
