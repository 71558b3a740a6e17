package org.payledger.server.api;

import io.netty.channel.EventLoop;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.ShardPort;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.store.MemoryStore;

/** Real shards with no replication, network or disk. */
public final class MemoryLedger {
    private final LedgerRules rules = LedgerRules.defaults(42);
    private final SlotMap slots;
    private final List<MemoryStore> stores;
    private final List<Shard> shards;
    private final Set<Integer> down = ConcurrentHashMap.newKeySet();

    public MemoryLedger(int shardCount) {
        slots = SlotMap.even(shardCount);
        stores = IntStream.range(0, shardCount).mapToObj(_ -> new MemoryStore()).toList();
        shards = IntStream.range(0, shardCount).mapToObj(i -> new Shard(i, rules, slots, stores.get(i))).toList();
    }

    public List<MemoryStore> stores() {
        return stores;
    }

    /** The shards that refuse every frame. Change it freely. */
    public Set<Integer> down() {
        return down;
    }

    public Gateway gateway(EventLoop loop) {
        return new Gateway(new ShardPort() {
            @Override
            public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
                return CompletableFuture.supplyAsync(() -> deliver(shard, access, frame), loop);
            }

            @Override
            public void soon(Runnable task) {
                loop.execute(task);
            }

            @Override
            public void after(long delayMillis, Runnable task) {
                loop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
            }
        }, rules, () -> slots);
    }

    private synchronized byte[] deliver(int number, ShardPort.Access access, byte[] frame) {
        if (down.contains(number)) throw new Unavailable("shard " + number + " is down", false);
        Shard shard = shards.get(number);
        if (access == ShardPort.Access.READ) return shard.read(frame);
        shard.begin(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        byte[] reply = shard.apply(frame, true);
        shard.end();
        return reply;
    }
}
