import java.nio.file.*;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.payledger.codec.Decoder;
import org.payledger.ledger.gateway.*;
import org.payledger.ledger.gateway.calls.*;
import org.payledger.ledger.gateway.notices.*;
import org.payledger.ledger.model.*;
import org.payledger.ledger.shard.*;
import org.payledger.ledger.shard.state.*;
import org.payledger.storage.*;
import org.payledger.storage.files.Disk;

/**
 * What a success notice by key costs on one real shard and store, by the ledger's age. It fetches rows as a replica does, and
 * checks every answer. The results are in ../../reused-keys.md. It needs Linux:
 * java -Xmx2g -cp 'tools/target/lib/*' journal/trials/key-search/KeySearch.java DIRECTORY VERSION PAST_PERIODS PAYMENTS_PER_PERIOD
 */
public final class KeySearch implements ShardPort {
    private static final LedgerRules RULES = LedgerRules.defaults(1);
    private static final int BATCH = 1000;
    private static final int NOTICES = 10_000;

    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Gateway gateway = new Gateway(this, RULES, () -> SlotMap.even(1));
    private final Path root;
    private final DurableStore store;
    private final Shard shard;
    private final RuleVersion version;
    private long clock = 1_800_000_000_000_000L;
    private long entries;

    private KeySearch(Path root, DurableStore store, RuleVersion version) {
        this.root = root;
        this.store = store;
        this.version = version;
        shard = new Shard(0, RULES, SlotMap.even(1), store);
    }

    public static void main(String[] arguments) throws Exception {
        Path root = Path.of(arguments[0]);
        try (DurableStore store = Storage.create(Runtime.getRuntime().maxMemory() / 3).open(root.resolve("store"))) {
            new KeySearch(root, store, RuleVersion.numbered(Integer.parseInt(arguments[1]), "a trial"))
                    .run(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
        } finally {
            Disk.deleteTree(root);
        }
    }

    private void run(int periods, int payments) throws Exception {
        all(1, _ -> gateway.createAccount(new AccountDefinition("ann", AccountKind.CUSTOMER, "USD", 1L << 50, 0)));
        all(1, _ -> gateway.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, "USD", 0, 0)));
        for (int period = 0; period <= periods; period++) {
            if (period > 0) clock += RULES.keyLifeMicros();
            pay("past " + period + " ", payments);
            store.checkpoint(entries, root.resolve("checkpoint")).join();
            Disk.deleteTree(root.resolve("checkpoint"));
        }
        // The first two rounds warm up.
        for (int round = -2; round < 3; round++) {
            String prefix = "round " + round + " ";
            var paid = pay("by id " + prefix, NOTICES);
            String byId = time(i -> gateway.notify(((Outcome.Applied<Recorded>) paid.get(i)).value().id(), Fact.SUCCEEDED));
            pay(prefix, NOTICES);
            String first = time(i -> gateway.notifyByKey(prefix + i, Fact.SUCCEEDED));
            String refund = time(i -> gateway.notifyByKey(prefix + i, new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 1)));
            if (round >= 0) {
                System.out.printf("%s, %d periods: by id %s; by key %s; its refund %s%n", version, periods, byId, first, refund);
            }
        }
        long balance = all(1, _ -> gateway.account("shop")).getFirst().orElseThrow().balance().longValueExact();
        if (balance != 2L * ((periods + 1L) * payments + 10 * NOTICES) - 5 * NOTICES) throw new AssertionError(balance);
    }

    private List<Outcome<Recorded>> pay(String prefix, int count) {
        return all(count, i -> gateway.submit(prefix + i, new Order.Payment("ann", "shop", 2, 0, "USD", Metadata.NONE)));
    }

    private String time(IntFunction<CompletableFuture<Delivery>> notice) throws Exception {
        var threads = java.lang.management.ManagementFactory.getThreadMXBean();
        long reads = reads();
        long cpu = threads.getCurrentThreadCpuTime();
        if (!all(NOTICES, notice).stream().allMatch(Delivery.APPLIED::equals)) throw new AssertionError("not applied");
        return "%.1f us, %.2f reads".formatted((threads.getCurrentThreadCpuTime() - cpu) / 1e3 / NOTICES,
                (double) (reads() - reads) / NOTICES);
    }

    private static long reads() throws Exception {
        return Long.parseLong(Files.readAllLines(Path.of("/proc/thread-self/io")).get(2).substring("syscr: ".length()));
    }

    private <T> List<T> all(int count, IntFunction<CompletableFuture<T>> call) {
        List<T> results = new ArrayList<>();
        for (int from = 0; from < count; from += BATCH) {
            var calls = java.util.stream.IntStream.range(from, Math.min(count, from + BATCH)).mapToObj(call).toList();
            while (!tasks.isEmpty()) tasks.remove().run();
            calls.forEach(each -> results.add(each.resultNow()));
        }
        return results;
    }

    /** A worker's reads are made on this thread too, so that they are counted. */
    @Override
    public CompletableFuture<byte[]> send(int number, Access access, byte[] frame) {
        return CompletableFuture.supplyAsync(() -> {
            if (access == Access.READ) return shard.read(frame);
            while (!store.hasRoom(() -> {})) Thread.yield();
            long now = clock += 1000;
            java.util.function.Consumer<Shard> begin = one -> one.begin(version, now, new Stopwatch(1, now), 0);
            var missing = shard.prefetcher().prefetch(List.of(new Decoder(frame)), begin);
            if (missing != null) {
                try (StoreView view = store.cachingView()) {
                    missing.accept(view);
                }
            }
            begin.accept(shard);
            byte[] replies = shard.apply(frame, true);
            shard.end();
            entries++;
            return replies;
        }, tasks::add);
    }

    @Override
    public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
        return gateway.sweep(request);
    }

    @Override
    public void soon(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void after(long delayMillis, Runnable task) {
        tasks.add(task);
    }
}
