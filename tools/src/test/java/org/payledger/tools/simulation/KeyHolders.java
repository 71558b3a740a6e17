package org.payledger.tools.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.SlotMap;
import org.payledger.runtime.Loop;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.ApiKeys;
import org.payledger.server.auth.KeyCluster;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.simulator.Machine;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.Simulation;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.CreateApiKey;
import org.payledger.tools.chaos.history.Operation.RevokeApiKey;
import org.payledger.tools.chaos.history.Operation.UseApiKey;
import org.payledger.tools.chaos.history.Operation.UseApiKey.Purpose;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.load.Recorder;

/**
 * An admin creates and revokes API keys, and their holder uses them on every node. Meanwhile each node is paused, restarted,
 * or cut off from some of the shards, and may not hear that shards were added.
 */
final class KeyHolders {
    private static final int NODES = 3;
    private static final int KEYS = 4;
    private static final String ROOT = NodeApi.ROOT_KEY;

    /** The part of a node that checks keys. */
    private final class Node implements ShardPort, KeyCluster {
        final int id;
        final Machine machine;
        final SimulatedProcess process;
        final Loop loop;
        final ShardPort network = ledger.newPort();
        final Gateway gateway;
        final ApiKeys keys;
        Set<Integer> unreachable = Set.of();
        SlotMap map = ledger.map();

        Node(int id) {
            this.id = id;
            machine = simulation.machine(id);
            process = machine.start(1);
            loop = process.loops().first();
            gateway = new Gateway(this, ledger.plan.rules(), () -> map);
            keys = new ApiKeys(Secrets.hash(ROOT), machine.disk().root().resolve("keys"), loop, gateway, this);
            keys.start();
        }

        /** As the HTTP server does before it lets a request in. */
        CompletableFuture<?> admit(String secret, Permission needed) {
            return recognize(secret).thenRun(() -> {
                if (!keys.permissionOf(secret).includes(needed)) throw new Problem(403, "forbidden", "not its role");
            });
        }

        private CompletableFuture<?> recognize(String secret) {
            if (keys.isCurrent() && keys.permissionOf(secret) != Permission.PUBLIC) return completedFuture(true);
            return keys.lookFor(secret).thenRunAsync(() -> {
                if (keys.permissionOf(secret) == Permission.PUBLIC) throw Problem.unauthorized("not valid");
            }, loop);
        }

        @Override
        public int nodes() {
            return NODES;
        }

        @Override
        public int firstShards() {
            return ledger.shards();
        }

        @Override
        public CompletableFuture<?> renewMap() {
            return completedFuture("map").thenComposeAsync(gateway::register, loop).thenRun(() -> map = ledger.map());
        }

        @Override
        public CompletableFuture<String> trouble() {
            return completedFuture("");
        }

        @Override
        public CompletableFuture<List<Integer>> nodesThatMayKeepRoot() {
            return completedFuture(
                    nodes.stream().filter(node -> !node.keys.hasSavedRootRevocation()).map(node -> node.id).toList());
        }

        @Override
        public CompletableFuture<ApiKey> leaveRescueKey() {
            throw new AssertionError("root is never revoked here");
        }

        @Override
        public String id() {
            return "a cluster";
        }

        @Override
        public List<String> vouchersFor(String key) {
            return List.of(Secrets.voucher(ROOT, key));
        }

        @Override
        public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
            CompletableFuture<byte[]> reply = unreachable.contains(shard)
                    ? loop.after(100_000_000).thenApply(_ -> {
                        throw new Unavailable("cut off", false);
                    })
                    : network.send(shard, access, frame);
            return reply.whenCompleteAsync((_, _) -> {}, loop);
        }

