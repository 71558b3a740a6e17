package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.log.Member;

/** What a leader has yet to send to one follower in one term, and what it knows of it. {@link Dispatch} guards it. */
final class Feed {
    /** Fewer than the library has in flight, so that it never has an entry that is not yet here. */
    private static final int MAX_HELD_ENTRIES = 12;
    private static final int MAX_HELD_BYTES = 64 << 10;

    /**
     * A request of the library. Those without data are questions: heartbeats, and the parts of a quorum round.
     *
     * @param round what a read waits for, if this is part of one
     */
    record Asked(CompletableFuture<Message> reply, AppendEntriesRequest request, long atNanos,
            @Nullable CompletableFuture<?> round) {}

    final Member member;
    final List<Asked> appends = new ArrayList<>();
    final List<Asked> questions = new ArrayList<>();
    /** Whether a majority is expected without this follower. */
    boolean spare;
    int appendsInFlight;
    long matchedIndex;
    /** When the latest message left that has reached the follower, or that nothing stands in the way of. */
    long reachedNanos;
    /** When the latest message left that the follower has agreed to. */
    long confirmedNanos;
    long usualNanos;

    Feed(String peer, long longAgoNanos) {
        member = Peers.member(JRaftUtils.getPeerId(peer));
        reachedNanos = longAgoNanos;
        confirmedNanos = longAgoNanos;
    }

    static long lastIndex(AppendEntriesRequest append) {
        return append.getPrevLogIndex() + append.getEntriesCount();
    }

    /** Whether an append can share a message with those that are held. */
    boolean isContinuedBy(AppendEntriesRequest append) {
        return append.getEntriesCount() > 0 && lastIndex(appends.getLast().request()) == append.getPrevLogIndex();
    }

    /** Whether the held appends are worth a message already. A probe, which has no entries, always is. */
    boolean isFull() {
        int entries = 0;
        int bytes = 0;
        for (Asked held : appends) {
            entries += held.request().getEntriesCount();
            bytes += held.request().getData().size();
        }
        return entries == 0 || entries >= MAX_HELD_ENTRIES || bytes >= MAX_HELD_BYTES;
    }

    /** The held appends as one. */
    AppendEntriesRequest merged() {
        AppendEntriesRequest first = appends.getFirst().request();
        if (appends.size() == 1) return first;
        var merged = first.toBuilder().setCommittedIndex(appends.getLast().request().getCommittedIndex());
        ByteString data = first.getData();
        for (Asked next : appends.subList(1, appends.size())) {
            merged.addAllEntries(next.request().getEntriesList());
            data = data.concat(next.request().getData());
        }
        return merged.setData(data).build();
    }

    /** Notes how long an append took. One stall moves the estimate little. */
    void took(long nanos) {
        usualNanos = usualNanos == 0 ? nanos : usualNanos + Math.min(nanos - usualNanos, usualNanos) / 8;
    }
}
