package org.payledger.tools.simulation;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.Shard;
import org.payledger.runtime.Loop;
import org.payledger.simulator.Scheduler;
import org.payledger.tools.chaos.history.HiddenStop;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.load.Population;

/**
 * Production shards, gateways and janitors, with no consensus or disks. Their network is worse than any real one: it
 * repeats frames, and delivers them seconds late. A seed costs a small part of one with whole nodes.
 */
final class BareShards implements SimulatedLedger {
    private static final int NODES = 3;
    private static final Duration TIMEOUT = Duration.ofMillis(150);
    private static final Duration LATEST = Duration.ofSeconds(4);
    private static final Duration LONGEST_SETTING = Duration.ofDays(10_000);

    /** How badly the network behaves. Chances are for each frame. */
    record Weather(double loss, double duplication, double lateness, long longestDelayNanos) {
        static final Weather CALM = new Weather(0, 0, 0, 500_000);

        static Weather draw(RandomGenerator random) {
            DoubleUnaryOperator upTo = most -> random.nextInt(4) == 0 ? 0 : random.nextDouble(most);
            return new Weather(upTo.applyAsDouble(0.1), upTo.applyAsDouble(0.3), upTo.applyAsDouble(0.1),
                    random.nextLong(100_000, 20_000_000));
        }
    }

    /** Once a node has crashed, nothing that it started goes any further. */
    private final class Node implements ShardPort {
        final Gateway gateway = new Gateway(this, plan.rules(), () -> this.knownMap);
        SlotMap knownMap = map;
        boolean crashed;

        @Override
        public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
            return call(TIMEOUT, answer -> shards.get(shard).receive(access, frame, answer));
        }

