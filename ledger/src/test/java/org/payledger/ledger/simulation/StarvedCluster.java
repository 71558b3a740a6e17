package org.payledger.ledger.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.payledger.codec.Decoder;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.protocol.Frames;

/**
 * Gateways on a slow machine, where every call to a shard takes its turn on one processor, and callers who give up on
 * an attempt after two seconds and try again through any of them.
 */
final class StarvedCluster {
    private static final long PATIENCE_MICROS = 2_000_000;
    private static final long BACKOFF_MICROS = 500_000;
    private static final long DEADLINE_MICROS = 3_000_000;

    /** How many calls of each kind the shards were sent. */
    final Map<String, Integer> calls = new TreeMap<>();
    int requests;
    int unanswered;
    long longestWaitMicros;

    private final World world;
    private final long callMicros;
    private final long delayMicros;
    private final List<Gateway> gateways = new ArrayList<>();
    private long busyUntil;

    StarvedCluster(World world, int gatewayCount, long callMicros, long delayMicros) {
        this.world = world;
        this.callMicros = callMicros;
        this.delayMicros = delayMicros;
        for (int i = 0; i < gatewayCount; i++) {
            gateways.add(new Gateway(new SlowPort(world.newPort()), world.rules, () -> world.map));
        }
    }

    Gateway anyGateway() {
        return gateways.get(world.random.nextInt(gateways.size()));
    }

    int totalCalls() {
        return calls.values().stream().mapToInt(count -> count).sum();
    }

    /** The request is told whether its caller still waits. */
    <T> void call(BiFunction<Gateway, BooleanSupplier, CompletableFuture<T>> request, Consumer<T> onAnswer) {
        requests++;
        unanswered++;
        long began = world.scheduler.now();
        attempt(request, answer -> {
            unanswered--;
            longestWaitMicros = Math.max(longestWaitMicros, world.scheduler.now() - began);
            onAnswer.accept(answer);
        });
    }

    private <T> void attempt(BiFunction<Gateway, BooleanSupplier, CompletableFuture<T>> request, Consumer<T> onAnswer) {
        boolean[] waiting = {true};
        Runnable retry = () -> {
            if (waiting[0])
                world.scheduler.after(world.random.nextLong(BACKOFF_MICROS), () -> attempt(request, onAnswer));
            waiting[0] = false;
        };
        world.scheduler.after(PATIENCE_MICROS, retry);
        request.apply(anyGateway(), () -> waiting[0]).whenComplete((answer, failure) -> world.scheduler.after(0, () -> {
            if (failure instanceof Unavailable) {
                retry.run();
            } else if (failure != null) {
                throw new AssertionError("a request failed", failure);
            } else if (waiting[0]) {
                waiting[0] = false;
                onAnswer.accept(answer);
            }
        }));
    }

    private final class SlowPort implements ShardPort {
        private final ShardPort port;

        SlowPort(ShardPort port) {
            this.port = port;
        }

        @Override
        public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            long now = world.scheduler.now();
            if (busyUntil - now > DEADLINE_MICROS) {
                soon(() -> reply.completeExceptionally(new Unavailable("too much is waiting", true)));
                return reply;
            }
            Decoder in = new Decoder(frame);
            Frames.open(in);
            while (in.hasMore()) {
                Object call = access == Access.READ ? Frames.QUERIES.read(in) : Frames.COMMANDS.read(in);
                calls.merge(call.getClass().getSimpleName(), 1, Integer::sum);
                busyUntil = Math.max(busyUntil, now) + callMicros;
            }
            world.scheduler.after(busyUntil - now + world.random.nextLong(delayMicros),
                    () -> port.send(shard, access, frame).thenAccept(reply::complete));
            return reply;
        }

        @Override
        public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
            return port.delegate(slot, request);
        }

        @Override
        public void soon(Runnable task) {
            world.scheduler.after(world.random.nextLong(delayMicros / 10), task);
        }

        @Override
        public void after(long delayMillis, Runnable task) {
            port.after(delayMillis, task);
        }
    }
}
