package org.payledger.storage.trial;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;

/**
 * What the store alone costs for a payment, background work included. It makes the reads and writes that a shard does,
 * with rows of the same shapes, and checks every balance. The arguments are a directory, the number of customers, the
 * number of payments, and {@code alone}, or {@code full} to add a separate result and a notification to each payment.
 */
public final class CostTrial {
    private static final int BATCH = 1_000;
    private static final int MERCHANTS = 40_000;
    private static final int PAYMENTS_PER_CHECKPOINT = 1_000_000;
    private static final int ACCOUNT_BYTES = 40;
    private static final int RESERVATION_BYTES = 30;
    private static final int RECORD_BYTES = 60;

    private final DurableStore store;
    private final boolean full;
    private final SplittableRandom random = new SplittableRandom(1);
    private final int customers;
    private final int[] merchants = new int[1 << 16];
    private final int[] accounts = new int[2 * BATCH];
    private final Keys reserveKeys = new Keys();
    private final Keys resultKeys = new Keys();
    private final Keys stateKeys = new Keys();
    private final Keys accountKeys = new Keys();
    private final ByteBuffer key = ByteBuffer.allocate(64);
    private final ByteBuffer value = ByteBuffer.allocate(128);
    private final ByteBuffer record = ByteBuffer.allocate(128);
    private final Slice found = new Slice();
    private long micros = 1_800_000_000_000_000L;
    private long postings;

    private CostTrial(DurableStore store, int customers, boolean full) {
        this.store = store;
        this.customers = customers;
        this.full = full;
        Arrays.setAll(merchants, _ -> customers + (int) Math.pow(MERCHANTS, random.nextDouble()) - 1);
    }

    public static void main(String[] arguments) throws IOException {
        Path root = Path.of(arguments[0]);
        int payments = Integer.parseInt(arguments[2]);
        try (DurableStore store = Storage.create(Runtime.getRuntime().maxMemory() / 3).open(root.resolve("store"))) {
            var trial = new CostTrial(store, Integer.parseInt(arguments[1]), arguments[3].equals("full"));
            trial.pay(2 * PAYMENTS_PER_CHECKPOINT, root.resolve("checkpoint"));
            long cpu = cpuNanos();
            long collecting = collectorMillis();
            long allocated = allocatedBytes();
            trial.pay(payments, root.resolve("checkpoint"));
            System.out.printf("%d ns of CPU a payment (collector %d), %d B allocated; %s%n",
                    (cpuNanos() - cpu) / payments, (collectorMillis() - collecting) * 1_000_000 / payments,
                    (allocatedBytes() - allocated) / payments, store.usage());
            trial.check();
        } finally {
            Disk.deleteTree(root);
        }
    }

    private void pay(int payments, Path checkpoint) throws IOException {
        for (int paid = BATCH; paid <= payments; paid += BATCH) {
            payBatch();
            if (paid % PAYMENTS_PER_CHECKPOINT != 0) continue;
            store.checkpoint(paid, checkpoint).join();
            Disk.deleteTree(checkpoint);
        }
    }

    private void payBatch() {
        micros += 7_000;
        reserveKeys.clear();
        accountKeys.clear();
        resultKeys.clear();
        stateKeys.clear();
        for (int i = 0; i < BATCH; i++) {
            key.putChar(0, (char) random.nextInt(4096)).putLong(2, random.nextLong()).putLong(10, random.nextLong());
            reserveKeys.add(key.array(), 0, 18);
            if (full) {
                resultKeys.add(key.putLong(0, micros).putLong(8, random.nextLong()).array(), 0, 24);
                stateKeys.add(key.putLong(0, (store.lastPosition() + 2L * i) << Short.SIZE).array(), 0, 6);
            }
            accounts[2 * i] = random.nextInt(customers);
            accounts[2 * i + 1] = merchants[random.nextInt(merchants.length)];
            accountKeys.add(key.array(), 0, accountKey(accounts[2 * i]));
            accountKeys.add(key.array(), 0, accountKey(accounts[2 * i + 1]));
        }
        store.prefetch(Table.CLAIMS, reserveKeys);
        store.prefetch(Table.ACCOUNTS, accountKeys);
        store.prefetch(Table.RESULTS, resultKeys);
        store.prefetch(Table.STATES, stateKeys);
        store.advance(micros, 0, Long.MAX_VALUE);
        for (int i = 0; i < BATCH; i++)
            payOne(i);
    }

    private void payOne(int i) {
        record.putInt(0, random.nextInt(20_000)).putLong(4, micros).putLong(12, random.nextLong());
        post(2 * i, 20);
        post(2 * i + 1, 40);
        long position = store.append(record.array(), 0, RECORD_BYTES);
        System.arraycopy(reserveKeys.bytes(), reserveKeys.offset(i), key.array(), 0, 18);
        if (store.find(Table.CLAIMS, key.array(), 18, found)) throw new IllegalStateException("a new key was found");
        value.putLong(0, random.nextLong()).putLong(8, random.nextLong()).putLong(16, micros).putLong(24, position);
        store.put(Table.CLAIMS, key.array(), 18, value.array(), 0, RESERVATION_BYTES);
        if (!full) return;
        System.arraycopy(resultKeys.bytes(), resultKeys.offset(i), key.array(), 0, 24);
        store.find(Table.RESULTS, key.array(), 24, found);
        store.put(Table.RESULTS, key.array(), 24, value.array(), 26, 6);
        System.arraycopy(stateKeys.bytes(), stateKeys.offset(i), key.array(), 0, 6);
        store.find(Table.STATES, key.array(), 6, found);
        store.put(Table.STATES, key.array(), 6, value.array(), 29, 3);
        store.append(record.array(), 0, 12);
    }

    private void post(int leg, int recordOffset) {
        int length = accountKeys.length(leg);
        System.arraycopy(accountKeys.bytes(), accountKeys.offset(leg), key.array(), 0, length);
        System.arraycopy(key.array(), 2, record.array(), recordOffset, length - 2);
        long entries = store.find(Table.ACCOUNTS, key.array(), length, found)
                ? entriesIn(found.bytes, found.offset)
                : 0;
        value.putLong(0, entries + 1).putLong(8, micros);
        store.put(Table.ACCOUNTS, key.array(), length, value.array(), 0, ACCOUNT_BYTES);
        postings++;
        if (entries % 32 != 31) return;
        key.putLong(length, micros).putInt(length + Long.BYTES, leg);
        store.put(Table.MARKS, key.array(), length + 14, value.array(), 0, 12);
    }

    private int accountKey(int account) {
        key.putChar(0, (char) ((account * 0x9E3779B1) >>> 20)).putLong(2, 0x637573746f6d6572L);
        int length = 10;
        for (int rest = account; rest > 0; rest /= 10)
            key.put(length++, (byte) ('0' + rest % 10));
        return length;
    }

    private void check() {
        long[] sum = {0};
        store.scan(Table.ACCOUNTS, new byte[0], (_, row) -> (sum[0] += entriesIn(row, 0)) >= 0);
        if (sum[0] != postings) throw new IllegalStateException(sum[0] + " entries, not " + postings);
    }

    private static long entriesIn(byte[] row, int offset) {
        return ByteBuffer.wrap(row).getLong(offset);
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static long collectorMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
    }

    private static long allocatedBytes() {
        return ((com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean()).getTotalThreadAllocatedBytes();
    }
}
