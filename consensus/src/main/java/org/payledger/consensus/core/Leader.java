package org.payledger.consensus.core;

import static org.payledger.consensus.core.Invariant.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A replica's leadership of one term. It sends entries before it has synced them, and counts itself only after. */
public final class Leader implements Role {
    /** A follower is silent while it loads a checkpoint that it has copied, so the log is kept for it this long. */
    static final long COPY_SILENCE_NANOS = TimeUnit.MINUTES.toNanos(2);
    /** A follower that lacks less than this would not hold up commits if it became a voter. */
    static final int NEAR_BYTES = 1 << 20;
    /** A new leader has this many election timeouts to apply the entries before its own. */
    private static final int REPLAY_TIMEOUTS = 5;
    private static final int PACE_TICKS = 5;
    private static final Comparator<Progress> PROMPT_FIRST = Comparator
            .comparing((Progress follower) -> !follower.isActive())
            .thenComparing(follower -> follower.spare)
            .thenComparingLong(follower -> -follower.match).thenComparingLong(follower -> -follower.round);

    private final Raft raft;
    private final RaftLog log;
    private final Map<Integer, Voice> roster;
    private final Map<Integer, Progress> followers = new TreeMap<>();
    private final ReadRounds rounds = new ReadRounds();
    private final ArrayDeque<Long> commitsAtTicks = new ArrayDeque<>();
    private final Thrift thrift;
    private final Attendance attendance;
    private final long firstIndex;
    private final long electedAt;
    private long commit;
    /** The entry that the latest read must see. */
    private long roundIndex;
    private long bytesAtTick;
    private long roundTripNanos;
    private boolean ticked;
    private int heir = Raft.NOBODY;
    private long handOverBy;
    private boolean heirTold;

    Leader(Raft raft, Map<Integer, Voice> roster, Map<Integer, Voice> electors) {
        this.raft = raft;
        this.roster = roster;
        log = raft.log;
        electedAt = raft.now;
        bytesAtTick = log.endBytes();
        thrift = new Thrift(raft, followers.values());
        attendance = new Attendance(raft, this);
        List<Long> nonces = new ArrayList<>();
        if (raft.trust() != Trust.SURE) nonces.add(raft.voice().nonce());
        for (int node : log.members().all()) {
            if (node == raft.self) continue;
            Voice voice = electors.get(node);
            Progress follower = new Progress(raft, this, node, voice);
            followers.put(node, follower);
            if (voice != null && !follower.isSure()) {
                follower.welcomed = voice.nonce();
                nonces.add(voice.nonce());
            }
        }
        // A forced quorum can have a new shard founded twice, by different lists. The first leader's then holds for all.
        if (log.last().isFounding()) append(Entry.Kind.MEMBERS, log.members().encode());
        firstIndex = append(Entry.Kind.WELCOME, Comeback.welcoming(nonces)).index();
    }

    /** The first entry of this term. Once that is committed, so is everything that earlier leaders committed. */
    public long firstIndex() {
        return firstIndex;
    }

    /** The last entry that this leader has committed. */
    public long commit() {
        return commit;
    }

    /** Whether it takes entries: it is sure and active, has committed in its term, and is not handing over. */
    public boolean isServing() {
        return log.commit() >= firstIndex && heir == Raft.NOBODY && raft.trust() == Trust.SURE && isActive(raft.self);
    }

    public Position propose(byte[] data) {
        check(isServing(), "only a serving leader takes entries", log.commit(), firstIndex);
        return append(Entry.Kind.DATA, data);
    }

    /** Returns the round that a read which arrives now has to wait for. */
    public long requestRound() {
        roundIndex = readIndex();
        return rounds.request();
    }

    /** The latest round that a quorum has answered. */
    public long confirmedRound() {
        return rounds.confirmed();
    }

    /** The last entry that a read which arrives now must see. A follower may have committed it already. */
    public long readIndex() {
        return log.last().index();
    }

    /** The least time in which the nearest majority has answered. It tells distance, whatever the load. */
    public long roundTripNanos() {
        return roundTripNanos;
    }

    /** The followers, with those last that are not active voters, are spares or are behind. */
    public List<Integer> promptFollowers() {
        List<Progress> sorted = new ArrayList<>(followers.values());
        sorted.sort(PROMPT_FIRST);
        List<Integer> nodes = new ArrayList<>(sorted.size());
        sorted.forEach(follower -> nodes.add(follower.node));
        return nodes;
    }

