package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.payledger.consensus.ConsensusException;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.engine.Engine;
import org.payledger.consensus.engine.EngineParts;
import org.payledger.consensus.engine.Proposal;
import org.payledger.consensus.log.Member;
import org.payledger.net.Network;

/**
 * One SOFAJRaft node. It is never given an initial configuration, so only what is in its log can make it a voter.
 * Members change one at a time and the leader is never removed, which keeps the library's quorum reads right.
 */
public final class JRaftEngine implements Engine {
    static final int QUEUE_SLOTS = 8192;
    private static final long STOP_SECONDS = 20;
    private static final AtomicLong STARTS = new AtomicLong();

    static {
        // The library sizes a dozen pools by this. Its threads here only pass messages on.
        System.setProperty("jraft.available_processors", "2");
        System.setProperty("jraft.append.entries.threads.send", "1");
    }

    private final EngineParts parts;
    private final ImpatientNode node;
    private final LogAdapter log;
    private final CheckpointAdapter checkpoints;
    private final Callbacks callbacks;
    private final Inbox inbox;
    private final ReadIndexRequest readIndex;
    private final AtomicLong appliedIndex = new AtomicLong();
    private volatile int leader = ReplicaStatus.NO_LEADER;

    /** Starts the engine, whose state machine must already hold the latest checkpoint. */
    public JRaftEngine(EngineParts parts) {
        this.parts = parts;
        var patience = new Patience(parts.electionTimeout(), peer -> Outbox.isGone(parts, peer));
        var outbox = new Outbox(parts, patience);
        log = new LogAdapter(parts.log(), parts.host());
        checkpoints = new CheckpointAdapter(parts);
        callbacks = new Callbacks(parts, () -> parts.workers().execute(this::standIfOnceAlone));
        // The library keeps every node of the process in one table, by this name. Peers do not compare it.
        String name = "group" + parts.group() + "-" + STARTS.incrementAndGet();
        PeerId self = Peers.peer(parts.log().self());
        NodeOptions options = options(patience);
        options.setFsm(callbacks);
        options.setServiceFactory(new Storages(log, new VoteAdapter(parts.log(), parts.host(), patience), checkpoints));
        ThreadPoolsFactory.registerThreadPool(name, new Errands(parts.workers()));
        NodeManager.getInstance().addAddress(self.getEndpoint());
        ImpatientNode starting = new ImpatientNode(name, self);
        node = starting;
        inbox = new Inbox(parts, starting, outbox, patience, checkpoints,
                () -> Math.max(callbacks.appliedIndex(), appliedIndex.get()));
        readIndex = ReadIndexRequest.newBuilder().setGroupId(name).setServerId(self.toString()).build();
        if (!ScopedValue.where(TimerFactory.PATIENCE, patience).where(RpcFactory.OUTBOX, outbox)
                .call(() -> starting.init(options))) {
            starting.shutdown();
            throw new IllegalStateException("the consensus library did not start");
        }
    }

    private static NodeOptions options(Patience patience) {
        NodeOptions options = new NodeOptions() {
            @Override
            public int getElectionTimeoutMs() {
                return patience.silenceMillis();
            }

            @Override
            public int getLeaderLeaseTimeoutMs() {
                return patience.solitudeMillis();
            }
        };
        options.setSnapshotUri("checkpoints");
        options.setSnapshotIntervalSecs(0);
        options.setCatchupMargin(128);
        options.setTimerPoolSize(1);
        options.setRpcProcessorThreadPoolSize(1);
        RaftOptions raft = options.getRaftOptions();
        raft.setElectionHeartbeatFactor(Patience.HEARTBEATS_PER_TIMEOUT);
        raft.setDisruptorBufferSize(QUEUE_SLOTS);
        raft.setMaxBodySize(1 << 20);
        raft.setMaxAppendBufferSize(4 << 20);
        raft.setMaxReplicatorInflightMsgs(16);
        // Twice what a leader has in flight, so that a follower can always take the entry that commits the rest.
        raft.setMaxLogsInMemoryBytes(96 << 20);
        return options;
    }

    @Override
    public void receive(int fromNode, byte[] request, Network.Responder responder) {
        inbox.receive(fromNode, request, responder);
    }

    @Override
    public boolean leads() {
        return node.isLeader(false) && callbacks.readyTerm() == parts.log().vote().term();
    }

