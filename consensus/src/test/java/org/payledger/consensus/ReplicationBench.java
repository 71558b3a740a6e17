package org.payledger.consensus;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.net.Address;
import org.payledger.net.Lane;
import org.payledger.net.NettyNetwork;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.storage.files.Disk;

/**
 * Times the log alone: three nodes in one process, over loopback, with one entry in flight in each group. Run it with
 * {@code ./mvnw -Dquick -pl consensus -am test -Dtest=ReplicationBench -Dsurefire.failIfNoSpecifiedTests=false}.
 */
class ReplicationBench {
    private static final List<Integer> NODES = List.of(1, 2, 3);
    private static final int GROUPS = Integer.getInteger("bench.groups", 6);
    private static final int CHECKPOINT_MB = Integer.getInteger("bench.checkpointMb", 1024);
    private static final Duration STEP = Duration.ofSeconds(Integer.getInteger("bench.seconds", 4));

    @TempDir
    Path root;
    private final Map<Integer, Address> addresses = new ConcurrentHashMap<>();
    private final List<Consensus> nodes = new ArrayList<>();
    private final List<NettyNetwork> networks = new ArrayList<>();
    private final List<Writer> writers = new ArrayList<>();
    private final long[] latencies = new long[4_000_000];
    private final AtomicInteger entries = new AtomicInteger();
    private final AtomicLong reads = new AtomicLong();
    private volatile byte @Nullable [] entry;
    private volatile boolean silent;

    @Test
    @Timeout(600)
    void run() throws IOException {
        for (int node : NODES)
            start(node);
        spreadLeaders();
        for (int warmUp = 0; warmUp < 3; warmUp++)
            step(2_000, warmUp == 1);
        for (int bytes : List.of(2_000, 16_000, 256_000))
            System.out.println(step(bytes, false));
        System.out.println(step(2_000, true));
        System.out.println("silent leader: " + failover(() -> silent = true));
        silent = false;
        while (writers.subList(0, GROUPS).stream()
                .anyMatch(writer -> writer.replica().status().phase() != Phase.FOLLOWING))
            LockSupport.parkNanos(1_000_000);
        spreadLeaders();
        System.out.println("closed leader: " + failover(() -> CompletableFuture.runAsync(networks.getFirst()::close)));
        System.out.println(catchUp());
        nodes.forEach(Consensus::close);
        networks.stream().skip(1).forEach(NettyNetwork::close);
    }

    private void spreadLeaders() {
        for (int group = 0; group < GROUPS; group++) {
            Writer wanted = writers.get(group % NODES.size() * GROUPS + group);
            for (; !wanted.leads(); LockSupport.parkNanos(100_000_000)) {
                for (int node = 0; node < NODES.size(); node++)
                    writers.get(node * GROUPS + group).replica().transferLeadership(group % NODES.size() + 1);
            }
        }
    }

    private String step(int bytes, boolean reading) {
        entries.set(0);
        reads.set(0);
        entry = new byte[bytes];
        Duration cpuBefore = cpu();
        List<Writer> leaders = writers.stream().filter(Writer::leads).toList();
        leaders.forEach(Writer::propose);
        for (long end = System.nanoTime() + STEP.toNanos(); System.nanoTime() - end < 0;) {
            LockSupport.parkNanos(reading ? 100_000 : 10_000_000);
            if (reading) leaders.forEach(leader -> leader.replica().read(reads::incrementAndGet, () -> {}));
        }
        entry = null;
        long cpuMicros = cpu().minus(cpuBefore).toNanos() / 1000;
        long[] sorted = Arrays.stream(latencies, 0, entries.get()).sorted().toArray();
        LockSupport.parkNanos(200_000_000);
        return "%,7d B: %,6d entries/s, %,6d reads/s, p50 %,5d us, p99 %,6d us, CPU %,5d us an entry on 3 replicas"
                .formatted(bytes, sorted.length / STEP.toSeconds(), reads.get() / STEP.toSeconds(),
                        sorted[sorted.length / 2] / 1000, sorted[sorted.length * 99 / 100] / 1000,
                        cpuMicros / sorted.length);
    }

