package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Decoder;
import org.payledger.ledger.shard.Prefetcher;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.StoreReader.RowVisitor;
import org.payledger.ledger.store.Table;

/** Simulated logs are applied by a replica that has nothing in memory when an entry begins, but what it has fetched. */
final class PrefetchTest {
    private static final int SEEDS = 20;

    private record Place(String table, ByteBuffer key) {}

    private final Map<String, Integer> waits = new TreeMap<>();
    private int reads;

    @Test
    void anEntryIsFetchedBeforeItIsAppliedAndMakesTheSameRows() {
        for (long seed = 0; seed < SEEDS; seed++) {
            World world = BusyLedger.after(seed);
            for (int number = 0; number < world.shards.size(); number++) {
                replay(world, number);
            }
        }
        assertThat(reads).isGreaterThan(10_000);
        assertThat(waits).isEmpty();
    }

    private void replay(World world, int number) {
        ColdStore cold = new ColdStore();
        MemoryStore warm = new MemoryStore();
        Shard fetching = new Shard(number, world.rules, world.genesis, cold);
        Shard plain = new Shard(number, world.rules, world.genesis, warm);
        Prefetcher prefetcher = fetching.prefetcher();
        for (SimulatedShard.LogEntry entry : world.shards.get(number).log) {
            Consumer<Shard> begin = shard -> shard.begin(entry.clock(), entry.stopwatch());
            cold.inMemory.clear();
            cold.onLoop = true;
            Consumer<StoreReader> missing = prefetcher.prefetch(calls(entry), begin);
            if (missing != null) {
                cold.onLoop = false;
                missing.accept(cold);
                cold.onLoop = true;
            }
            for (Shard shard : List.of(fetching, plain)) {
                begin.accept(shard);
                entry.finishOn(shard);
            }
        }
        assertThat(ReplayTest.hashes(cold.rows)).isEqualTo(ReplayTest.hashes(warm));
    }

    private static List<Decoder> calls(SimulatedShard.LogEntry entry) {
        return entry.frames().stream().map(Decoder::new).toList();
    }

    private final class ColdStore implements Store {
        final MemoryStore rows = new MemoryStore();
        final Set<Place> inMemory = new HashSet<>();
        boolean onLoop;

        @Override
        public byte @Nullable [] get(Table table, byte[] key) {
            byte[] row = rows.get(table, key);
            if (row != null) touch(place(table, key));
            return row;
        }

        @Override
        public void scan(Table table, byte[] from, RowVisitor visitor) {
            rows.scan(table, from, (key, value) -> {
                touch(place(table, key));
                return visitor.visit(key, value);
            });
        }

        @Override
        public byte[] read(long position) {
            touch(place(position));
            return rows.read(position);
        }

        /** A filter tells that a row is absent without the disk. */
        @Override
        public boolean prefetch(Table table, Keys keys) {
            boolean warm = true;
            for (int i = 0; i < keys.count(); i++) {
                byte[] key = Arrays.copyOfRange(keys.bytes(), keys.offset(i), keys.offset(i) + keys.length(i));
                if (rows.get(table, key) != null && !inMemory.contains(place(table, key))) {
                    keys.markCold(i);
                    warm = false;
                }
            }
            return warm;
        }

        @Override
        public boolean isResident(Table table) {
            return false;
        }

        @Override
        public boolean prefetchRecord(long position) {
            return inMemory.contains(place(position));
        }

        @Override
        public long lastPosition() {
            return rows.lastPosition();
        }

        @Override
        public void put(Table table, byte[] key, byte[] value) {
            assertThat(onLoop).isTrue();
            inMemory.add(place(table, key));
            rows.put(table, key, value);
        }

        @Override
        public void delete(Table table, byte[] key) {
            rows.delete(table, key);
        }

        @Override
        public long append(byte[] record) {
            inMemory.add(place(lastPosition() + 1));
            return rows.append(record);
        }

        @Override
        public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
            rows.advance(nowMicros, expiredBeforeMicros, lifeMicros);
        }

        private void touch(Place place) {
            if (onLoop) reads++;
            // A payment names its payer's span only once it turns out to lack rights, which few ever do.
            boolean ofPayer = place.table.equals("SPANS") && BusyLedger.CUSTOMERS.stream()
                    .anyMatch(id -> place.key.equals(ByteBuffer.wrap(RowKeys.account(id))));
            if (inMemory.add(place) && onLoop) waits.merge(ofPayer ? "a payer's span" : place.table, 1, Integer::sum);
        }

        private static Place place(Table table, byte[] key) {
            return new Place(table.name(), ByteBuffer.wrap(key.clone()));
        }

        private static Place place(long position) {
            return new Place("journal", ByteBuffer.allocate(Long.BYTES).putLong(0, position));
        }
    }
}
