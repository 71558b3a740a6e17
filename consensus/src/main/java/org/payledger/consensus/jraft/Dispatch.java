package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.jraft.Feed.Asked;
import org.payledger.consensus.log.Configuration;

/**
 * Sends a leader's appends, heartbeats and quorum rounds in few packets. A heartbeat waits until the follower has been
 * sent nothing for a whole interval. A thrifty leader also sends at once to a bare majority only. Each other follower is
 * a spare, which gets its entries together in place of its heartbeats. When the majority is late, a spare gets them at
 * once, and takes the place of the slowest.
 *
 * <p>
 * All this only delays and merges requests. <b>Each gets the reply of its own follower, to a message of its own term
 * that left after it was made</b>, so a round proves what it would have alone. Thread-safe.
 */
final class Dispatch {
    /** Added to twice a spare's usual time, this is how long a majority may take. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long NEVER = Long.MAX_VALUE;

    /** What a dispatch works with. No method blocks. */
    interface Surroundings {
        long nanos();

        void after(long delayNanos, Runnable task);

        /** Runs a task on another thread. */
        void elsewhere(Runnable task);

        Configuration voters();

        /** The last entry on the leader's own disk. */
        long durableIndex();

        CompletableFuture<Message> send(int node, AppendEntriesRequest request);
    }

    private final Surroundings world;
    private final long heartbeatNanos;
    private final long lagNanos;
    private final boolean thrifty;
    private final long startNanos;
    private final Map<String, Feed> feeds = new LinkedHashMap<>();
    private Configuration voters = Configuration.NONE;
    private long term;
    private long alarmNanos = NEVER;

    Dispatch(Surroundings world, long heartbeatNanos, boolean thrifty) {
        this.world = world;
        this.heartbeatNanos = heartbeatNanos;
        this.thrifty = thrifty;
        lagNanos = heartbeatNanos * 3 / 4;
        startNanos = world.nanos();
    }

    /** Takes a request, which is part of a quorum round if one is given. */
    synchronized CompletableFuture<Message> submit(AppendEntriesRequest request, @Nullable CompletableFuture<?> round) {
        long now = now();
        if (request.getTerm() != term) {
            flush();
            feeds.clear();
            term = request.getTerm();
        }
        Feed feed = feeds.get(request.getPeerId());
        boolean known = feed != null;
        if (feed == null) {
            feed = new Feed(request.getPeerId(), now - heartbeatNanos);
            feeds.put(request.getPeerId(), feed);
        }
        if (thrifty && (!known || !voters.equals(world.voters()))) chooseSpares();
        var asked = new Asked(new CompletableFuture<>(), request, now, round);
        if (isQuestion(request)) {
            feed.questions.add(asked);
        } else {
            if (!feed.appends.isEmpty() && !feed.isContinuedBy(request)) sendAppends(feed, now);
            feed.appends.add(asked);
        }
        sendDue(now);
        return asked.reply();
    }

    /** Sends all that is held. */
    synchronized void flush() {
        for (Feed feed : feeds.values()) {
            if (!feed.appends.isEmpty()) sendAppends(feed, now());
            if (!feed.questions.isEmpty()) sendQuestions(feed, now());
        }
    }

    static boolean isQuestion(AppendEntriesRequest request) {
        return request.getEntriesCount() == 0 && !request.hasData();
    }

    /** While the members change there is no spare, and a replica that is catching up to join is never one. */
    private void chooseSpares() {
        voters = world.voters();
        int needed = voters.former().isEmpty() ? voters.members().size() / 2 : Integer.MAX_VALUE;
        for (Feed feed : feeds.values())
            feed.spare = voters.contains(feed.member) && --needed < 0;
    }

    private void sendDue(long now) {
        long next = NEVER;
        for (Feed feed : feeds.values()) {
            if (feed.spare && neededAt(feed) <= now) promote(feed);
        }
        for (Feed feed : feeds.values()) {
            if (appendsDueAt(feed) <= now) sendAppends(feed, now);
            if (questionsDueAt(feed) <= now) sendQuestions(feed, now);
            next = Math.min(next, Math.min(appendsDueAt(feed), questionsDueAt(feed)));
            if (feed.spare) next = Math.min(next, neededAt(feed));
        }
        if (next >= alarmNanos) return;
        long at = next;
        alarmNanos = at;
        world.after(at - now, () -> ring(at));
    }

