package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.PingRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.engine.EngineParts;
import org.payledger.consensus.log.Position;
import org.payledger.net.Network;

/**
 * Hands peers' requests to the library, and holds back those that this replica must not act on. An append in the
 * current term runs on the network's thread. Anything that may wait for the disk runs, in order, on a worker.
 */
final class Inbox {
    private static final int MAX_WAITING = 256;
    private static final int APPLY_BYTES = 48 << 10;

    private final EngineParts parts;
    private final ImpatientNode node;
    private final Outbox outbox;
    private final LeaderWatch watch;
    private final CheckpointAdapter checkpoints;
    private final LongSupplier appliedIndex;
    private final String self;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private final AtomicLong leaderCommitIndex = new AtomicLong();
    private final AtomicLong untoldBytes = new AtomicLong();
    private final long tellNanos;
    private volatile long toldAtNanos = System.nanoTime();
    private volatile boolean closed;

    Inbox(EngineParts parts, ImpatientNode node, Outbox outbox, Patience patience, CheckpointAdapter checkpoints,
            LongSupplier appliedIndex) {
        this.parts = parts;
        this.node = node;
        this.outbox = outbox;
        watch = patience.watch;
        tellNanos = patience.heartbeatNanos() / 2;
        this.checkpoints = checkpoints;
        this.appliedIndex = appliedIndex;
        self = Peers.peer(parts.log().self()).toString();
    }

    long leaderCommitIndex() {
        return leaderCommitIndex.get();
    }

    void close() {
        closed = true;
    }

    void receive(int fromNode, byte[] bytes, Network.Responder responder) {
        Message request;
        try {
            request = Wire.parseRequest(bytes);
        } catch (InvalidProtocolBufferException e) {
            responder.refuse(String.valueOf(e.getMessage()));
            return;
        }
        if (request instanceof PingRequest) {
            responder.reply(new byte[0]);
            return;
        }
        String objection = objection(fromNode, request);
        if (objection != null) {
            responder.refuse(objection);
            return;
        }
        Answer answer = new Answer(responder);
        switch (request) {
            case AppendEntriesRequest append -> {
                watch.heardFrom(fromNode, append.getTerm());
                leaderCommitIndex.accumulateAndGet(append.getCommittedIndex(), Math::max);
                AppendEntriesRequest paced = paced(append);
                Runnable task = () -> handle(answer, () -> node.handleAppendEntriesRequest(paced, answer));
                boolean routine = append.getTerm() == parts.log().vote().term() && isIdle();
                if (!routine || !node.tryChanging(task)) enqueue(task, responder);
            }
            case RequestVoteRequest vote -> enqueue(() -> handle(answer,
                    () -> vote.getPreVote() ? preVote(vote) : node.handleRequestVoteRequest(vote)),
                    responder);
            case TimeoutNowRequest now ->
                enqueue(() -> handle(answer, () -> node.handleTimeoutNowRequest(now, answer)), responder);
            case InstallSnapshotRequest install -> parts.workers().execute(
                    () -> handle(answer, () -> checkpoints.install(fromNode, install, node, answer)));
            default -> throw new IllegalStateException("an objection was due to " + request.getClass());
        }
    }

    /**
     * Nobody waits for a follower to apply, and waking its applier costs more than a small entry does. So it is told
     * what is committed only once or twice in a heartbeat's time, and whenever enough has gathered.
     */
    private AppendEntriesRequest paced(AppendEntriesRequest append) {
        long now = System.nanoTime();
        if (untoldBytes.addAndGet(append.getData().size()) < APPLY_BYTES && now - toldAtNanos < tellNanos) {
            return append.toBuilder().setCommittedIndex(0).build();
        }
        untoldBytes.set(0);
        toldAtNanos = now;
        return append;
    }