        @Override
        public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
            return network.delegate(slot, request);
        }

        @Override
        public void soon(Runnable task) {
            loop.execute(task);
        }

        @Override
        public void after(long delayMillis, Runnable task) {
            loop.schedule(delayMillis * 1_000_000, task);
        }
    }

    private final Simulation simulation;
    private final BareShards ledger;
    private final Recorder recorder;
    private final RandomGenerator random;
    private final List<Node> nodes = new ArrayList<>();
    private int created;
    private int revoked;
    private int uses;

    KeyHolders(Simulation simulation, BareShards ledger, Recorder recorder) {
        this.simulation = simulation;
        this.ledger = ledger;
        this.recorder = recorder;
        random = ledger.scheduler().random().split();
    }

    void play() {
        for (int id = 0; id < NODES; id++)
            nodes.add(new Node(id));
        rotate();
        ledger.moveSlots(ledger.shards.size() - 1);
        disturb(nodes.getFirst());
        for (int step = 0; step < 400 && revoked < KEYS; step++) {
            if (random.nextInt(12) == 0) disturb(nodes.get(random.nextInt(NODES)));
            // The map comes from shard 0, within a second.
            Node polling = nodes.get(step % NODES);
            if (step % 10 < NODES && !polling.unreachable.contains(0)) polling.map = ledger.map();
            nodes.forEach(this::use);
            ledger.scheduler().runFor(Duration.ofMillis(100));
        }
        nodes.forEach(this::heal);
        ledger.demand("the revocations", () -> revoked == KEYS);
        nodes.forEach(node -> node.machine.kill());
    }

    private void rotate() {
        if (created == KEYS) return;
        String secret = NodeApi.secret(++created);
        boolean checkout = created % 2 == 0;
        var key = new ApiKey(Secrets.hash(secret), "holder", checkout ? Permission.PAYMENTS : Permission.ADMIN, 1);
        insist(new CreateApiKey(secret, checkout ? "payments" : "admin"), node -> node.keys.add(ROOT, key),
                () -> later(1000, () -> insist(new RevokeApiKey(key.id(), secret),
                        node -> node.keys.revoke(ROOT, key.id()), () -> {
                            revoked++;
                            if (nodes.stream().anyMatch(node -> !node.unreachable.isEmpty()))
                                ledger.diary().reached.add(Rare.REVOKED_DURING_A_PARTITION);
                            rotate();
                        })));
    }

    private void use(Node node) {
        String secret = NodeApi.secret(random.nextInt(Math.max(1, created - 1), created + 1));
        boolean reads = ++uses % 2 == 0;
        attempt(node, new UseApiKey(secret, reads ? Purpose.READ : Purpose.PAY_OUT),
                _ -> node.admit(secret, reads ? Permission.READ : Permission.WRITE));
    }

    private void disturb(Node node) {
        switch (random.nextInt(7)) {
            case 0 -> node.process.pause();
            case 1 -> {
                node.machine.kill();
                Node restarted = new Node(node.id);
                restarted.unreachable = node.unreachable;
                nodes.set(node.id, restarted);
            }
            case 2, 3 -> heal(node);
            case 4 -> node.unreachable = shardsThat(_ -> random.nextBoolean());
            default -> {
                Set<Integer> side = shardsThat(shard -> shard > 0 && random.nextInt(3) == 0);
                nodes.forEach(other -> other.unreachable = side);
                node.unreachable = shardsThat(shard -> !side.contains(shard));
            }
        }
    }

    private Set<Integer> shardsThat(IntPredicate test) {
        return IntStream.range(0, ledger.shards.size()).filter(test).boxed().collect(Collectors.toSet());
    }

    private void heal(Node node) {
        node.unreachable = Set.of();
        node.map = ledger.map();
        node.process.resume();
    }

    private void insist(Operation change, Function<Node, CompletableFuture<?>> request, Runnable then) {
        CompletableFuture<Reply> reply = attempt(nodes.get(random.nextInt(NODES)), change, request);
        ledger.scheduler().after(Duration.ofSeconds(3), () -> reply.complete(Reply.none("timed out")));
        reply.thenAccept(answer -> later(20, answer.unknown() ? () -> insist(change, request, then) : then));
    }

    private CompletableFuture<Reply> attempt(Node node, Operation operation,
            Function<Node, CompletableFuture<?>> request) {
        long sent = recorder.now();
        CompletableFuture<Reply> reply = completedFuture(node).thenComposeAsync(request::apply, node.loop)
                .handle((_, failure) -> {
                    if (failure == null) return GatewayApi.reply(200, false, Map.of());
                    Problem problem = Problem.of(failure);
                    return GatewayApi.reply(problem.status(), false,
                            new Views.Problem(problem.code(), problem.retryable()));
                });
        reply.thenAccept(
                answer -> recorder.exchanges()
                        .add(new Exchange(operation, node.id, sent, sent, recorder.now(), answer)));
        return reply;
    }

    private void later(int mostMillis, Runnable step) {
        ledger.scheduler().after(Duration.ofMillis(1 + random.nextInt(mostMillis)), step);
    }
}