    @Override
    public int leader() {
        node.tryLooking(() -> {
            PeerId known = node.getLeaderId();
            leader = known == null ? ReplicaStatus.NO_LEADER : Peers.member(known).node();
        });
        return leader;
    }

    @Override
    public long leaderCommitIndex() {
        return inbox.leaderCommitIndex();
    }

    @Override
    public long appliedIndex() {
        node.tryLooking(() -> {
            if (node.getNodeState().isActive()) appliedIndex.accumulateAndGet(node.getLastAppliedLogIndex(), Math::max);
        });
        return Math.max(callbacks.appliedIndex(), appliedIndex.get());
    }

    @Override
    public long firstIndexNeeded() {
        return log.firstIndexNeeded();
    }

    @Override
    public void propose(Proposal proposal) {
        try {
            node.apply(new Task(ByteBuffer.wrap(proposal.bytes()), new Callbacks.Carrier(proposal),
                    callbacks.readyTerm()));
        } catch (IllegalStateException stopped) {
            proposal.abandon();
        }
    }

    @Override
    public CompletableFuture<Long> confirmLeadership() {
        var result = new CompletableFuture<Long>();
        // A leader that is being removed would count itself towards a quorum that it is not part of.
        if (!leads() || !node.getCurrentConf().contains(node.getServerId())) {
            return CompletableFuture.failedFuture(new ConsensusException("this replica does not lead"));
        }
        var done = new RpcResponseClosureAdapter<ReadIndexResponse>() {
            @Override
            public void run(Status status) {
                if (status.isOk() && getResponse().getSuccess()) {
                    result.complete(getResponse().getIndex());
                } else {
                    result.completeExceptionally(new ConsensusException("a majority did not confirm this leader"));
                }
            }
        };
        ScopedValue.where(Outbox.ROUND, result).run(() -> node.handleReadIndexRequest(readIndex, done));
        return result;
    }

    @Override
    public boolean transferLeadership(Member member) {
        return node.transferLeadershipTo(Peers.peer(member)).isOk();
    }

    @Override
    public CompletableFuture<Void> add(Member member) {
        return request(done -> node.addPeer(Peers.peer(member), done));
    }

    @Override
    public CompletableFuture<Void> remove(Member member) {
        return request(done -> node.removePeer(Peers.peer(member), done));
    }

    @Override
    public CompletableFuture<Void> checkpoint() {
        return request(node::snapshot);
    }

    @Override
    public void close() {
        inbox.close();
        CompletableFuture.allOf(checkpoints.close(), request(node::shutdown))
                .completeOnTimeout(null, STOP_SECONDS, TimeUnit.SECONDS).exceptionally(_ -> null).join();
    }

    /**
     * A leader that steps down on its way from one member to two has just confirmed itself in the old group of one. The
     * library dates that at the end of time, and would never stand again. Standing once sets the date right.
     */
    private void standIfOnceAlone() {
        if (parts.checkpoints().configurationWith(parts.log(), Long.MAX_VALUE).former().size() != 1) return;
        node.stand(parts.log().vote().term());
    }

    /** Makes a call that takes the library's lock, which is held while a vote is written, on a worker. */
    private CompletableFuture<Void> request(Consumer<Closure> call) {
        var result = new CompletableFuture<Void>();
        parts.workers().execute(() -> {
            try {
                call.accept(status -> {
                    if (status.isOk()) {
                        result.complete(null);
                    } else {
                        result.completeExceptionally(new ConsensusException(String.valueOf(status.getErrorMsg())));
                    }
                });
            } catch (RuntimeException e) {
                result.completeExceptionally(new ConsensusException(String.valueOf(e.getMessage())));
            }
        });
        return result;
    }

    private record Storages(LogStorage log, RaftMetaStorage votes, SnapshotStorage checkpoints)
            implements
                JRaftServiceFactory {
        @Override
        public LogStorage createLogStorage(String uri, RaftOptions options) {
            return log;
        }

        @Override
        public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
            return votes;
        }

        @Override
        public SnapshotStorage createSnapshotStorage(NodeOptions options) {
            return checkpoints;
        }

        @Override
        public LogEntryCodecFactory createLogEntryCodecFactory() {
            return LogEntryV2CodecFactory.getInstance();
        }
    }
}