    /** Has a follower told at once as each entry that is now in the log is committed, even if it is a spare. */
    public void hasten(int node) {
        Progress follower = followers.get(node);
        if (follower == null) return;
        follower.awaited = log.last().index();
        follower.hastened = true;
    }

    /** The voters that are heard from, and have yet to acknowledge an entry. */
    public List<Integer> votersWithout(long index) {
        return followers.values().stream()
                .filter(follower -> follower.match < index && follower.wasHeardWithin(raft.timing.timeout()))
                .map(follower -> follower.node).filter(log.members().voters()::contains).toList();
    }

    /** Members change one at a time, and only after a commit in this term, so that any two quorums meet. */
    public boolean mayChangeMembers() {
        return isServing() && log.membersIndex() <= log.commit();
    }

    public void changeMembers(Membership next) {
        check(mayChangeMembers(), "one change of members at a time", log.membersIndex(), log.commit());
        check(next.hasActiveMajority(), "most voters stay active", next.deactivated().size(), next.voters().size());
        List<Integer> nodes = next.all();
        followers.keySet().retainAll(nodes);
        for (int node : nodes) {
            if (node != raft.self) followers.computeIfAbsent(node, _ -> new Progress(raft, this, node, null));
        }
        append(Entry.Kind.MEMBERS, next.encode());
        thrift.review(false);
    }

    /** The members after the next step towards making a node a voter in another's place, which may be nobody's. */
    public Membership promoting(int node, int leaving) {
        return raft.settings.clusterVersion().getAsInt() >= Membership.VERSION_OF_JOINT
                ? log.members().replacing(leaving, node)
                : log.members().adding(node);
    }

    /** Whether some members have a quorum of sure and active voters that answer, without one node's help. */
    public boolean hasQuorumWithout(Membership members, int absent) {
        return Quorum.isReached(members, node -> node != absent && members.isActive(node)
                && (node == raft.self || isCaughtUp(node)) ? Trust.SURE : null);
    }

    /** Whether a follower could discard its files now. */
    public boolean canDoWithout(int node) {
        return mayChangeMembers() && hasQuorumWithout(log.members(), node);
    }

    /** Counts out a follower that has stopped, until it is back. */
    public void excuse(int node) {
        Progress follower = followers.get(node);
        if (follower != null) follower.voice = null;
    }

    /** Whether a follower is sure, answers, and is near the end of the log. */
    public boolean isCaughtUp(int node) {
        Progress follower = followers.get(node);
        return follower != null && follower.isSure() && follower.wasHeardWithin(raft.timing.timeout())
                && follower.match >= log.base().index()
                && log.bytesBetween(follower.match, log.commit()) < NEAR_BYTES;
    }

    /** Whether a follower has applied what was committed an election timeout ago. */
    public boolean keepsPace(int node) {
        Progress follower = followers.get(node);
        return follower != null && commitsAtTicks.size() == PACE_TICKS && follower.applied >= commitsAtTicks.getFirst();
    }

    /** Whether a follower has been silent for some time, or for much longer if it may be loading a checkpoint. */
    public boolean isSilent(int node, long nanos) {
        Progress follower = followers.get(node);
        if (follower == null) return true;
        return !follower.isCopying() && !follower.wasHeardWithin(nanos);
    }

    /** The indexes of the checkpoints that followers are catching up from. Only these and the latest need be kept. */
    public List<Long> offeredCheckpoints() {
        List<Long> indexes = new ArrayList<>();
        for (Progress follower : followers.values())
            follower.reviewOffer().ifPresent(indexes::add);
        return indexes;
    }

    /** Stops taking entries, and tells an active voter to stand once it has them all. Returns false if it is not fit to. */
    public boolean handOver(int node) {
        if (heir != Raft.NOBODY || !isActive(node) || !isCaughtUp(node)) return false;
        heir = node;
        heirTold = false;
        handOverBy = raft.now + 2 * raft.timing.timeout();
        thrift.review(false);
        return true;
    }

    /** Hands over to the voter that has most of the log, if one is fit. */
    public boolean handOver() {
        return followers.values().stream().sorted(Comparator.comparingLong(follower -> -follower.match))
                .anyMatch(follower -> handOver(follower.node));
    }

    public boolean isHandingOver() {
        return heir != Raft.NOBODY;
    }

