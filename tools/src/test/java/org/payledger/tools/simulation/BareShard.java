package org.payledger.tools.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.payledger.codec.Decoder;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.flat.FrameCheck;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.Store;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Scheduler;

/** A production shard on a perfect log. It commits frames in batches, and weighs the work of each entry. */
final class BareShard {
    /** An entry may read and write this much for each command and for each lasting change, whatever came before it. */
    private static final long BYTES_FOR_COMMAND = 1500;
    private static final long BYTES_FOR_CHANGE = 400;
    private static final long BYTES_FOR_ENTRY = 2000;
    /** A move of slots goes a page at a time. */
    private static final long BYTES_FOR_PAGE = 1 << 18;

    private record Pending(byte[] frame, Consumer<byte[]> reply) {}

    private record Entry(long date, Stopwatch stopwatch, List<byte[]> frames) {}

    boolean reachable = true;
    /** How far the date is wrong on all of its replicas. */
    long jumpMicros;

    private final int number;
    private final HomeClocks clocks;
    private final Function<Store, Shard> opener;
    private final Scheduler scheduler;
    private final Diary diary;
    private final RandomGenerator random;
    private final List<Entry> log = new ArrayList<>();
    private List<Pending> pending = new ArrayList<>();
    private WeighedStore store = new WeighedStore();
    private ExpectedLeaps expected = new ExpectedLeaps();
    private Shard leader;
    private long skewMicros;
    private long run;

    BareShard(int number, HomeClocks clocks, Function<Store, Shard> opener, Scheduler scheduler, Diary diary) {
        this.number = number;
        this.clocks = clocks;
        this.opener = opener;
        this.scheduler = scheduler;
        this.diary = diary;
        random = scheduler.random().split();
        leader = opener.apply(store);
    }

    void receive(ShardPort.Access access, byte[] frame, Consumer<byte[]> reply) {
        if (!reachable) return;
        if (access == ShardPort.Access.READ) {
            reply.accept(leader.read(frame));
            return;
        }
        FrameCheck.commands(frame);
        if (pending.isEmpty()) scheduler.after(random.nextLong(100_000, 2_000_000), this::commit);
        pending.add(new Pending(frame, reply));
    }

    /**
     * The new leader has only what is stored, and its own clock. Some pending frames commit unanswered.
     *
     * @param stopped whether no replica ran meanwhile, so that no stopwatch saw the time pass
     */
    void changeLeader(long skew, boolean stopped) {
        skewMicros = skew;
        if (stopped) run++;
        leader = opener.apply(store);
        pending.removeIf(_ -> random.nextBoolean());
        pending.replaceAll(kept -> new Pending(kept.frame, _ -> {}));
    }

    long date() {
        return Machine.trueMicros(scheduler) + skewMicros + jumpMicros;
    }

    int entries() {
        return log.size();
    }

    void restore(int entries) {
        log.subList(entries, log.size()).clear();
        pending.clear();
        store = new WeighedStore();
        expected = new ExpectedLeaps();
        leader = opener.apply(store);
        log.forEach(this::lead);
        changeLeader(0, true);
    }

    Stream<Cause> causes() {
        return LongStream.rangeClosed(1, store.lastPosition())
                .mapToObj(at -> ShortRecords.read(store::read, at).cause());
    }

    Stream<Command> commands() {
        return frames().flatMap(frame -> commandsIn(frame).stream());
    }

    /** Delivers every second step once more, as a node would that had been paused since. */
    void repeatSecondSteps() {
        frames().filter(frame -> commandsIn(frame).stream().allMatch(Command.Execute.class::isInstance)).toList()
                .forEach(frame -> receive(ShardPort.Access.FINISH, frame, _ -> {}));
    }

    /** Whether a follower, which answers nothing and never restarts, would have made the same rows. */
    boolean matchesAFollower() {
        return replay().contents().equals(store.contents());
    }

    private Stream<byte[]> frames() {
        return log.stream().flatMap(entry -> entry.frames.stream());
    }