    /** Founds one more group on node 2 from a large checkpoint, and times its copy to node 3. */
    private String catchUp() throws IOException {
        Path state = Files.createDirectory(root.resolve("state"));
        byte[] bytes = new byte[64 << 20];
        for (int file = 0; file < CHECKPOINT_MB / 64; file++) {
            ThreadLocalRandom.current().nextBytes(bytes);
            Disk.sync(Files.write(state.resolve("file-" + file), bytes));
        }
        Consensus.found(root.resolve("data-2"), GROUPS, 2, List.of(2), state);
        Replica<Long> founder = nodes.get(1).open(GROUPS, () -> List.of(2), new Writer());
        while (!founder.status().caughtUp())
            LockSupport.parkNanos(1_000_000);
        long start = System.nanoTime();
        nodes.get(2).open(GROUPS, () -> List.of(2), new Writer());
        founder.addMember(3).join();
        return "a new member copied %,d MiB in %,d ms".formatted(CHECKPOINT_MB,
                (System.nanoTime() - start) / 1_000_000);
    }

    /** Strikes node 1, and times how long each group that it led is without a leader. */
    private String failover(Runnable strike) {
        List<Integer> led = IntStream.range(0, GROUPS).filter(group -> writers.get(group).leads()).boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        List<Long> millis = new ArrayList<>();
        long start = System.nanoTime();
        strike.run();
        for (; !led.isEmpty(); LockSupport.parkNanos(1_000_000)) {
            led.removeIf(group -> (writers.get(GROUPS + group).leads() || writers.get(2 * GROUPS + group).leads())
                    && millis.add((System.nanoTime() - start) / 1_000_000));
        }
        return "failover of each group, in ms: " + millis;
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private void start(int node) throws IOException {
        var network = new NettyNetwork(node, new byte[32], null, addresses::get, 1);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        addresses.put(node, new Address(loopback.getHostAddress(), network.listen(new InetSocketAddress(loopback, 0))));
        var options = new ConsensusOptions(root.resolve("data-" + node), root.resolve("witness-" + node),
                Duration.ofMillis(200), 128L << 20, false);
        Consensus consensus = Consensus.start(options, node == 1 ? new Silenceable(network) : network);
        nodes.add(consensus);
        networks.add(network);
        for (int group = 0; group < GROUPS; group++) {
            Consensus.found(options.directory(), group, node, NODES);
            Writer writer = new Writer();
            writer.replica = consensus.open(group, () -> NODES, writer);
            writers.add(writer);
        }
    }

    /** Neither calls nor answers while node 1 is to be silent. */
    private final class Silenceable implements Network {
        private final Network network;

        Silenceable(Network network) {
            this.network = network;
        }

        @Override
        public int self() {
            return network.self();
        }

        @Override
        public void serve(Service service, Handler handler) {
            network.serve(service, (from, request, responder) -> {
                if (!silent) handler.handle(from, request, responder);
            });
        }

        @Override
        public CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request, long millis) {
            return silent
                    ? new CompletableFuture<byte[]>().orTimeout(millis, TimeUnit.MILLISECONDS)
                    : network.call(node, service, lane, request, millis);
        }
    }

    /** Proposes an entry whenever its last one is applied. */
    private final class Writer implements StateMachine<Long> {
        private volatile @Nullable Replica<Long> replica;

        Replica<Long> replica() {
            return Objects.requireNonNull(replica);
        }

        boolean leads() {
            return replica().status().phase() == Phase.LEADING;
        }

        void propose() {
            byte[] next = entry;
            if (next != null) replica().append(next, System.nanoTime());
        }

        @Override
        public void apply(long index, ByteBuffer bytes, @Nullable Long proposedAt) {
            if (proposedAt == null) return;
            latencies[entries.getAndIncrement()] = System.nanoTime() - proposedAt;
            propose();
        }

        @Override
        public void abandon(Long proposedAt) {
            System.out.println("an entry was abandoned, so its group is idle for the rest of this step");
        }

        @Override
        public void restore(@Nullable Path checkpoint) {}

        @Override
        public CompletableFuture<?> checkpoint(Path directory) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void changed(ReplicaStatus status) {}
    }
}
