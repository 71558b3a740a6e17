package org.payledger.storage;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.store.Table;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.LsmStorage;
import org.payledger.storage.rocks.RocksStorage;

/** Times the reads and writes of payments and their notifications on a bare store. Arguments: engine, payments, customers. */
public final class EngineBenchmark {
    private static final int BATCH = 250;
    private static final int MERCHANTS = 40_000;
    private static final int CHECKPOINT_PAYMENTS = 1_000_000;
    private static final int NOTIFICATION_LAG = 5_000;
    private static final long HORIZON_MICROS = 31 * 86_400_000_000L;

    private final DurableStore store;
    private final SplittableRandom random = new SplittableRandom();
    private final Encoder out = new Encoder(128);
    private final byte[][] accounts;
    private final long[] balances;
    private final long[] positions = new long[NOTIFICATION_LAG];
    private long now = 1_800_000_000_000_000L;

    private EngineBenchmark(DurableStore store, int customers) {
        this.store = store;
        accounts = new byte[MERCHANTS + customers][];
        balances = new long[accounts.length];
        for (int i = 0; i < accounts.length; i++) {
            accounts[i] = ("..." + (i < MERCHANTS ? "merchant-" : "customer-") + i).getBytes(StandardCharsets.UTF_8);
            ByteBuffer.wrap(accounts[i]).putShort((short) random.nextInt(1 << 14));
            store.put(Table.ACCOUNTS, accounts[i], account(0));
        }
    }

    public static void main(String[] arguments) throws IOException {
        Path root = Files.createTempDirectory(Path.of("."), "engine-benchmark");
        long memory = 512 << 20;
        try (Storage storage = arguments[0].equals("rocksdb") ? new RocksStorage(memory) : new LsmStorage(memory);
                DurableStore store = storage.open(root.resolve("store"))) {
            new EngineBenchmark(store, Integer.parseInt(arguments[2])).run(Integer.parseInt(arguments[1]), root);
        } finally {
            Disk.deleteTree(root);
        }
    }

    private void run(int payments, Path root) throws IOException {
        store.checkpoint(1, root.resolve("checkpoint")).join();
        CompletableFuture<Void> checkpoint = CompletableFuture.completedFuture(null);
        long[] batchNanos = new long[payments / BATCH];
        long diskBefore = store.usage().diskBytes();
        long cpu = processNanos();
        long threadCpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int batch = 0; batch < batchNanos.length; batch++) {
            if (batch * BATCH % CHECKPOINT_PAYMENTS == 0) {
                checkpoint.join();
                Disk.deleteTree(root.resolve("checkpoint"));
            }
            long start = System.nanoTime();
            if (batch * BATCH % CHECKPOINT_PAYMENTS == 0) {
                checkpoint = store.checkpoint(batch + 2L, root.resolve("checkpoint"));
            }
            now += 2_000;
            store.advance(now, now - HORIZON_MICROS);
            for (int i = 0; i < BATCH; i++)
                pay(batch * BATCH + i);
            batchNanos[batch] = System.nanoTime() - start;
        }
        store.checkpoint(payments, root.resolve("last")).join();
        threadCpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadCpu;
        Arrays.sort(batchNanos);
        System.out.printf("%.1f disk bytes, %.2f index bytes per payment; batch p99.9 %.1f ms, worst %.1f ms%n",
                (store.usage().diskBytes() - diskBefore) / (double) payments,
                store.usage().indexBytes() / (double) payments, batchNanos[batchNanos.length * 999 / 1000] / 1e6,
                batchNanos[batchNanos.length - 1] / 1e6);
        System.out.printf("%.2f us on the shard's thread, %.2f us of CPU per payment%n", threadCpu / 1e3 / payments,
                (processNanos() - cpu) / 1e3 / payments);
    }

    private static long processNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private void pay(int number) {
        long high = random.nextLong();
        long low = random.nextLong();
        insert(Table.CLAIMS,
                ByteBuffer.allocate(18).putShort((short) (low & 0x3FFF)).putLong(high).putLong(low).array(),
                ByteBuffer.allocate(26).putLong(random.nextLong()).putLong(random.nextLong()).putLong(now).array());
        long amount = 100L + random.nextInt(10_000);
        out.writeLong(now);
        post(MERCHANTS + random.nextInt(accounts.length - MERCHANTS), -amount);
        post((int) Math.pow(MERCHANTS, random.nextDouble()) - 1, amount);
        out.writeString("fees:USD");
        long position = store.append(out.take());
        insert(Table.RESULTS, ByteBuffer.allocate(24).putLong(now).putLong(high).putLong(low).array(),
                ByteBuffer.allocate(7).putInt((int) position).array());
        if (number % 10 == 0) {
            byte[] account = accounts[(int) Math.pow(MERCHANTS, random.nextDouble()) - 1];
            store.put(Table.MARKS, ByteBuffer.allocate(account.length + 8).put(account).putLong(now).array(),
                    new byte[9]);
        }
        long earlier = positions[number % NOTIFICATION_LAG];
        positions[number % NOTIFICATION_LAG] = position;
        if (earlier == 0) return;
        out.writeLong(now);
        out.writeLong(now - new Decoder(store.read(earlier)).readLong());
        long notification = store.append(out.take());
        insert(Table.STATES, ByteBuffer.allocate(6).putShort((short) 0).putInt((int) earlier).array(),
                ByteBuffer.allocate(8).putLong(notification - earlier).array());
    }

    private void insert(Table table, byte[] key, byte[] value) {
        if (store.get(table, key) != null) throw new IllegalStateException("a new key is in " + table);
        store.put(table, key, value);
    }

    private void post(int account, long amount) {
        if (!Arrays.equals(store.get(Table.ACCOUNTS, accounts[account]), account(balances[account]))) {
            throw new IllegalStateException("wrong balance for account " + account);
        }
        balances[account] += amount;
        store.put(Table.ACCOUNTS, accounts[account], account(balances[account]));
        out.writeBytes(Arrays.copyOfRange(accounts[account], 3, accounts[account].length));
        out.writeLong(amount);
        out.writeLong(random.nextInt(1 << 20));
    }

    private static byte[] account(long balance) {
        return ByteBuffer.allocate(40).putLong(balance).array();
    }
}