    private WeighedStore replay() {
        var copy = new WeighedStore();
        Shard follower = opener.apply(copy);
        for (Entry entry : log) {
            follower.begin(RuleVersion.LATEST, entry.date, entry.stopwatch, 0);
            entry.frames.forEach(frame -> follower.apply(frame, false));
            follower.end();
        }
        return copy;
    }

    private void commit() {
        List<Pending> batch = pending;
        pending = new ArrayList<>();
        var entry = new Entry(date(), new Stopwatch(run, scheduler.nowNanos() / 1000),
                batch.stream().map(Pending::frame).toList());
        log.add(entry);
        store.bytes = 0;
        store.changes = 0;
        List<byte[]> replies = lead(entry);
        if (store.bytes > BYTES_FOR_ENTRY) weigh(entry);
        for (int i = 0; i < replies.size(); i++)
            batch.get(i).reply.accept(replies.get(i));
    }

    private void weigh(Entry entry) {
        List<Command> commands = entry.frames.stream().flatMap(frame -> commandsIn(frame).stream()).toList();
        long carried = entry.frames.stream().mapToLong(frame -> frame.length).sum();
        long allowed = BYTES_FOR_ENTRY + commands.stream().mapToLong(BareShard::bytesFor).sum()
                + store.changes * BYTES_FOR_CHANGE
                + 10 * carried;
        diary.require(store.bytes <= allowed, "An entry's work does not grow with history",
                () -> store.bytes + " bytes for " + store.changes + " changes by " + commands);
    }

    private static long bytesFor(Command command) {
        return switch (command) {
            case Command.Pack _,Command.EndMove _,Command.Expect _ -> BYTES_FOR_PAGE;
            case Command.FlagOverdue flag -> BYTES_FOR_COMMAND + flag.positions().size() * 2L * BYTES_FOR_CHANGE;
            default -> BYTES_FOR_COMMAND;
        };
    }

    private List<byte[]> lead(Entry entry) {
        Stopwatch last = leader.stopwatch();
        expected.begin(GatewayViews.micros(Machine.START) + entry.stopwatch.micros(), entry.date,
                last == null || last.run() != entry.stopwatch.run());
        leader.begin(RuleVersion.LATEST, entry.date, entry.stopwatch, 0);
        checkLeaps(List.of());
        List<byte[]> replies = new ArrayList<>();
        for (byte[] frame : entry.frames) {
            replies.add(leader.apply(frame, true));
            checkLeaps(leapsThatArrived(frame, replies.getLast()));
        }
        leader.end();
        return replies;
    }

    private static List<List<Gap>> leapsThatArrived(byte[] frame, byte[] replies) {
        var answers = new Decoder(replies);
        Frames.open(answers);
        List<List<Gap>> arrived = new ArrayList<>();
        for (Command command : commandsIn(frame)) {
            boolean isTaken = answers.hasMore() && Frames.REPLIES.read(answers).equals(Reply.OK);
            if (!isTaken || !(command instanceof Command.Unpack page)) continue;
            for (Parcel parcel : page.parcels()) {
                if (parcel instanceof Parcel.OfGaps gaps)
                    arrived.add(Objects.requireNonNullElse(gaps.leaps(), List.of()));
            }
        }
        return arrived;
    }

    private void checkLeaps(List<List<Gap>> arrived) {
        diary.require(expected.allows(leader.clock(), leader.leaps(), arrived), "Just the time that passes ages a sale",
                () -> "shard " + number + " has the leaps " + leader.leaps() + " at " + leader.clock());
        clocks.look(number, leader, Machine.trueMicros(scheduler));
    }

    private static List<Command> commandsIn(byte[] frame) {
        var in = new Decoder(frame);
        Frames.open(in);
        List<Command> commands = new ArrayList<>();
        while (in.hasMore())
            commands.add(Frames.COMMANDS.read(in));
        return commands;
    }
}
