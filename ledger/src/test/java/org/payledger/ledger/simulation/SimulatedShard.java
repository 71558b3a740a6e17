package org.payledger.ledger.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Tail;
import org.payledger.ledger.protocol.flat.FrameCheck;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.TailRehearsal;
import org.payledger.ledger.shard.recovery.LostReservations;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Store;

/** A shard whose log commits frames in batches, and whose leader may change. */
final class SimulatedShard {
    private static final long LEADERS_PER_BOOT = 1L << 32;

    private static final long EPOCH_MICROS = 1_800_000_000_000_000L;
    private static final long ON_ITS_WAY_MICROS = 5_000_000;

    private record Pending(byte[] frame, Consumer<byte[]> reply) {}

    public record LogEntry(long clock, Stopwatch stopwatch, List<byte[]> frames) {
        void finishOn(Shard follower) {
            frames.forEach(frame -> follower.apply(frame, false));
            follower.end();
        }
    }

    /** What else an entry of the log was applied with, the shard's clock when it began and ended, and whether a majority then had a sound shard. */
    private record Circumstances(RuleVersion version, int forcedQuorums, long began, long ended, boolean sound) {}

    /** The log of one replica, of which the first so many entries were committed. */
    final class Copy {
        final int committed;
        private final List<LogEntry> itsLog;
        private final List<Circumstances> itsCircumstances;

        private Copy(int entries) {
            committed = entries;
            itsLog = new ArrayList<>(log.subList(0, entries));
            itsCircumstances = new ArrayList<>(circumstances.subList(0, entries));
        }

        /** Adds an entry that no other replica gets. */
        void logAlone(List<byte[]> frames, long date) {
            if (itsLog.isEmpty() || itsLog.size() == restoredEntries()) return;
            Stopwatch watch = itsLog.getLast().stopwatch;
            Circumstances last = itsCircumstances.getLast();
            itsLog.add(new LogEntry(date, new Stopwatch(watch.run(), watch.micros() + 1), frames));
            loggedAlone.add(itsLog.getLast());
            itsCircumstances.add(new Circumstances(last.version, last.forcedQuorums, last.ended, last.ended, false));
        }

        /** How many of its committed entries the shard still has. A forced quorum has lost the rest. */
        int stillCommitted() {
            int most = Math.min(committed, log.size());
            return IntStream.range(0, most).filter(entry -> !itsLog.get(entry).equals(log.get(entry))).findFirst()
                    .orElse(most);
        }

        /** Whether all that it had committed still is, and no later entry forced the quorum or changed the shard's slots. */
        boolean lacksNoMilestone() {
            return stillCommitted() == committed && committed >= lastMilestone(RuleVersion.LATEST);
        }

        boolean hasLoggedAlone() {
            return itsLog.size() > committed;
        }

        boolean endsBeforeVersion6() {
            return !itsCircumstances.getLast().version.atLeast(RuleVersion.V0_6);
        }

        /** Puts it in place of the shard. */
        void takeOver() {
            log.clear();
            log.addAll(itsLog);
            circumstances.clear();
            circumstances.addAll(itsCircumstances);
            goBackTo(log.size());
        }
    }

    final List<LogEntry> log = new ArrayList<>();
    MemoryStore store = new MemoryStore();
    boolean reachable = true;
    /** Without one, even the frames that have reached it are not committed. */
    boolean hasQuorum = true;
    /** How far the date is wrong on all of its replicas. */
    long jumpMicros;
    /** Whether a monotonic clock vouches for all of a stop that it has run through, as a node's does. */
    boolean measuresStops;
    /** The rules of the entries that it writes from now on. */
    RuleVersion version = RuleVersion.LATEST;

    private final Function<Store, Shard> open;
    private final IntConsumer forceRequest;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private List<Pending> pending = new ArrayList<>();
    private Consumer<byte[]> unanswered = _ -> {};
    private Shard shard;
    private long skewMicros;
    private long leaders;
    private final List<Circumstances> circumstances = new ArrayList<>();
    /** How many entries the log had at each restore. */
    private final List<Integer> restores = new ArrayList<>();
    private int forcedQuorums;
    private final Set<LogEntry> loggedAlone = new HashSet<>();
    private int wentBackTo;
    private long soundMicros;

    /** @param forceRequest has the log forced, of which so many entries are known to be committed */
    SimulatedShard(Function<Store, Shard> open, IntConsumer forceRequest, Scheduler scheduler,
            SplittableRandom random) {
        this.forceRequest = forceRequest;
        this.open = open;
        this.scheduler = scheduler;
        this.random = random;
        shard = open.apply(store);
    }

