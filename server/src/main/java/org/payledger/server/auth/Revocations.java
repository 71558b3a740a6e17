package org.payledger.server.auth;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;
import org.payledger.server.http.Problem;

/**
 * Makes a revocation bind every node, even one that is paused or cut off. Every shard keeps a list of the revoked keys.
 * A node trusts its keys only under a <b>lease</b>, which runs from the start of its last read of any one list. A
 * revocation is acknowledged a lease after every list has it. So payments need no particular shard, and no read of
 * their own.
 */
final class Revocations {
    static final long LEASE_MILLIS = 2000;
    private static final long RENEW_MILLIS = 500;
    /** How often a node whose lease has run out tries another shard, while callers wait. */
    private static final long TICK_MILLIS = 100;
    private static final long PATIENCE_MILLIS = 2000;
    private static final String REGISTER = "revoked_api_keys";
    private static final Codec<Listed> CODEC = Codec.of(Listed.class);

    /** The {@linkplain ApiKey#number numbers} of the latest revoked keys, newest first. */
    private record Listed(List<Long> numbers) {
        static List<Long> in(Register register) {
            return register.version() == 0 ? List.of() : CODEC.decode(register.value()).numbers;
        }
    }

    /** A moment by both clocks, since the monotonic one may stand still while a machine is suspended. */
    private record Moment(long nanos, long wallMillis) {
        static Moment now() {
            return new Moment(System.nanoTime(), System.currentTimeMillis());
        }

        boolean isWithin(long millis) {
            return System.nanoTime() - nanos < TimeUnit.MILLISECONDS.toNanos(millis)
                    && Math.abs(System.currentTimeMillis() - wallMillis) < millis;
        }
    }

    /** Callers who wait for a read with this number or a later one, which therefore began after they came. */
    private record Waiters(long firstRead, CompletableFuture<Boolean> confirmed) {}

    private final EventLoop loop;
    private final Gateway gateway;
    private final Consumer<List<Long>> onRead;
    private volatile Moment leasedAt = new Moment(0, 0);
    private volatile boolean closed;

    // Only on the loop.
    private final ArrayDeque<Waiters> waiting = new ArrayDeque<>();
    private Moment askedAt = new Moment(0, 0);
    private int shard;
    private long reads;
    private long lastAnswered;

    /** @param onRead is told of each list before the lease is renewed */
    Revocations(EventLoop loop, Gateway gateway, Consumer<List<Long>> onRead) {
        this.loop = loop;
        this.gateway = gateway;
        this.onRead = onRead;
        // Shard 0's list adds nothing to its table, and would have lost the same revocations in a forced quorum.
        shard = 1 + ThreadLocalRandom.current().nextInt(Math.max(1, gateway.shards() - 1));
    }

    /** Completes once no node accepts the key in a request that begins later. */
    CompletableFuture<?> publish(Gateway caller, ApiKey key) {
        return CompletableFuture.allOf(IntStream.range(0, caller.shards())
                .mapToObj(each -> add(caller, each, key.number()).exceptionally(_ -> {
                    throw Problem.unavailable("the key is revoked, but shard " + each + " has not recorded that, so a"
                            + " node that is cut off with it may still accept the key; send this again");
                })).toArray(CompletableFuture[]::new))
                .thenCompose(_ -> new CompletableFuture<Boolean>().completeOnTimeout(true, LEASE_MILLIS,
                        TimeUnit.MILLISECONDS));
    }

    private static CompletableFuture<Boolean> add(Gateway caller, int shard, long number) {
        return caller.register(shard, REGISTER).thenCompose(read -> {
            List<Long> numbers = Listed.in(read);
            if (numbers.contains(number)) return CompletableFuture.completedFuture(true);
            Listed longer = new Listed(
                    Stream.concat(Stream.of(number), numbers.stream()).limit(KeyTable.MAX_KEYS).toList());
            return caller.compareAndSet(shard, REGISTER, read.version(), CODEC.encode(longer))
                    .thenCompose(_ -> add(caller, shard, number));
        });
    }

    boolean isLeased() {
        return leasedAt.isWithin(LEASE_MILLIS);
    }

    /** Completes once this node knows every revocation that was acknowledged before the call, or fails soon. */
    CompletableFuture<Boolean> confirm() {
        if (isLeased()) return CompletableFuture.completedFuture(true);
        return CompletableFuture.supplyAsync(this::join, loop).thenCompose(confirmed -> confirmed)
                .thenApply(confirmed -> {
                    if (confirmed) return true;
                    throw Problem.unavailable("this node reaches no shard, and cannot tell whether the key is revoked");
                });
    }

    private CompletableFuture<Boolean> join() {
        waiting.removeIf(waiters -> waiters.confirmed.isDone());
        if (isLeased()) return CompletableFuture.completedFuture(true);
        if (waiting.isEmpty() || waiting.getLast().firstRead <= reads) {
            waiting.add(new Waiters(reads + 1, new CompletableFuture<Boolean>().completeOnTimeout(false,
                    PATIENCE_MILLIS, TimeUnit.MILLISECONDS)));
        }
        return waiting.getLast().confirmed;
    }

    /** Keeps the lease renewed from now on. On the loop. */
    void run() {
        if (closed) return;
        waiting.removeIf(waiters -> waiters.confirmed.isDone());
        if (!waiting.isEmpty() || !askedAt.isWithin(RENEW_MILLIS)) read();
        long tickNanos = TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);
        // The node's other periodic work falls on the same moments, so the loop wakes once for all of it.
        loop.schedule(this::run, tickNanos - Math.floorMod(System.nanoTime(), tickNanos), TimeUnit.NANOSECONDS);
    }

    private void read() {
        if (lastAnswered < reads) shard++;
        long number = ++reads;
        Moment began = Moment.now();
        askedAt = began;
        gateway.register(Math.floorMod(shard, gateway.shards()), REGISTER).thenAccept(register -> {
            onRead.accept(Listed.in(register));
            if (number < lastAnswered) return;
            lastAnswered = number;
            leasedAt = began;
            while (!waiting.isEmpty() && waiting.getFirst().firstRead <= number)
                waiting.removeFirst().confirmed.complete(true);
        });
    }

    void close() {
        closed = true;
    }
}