        @Override
        public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
            return call(TIMEOUT.multipliedBy(3), answer -> nodes.getFirst().gateway.sweep(request).thenAccept(answer));
        }

        @Override
        public int sharedFromParts() {
            return plan.sharedFromParts();
        }

        @Override
        public void soon(Runnable task) {
            scheduler.after(random.nextLong(50_000), whileAlive(task));
        }

        @Override
        public void after(long delayMillis, Runnable task) {
            scheduler.after(Duration.ofMillis(delayMillis), whileAlive(task));
        }

        private CompletableFuture<byte[]> call(Duration timeout, Consumer<Consumer<byte[]>> server) {
            var reply = new CompletableFuture<byte[]>();
            transmit(() -> server.accept(answer -> transmit(whileAlive(() -> reply.complete(answer)))));
            scheduler.after(timeout, whileAlive(() -> {
                if (!reply.isDone()) reply.completeExceptionally(new Unavailable("timed out", false));
            }));
            return reply;
        }

        private Runnable whileAlive(Runnable task) {
            return () -> {
                if (!crashed) task.run();
            };
        }
    }

    final BarePlan plan;
    final List<BareShard> shards = new ArrayList<>();
    Weather weather = Weather.CALM;

    private final Scheduler scheduler;
    private final Diary diary;
    private final RandomGenerator random;
    private final List<Node> nodes = new ArrayList<>();
    private final Map<Integer, Janitor> janitors = new HashMap<>();
    private final HomeClocks clocks = new HomeClocks();
    private SlotMap map;
    private int movesUnderWay;
    private long wakeNanos;

    BareShards(BarePlan plan, Scheduler scheduler, Diary diary) {
        this.plan = plan;
        this.scheduler = scheduler;
        this.diary = diary;
        random = scheduler.random().split();
        map = SlotMap.even(plan.shards());
        for (int i = 0; i < NODES; i++)
            nodes.add(new Node());
        for (int i = 0; i < plan.shards() + plan.spareShards(); i++)
            addShard();
    }

    /** Returns its number. It has no slots yet. */
    int addShard() {
        int number = shards.size();
        SlotMap genesis = SlotMap.even(plan.shards());
        shards.add(new BareShard(number, clocks, store -> new Shard(number, plan.rules(), genesis, store), scheduler,
                diary));
        scheduler.after(0, () -> sweep(number));
        return number;
    }

    static Rules rulesOf(LedgerRules rules, Duration allowance, List<HiddenStop> hiddenStops) {
        LongFunction<Duration> time = micros -> Collections
                .min(List.of(Duration.of(micros, ChronoUnit.MICROS), LONGEST_SETTING));
        return new Rules(time.apply(rules.windowMicros()), time.apply(rules.retentionMicros()),
                time.apply(rules.pendingMicros()), allowance, hiddenStops, false, false, Rules.DEFAULTS.clocks(),
                Duration.ZERO);
    }

    Gateway anyGateway() {
        return nodes.get(random.nextInt(NODES)).gateway;
    }

    ShardPort newPort() {
        return new Node();
    }

    SlotMap map() {
        return map;
    }

    void crashNode() {
        nodes.set(random.nextInt(NODES), new Node()).crashed = true;
        janitors.clear();
    }

    /** An operator keeps asking until it is done. Nodes learn of it late. */
    void moveSlots(int target) {
        int from = random.nextInt(SlotMap.SLOTS);
        movesUnderWay++;
        moveSlots(from, random.nextInt(from + 1, SlotMap.SLOTS + 1), target);
    }

    void spreadMap() {
        nodes.forEach(node -> node.knownMap = map);
    }

    /** Nothing runs for a time. Call it when no request is open. */
    void stopFor(Duration time) {
        wakeNanos = scheduler.nowNanos() + time.toNanos();
        scheduler.runFor(time.minusNanos(1));
        shards.forEach(shard -> shard.changeLeader(0, true));
    }

    /** Returns what puts the ledger back to this instant. */
    Runnable backUp() {
        List<Integer> entries = shards.stream().map(BareShard::entries).toList();
        SlotMap mapThen = map;
        return () -> {
            stopFor(Duration.ofMinutes(1));
            map = mapThen;
            for (int i = 0; i < shards.size(); i++)
                shards.get(i).restore(entries.get(i));
            nodes.forEach(node -> node.crashed = true);
            nodes.replaceAll(_ -> new Node());
            janitors.clear();
        };
    }

    @Override
    public Scheduler scheduler() {
        return scheduler;
    }

    @Override
    public Diary diary() {
        return diary;
    }

    @Override
    public Population people() {
        return plan.people();
    }

    @Override
    public Rules rules() {
        return rulesOf(plan.rules(), plan.allowance(), List.of()).asFinalized().with(clocks.all()).withLateness(LATEST);
    }

    @Override
    public int shards() {
        return plan.shards();
    }

    @Override
    public List<Integer> nodes() {
        return IntStream.range(0, NODES).boxed().toList();
    }

    @Override
    public boolean enter(int node, RandomGenerator unused, Consumer<Gateway> task) {
        task.accept(nodes.get(node).gateway);
        return true;
    }

    @Override
    public void demand(String what, BooleanSupplier done) {
        if (!scheduler.runUntil(done, Duration.ofMinutes(1)))
            throw new AssertionError("Progress is broken: waited for " + what);
    }

    @Override
    public boolean isMovingSlots() {
        return movesUnderWay > 0;
    }

    @Override
    public boolean hasLostWrites() {
        return false;
    }

    private void moveSlots(int from, int to, int target) {
        CompletableFuture<?> attempt = anyGateway().moveSlots(from, to, target);
        Loop.Timer retry = scheduler.after(Duration.ofMillis(random.nextLong(500, 3000)), () -> {
            if (attempt.cancel(false) || attempt.isCompletedExceptionally()) moveSlots(from, to, target);
        });
        attempt.thenRun(() -> {
            retry.cancel();
            movesUnderWay--;
            map = map.assign(from, to, target);
            nodes.get(random.nextInt(NODES)).knownMap = map;
            diary.reached.add(Rare.SLOTS_MOVED);
        });
    }

    private void sweep(int shard) {
        long now = scheduler.nowNanos();
        if (now < wakeNanos) {
            scheduler.after(wakeNanos - now, () -> sweep(shard));
            return;
        }
        boolean calm = weather.equals(Weather.CALM);
        if (!calm && random.nextInt(4) == 0) janitors.remove(shard);
        Janitor janitor = janitors.computeIfAbsent(shard, _ -> new Janitor(anyGateway(), shard));
        // Mending must do no harm where nothing was lost, whatever it races with.
        if (plan.needlessMending() && !calm) janitor.noteForcedQuorums((int) (now / 500_000_000));
        janitor.run();
        scheduler.after(Duration.ofMillis(calm ? 1000 : random.nextLong(500)), () -> sweep(shard));
    }

    private void transmit(Runnable arrival) {
        if (random.nextDouble() < weather.loss()) return;
        do {
            boolean late = random.nextDouble() < weather.lateness();
            scheduler.after(random.nextLong(late ? LATEST.toNanos() : weather.longestDelayNanos()), arrival);
        } while (random.nextDouble() < weather.duplication());
    }
}