    private @Nullable String objection(int fromNode, Message request) {
        String addressee = switch (request) {
            case AppendEntriesRequest append -> append.getPeerId();
            case RequestVoteRequest vote -> vote.getPeerId();
            case TimeoutNowRequest now -> now.getPeerId();
            case InstallSnapshotRequest install -> install.getPeerId();
            default -> "";
        };
        if (!addressee.equals(self)) return "the request is for '" + addressee + "', and this is " + self;
        return switch (request) {
            case RequestVoteRequest vote -> objection(fromNode, vote);
            case TimeoutNowRequest _ when parts.isBelowFloor() -> "this replica is not yet fit to stand";
            case AppendEntriesRequest append when !isWhole(append) -> "the entries do not match their data";
            case AppendEntriesRequest append when append.getEntriesCount() > 0 && isFarBehindOnApplying(append) ->
                "this replica has too many entries still to apply";
            default -> null;
        };
    }

    private @Nullable String objection(int fromNode, RequestVoteRequest vote) {
        Position candidate = lastEntryOf(vote);
        if (candidate.isBehind(parts.floor())) return "the candidate lacks entries that this replica may have held";
        if (!vote.getPreVote()) return null;
        // The library would judge its own leadership by its slowest follower.
        if (node.isLeader(false)) return "this replica leads";
        boolean tie = outbox.isCanvassing() && candidate.equals(parts.last());
        return tie && fromNode > parts.log().self().node() ? "this replica is standing too, and goes first" : null;
    }

    /**
     * The library refuses a candidate that is not among the members that it knows of. A replica that is behind may
     * know of none, while the candidate cannot win without it. A pre-vote promises nothing, so it is safe to grant.
     */
    private Message preVote(RequestVoteRequest vote) {
        Message reply = node.handlePreVoteRequest(vote);
        if (!(reply instanceof RequestVoteResponse verdict) || verdict.getGranted()) return reply;
        boolean deserved = node.getLeaderId() == null && vote.getTerm() >= verdict.getTerm()
                && !node.getCurrentConf().contains(JRaftUtils.getPeerId(vote.getServerId()))
                && !lastEntryOf(vote).isBehind(parts.last());
        return verdict.toBuilder().setGranted(deserved).build();
    }

    private static Position lastEntryOf(RequestVoteRequest candidate) {
        return new Position(candidate.getLastLogTerm(), candidate.getLastLogIndex());
    }

    /** The library allocates what an entry's length says, and reads it from the data unchecked. */
    private static boolean isWhole(AppendEntriesRequest append) {
        long left = append.getData().size();
        for (int i = 0; i < append.getEntriesCount() && left >= 0; i++) {
            long length = append.getEntries(i).getDataLen();
            left = length < 0 ? -1 : left - length;
        }
        return left == 0;
    }

    /** The library's queue of commits to apply blocks when it is full. */
    private boolean isFarBehindOnApplying(AppendEntriesRequest append) {
        return Math.min(append.getCommittedIndex(), append.getPrevLogIndex())
                - appliedIndex.getAsLong() > JRaftEngine.QUEUE_SLOTS / 2;
    }

    private void handle(Answer answer, Supplier<@Nullable Message> handler) {
        try {
            Message reply = closed ? Answer.error("the replica has stopped") : handler.get();
            if (reply != null) answer.sendResponse(reply);
        } catch (RuntimeException e) {
            answer.sendResponse(Answer.error(e.toString()));
            parts.host().fail(e);
        }
    }

    private synchronized boolean isIdle() {
        return waiting.isEmpty();
    }

    private synchronized void enqueue(Runnable task, Network.Responder responder) {
        if (waiting.size() >= MAX_WAITING) {
            responder.refuse("too many requests are waiting");
            return;
        }
        waiting.add(task);
        if (waiting.size() == 1) parts.workers().execute(() -> drain(task));
    }

    private void drain(Runnable first) {
        for (Runnable task = first; task != null; task = next())
            task.run();
    }

    private synchronized @Nullable Runnable next() {
        waiting.remove();
        return waiting.peek();
    }
}