    void acknowledged(int from, Message.Ack ack) {
        Progress follower = followers.get(from);
        if (follower == null) return;
        if (ack.match() > log.last().index() || ack.round() >= rounds.next()) {
            // It has been sent what this leader does not remember sending.
            raft.doubt();
            return;
        }
        follower.acknowledged(ack);
        attendance.overheard(from, ack.overheard());
        if (Boolean.logicalOr(advanceCommit(), confirmRound())) thrift.promote(follower);
        // A quorum that has applied an entry has secured it, so a stalled disk here holds up no answer.
        if (follower.applied > log.secured())
            log.secureUpTo(reachedByQuorum(0, other -> other.applied, log.secured()));
    }

    void rejected(int from, Message.Reject reject) {
        Progress follower = followers.get(from);
        if (follower != null && reject.round() > 0) follower.rejected(reject, rounds.next());
    }

    void loaded(Ready.Load load, List<Entry> entries) {
        Progress follower = followers.get(load.forNode());
        if (follower != null) follower.loaded(load, entries);
    }

    /** Only an entry of this term is committed by counting. Those before it follow. */
    private boolean advanceCommit() {
        long index = reachedByQuorum(log.synced(), follower -> follower.match, follower -> follower.lag.countsFrom(),
                log.commit());
        if (index <= log.commit() || index < firstIndex) return false;
        log.commitUpTo(index);
        commit = index;
        thrift.answered();
        return true;
    }

    @Override
    public void written() {
        advanceCommit();
    }

    /** Whether a follower commits an entry by syncing it after this leader has, as one of three voters does. */
    boolean isQuorumWith(Progress follower) {
        return mayChangeMembers() && follower.isSure() && follower.lag.countsFrom() <= log.commit()
                && Quorum.isReached(log.members(),
                        node -> node == raft.self || node == follower.node ? Trust.SURE : null);
    }

    @Override
    public void tick() {
        ticked = true;
        heirTold = false;
        if (commitsAtTicks.size() == PACE_TICKS) commitsAtTicks.removeFirst();
        commitsAtTicks.add(log.commit());
        if (heir != Raft.NOBODY && raft.now >= handOverBy) heir = Raft.NOBODY;
        if (!isActive(raft.self) && log.commit() >= firstIndex) handOver();
        if (raft.applied < firstIndex && raft.now - electedAt > REPLAY_TIMEOUTS * raft.timing.timeout())
            handOverToOneThatHasReplayed();
        Membership moved = attendance.next();
        if (moved != null) changeMembers(moved);
        thrift.review(mayChangeMembers());
        paceLaggards();
        measureRoundTrip();
        noteHoldings();
        if (!isQuorum(true, follower -> follower.wasHeardWithin(raft.timing.solitude()))) raft.follow(Raft.NOBODY);
    }

    /** Owes a heartbeat to each follower that has not been sent anything lately, as after a tick. */
    public void beat() {
        ticked = true;
    }

    @Override
    public long deadline() {
        return thrift.deadline();
    }

    @Override
    public void expire() {
        thrift.expire();
    }

    @Override
    public boolean hasNews() {
        for (Progress follower : followers.values()) {
            if (follower.lacksNews()) return true;
        }
        return false;
    }

    @Override
    public void flush() {
        welcome();
        logLandmarks();
        long round = rounds.next();
        boolean prompt = rounds.isAwaited();
        boolean sent = followers.isEmpty();
        for (Progress follower : followers.values()) {
            boolean heartbeat = ticked && raft.now - follower.sentAt >= raft.timing.heartbeat() / 2;
            if (!heartbeat && !follower.hastened && !follower.isAwaited()
                    && thrift.holdsBack(follower))
                continue;
            boolean owed = rounds.isOwedTo(follower);
            // The others answer when they have synced, which is soon enough to stand in for the one that is waited for.
            // So does that one, if the read waits for these entries anyway.
            if (follower.sendEntries(round, owed && follower.hastened && follower.hasBeenSent(roundIndex))) {
                sent = true;
            } else if (heartbeat || owed || follower.sentRound == 0) {
                follower.sendHeartbeat(round, prompt);
                sent = true;
            } else if (follower.lacksNews()) {
                follower.sendNews();
            }
            follower.hastened = false;
        }
        ticked = false;
        if (sent || rounds.isUnsent()) rounds.markSent();
        if (prompt) confirmRound();
        thrift.waiting(rounds.isInFlight() || log.commit() < log.last().index());
        tellHeir();
    }

