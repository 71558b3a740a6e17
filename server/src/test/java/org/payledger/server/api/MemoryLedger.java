package org.payledger.server.api;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Store;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.KeyCluster;
import org.payledger.server.auth.KeyReview;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Permission;

/** Real shards with no consensus or network. */
public class MemoryLedger {
    public static final LedgerRules RULES = LedgerRules.defaults(42);

    private volatile List<String> peerSecrets = List.of(TestNode.PEER_SECRET);
    private final SlotMap slots;
    private final List<List<Shard>> shards;
    private final Set<Integer> down = ConcurrentHashMap.newKeySet();
    private final Set<Integer> silent = ConcurrentHashMap.newKeySet();
    private final AtomicLong silentFrames = new AtomicLong();
    private final List<Integer> nodesWithRoot = new CopyOnWriteArrayList<>();
    private final List<String> keysLeft = new CopyOnWriteArrayList<>();
    private final AtomicLong framesLeft = new AtomicLong(Long.MAX_VALUE);
    private final AtomicBoolean inStep = new AtomicBoolean();
    private volatile @Nullable Runnable beforeWrites;
    private volatile Predicate<Access> isOverloaded = _ -> false;
    private volatile SlotMap known;
    private volatile int firstShards;
    private final Map<Integer, Integer> forcedQuorums = new ConcurrentHashMap<>();
    private volatile int clusterVersion = Gateway.ALL_SWITCHED_ON;
    private volatile int largestReply;
    private long aheadMicros;
    private long seenMicros;
    private long run = 1;
    private RuleVersion version = RuleVersion.LATEST;

    public MemoryLedger(int shardCount) {
        this(shardCount, _ -> List.of(new MemoryStore()));
    }

    /** Each shard has a replica on each of its stores. The first answers. Hold this object's lock to use a store. */
    public MemoryLedger(int shardCount, IntFunction<List<? extends Store>> stores) {
        slots = SlotMap.even(shardCount);
        known = slots;
        firstShards = shardCount;
        shards = IntStream.range(0, shardCount)
                .mapToObj(i -> stores.apply(i).stream().map(store -> new Shard(i, RULES, slots, store)).toList())
                .toList();
    }

    /** The same shards, for a node that has its own set of those that it cannot reach. */
    MemoryLedger seenFromElsewhere() {
        MemoryLedger origin = this;
        return new MemoryLedger(slots.shards()) {
            @Override
            synchronized byte[] handle(int number, ShardPort.Access access, byte[] frame) {
                return origin.handle(number, access, frame);
            }
        };
    }

    /** Makes its nodes believe that it began with fewer shards, and that it has so many until they ask shard 0. */
    public MemoryLedger grownFrom(int first, int heardOf) {
        firstShards = first;
        known = SlotMap.even(heardOf);
        return this;
    }

    /** The nodes that do not confirm the root key's revocation. Change it freely. */
    List<Integer> nodesWithRoot() {
        return nodesWithRoot;
    }

    /** The secrets that nodes have left for the operator. */
    List<String> keysLeft() {
        return keysLeft;
    }

    void usePeerSecrets(String... secrets) {
        peerSecrets = List.of(secrets);
    }

    public KeyCluster keyCluster() {
        return keyCluster(3);
    }

    KeyCluster keyCluster(int nodes) {
        return new KeyCluster() {
            @Override
            public int nodes() {
                return nodes;
            }

            @Override
            public int firstShards() {
                return firstShards;
            }

            @Override
            public CompletableFuture<?> renewMap() {
                known = slots;
                return CompletableFuture.completedFuture(true);
            }

            @Override
            public CompletableFuture<String> trouble() {
                return CompletableFuture.completedFuture(TestNode.TROUBLE);
            }

            @Override
            public CompletableFuture<List<Integer>> nodesThatMayKeepRoot() {
                return CompletableFuture.completedFuture(nodesWithRoot);
            }

            @Override
            public CompletableFuture<ApiKey> leaveRescueKey() {
                String secret = Secrets.newApiKey();
                keysLeft.add(secret);
                return CompletableFuture.completedFuture(
                        new ApiKey(Secrets.hash(secret), KeyReview.LEFT_IN + "on a node", Permission.ADMIN, 1));
            }

            @Override
            public String id() {
                return "a cluster";
            }

            @Override
            public List<String> vouchersFor(String key) {
                return peerSecrets.stream().map(secret -> Secrets.voucher(secret, key)).toList();
            }
        };
    }

    /** Chooses the rules of later entries. A shard's version never falls, so choose an old one before the first. */
    public synchronized void follow(RuleVersion rules) {
        version = rules;
    }

