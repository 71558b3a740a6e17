package org.payledger.server.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The median of some nodes' clocks, or the {@linkplain TieBreak right one} of two, so that one wild clock cannot move time. A peer's
 * last reading is carried forward by this node's monotonic clock, which setting the date does not touch. Thread-safe.
 */
public final class MedianClock {
    /** So many clocks outvote a wrong one. */
    static final int ENOUGH = 3;

    /** This node's own reading is more exact than any peer's, so it stands if it is this close to the median. */
    private static final long TOLERANCE_MICROS = 1000;
    /** Less than any jump that a node doubts, and more than readings differ by. */
    private static final long LEAST_DOUBTED_MICROS = 100_000;
    /** A reading of a node that is gone must not make a majority with a second wild clock later. */
    private static final long READING_LIFE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /**
     * @param aheadMicros a jump ahead that {@code micros} leaves out
     * @param delayMicros how long it may have been on its way
     */
    private record Reading(long micros, long aheadMicros, long delayMicros, long heardNanos) {
        long askedNanos() {
            return heardNanos - delayMicros * 1000;
        }

        long dateAt(long nowNanos) {
            return micros + aheadMicros + (nowNanos - heardNanos) / 1000;
        }
    }

    final TieBreak tieBreak;
    final MedianPace pace;
    final Slew slew;
    private final SynchronisedClocks synchronised = new SynchronisedClocks();

    private final int self;
    private final LongSupplier wallMicros;
    private final LongSupplier nanos;
    private final SteadyClock steady;
    private final Map<Integer, Reading> readings = new ConcurrentHashMap<>();
    private volatile long aheadMicros;
    private volatile long aheadSinceNanos;
    private volatile @Nullable KeptClockError keptError;

    public MedianClock(int self, LongSupplier wallMicros, LongSupplier nanos, LongSupplier slewNanos) {
        this.self = self;
        this.wallMicros = wallMicros;
        this.nanos = nanos;
        long now = nanos.getAsLong();
        slew = new Slew(slewNanos, now);
        pace = new MedianPace(self, synchronised);
        tieBreak = new TieBreak(() -> nanos.getAsLong() - slew.nanos());
        steady = new SteadyClock(wallMicros.getAsLong(), now / 1000);
    }

    public void keepErrorIn(KeptClockError file) {
        keptError = file;
    }

    /** This node's own clock, less any jump ahead that is still in doubt. */
    public synchronized long ownMicros() {
        long date = wallMicros.getAsLong();
        long now = nanos.getAsLong();
        slew.sample(now);
        long micros = steady.read(date, now / 1000);
        long ahead = Math.max(0, steady.jumpMicros());
        if (ahead - aheadMicros > LEAST_DOUBTED_MICROS) aheadSinceNanos = nanos.getAsLong();
        aheadMicros = ahead;
        return micros;
    }

    /**
     * Takes the word of this machine's time daemon, which must come every second.
     *
     * @param errorMicros how far the clock may be from the true time, or null if no daemon has synchronised it
     */
    public void hearDaemon(@Nullable Long errorMicros) {
        boolean isRight = errorMicros != null && errorMicros <= TieBreak.AGREEMENT_MICROS / 2 && jumpMicros() <= 0;
        heardOfDaemon(self, isRight ? Objects.requireNonNullElse(synchronisedMicros(), 0L) : null);
    }

    /** For how long a time daemon has vouched for this node's clock, or null if none does. */
    @Nullable
    Long synchronisedMicros() {
        return synchronised.lastedMicros(self, nanos.getAsLong() / 1000);
    }

    /** Takes a node's {@link #synchronisedMicros}. */
    void heardOfDaemon(int node, @Nullable Long lastedMicros) {
        synchronised.heard(node, lastedMicros, nanos.getAsLong() / 1000);
    }

    /** See {@link Slew} and {@link MedianPace}. */
    public long paceCorrectionMicros() {
        return pace.correctionMicros() - slew.micros();
    }

    /** This node's clock as it is set. */
    public long dateMicros() {
        return wallMicros.getAsLong();
    }

    /** How far this node's clock has jumped, while that is in doubt; otherwise 0. */
    public synchronized long jumpMicros() {
        ownMicros();
        return steady.jumpMicros();
    }

    /** Whether this node saw its clock jump by this much at least, and stay there for ten minutes. */
    public synchronized boolean sawLastingJump(long micros) {
        return steady.explains(micros);
    }

