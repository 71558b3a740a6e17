package org.payledger.storage.trial;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.payledger.net.NettyLoops;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;

/**
 * One replica with a month of payments. The arguments are a directory, the number of customers, and then any of these
 * steps, in order: {@code create} the accounts; {@code load=N} payments over 30 days, without notifications; retry the
 * {@code first} key; {@code retry} some of the oldest at random; {@code pay=N} new payments; {@code pay=N=D}, which spreads them over D days, so that old keys may expire; {@code rest=S} for S seconds, so that merges may finish.
 */
public final class RetentionTrial {
    private static final long DAY_MICROS = 86_400_000_000L;
    private static final int RETRIES = 2_000;
    /** The keys of the first half day, if the month had 400 million. */
    private static final int OLDEST = 6_500_000;

    private final DurableStore store;
    private final ShardDriver driver;
    private final Path home;

    private RetentionTrial(DurableStore store, Path root, int customers) {
        this.store = store;
        home = root.resolve("store");
        driver = new ShardDriver(store, root.resolve("checkpoint"), customers, Boolean.getBoolean("realistic"));
    }

    public static void main(String[] arguments) throws IOException {
        Path root = Path.of(arguments[0]);
        long memory = Runtime.getRuntime().maxMemory() * 7 / 8;
        try (NettyLoops loops = new NettyLoops(1, Duration.ZERO);
                DurableStore store = Storage.create(memory).open(root.resolve("store"), loops.loops().first())) {
            RetentionTrial trial = new RetentionTrial(store, root, Integer.parseInt(arguments[1]));
            System.out.printf("open %d ms after the process began%n", ManagementFactory.getRuntimeMXBean().getUptime());
            for (String step : Arrays.asList(arguments).subList(2, arguments.length))
                trial.run(step.split("=", -1));
        }
    }

    private void run(String[] step) throws IOException {
        long fresh = new SplittableRandom().nextLong(1L << 40, 1L << 62);
        switch (step[0]) {
            case "create" -> {
                driver.createAccounts();
                driver.checkpoint().join();
            }
            case "load" -> pay("load", 0, Long.parseLong(step[1]), 30 * DAY_MICROS);
            case "first" -> {
                driver.retry(0);
                System.out.printf("first answer %d ms after the process began%n",
                        ManagementFactory.getRuntimeMXBean().getUptime());
            }
            case "retry" -> retry();
            case "rest" -> {
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(Long.parseLong(step[1])));
                driver.checkpoint().join();
                System.out.println("rest: " + sizes());
            }
            case "pay" -> pay("pay", fresh, Long.parseLong(step[1]),
                    step.length > 2 ? (long) (Double.parseDouble(step[2]) * DAY_MICROS) : 10 * Long.parseLong(step[1]));
            default -> throw new IllegalArgumentException("no step called " + step[0]);
        }
    }

    private void retry() {
        long[] nanos = new long[RETRIES];
        SplittableRandom random = new SplittableRandom();
        for (int i = 0; i < RETRIES; i++) {
            long start = System.nanoTime();
            driver.retry(random.nextInt(OLDEST));
            nanos[i] = System.nanoTime() - start;
        }
        System.out.println("retry: " + percentiles(nanos));
    }

    private void pay(String name, long firstNumber, long payments, long overMicros) throws IOException {
        long[] nanos = new long[Math.toIntExact(payments / ShardDriver.BATCH)];
        long cpu = cpuNanos();
        long began = System.nanoTime();
        for (int batch = 0; batch < nanos.length; batch++) {
            long start = System.nanoTime();
            awaitRoom();
            driver.nowMicros += overMicros / nanos.length;
            driver.pay(firstNumber + (long) batch * ShardDriver.BATCH, !name.equals("load"));
            nanos[batch] = System.nanoTime() - start;
            if (batch % 100 == 0) driver.forgetExpiredKeys();
            if (batch % 40_000 == 39_999) System.out.printf("  %d s, %s%n", (start - began) / 1_000_000_000, sizes());
        }
        driver.checkpoint().join();
        System.out.printf("%s: batches %s%n  %s%n  %.0f payments/s, %.2f us of CPU each%n", name, percentiles(nanos),
                sizes(), payments * 1e9 / (System.nanoTime() - began), (cpuNanos() - cpu) / 1e3 / payments);
    }

    private void awaitRoom() {
        while (true) {
            var woken = new CompletableFuture<Void>();
            if (store.hasRoom(() -> woken.complete(null))) return;
            woken.join();
        }
    }

    private String sizes() throws IOException {
        Map<String, Long> megabytes = new TreeMap<>();
        for (Path file : Disk.list(home)) {
            String name = file.getFileName().toString();
            if (name.endsWith(".run")) {
                megabytes.merge(name.substring(0, name.indexOf('-')), file.toFile().length(), Long::sum);
            }
        }
        megabytes.replaceAll((_, bytes) -> bytes / 1_000_000);
        return "disk %d MB %s, filters and indexes %d MB".formatted(store.usage().diskBytes() / 1_000_000, megabytes,
                store.usage().indexBytes() / 1_000_000);
    }

    private static String percentiles(long[] nanos) {
        Arrays.sort(nanos);
        return "p50 %.2f ms, p99 %.2f ms, worst %.1f ms".formatted(nanos[nanos.length / 2] / 1e6,
                nanos[nanos.length * 99 / 100] / 1e6, nanos[nanos.length - 1] / 1e6);
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
