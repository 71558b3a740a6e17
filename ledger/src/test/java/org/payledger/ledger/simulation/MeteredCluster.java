package org.payledger.ledger.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.payledger.codec.Decoder;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;

/**
 * Real gateways and shards with no faults, three gateways to a shard. All work is charged to the kind of request that
 * caused it, and a shard's also to the first call of its frame. A message takes 2 to 10 ms, and work takes no time.
 */
final class MeteredCluster {
    static final String SWEEP = "sweep";
    /** Anything longer is taken to be a pause of the garbage collector. */
    private static final long PAUSE_NANOS = 100_000_000;

    /** The messages that one kind of work received, their bytes with those of the replies, and its real time. */
    static final class Meter {
        long messages;
        long bytes;
        long nanos;
    }

    final Scheduler scheduler = new Scheduler();
    final List<Gateway> gateways;
    final Map<String, Meter> onShards = new TreeMap<>();
    final Map<String, Meter> onGateways = new TreeMap<>();
    final long[] framesByShard;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Shard> shards = new ArrayList<>();
    private final List<Gateway> sweepers;
    private String cause = "";

    MeteredCluster(int shardCount, int sweeperCount, LedgerRules rules) {
        SlotMap slots = SlotMap.even(shardCount);
        framesByShard = new long[shardCount];
        IntStream.range(0, shardCount).forEach(shard -> shards.add(new Shard(shard, rules, slots, new MemoryStore())));
        gateways = IntStream.range(0, 3 * shardCount).mapToObj(_ -> new Gateway(new Node(), rules, () -> slots))
                .toList();
        sweepers = IntStream.range(0, sweeperCount).mapToObj(_ -> new Gateway(new Node(), rules, () -> slots)).toList();
    }

    /** Runs a gateway's task after a delay. It, and all that follows from it, is charged to a cause. */
    void run(String why, long delayMicros, Runnable task) {
        scheduler.after(delayMicros, () -> {
            cause = why;
            timed(onGateways.computeIfAbsent(why, _ -> new Meter()), () -> {
                task.run();
                return why;
            });
        });
    }

    void resetMeters() {
        onShards.clear();
        onGateways.clear();
        Arrays.fill(framesByShard, 0);
    }

    private long hop() {
        return random.nextLong(2_000, 10_000);
    }

    private static <T> T timed(Meter meter, Supplier<T> work) {
        long start = System.nanoTime();
        T result = work.get();
        long nanos = System.nanoTime() - start;
        if (nanos < PAUSE_NANOS) meter.nanos += nanos;
        return result;
    }

    private byte[] answer(int number, ShardPort.Access access, byte[] frame, String why) {
        Decoder in = new Decoder(frame);
        Frames.open(in);
        boolean read = access == ShardPort.Access.READ;
        Object first = read ? Frames.QUERIES.read(in) : Frames.COMMANDS.read(in);
        Meter meter = onShards.computeIfAbsent(why + ": " + first.getClass().getSimpleName(), _ -> new Meter());
        Shard shard = shards.get(number);
        byte[] reply = timed(meter, () -> {
            if (read) return shard.read(frame);
            shard.begin(1 + scheduler.now(), new Stopwatch(1, scheduler.now()));
            byte[] replies = shard.apply(frame, true);
            shard.end();
            return replies;
        });
        framesByShard[number]++;
        meter.messages++;
        meter.bytes += frame.length + reply.length;
        return reply;
    }

    private final class Node implements ShardPort {
        @Override
        public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
            String why = cause;
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            scheduler.after(hop(), () -> {
                byte[] replies = answer(shard, access, frame, why);
                run(why, hop(), () -> reply.complete(replies));
            });
            return reply;
        }

        @Override
        public int sharedFromParts() {
            return 4;
        }

        @Override
        public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
            String why = cause;
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            run(SWEEP, hop(), () -> sweepers.get(slot % sweepers.size()).sweep(request).thenAccept(answer -> {
                Meter meter = onGateways.computeIfAbsent(SWEEP, _ -> new Meter());
                meter.messages++;
                meter.bytes += request.length + answer.length;
                run(why, hop(), () -> reply.complete(answer));
            }));
            return reply;
        }

        @Override
        public void soon(Runnable task) {
            run(cause, 0, task);
        }

        @Override
        public void after(long delayMillis, Runnable task) {
            run(cause, delayMillis * 1000, task);
        }
    }
}