    /**
     * The time for a shard's next log entry, which needs the clocks of a majority of its voters. The shard's other
     * nodes count too: with fewer voters than usual, one clock could drag the whole ledger ahead. Only a
     * quorum that an operator has forced may go by one clock, and only while no other is known. Until it has all its
     * replicas again, it takes the earlier of two between which nothing decides.
     */
    public OptionalLong microsFor(ClusterMap map, int shard, List<Integer> voters, boolean forced) {
        if (shard >= map.placements().size()) return OptionalLong.empty();
        Placement placement = map.placements().get(shard);
        // A voter and its successor may share one vote, and then the others must be able to go on without both.
        int places = map.replicas() > 1 && voters.size() == map.replicas() + 1 ? map.replicas() : voters.size();
        int majority = places / 2 + 1;
        if (voters.size() >= map.replicas()) return microsAmong(voters, majority);
        boolean young = !forced && placement.members().size() < map.replicas();
        List<Integer> nodes = Stream.concat(voters.stream(), placement.involved()).distinct().toList();
        OptionalLong agreed = microsAmong(nodes, young ? Math.max(2, majority) : majority);
        if (agreed.isPresent() || !forced) return agreed;
        long[] times = tooFewAmong(nodes);
        return times.length < majority ? agreed : OptionalLong.of(times[0]);
    }

    /**
     * How far the truth may be beyond a date that {@link #microsFor} has just given. While some clocks are unknown, the
     * later of the known may be the right ones. The result is negated if it rests on those alone.
     */
    public long doubtedMicros(List<Integer> nodes, long dateMicros) {
        long[] times = unlessOutvoted(nodes, known(nodes, ownMicros()));
        int latest = latestMedianOf(times, nodes);
        long tied = latest > (times.length - 1) / 2 && !isLatestOutvoted(nodes, times) ? times[latest] - dateMicros : 0;
        long jumped = jumpedBeyond(nodes, dateMicros);
        if (tied > Math.max(0, jumped) + LEAST_DOUBTED_MICROS) return -tied;
        return jumped > LEAST_DOUBTED_MICROS ? jumped : 0;
    }

    /** The place among the known clocks of what would be the upper median, if all the unknown ones were later. */
    private static int latestMedianOf(long[] times, List<Integer> nodes) {
        return Math.min(times.length - 1, nodes.size() / 2);
    }

    /** Whether three or more known clocks differ, and the unknown ones could still decide between them. */
    private static boolean isSplit(long[] times, List<Integer> nodes) {
        return times.length >= ENOUGH
                && times[latestMedianOf(times, nodes)] - times[(times.length - 1) / 2] > TieBreak.AGREEMENT_MICROS;
    }

    private boolean isLatestOutvoted(List<Integer> nodes, long[] times) {
        return isSplit(times, nodes) && tieBreak
                .votesForLate(heardAmong(nodes), times[(times.length - 1) / 2], times[latestMedianOf(times, nodes)])
                .equals(List.of(false));
    }

    /**
     * How far most clocks are beyond a date, by jumps that are still in doubt. Machines that were suspended together all
     * jump, so what a peer was asked before this node's last jump counts for nothing.
     */
    long jumpedBeyond(List<Integer> nodes, long dateMicros) {
        long ownAhead = aheadMicros;
        if (ownAhead == 0 && !hasAnyJumped(nodes)) return 0;
        long now = nanos.getAsLong();
        long own = wallMicros.getAsLong();
        long life = ownAhead == 0 ? READING_LIFE_NANOS : Math.min(READING_LIFE_NANOS, now - aheadSinceNanos);
        long[] times = LongStream.concat(LongStream.of(own),
                nodes.stream().map(readings::get).filter(peer -> peer != null && now - peer.askedNanos() < life)
                        .mapToLong(peer -> peer.dateAt(now)))
                .sorted().toArray();
        return (times.length > nodes.size() / 2 ? times[(times.length - 1) / 2] : own) - dateMicros;
    }

    private boolean hasAnyJumped(List<Integer> nodes) {
        for (int node : nodes) {
            Reading reading = readings.get(node);
            if (reading != null && reading.aheadMicros > 0) return true;
        }
        return false;
    }

    /** The known clocks of some nodes, if they are too few to outvote a wrong one; otherwise none. */
    long[] tooFewAmong(List<Integer> nodes) {
        long[] times = known(nodes, ownMicros());
        return times.length < ENOUGH ? times : new long[0];
    }

    /**
     * The lower median of those of the nodes' clocks that are known. Empty if fewer than {@code needed} are, or if two
     * disagree and nothing shows which is right.
     */
    OptionalLong microsAmong(List<Integer> nodes, int needed) {
        long own = ownMicros();
        long[] times = known(nodes, own);
        return times.length < needed ? OptionalLong.empty() : decide(nodes, times, own);
    }

