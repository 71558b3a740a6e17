package org.payledger.server.host;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.payledger.consensus.Replica;
import org.payledger.ledger.codec.Codec;
import org.payledger.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the replica that has made something else of the log than the others. Each entry carries its leader's latest
 * digest, so agreeing costs no message. A replica whose digest is contradicted is <b>in dispute</b>: it answers nothing
 * and exchanges digests with the others, until a majority is with it, or is against it and it is rebuilt. A digest covers
 * all that came before, so one time settles every earlier one. It belongs to the replica's loop.
 */
final class CrossCheck {
    /** What replicas in dispute tell each other. Those of different forced quorums have applied different logs. */
    record Report(int shard, int forcedQuorums, byte[] digests) {
        static final Codec<Report> CODEC = Codec.of(Report.class);
    }

    private static final Logger LOG = LoggerFactory.getLogger(CrossCheck.class);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long NEVER = Long.MAX_VALUE;

    private final int shard;
    private final Loop loop;
    private final DigestPeers peers;
    private final Replica<?> replica;
    private final Map<Integer, Digests> others = new HashMap<>();
    private Digests own = new Digests();
    /** The earliest time at which it is contradicted, and no majority has been seen to agree with it. */
    private volatile long disputedTime = NEVER;
    private long confirmedTime = -1;
    private boolean asking;

    CrossCheck(int shard, Loop loop, DigestPeers peers, Replica<?> replica) {
        this.shard = shard;
        this.loop = loop;
        this.peers = peers;
        this.replica = replica;
    }

    /** Forgets the state that the replica has left. Any fault of the new one shows again with the next entry. */
    void restart() {
        own = new Digests();
        others.clear();
        disputedTime = NEVER;
        confirmedTime = -1;
    }

    /** Any thread may ask. */
    boolean inDispute() {
        return disputedTime != NEVER;
    }

    /** Takes this replica's digest between two entries. */
    void add(long time, long digest) {
        own.add(time, digest);
    }

    /** Takes another replica's digest. */
    void compare(long time, long digest) {
        if (time <= confirmedTime || time >= disputedTime || own.at(time).orElse(digest) == digest) return;
        if (!inDispute()) LOG.error("Replicas of shard {} have made different things of its log", shard);
        disputedTime = time;
        if (!asking) ask();
    }

    byte[] report() {
        return Report.CODEC.encode(new Report(shard, replica.status().forcedQuorums(), own.encode()));
    }

    void receive(int node, Report report) {
        List<Integer> voters = replica.status().members();
        if (report.forcedQuorums != replica.status().forcedQuorums() || !voters.contains(node))
            return;
        Digests theirs = Digests.decode(report.digests);
        others.put(node, theirs);
        for (int age = theirs.size() - 1; age >= 0; age--) {
            OptionalLong mine = own.at(theirs.time(age));
            if (mine.isEmpty() || mine.getAsLong() == theirs.digest(age)) continue;
            // Only the first difference counts, since all that follow come of it.
            compare(theirs.time(age), theirs.digest(age));
            break;
        }
        if (inDispute()) count(voters);
    }

    private void ask() {
        List<Integer> voters = replica.status().members();
        if (inDispute()) count(voters);
        asking = inDispute();
        if (!asking) return;
        byte[] report = report();
        for (int node : voters) {
            if (node != peers.self())
                peers.exchange(node, report).thenAccept(answer -> receive(node, Report.CODEC.decode(answer)));
        }
        loop.schedule(RETRY_NANOS, this::ask);
    }

    /** Follows the majority at the latest time for which one is known. */
    private void count(List<Integer> voters) {
        for (int age = 0; age < own.size() && own.time(age) >= disputedTime; age++) {
            long time = own.time(age);
            Map<Long, Integer> votes = new HashMap<>();
            for (int node : voters) {
                Digests digests = node == peers.self() ? own : others.get(node);
                OptionalLong vote = digests == null ? OptionalLong.empty() : digests.at(time);
                if (vote.isEmpty() || 2 * votes.merge(vote.getAsLong(), 1, Integer::sum) <= voters.size()) continue;
                if (vote.getAsLong() == own.digest(age)) {
                    confirmedTime = time;
                    disputedTime = NEVER;
                } else {
                    replica.rebuild("what it made of the log differs from what a majority did");
                }
                return;
            }
        }
    }
}
