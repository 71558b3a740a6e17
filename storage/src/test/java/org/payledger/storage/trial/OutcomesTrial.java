package org.payledger.storage.trial;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.Header;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.Stopwatch;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;

/**
 * What a follower costs if the log holds commands, and if it holds the leader's writes. A leader records both logs, and
 * new replicas replay each in turn. The arguments are a directory, the customers, the payments and the rounds.
 */
public final class OutcomesTrial {
    private static final Table[] TABLES = Table.values();
    private static final int APPEND = TABLES.length;
    private static final int PREFETCHED = 64;

    private record Entry(long time, byte[] commands, byte[] outcomes) {}

    private OutcomesTrial() {}

    public static void main(String[] arguments) throws IOException {
        Path root = Path.of(arguments[0]);
        int payments = Integer.parseInt(arguments[2]);
        List<Entry> log = new ArrayList<>();
        try (Storage storage = Storage.create(Runtime.getRuntime().maxMemory() / 8)) {
            int setUp;
            byte[] chain;
            try (DurableStore store = storage.open(root.resolve("leader"))) {
                Encoder writes = new Encoder(1 << 16);
                ShardDriver driver = new ShardDriver(store, new Recorder(store, writes), root.resolve("checkpoint"),
                        Integer.parseInt(arguments[1]));
                driver.applied = (time, frame) -> log.add(new Entry(time, frame, writes.take()));
                driver.createAccounts();
                setUp = log.size();
                for (long number = 0; number < payments; number += 2 * ShardDriver.BATCH) {
                    driver.nowMicros += 6_000;
                    driver.submit(number, 2 * ShardDriver.BATCH, false);
                }
                chain = Header.read(store).chain();
            }
            List<Entry> timed = log.subList(setUp, log.size());
            System.out.printf("log bytes a payment: commands %d, outcomes %d%n",
                    timed.stream().mapToLong(entry -> entry.commands.length).sum() / payments,
                    timed.stream().mapToLong(entry -> entry.outcomes.length).sum() / payments);
            for (int round = 0; round < Integer.parseInt(arguments[3]); round++) {
                for (boolean commands : new boolean[]{true, false}) {
                    try (DurableStore store = storage.open(root.resolve("follower"))) {
                        Shard shard = new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store);
                        BiConsumer<Entry, Store> apply = commands
                                ? (entry, _) -> execute(entry, shard)
                                : OutcomesTrial::write;
                        log.subList(0, setUp).forEach(entry -> apply.accept(entry, store));
                        long[] before = meters();
                        for (int i = 0; i < timed.size(); i++) {
                            apply.accept(timed.get(i), store);
                            if (i % 3000 == 2999) store.checkpoint(i, root.resolve("follower/c" + i));
                        }
                        store.checkpoint(timed.size(), root.resolve("follower/last")).join();
                        long[] after = meters();
                        Function<Integer, Double> each = meter -> (double) (after[meter] - before[meter]) / payments;
                        System.out.printf("%s: %.2f us on the shard's thread, %.2f us in all, %.0f B allocated%n",
                                commands ? "commands" : "outcomes", each.apply(0) / 1e3, each.apply(1) / 1e3,
                                each.apply(2));
                        if (!Arrays.equals(chain, Header.read(store).chain())) throw new IllegalStateException();
                    }
                    Disk.deleteTree(root.resolve("follower"));
                }
            }
        }
        Disk.deleteTree(root);
    }

    private static long[] meters() {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        return new long[]{threads.getCurrentThreadCpuTime(),
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
                threads.getCurrentThreadAllocatedBytes()};
    }

    private static void execute(Entry entry, Shard shard) {
        shard.begin(entry.time, new Stopwatch(1, entry.time));
        shard.apply(entry.commands, false);
        shard.end();
    }

    /** Writes runs of rows of one table, after prefetching them as a shard would. */
    private static void write(Entry entry, Store store) {
        store.advance(entry.time, 0, LedgerRules.defaults(1).keyLifeMicros());
        List<List<byte[]>> keys = Arrays.stream(TABLES).<List<byte[]>>map(_ -> new ArrayList<>()).toList();
        List<List<byte[]>> values = Arrays.stream(TABLES).<List<byte[]>>map(_ -> new ArrayList<>()).toList();
        for (Decoder in = new Decoder(entry.outcomes); in.hasMore();) {
            int kind = in.readByte();
            if (kind == APPEND) {
                store.append(in.readBytes());
                continue;
            }
            keys.get(kind).add(in.readBytes());
            values.get(kind).add(in.readBytes());
            if (keys.get(kind).size() == PREFETCHED) put(store, TABLES[kind], keys.get(kind), values.get(kind));
        }
        for (Table table : TABLES)
            put(store, table, keys.get(table.ordinal()), values.get(table.ordinal()));
    }

    private static void put(Store store, Table table, List<byte[]> keys, List<byte[]> values) {
        if (keys.size() > 1) store.prefetch(table, keys);
        for (int i = 0; i < keys.size(); i++)
            store.put(table, keys.get(i), values.get(i));
        keys.clear();
        values.clear();
    }

    private record Recorder(Store store, Encoder writes) implements Store {
        @Override
        public void put(Table table, byte[] key, byte[] value) {
            writes.writeByte(table.ordinal());
            writes.writeBytes(key);
            writes.writeBytes(value);
            store.put(table, key, value);
        }

        @Override
        public long append(byte[] record) {
            writes.writeByte(APPEND);
            writes.writeBytes(record);
            return store.append(record);
        }

        @Override
        public void delete(Table table, byte[] key) {
            throw new UnsupportedOperationException("payments delete nothing");
        }

        @Override
        public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
            store.advance(nowMicros, expiredBeforeMicros, lifeMicros);
        }

        @Override
        public byte @Nullable [] get(Table table, byte[] key) {
            return store.get(table, key);
        }

        @Override
        public void scan(Table table, byte[] from, RowVisitor visitor) {
            store.scan(table, from, visitor);
        }

        @Override
        public long lastPosition() {
            return store.lastPosition();
        }

        @Override
        public byte[] read(long position) {
            return store.read(position);
        }
    }
}