    void receive(ShardPort.Access access, byte[] frame, Consumer<byte[]> reply) {
        if (!reachable) {
            if (access != ShardPort.Access.READ) unanswered.accept(frame);
            return;
        }
        if (access == ShardPort.Access.READ) {
            // As a host does.
            if (shard.forcedQuorums() < forcedQuorums) append(List.of(), date(), version, forcedQuorums);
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

    /** A forced quorum: the only replica left has just the first entries of the log. */
    void loseAllBut(int entries) {
        goBackTo(entries);
        force();
    }

    /**
     * The same, but the replica was the leader, and was cut off. It went on to log some of the frames that were on their way,
     * by a date that is this much later than when the others logged their next entry.
     */
    void deposeAfter(int entries, long laterMicros, Predicate<byte[]> reached) {
        if (entries == log.size()) {
            loseAllBut(entries);
            return;
        }
        Circumstances next = circumstances.get(entries);
        LogEntry replaced = log.get(entries);
        List<Pending> frames = onTheirWayAfter(entries).filter(reached)
                .map(frame -> new Pending(frame, _ -> {})).toList();
        goBackTo(entries);
        append(frames, replaced.clock + laterMicros, next.version, next.forcedQuorums);
        Circumstances tail = circumstances.removeLast();
        circumstances.add(new Circumstances(tail.version, tail.forcedQuorums, tail.began, tail.ended, false));
        force(entries);
    }

    /** The frames that were sent before the entry after these began, and so owe nothing to it. */
    Stream<byte[]> onTheirWayAfter(int entries) {
        if (entries == log.size()) return Stream.empty();
        long began = circumstances.get(entries).began;
        return log.stream().skip(entries).flatMap(entry -> entry.frames.stream())
                .filter(frame -> isStampedWithin(frame, Math.max(1, began - ON_ITS_WAY_MICROS), began));
    }

    /** The frames of some entries, but for the records of forced quorums and others that bear no time. */
    Stream<byte[]> framesOf(int first, int entries) {
        return log.stream().skip(first).limit(entries).flatMap(entry -> entry.frames.stream())
                .filter(frame -> isStampedWithin(frame, 1, Long.MAX_VALUE));
    }

    /** A replica that has the first entries of the log. */
    Copy copy(int entries) {
        return new Copy(entries);
    }

    /** Whether only a forced quorum committed an entry. No replica takes a force request while its log ends with such a one. */
    boolean wasLoggedAlone(int index) {
        return loggedAlone.contains(log.get(index));
    }

    /** Cuts the leader off while something happens. It logs all that it is sent, and then another takes over without that. */
    Copy cutOff(Runnable meanwhile) {
        changeLeader(skewMicros);
        pending.clear();
        Copy deposed = copy(log.size());
        reachable = false;
        unanswered = frame -> deposed.logAlone(List.of(frame), date());
        meanwhile.run();
        unanswered = _ -> {};
        reachable = true;
        return deposed;
    }

    /** How many entries a copy needs, to have every forced quorum and every change of slots up to a version. */
    int lastMilestone(RuleVersion upTo) {
        int last = restoredEntries();
        Shard follower = stateAfter(last);
        for (int i = restoredEntries(); i < log.size() && upTo.atLeast(circumstances.get(i).version); i++) {
            SlotMap slots = follower.slots();
            int forced = follower.forcedQuorums();
            begin(i, follower);
            log.get(i).finishOn(follower);
            boolean namesOldForceRequest = forced > 0
                    && circumstances.get(i).version != circumstances.get(i - 1).version;
            if (namesOldForceRequest || forced != follower.forcedQuorums() || !slots.equals(follower.slots()))
                last = i + 1;
        }
        return last;
    }

    /** A forced quorum that commits whatever was logged since the shard last {@linkplain #goBackTo went back}. */
    void force() {
        force(wentBackTo);
    }

    /** Only an older release obeys a force request that has not been judged. */
    private void force(int committed) {
        if (version.atLeast(RuleVersion.V0_6)) {
            forceRequest.accept(committed);
        } else {
            forcedQuorums++;
        }
    }

    /** Keeps a replica out of all that follows. The result forces the quorum on that one. */
    Runnable keepRival() {
        Copy rival = copy(log.size());
        int itsForcedQuorums = forcedQuorums;
        return () -> {
            rival.takeOver();
            forcedQuorums = itsForcedQuorums;
            force();
        };
    }

    /** The replicas that were taken for lost come back with this log. */
    void returnUnforced(Copy copy) {
        copy.takeOver();
        forcedQuorums = shard.forcedQuorums();
    }

    boolean wasForced() {
        return forcedQuorums > 0;
    }

    /** A new group starts from the present rows. */
    void restore() {
        restores.add(log.size());
        goBackTo(log.size());
        forcedQuorums = 0;
        soundMicros = 0;
        version = RuleVersion.LATEST;
    }

    /** No forced quorum can go back further. */
    int restoredEntries() {
        return restores.isEmpty() ? 0 : restores.getLast();
    }

    /** Tells a janitor what its node would. */
    void inform(Janitor janitor) {
        janitor.noteForcedQuorums(forcedQuorums);
        janitor.noteSoundUntil(soundMicros);
        if (!shard.isSound()) janitor.noteUnsound();
    }

    /** Keeps only the first entries of the log, as a restore does. */
    void goBackTo(int entries) {
        wentBackTo = entries;
        log.subList(entries, log.size()).clear();
        circumstances.subList(entries, circumstances.size()).clear();
        soundMicros = circumstances.stream().filter(Circumstances::sound).mapToLong(Circumstances::ended).max()
                .orElse(0);
        store = follower();
        changeLeader(0);
    }

    /** The store of a follower that applied the same log, and answered no reads. */
    MemoryStore follower() {
        return storeAfter(log.size());
    }

    /** What the entries beyond these would do, to a replica that has yet to apply them. */
    Tail tailAfter(int committed, List<Long> forceRequests) {
        MemoryStore rows = storeAfter(committed);
        return TailRehearsal.of(open.apply(rows), IntStream.range(committed, log.size())
                .mapToObj(i -> new TailRehearsal.Entry(copy -> begin(i, copy),
                        log.get(i).frames.stream().map(Decoder::new).toList()))
                .toList(), forceRequests).apply(rows);
    }

    Shard stateAfter(int entries) {
        return open.apply(storeAfter(entries));
    }

    /** Obeys a force request: keeps the first entries of the log, and logs the record of its forcing after them. */
    void obey(int kept, List<Command> record) {
        goBackTo(kept);
        pending.clear();
        forcedQuorums = shard.forcedQuorums() + 1;
        version = RuleVersion.LATEST;
        append(List.of(new Pending(Frames.of(record), _ -> {})), date(), version, forcedQuorums);
        reachable = true;
        hasQuorum = true;
    }

    private MemoryStore storeAfter(int entries) {
        MemoryStore copy = new MemoryStore();
        Shard follower = open.apply(copy);
        for (int i = 0; i <= entries; i++) {
            if (restores.contains(i)) {
                LostReservations.restartCount(copy);
                follower = open.apply(copy);
            }
            if (i == entries) break;
            begin(i, follower);
            log.get(i).finishOn(follower);
        }
        return copy;
    }

    private void begin(int index, Shard follower) {
        LogEntry entry = log.get(index);
        Circumstances then = circumstances.get(index);
        follower.noteLapsed(lapsedBefore(index));
        follower.begin(then.version, entry.clock, entry.stopwatch, then.forcedQuorums);
    }

    /** Within a boot, a monotonic clock has run through each stop. By default it vouches for the least, so that the dates must do the rest. */
    @Nullable
    Stopwatch lapsedBefore(int index) {
        Stopwatch last = index == 0 ? null : log.get(index - 1).stopwatch;
        return last == null || last.run() / LEADERS_PER_BOOT != log.get(index).stopwatch.run() / LEADERS_PER_BOOT
                ? null
                : new Stopwatch(last.run(),
                        Math.max(last.micros() + 1, measuresStops ? log.get(index).stopwatch.micros() : 0));
    }

    void reboot() {
        leaders += LEADERS_PER_BOOT;
    }

    private static boolean isStampedWithin(byte[] frame, long from, long to) {
        long stamp = Frames.open(new Decoder(frame));
        return stamp >= from && stamp < to;
    }

    private void commit() {
        List<Pending> batch = pending;
        pending = new ArrayList<>();
        if (!hasQuorum) return;
        append(batch, date(), version, forcedQuorums);
    }

    private void append(List<Pending> batch, long date, RuleVersion rules, int forced) {
        LogEntry entry = new LogEntry(date, new Stopwatch(leaders, scheduler.now()),
                batch.stream().map(Pending::frame).toList());
        log.add(entry);
        shard.noteLapsed(lapsedBefore(log.size() - 1));
        shard.begin(rules, entry.clock, entry.stopwatch, forced);
        long began = shard.clock();
        List<byte[]> replies = entry.frames.stream().map(frame -> shard.apply(frame, true)).toList();
        shard.end();
        circumstances.add(new Circumstances(rules, forced, began, shard.clock(), shard.isSound()));
        for (int i = 0; i < replies.size(); i++) {
            batch.get(i).reply.accept(replies.get(i));
        }
    }

    Shard shard() {
        return shard;
    }
}