    /** The longest log wins an election, even if its replica is the last that could serve. */
    private void handOverToOneThatHasReplayed() {
        for (Progress follower : followers.values()) {
            if (follower.applied >= firstIndex && handOver(follower.node)) return;
        }
    }

    private void noteHoldings() {
        raft.holdings.note(raft.self, Math.min(log.synced(), log.commit()));
        raft.silences.note(raft.self, raft.now, true);
        for (Progress follower : followers.values()) {
            raft.holdings.note(follower.node, Math.min(follower.match, log.commit()));
            follower.lacksHoldings = true;
            raft.silences.note(follower.node, follower.isCopying() ? raft.now : follower.heardAt,
                    follower.heardAt > electedAt);
        }
    }

    private void measureRoundTrip() {
        int needed = log.members().voters().size() / 2;
        long[] times = followers.values().stream()
                .filter(follower -> isActive(follower.node) && follower.wasHeardWithin(raft.timing.solitude()))
                .mapToLong(follower -> follower.quickestNanos).filter(nanos -> nanos < Long.MAX_VALUE).sorted()
                .toArray();
        roundTripNanos = needed == 0 || times.length < needed ? 0 : times[needed - 1];
    }

    private void paceLaggards() {
        long grownBytes = log.endBytes() - bytesAtTick;
        bytesAtTick = log.endBytes();
        for (Progress follower : followers.values())
            follower.pace(grownBytes,
                    follower.unsentBytes() > NEAR_BYTES && !hasQuorumWithout(log.members(), follower.node));
    }

    private boolean confirmRound() {
        if (!rounds.isAwaited()) return false;
        long round = reachedByQuorum(rounds.next() - 1, follower -> follower.round, rounds.confirmed());
        if (round <= rounds.confirmed()) return false;
        rounds.confirm(round);
        if (log.commit() == log.last().index()) thrift.answered();
        return true;
    }

    /** Logs the nonces of the followers that ask to become sure, once they are following the log. */
    private void welcome() {
        for (Progress follower : followers.values()) {
            Voice voice = follower.voice;
            if (voice == null || follower.isSure() || follower.match == 0 || heir != Raft.NOBODY) continue;
            if (follower.welcomed != null && follower.welcomed == voice.nonce()) continue;
            follower.welcomed = voice.nonce();
            append(Entry.Kind.WELCOME, Comeback.welcoming(List.of(voice.nonce())));
        }
    }

    private void logLandmarks() {
        for (Progress follower : followers.values()) {
            if (follower.lag.needsLandmark() && heir == Raft.NOBODY)
                follower.lag.marked(append(Entry.Kind.MEMBERS, log.members().encode()).index());
        }
    }

    /** Waits for the last commit too, so that the entries in flight are answered by this leader. */
    private void tellHeir() {
        Progress follower = followers.get(heir);
        long last = log.last().index();
        if (follower == null || heirTold || follower.match < last || log.commit() < last) return;
        raft.send(heir, new Message.TimeoutNow(raft.term()));
        heirTold = true;
    }

    private long reachedByQuorum(long own, ToLongFunction<Progress> value, long floor) {
        return reachedByQuorum(own, value, _ -> 0, floor);
    }

    /**
     * The highest value that a quorum has reached, or the floor if that is higher.
     *
     * @param least the lowest value for which a follower counts
     */
    private long reachedByQuorum(long own, ToLongFunction<Progress> value, ToLongFunction<Progress> least, long floor) {
        long best = floor;
        if (own > best && isQuorum(true, other -> value.applyAsLong(other) >= own && own >= least.applyAsLong(other)))
            best = own;
        for (Progress follower : followers.values()) {
            long reached = value.applyAsLong(follower);
            if (reached > best && isQuorum(own >= reached,
                    other -> value.applyAsLong(other) >= reached && reached >= least.applyAsLong(other))) {
                best = reached;
            }
        }
        return best;
    }

    private boolean isQuorum(boolean withSelf, Predicate<Progress> included) {
        return Quorum.isReached(log.members(), node -> {
            if (node == raft.self) return withSelf ? raft.trust() : null;
            Progress follower = followers.get(node);
            return follower != null && included.test(follower)
                    ? Quorum.counted(follower.voice, roster.get(node))
                    : null;
        });
    }

    private boolean isActive(int node) {
        return log.members().isActive(node);
    }

    private Position append(Entry.Kind kind, byte[] data) {
        Entry entry = Entry.after(log.last(), raft.term(), kind, data);
        raft.append(entry);
        return entry.position();
    }
}
