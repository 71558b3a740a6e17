package org.payledger.server.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.ShardPort;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.Stopwatch;
import org.payledger.ledger.store.MemoryStore;

/**
 * Real gateways and shards, with the grid and the sweepers on or off, in a model that counts socket writes. Time goes
 * in ticks. In each, a node writes once to each peer that it has anything for, and the write arrives in the next.
 */
final class CountedCluster {
    static final int TICK_MILLIS = 5;

    final List<Gateway> gateways = new ArrayList<>();
    final SlotMap slots;
    long writes;

    private final int nodes;
    private final Layout layout;
    private final boolean grid;
    private final boolean sweepers;
    private final List<Shard> shards = new ArrayList<>();
    private final Deque<Runnable> ready = new ArrayDeque<>();
    private final Map<Long, List<Runnable>> later = new HashMap<>();
    private final Set<Long> written = new HashSet<>();
    private long tick;

    /** Every third node leads a shard. Replication is not counted: it does not grow with the cluster. */
    CountedCluster(int nodes, boolean grid, boolean sweepers) {
        this.nodes = nodes;
        layout = LayoutTest.zoned(nodes);
        this.grid = grid && layout.isRelayed();
        this.sweepers = sweepers;
        slots = SlotMap.even(nodes / 3);
        LedgerRules rules = LedgerRules.defaults(1);
        IntStream.range(0, slots.shards())
                .forEach(shard -> shards.add(new Shard(shard, rules, slots, new MemoryStore())));
        IntStream.range(0, nodes).forEach(node -> gateways.add(new Gateway(new Node(node), rules, () -> slots)));
    }

    void tick() {
        for (Runnable task; (task = ready.poll()) != null;) {
            task.run();
        }
        writes += written.size();
        written.clear();
        ready.addAll(Objects.requireNonNullElse(later.remove(++tick), List.of()));
    }

    void finish(List<? extends CompletableFuture<?>> requests) {
        while (!requests.stream().allMatch(CompletableFuture::isDone)) {
            tick();
        }
        requests.forEach(CompletableFuture::join);
    }

    private void hop(int from, int to, Runnable arrival) {
        if (from != to) written.add((long) from * nodes + to);
        after(from == to ? 0 : 1, arrival);
    }

    private void after(long ticks, Runnable task) {
        (ticks == 0 ? ready : later.computeIfAbsent(tick + ticks, _ -> new ArrayList<>())).add(task);
    }

    private <T> CompletableFuture<T> call(int from, int via, int to, Supplier<CompletableFuture<T>> handler) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        hop(from, via, () -> hop(via, to,
                () -> handler.get()
                        .thenAccept(answer -> hop(to, via, () -> hop(via, from, () -> reply.complete(answer))))));
        return reply;
    }

    private final class Node implements ShardPort {
        private final int self;

        Node(int self) {
            this.self = self;
        }

        @Override
        public CompletableFuture<byte[]> send(int number, Access access, byte[] frame) {
            int leader = LayoutTest.leaderOf(number);
            return call(self, via(number, leader), leader, () -> {
                Shard shard = shards.get(number);
                if (access == Access.READ) return completedFuture(shard.read(frame));
                shard.begin(1 + tick * TICK_MILLIS * 1000, new Stopwatch(1, tick * TICK_MILLIS * 1000));
                byte[] reply = shard.apply(frame, true);
                shard.end();
                return completedFuture(reply);
            });
        }

        @Override
        public int wideParts(int shardCount) {
            return sweepers ? ShardPort.super.wideParts(shardCount) : Integer.MAX_VALUE;
        }

        @Override
        public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
            int sweeper = layout.sweepers(slot).getFirst();
            return call(self, via(layout.sweeperColumn(slot), sweeper), sweeper,
                    () -> gateways.get(sweeper).sweep(request));
        }

        private int via(int column, int receiver) {
            return grid ? layout.relays(self, column).getFirst() : receiver;
        }

        @Override
        public void soon(Runnable task) {
            ready.add(task);
        }

        @Override
        public void after(long delayMillis, Runnable task) {
            CountedCluster.this.after(Math.ceilDiv(delayMillis, TICK_MILLIS), task);
        }
    }
}