    /** Remembers the time that these nodes' clocks agree on. In a tie, a node that remembers none takes the outcome. */
    void remember(List<Integer> nodes) {
        long own = ownMicros();
        long[] times = known(nodes, own);
        if (times.length > 1 && !isSplit(times, nodes) && (!isTie(times) || tieBreak.memoryOf(self) == null))
            decide(nodes, times, own).ifPresent(micros -> tieBreak.remember(self, micros));
        if (times.length > 1) {
            decide(nodes, times, own).ifPresent(agreed -> {
                if (aheadMicros > 0) believeCorrection(agreed);
                suspectWrongClock(nodes, own, agreed);
            });
        }
        KeptClockError error = keptError;
        if (error != null) recall(error, nodes, times, own);
    }

    /** Keeps this clock's error. If nothing else decides a tie, and that error is just what parts the two, the other clock is right. */
    private void recall(KeptClockError error, List<Integer> nodes, long[] times, long own) {
        Long memory = tieBreak.memoryOf(self);
        if (memory != null) {
            error.keep(own - memory, nanos.getAsLong());
            return;
        }
        if (!isTie(times) || decide(nodes, times, own).isPresent()) return;
        long other = times[times[0] == own ? 1 : 0];
        if (error.explains(own - other)) tieBreak.remember(self, other);
    }

    private void suspectWrongClock(List<Integer> nodes, long own, long agreedMicros) {
        long now = nanos.getAsLong();
        for (int node : heardAmong(nodes)) {
            Reading peer = readings.get(node);
            long error = Math.abs((peer == null ? own : peer.dateAt(now)) - agreedMicros);
            if (error > TieBreak.AGREEMENT_MICROS + (peer == null ? 0 : peer.delayMicros))
                pace.suspect(node, now / 1000);
        }
    }

    /** A jump to the time that the clocks agree on without it needs no probation. */
    private synchronized void believeCorrection(long agreedMicros) {
        if (Math.abs(ownMicros() + aheadMicros - agreedMicros) <= TieBreak.AGREEMENT_MICROS) steady.believe();
    }

    /** These clocks, or only one of two if the nodes' memories are all for that. */
    long[] unlessOutvoted(List<Integer> nodes, long[] times) {
        if (!isTie(times)) return times;
        List<Boolean> forLate = tieBreak.votesForLate(heardAmong(nodes), times[0], times[1]);
        return forLate.size() == 1 ? new long[]{times[forLate.getFirst() ? 1 : 0]} : times;
    }

    private List<Integer> heardAmong(List<Integer> nodes) {
        long now = nanos.getAsLong();
        return nodes.stream().filter(node -> node == self || isFresh(readings.get(node), now)).toList();
    }

    private OptionalLong decide(List<Integer> nodes, long[] times, long own) {
        if (isTie(times)) {
            long now = nanos.getAsLong();
            List<Integer> heard = heardAmong(nodes);
            long earliestDate = heard.stream().map(readings::get)
                    .mapToLong(peer -> peer == null ? dateMicros() : peer.dateAt(now)).min().orElse(times[0]);
            Long vouched = synchronised.onlyAmong(heard, 0, now / 1000).map(node -> known(List.of(node), own))
                    .filter(time -> time.length > 0).map(time -> time[0]).orElse(null);
            return tieBreak.between(heard, times[0], times[1], earliestDate, vouched);
        }
        long median = times[(times.length - 1) / 2];
        return OptionalLong.of(Math.abs(own - median) <= TOLERANCE_MICROS ? own : median);
    }

    private static boolean isTie(long[] times) {
        return times.length == 2 && times[1] - times[0] > TieBreak.AGREEMENT_MICROS;
    }

    private static boolean isFresh(@Nullable Reading reading, long nowNanos) {
        return reading != null && nowNanos - reading.heardNanos < READING_LIFE_NANOS;
    }

    /** In order. */
    private long[] known(List<Integer> nodes, long own) {
        long now = nanos.getAsLong();
        long[] times = new long[nodes.size()];
        int known = 0;
        for (int node : nodes) {
            Reading reading = readings.get(node);
            if (node == self) {
                times[known++] = own;
            } else if (reading != null && isFresh(reading, now)) {
                long earliest = reading.micros() + (now - reading.heardNanos()) / 1000;
                // An answer that was held up is no evidence that its sender's clock is behind.
                times[known++] = earliest <= own && own <= earliest + reading.delayMicros() ? own : earliest;
            }
        }
        Arrays.sort(times, 0, known);
        return known == times.length ? times : Arrays.copyOf(times, known);
    }

    void heard(int node, long micros, long jumpMicros, long roundTripNanos) {
        readings.put(node, new Reading(micros, Math.max(0, jumpMicros), roundTripNanos / 1000, nanos.getAsLong()));
    }
}
