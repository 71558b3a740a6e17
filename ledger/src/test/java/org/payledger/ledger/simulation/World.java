package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;

/** A ledger's shards, and the network between them and any number of gateways. */
public final class World {
    private static final long TIMEOUT_MICROS = 150_000;
    static final long LATEST_MICROS = 4_000_000;
    /** The real network refuses a larger reply. */
    private static final int MAX_MESSAGE_BYTES = 32 << 20;

    final Scheduler scheduler = new Scheduler();
    final SplittableRandom random;
    final LedgerRules rules;
    final SlotMap genesis;
    final List<SimulatedShard> shards = new ArrayList<>();
    Weather weather = Weather.CALM;
    SlotMap map;
    int sharedFromParts = Integer.MAX_VALUE;
    Supplier<Gateway> sweeper = this::newGateway;

    /** A node that takes requests. Once it has crashed, nothing that it started goes any further. */
    final class Node implements ShardPort {
        final Gateway gateway = new Gateway(this, rules, () -> this.knownMap);
        SlotMap knownMap = map;
        /** Whether it sends no operation with its reservation, as 0.5.0 did while the cluster grew. */
        boolean takesTwoSteps;
        boolean crashed;

        @Override
        public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            byte[] sent = takesTwoSteps && access == Access.START ? withoutForceRequests(frame) : frame;
            transmit(() -> shards.get(shard).receive(access, sent, answer -> {
                if (answer.length <= MAX_MESSAGE_BYTES) transmit(whileAlive(() -> reply.complete(answer)));
            }));
            scheduler.after(TIMEOUT_MICROS, whileAlive(() -> {
                if (!reply.isDone()) reply.completeExceptionally(new Unavailable("timed out", false));
            }));
            return reply;
        }

        @Override
        public int sharedFromParts() {
            return sharedFromParts;
        }