    /** Moves the clock forward. No janitor need run, so it also has the shards forget the keys that have expired. */
    public synchronized void skip(Duration time) {
        aheadMicros += time.toNanos() / 1000;
        seenMicros += time.toNanos() / 1000;
        if (seenMicros < RULES.keyLifeMicros()) return;
        long before = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) + seenMicros - RULES.keyLifeMicros();
        for (int shard = 0; shard < shards.size(); shard++)
            handle(shard, Access.FINISH, frameOf(new Command.ForgetKeys(before)));
    }

    /** Moves the clock forward while no replica runs. */
    public synchronized void stopFor(Duration time) {
        aheadMicros += time.toNanos() / 1000;
        run++;
    }

    /** Hold this object's lock to use it. */
    public Shard replica(int shard, int index) {
        return shards.get(shard).get(index);
    }

    /** The shards that refuse every frame. Change it freely. */
    public Set<Integer> down() {
        return down;
    }

    /** Has a shard fail each frame as one with no leader does, and returns the count of those that write. */
    public AtomicLong silence(int shard) {
        silent.add(shard);
        return silentFrames;
    }

    /** Has every shard refuse the frames that come after so many more. */
    public void refuseAfter(long frames) {
        framesLeft.set(frames);
    }

    /** Has every shard refuse some kinds of frame for lack of room, after it has taken so many more of those. */
    void overloadAfter(long frames, Predicate<Access> kinds) {
        var left = new AtomicLong(frames);
        isOverloaded = access -> kinds.test(access) && left.getAndDecrement() <= 0;
    }

    public Gateway gateway(EventLoop loop) {
        return new Gateway(new ShardPort() {
            @Override
            public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
                return before(access).thenApplyAsync(_ -> deliver(shard, access, frame), loop);
            }

            @Override
            public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
                return gateway(loop).sweep(request);
            }

            @Override
            public boolean hasTroubledShard() {
                return !silent.isEmpty();
            }

            @Override
            public void soon(Runnable task) {
                loop.execute(task);
            }

            @Override
            public void after(long delayMillis, Runnable task) {
                loop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
            }
        }, RULES, () -> known, () -> clusterVersion);
    }

    /** What a frame waits for on its way to a shard. */
    CompletableFuture<?> before(ShardPort.Access access) {
        Runnable step = access == ShardPort.Access.READ ? null : beforeWrites;
        if (step == null || inStep.getAndSet(true)) return CompletableFuture.completedFuture(access);
        return CompletableFuture.runAsync(step, Thread::startVirtualThread).whenComplete((_, _) -> inStep.set(false));
    }

    /** Has each frame that writes wait for a step, except the frames that come while that runs. Null ends this. */
    public void beforeEachWrite(@Nullable Runnable step) {
        beforeWrites = step;
    }

    private byte[] deliver(int number, ShardPort.Access access, byte[] frame) {
        if (silent.contains(number)) {
            if (access != ShardPort.Access.READ) silentFrames.incrementAndGet();
            throw Unavailable.ofSilent(number);
        }
        if (down.contains(number) || framesLeft.getAndDecrement() <= 0)
            throw new Unavailable("shard " + number + " is down", false);
        if (isOverloaded.test(access)) throw new Unavailable("shard " + number + " has no room", true);
        byte[] reply = handle(number, access, frame);
        largestReply = Math.max(largestReply, reply.length);
        return reply;
    }

    /** The size of the largest frame of replies since the last call. */
    int takeLargestReply() {
        int largest = largestReply;
        largestReply = 0;
        return largest;
    }

    /** Sets the version that its gateways have heard of. */
    public void announce(int version) {
        clusterVersion = version;
    }

    /** Sets the map that its gateways have heard of. */
    public void announce(SlotMap map) {
        known = map;
    }

    int forcedQuorums(int shard) {
        return forcedQuorums.getOrDefault(shard, 0);
    }

    /** Tells a shard that its quorum has been forced. What it has lost is up to the caller. */
    public synchronized void force(int shard) {
        forcedQuorums.merge(shard, 1, Integer::sum);
        Encoder empty = new Encoder(16);
        Frames.start(empty);
        handle(shard, Access.FINISH, Frames.finish(empty, 0));
    }

    /** No janitor runs here that would end it. */
    private static void skipTheWaitForBackfills(Shard replica) {
        replica.apply(frameOf(new Command.EndBackfill(0)), false);
    }

    public static byte[] frameOf(Command command) {
        Encoder frame = new Encoder(32);
        Frames.start(frame);
        Frames.COMMANDS.write(frame, command);
        return Frames.finish(frame, 0);
    }

    synchronized byte[] handle(int number, ShardPort.Access access, byte[] frame) {
        if (access == ShardPort.Access.READ) return shards.get(number).getFirst().read(frame);
        long now = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) + aheadMicros;
        byte[] reply = {};
        for (Shard replica : shards.get(number).reversed()) {
            boolean upgrades = version == RuleVersion.LATEST && replica.isAtUnservedVersion();
            replica.begin(version, now, new Stopwatch(run, now), forcedQuorums.getOrDefault(number, 0));
            if (upgrades) skipTheWaitForBackfills(replica);
            reply = replica.apply(frame, true);
            replica.end();
        }
        return reply;
    }
}
