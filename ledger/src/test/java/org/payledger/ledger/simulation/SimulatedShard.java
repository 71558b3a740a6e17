package org.payledger.ledger.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.gateway.ShardPort;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.FrameCheck;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.RuleVersion;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.Stopwatch;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Store;

/** A shard whose log commits frames in batches, and whose leader may change. */
final class SimulatedShard {
    private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

    private record Pending(byte[] frame, Consumer<byte[]> reply) {}

    public record LogEntry(long clock, Stopwatch stopwatch, List<byte[]> frames) {
        void finishOn(Shard follower) {
            frames.forEach(frame -> follower.apply(frame, false));
            follower.end();
        }
    }

    final List<LogEntry> log = new ArrayList<>();
    MemoryStore store = new MemoryStore();
    boolean reachable = true;
    /** How far the date is wrong on all of its replicas. */
    long jumpMicros;
    /** The rules of the entries that it writes from now on. */
    RuleVersion version = RuleVersion.LATEST;

    private final Function<Store, Shard> open;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private List<Pending> pending = new ArrayList<>();
    private Shard shard;
    private long skewMicros;
    private long leaders;
    /** For each entry of the log, how often the quorum had been forced. */
    private final List<Integer> forcedAt = new ArrayList<>();
    private final List<RuleVersion> versionAt = new ArrayList<>();
    private int forcedQuorums;

    SimulatedShard(Function<Store, Shard> open, Scheduler scheduler, SplittableRandom random) {
        this.open = open;
        this.scheduler = scheduler;
        this.random = random;
        shard = open.apply(store);
    }

    void receive(ShardPort.Access access, byte[] frame, Consumer<byte[]> reply) {
        if (!reachable) return;
        if (access == ShardPort.Access.READ) {
            reply.accept(shard.read(frame));
            return;
        }
        FrameCheck.commands(frame);
        receiveUnchecked(frame, reply);
    }

    /** Also takes the commands that only an earlier release would send. */
    void receiveUnchecked(byte[] frame, Consumer<byte[]> reply) {
        if (pending.isEmpty()) scheduler.after(random.nextLong(100, 2000), this::commit);
        pending.add(new Pending(frame, reply));
    }

    /** The new leader has only what is stored, and its own clock. Some pending frames commit unanswered. */
    void changeLeader(long skew) {
        skewMicros = skew;
        leaders++;
        shard = open.apply(store);
        pending = new ArrayList<>(
                pending.stream().filter(_ -> random.nextBoolean()).map(kept -> new Pending(kept.frame, _ -> {}))
                        .toList());
    }

    long date() {
        return EPOCH_MICROS + scheduler.now() + skewMicros + jumpMicros;
    }

    long lagMicros() {
        return shard.lagMicros();
    }

    int entries() {
        return log.size();
    }

    /** Every command in the log. */
    Stream<Command> commands() {
        return log.stream().flatMap(entry -> entry.frames.stream()).mapMulti((frame, commands) -> {
            Decoder in = new Decoder(frame);
            Frames.open(in);
            while (in.hasMore()) {
                Command command = Frames.COMMANDS.read(in);
                commands.accept(command instanceof Command.Dated dated ? (Command) dated.command() : command);
            }
        });
    }

    /** A forced quorum: the only replica left has just the first entries of the log. Returns the new count. */
    int loseAllBut(int entries) {
        goBackTo(entries);
        return ++forcedQuorums;
    }

    /** Keeps only the first entries of the log, as a restore does. */
    void goBackTo(int entries) {
        log.subList(entries, log.size()).clear();
        forcedAt.subList(entries, forcedAt.size()).clear();
        versionAt.subList(entries, versionAt.size()).clear();
        store = follower();
        changeLeader(0);
    }

    /** The store of a follower that applied the same log, and answered no reads. */
    MemoryStore follower() {
        MemoryStore copy = new MemoryStore();
        Shard follower = open.apply(copy);
        for (int i = 0; i < log.size(); i++) {
            LogEntry entry = log.get(i);
            follower.begin(versionAt.get(i), entry.clock, entry.stopwatch, forcedAt.get(i));
            entry.finishOn(follower);
        }
        return copy;
    }

    private void commit() {
        List<Pending> batch = pending;
        pending = new ArrayList<>();
        LogEntry entry = new LogEntry(date(),
                new Stopwatch(leaders, scheduler.now()),
                batch.stream().map(Pending::frame).toList());
        log.add(entry);
        forcedAt.add(forcedQuorums);
        versionAt.add(version);
        shard.begin(version, entry.clock, entry.stopwatch, forcedQuorums);
        List<byte[]> replies = entry.frames.stream().map(frame -> shard.apply(frame, true)).toList();
        shard.end();
        for (int i = 0; i < replies.size(); i++) {
            batch.get(i).reply.accept(replies.get(i));
        }
    }

    Shard shard() {
        return shard;
    }
}