        @Override
        public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            transmit(() -> sweeper.get().sweep(request)
                    .thenAccept(answer -> transmit(whileAlive(() -> reply.complete(answer)))));
            scheduler.after(3 * TIMEOUT_MICROS,
                    whileAlive(() -> reply.completeExceptionally(new Unavailable("timed out", false))));
            return reply;
        }

        @Override
        public void soon(Runnable task) {
            scheduler.after(random.nextLong(50), whileAlive(task));
        }

        @Override
        public void after(long delayMillis, Runnable task) {
            scheduler.after(delayMillis * 1000, whileAlive(task));
        }

        private Runnable whileAlive(Runnable task) {
            return () -> {
                if (!crashed) task.run();
            };
        }
    }

    /** @param spare how many more shards stand by, with no slots */
    public World(long seed, LedgerRules rules, int shardCount, int spare) {
        random = new SplittableRandom(seed);
        this.rules = rules;
        genesis = SlotMap.even(shardCount);
        map = genesis;
        for (int i = 0; i < shardCount + spare; i++) {
            int number = i;
            shards.add(new SimulatedShard(store -> new Shard(number, rules, genesis, store),
                    committed -> assertThat(requestForce(Map.of(number, committed))).isEmpty(), scheduler, random));
        }
    }

    public Gateway newGateway() {
        return new Node().gateway;
    }

    public ShardPort newPort() {
        return new Node();
    }

    /** From now on, this gateway sweeps for every account that has an active part. */
    public void sweepWith(Gateway gateway) {
        sharedFromParts = 1;
        sweeper = () -> gateway;
    }

    /** Runs the world until a future is done. */
    public <T> T await(CompletableFuture<T> future) {
        assertThat(scheduler.runUntil(future::isDone, 60_000_000)).as("finishes").isTrue();
        return future.join();
    }

    /**
     * The first answer to a payment lacks its entries' links. This checks the rest of it against the journal and fills them in,
     * so that it can be compared exactly with replays and listings. Any other answer is returned as it is.
     */
    public Outcome<Recorded> linked(Outcome<Recorded> answer) {
        if (!(answer instanceof Outcome.Applied<Recorded>(Recorded first, boolean replayed)) || replayed
                || !(first.cause() instanceof Cause.Payment)) {
            return answer;
        }
        Transaction stored = Transaction.CODEC.decode(store(first.shard()).read(first.position()));
        assertThat(first.transaction()).as("a first answer").isIn(stored, withoutLinks(stored));
        return new Outcome.Applied<>(new Recorded(first.shard(), first.position(), stored), false);
    }

    /** Sends one frame as a gateway would that has seen no shard's clock, and returns the last reply. */
    public Reply send(int shard, Command... commands) {
        return call(shard, ShardPort.Access.FINISH, Frames.COMMANDS, List.of(commands));
    }

    Reply ask(int shard, Query query) {
        return call(shard, ShardPort.Access.READ, Frames.QUERIES, List.of(query));
    }

    private <T> Reply call(int shard, ShardPort.Access access, Codec<T> codec, List<T> calls) {
        Encoder out = new Encoder(64);
        Frames.start(out);
        calls.forEach(call -> codec.write(out, call));
        Decoder in = new Decoder(await(newPort().send(shard, access, Frames.finish(out, 0))));
        Frames.open(in);
        return calls.stream().map(_ -> Frames.REPLIES.read(in)).toList().getLast();
    }

    public void pass(long micros) {
        scheduler.runUntil(() -> false, micros);
    }

    /** Lets time pass that every shard sees, and has them forget the keys that have expired, as the janitors would. */
    public void age(long micros) {
        startShards();
        pass(micros);
        for (int shard = 0; shard < map.shards(); shard++)
            await(newGateway().tick(shard));
        await(Janitor.forgetKeys(newGateway()));
    }

    /** Gives each shard its first log entry. Until then it sees no time pass, and so no key expires. */
    public void startShards() {
        for (int shard = 0; shard < map.shards(); shard++) {
            if (shard(shard).clock() == 0) await(newGateway().tick(shard));
        }
    }

    /** Sets the date on all of a shard's replicas, this far from the truth. */
    public void setDate(int shard, long offsetMicros) {
        shards.get(shard).jumpMicros = offsetMicros;
    }

    public long date(int shard) {
        return shards.get(shard).date();
    }

    public long lagMicros(int shard) {
        return shards.get(shard).lagMicros();
    }

    /** From now on, every shard writes its entries as the release with these rules did. */
    public void follow(RuleVersion version) {
        shards.forEach(shard -> shard.version = version);
    }

    /** Runs the janitors, so that shards which have come from earlier rules take notices by key and move slots. */
    public void endBackfills() {
        for (int round = 0; round < 3; round++) {
            for (int shard = 0; shard < map.shards(); shard++)
                new Janitor(newGateway(), shard).run();
            pass(100_000);
        }
    }

    public SlotMap map() {
        return map;
    }

    /** Tells later gateways of a move. */
    public void adoptMove(int from, int to, int target) {
        map = map.assign(from, to, target);
    }

    public Shard shard(int shard) {
        return shards.get(shard).shard();
    }

    public Store store(int shard) {
        return shards.get(shard).store;
    }

    /** A measure of the most work that a log entry has done. */
    public long mostRecordsOfOneTime(int shard) {
        Store store = store(shard);
        return Collections.max(LongStream.rangeClosed(1, store.lastPosition())
                .mapToObj(position -> ShortRecords.read(store::read, position))
                .filter(record -> !(record.cause() instanceof Cause.Hold))
                .collect(Collectors.groupingBy(Transaction::time, Collectors.counting())).values());
    }

    /** Gives a {@link SimulatedForceRequest}, and returns why it was declined. */
    Optional<String> requestForce(Map<Integer, Integer> committed) {
        return new SimulatedForceRequest(this, committed).give();
    }

    private static byte[] withoutForceRequests(byte[] frame) {
        var in = new Decoder(frame);
        long clock = Frames.open(in);
        var out = new Encoder(frame.length);
        Frames.start(out);
        while (in.hasMore()) {
            Command command = Frames.COMMANDS.read(in);
            Frames.COMMANDS.write(out,
                    command instanceof Command.ReserveKey(var key, var fingerprint, int executor, _, _)
                            ? new Command.ReserveKey(key, fingerprint, executor, null)
                            : command);
        }
        return Frames.finish(out, clock);
    }

    public void restart(int shard) {
        shards.get(shard).changeLeader(0);
    }

    /** Has a monotonic clock tell the whole length of each {@link #restart}, which would otherwise look like a leap of the clocks. */
    public void measureStops() {
        shards.forEach(shard -> shard.measuresStops = true);
    }

    /** No monotonic clock runs through this stop. */
    public void reboot(int shard) {
        shards.get(shard).reboot();
        restart(shard);
    }

    public void setReachable(int shard, boolean reachable) {
        shards.get(shard).reachable = reachable;
    }

    private static Transaction withoutLinks(Transaction stored) {
        List<Entry> entries = stored.entries().stream()
                .map(entry -> new Entry(entry.account(), entry.currency(), entry.amount(), 0)).toList();
        return new Transaction(stored.time(), stored.cause(), entries, stored.keyPrefix());
    }

    private void transmit(Runnable arrival) {
        if (random.nextDouble() < weather.loss()) return;
        do {
            boolean late = random.nextDouble() < weather.lateness();
            scheduler.after(random.nextLong(late ? LATEST_MICROS : weather.maxDelayMicros()), arrival);
        } while (random.nextDouble() < weather.duplication());
    }
}