    private synchronized void ring(long at) {
        if (alarmNanos != at) return;
        alarmNanos = NEVER;
        sendDue(now());
    }

    private long appendsDueAt(Feed feed) {
        if (feed.appends.isEmpty()) return NEVER;
        return feed.spare && !feed.isFull() ? feed.reachedNanos + lagNanos : 0;
    }

    private long questionsDueAt(Feed feed) {
        if (feed.questions.isEmpty()) return NEVER;
        return !feed.spare && openRound(feed) != null ? 0 : feed.reachedNanos + heartbeatNanos;
    }

    /** When the majority will be late with something that a spare has not been sent. */
    private long neededAt(Feed spare) {
        Asked oldest = openRound(spare);
        for (Asked append : spare.appends) {
            if (hasMajority(Feed.lastIndex(append.request()))) continue;
            if (oldest == null || append.atNanos() < oldest.atNanos()) oldest = append;
            break;
        }
        return oldest == null ? NEVER : oldest.atNanos() + 2 * spare.usualNanos + GRACE_NANOS;
    }

    private static @Nullable Asked openRound(Feed feed) {
        for (Asked question : feed.questions) {
            if (question.round() != null && !question.round().isDone()) return question;
        }
        return null;
    }

    private boolean hasMajority(long index) {
        int holders = world.durableIndex() >= index ? 1 : 0;
        for (Feed feed : feeds.values()) {
            if (feed.matchedIndex >= index && voters.contains(feed.member)) holders++;
        }
        return holders > voters.members().size() / 2;
    }

    private void promote(Feed spare) {
        Feed slowest = null;
        for (Feed feed : feeds.values()) {
            if (feed.spare || !voters.contains(feed.member)) continue;
            if (slowest == null || feed.confirmedNanos < slowest.confirmedNanos) slowest = feed;
        }
        spare.spare = false;
        if (slowest != null) slowest.spare = true;
    }

    private void sendAppends(Feed feed, long now) {
        AppendEntriesRequest merged = feed.merged();
        List<Asked> carried = take(feed.appends);
        // These stay in line, since the reply may wait for the follower's disk.
        List<Asked> riding = List.copyOf(feed.questions);
        // Probes follow a failure, and may well fail too.
        if (feed.appendsInFlight++ == 0 && merged.getEntriesCount() > 0) feed.reachedNanos = now;
        send(feed, merged, carried, agreed -> {
            feed.appendsInFlight--;
            if (!agreed) return List.of();
            feed.matchedIndex = Math.max(feed.matchedIndex, Feed.lastIndex(merged));
            feed.took(now() - now);
            feed.questions.removeAll(riding);
            return riding;
        });
    }

    private void sendQuestions(Feed feed, long now) {
        List<Asked> carried = take(feed.questions);
        feed.reachedNanos = now;
        send(feed, carried.getLast().request(), carried, _ -> List.of());
    }

    /** Notes a reply, under the lock, and gives the further requests that it answers. */
    @FunctionalInterface
    private interface Outcome {
        List<Asked> note(boolean agreed);
    }

    private void send(Feed feed, AppendEntriesRequest request, List<Asked> carried, Outcome outcome) {
        long sentNanos = now();
        world.send(feed.member.node(), request).whenComplete((reply, failure) -> {
            Runnable settle = () -> {
                boolean agreed = reply instanceof AppendEntriesResponse answer && answer.getSuccess()
                        && answer.getTerm() == request.getTerm();
                synchronized (this) {
                    if (agreed) feed.confirmedNanos = Math.max(feed.confirmedNanos, sentNanos);
                    feed.reachedNanos = Math.max(feed.reachedNanos, feed.confirmedNanos);
                    carried.addAll(outcome.note(agreed));
                }
                for (Asked asked : carried) {
                    if (failure == null) asked.reply().complete(reply);
                    else
                        asked.reply().completeExceptionally(failure);
                }
            };
            // The library calls in here holding its locks, and takes them for a reply.
            if (Thread.holdsLock(this)) world.elsewhere(settle);
            else
                settle.run();
        });
    }

    private static List<Asked> take(List<Asked> held) {
        List<Asked> taken = new ArrayList<>(held);
        held.clear();
        return taken;
    }

    private long now() {
        return world.nanos() - startNanos;
    }
}
