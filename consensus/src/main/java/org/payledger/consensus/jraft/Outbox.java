package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.PingRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.engine.EngineParts;
import org.payledger.consensus.log.Configuration;
import org.payledger.net.CallFailed;
import org.payledger.net.CallFailed.Reason;
import org.payledger.net.Lane;
import org.payledger.net.Service;

/** Sends one replica's requests over the node's network. */
final class Outbox implements RpcClient {
    private static final long DATA_TIMEOUT_MILLIS = 3_000;
    private static final long INSTALL_POLL_MILLIS = 50;
    /** A follower within this many entries of the end is sent its next ones from memory. */
    private static final long NEAR_ENTRIES = 32;

    /** The quorum round that this thread is starting. */
    static final ScopedValue<CompletableFuture<?>> ROUND = ScopedValue.newInstance();

    private final EngineParts parts;
    private final Dispatch dispatch;
    private final Patience patience;
    private final Prod prod = new Prod(DATA_TIMEOUT_MILLIS + 1_000);
    private volatile long canvassedAtNanos = System.nanoTime();
    private volatile boolean closed;

    Outbox(EngineParts parts, Patience patience) {
        this.parts = parts;
        this.patience = patience;
        dispatch = new Dispatch(new Surroundings(), patience.heartbeatNanos(), parts.thrifty());
    }

    /** Says whether a node refuses connections or has no running replica. Silence is no answer, and gives false. */
    static CompletableFuture<Boolean> isGone(EngineParts parts, int node) {
        byte[] ping = Wire.request(parts.group(), PingRequest.newBuilder().setSendTimestamp(0).build());
        return parts.network().call(node, Service.RAFT, Lane.CONTROL, ping, parts.electionTimeout().toMillis())
                .handle((_, failure) -> failure instanceof CallFailed failed
                        && (failed.reason() == Reason.UNREACHABLE || failed.reason() == Reason.REFUSED));
    }

    /** Whether this replica asked for votes so lately that the answers may still be on their way. */
    boolean isCanvassing() {
        return System.nanoTime() - canvassedAtNanos < TimeUnit.MILLISECONDS.toNanos(patience.baseMillis() / 20);
    }

    @Override
    public void invokeAsync(Endpoint to, Object request, @Nullable InvokeContext context, InvokeCallback callback,
            long timeoutMillis) {
        Thread caller = Thread.currentThread();
        var returned = new AtomicBoolean();
        send(to.getPort(), (Message) request).whenComplete((reply, failure) -> {
            // Until this call returns, its thread holds the library's locks. Otherwise this is the network's thread,
            // which may do what cannot block.
            if ((returned.get() || !Thread.currentThread().equals(caller)) && isRoutine(request, reply)) {
                callback.complete(reply, null);
            } else {
                parts.workers().execute(() -> callback.complete(reply, failure));
            }
        });
        returned.set(true);
    }

    private boolean isRoutine(Object request, @Nullable Message reply) {
        return request instanceof AppendEntriesRequest append && reply instanceof AppendEntriesResponse answer
                && answer.getSuccess() && answer.getTerm() == append.getTerm()
                && append.getPrevLogIndex() + NEAR_ENTRIES >= parts.log().lastIndex();
    }

    private CompletableFuture<Message> send(int node, Message request) {
        if (closed) return CompletableFuture.failedFuture(new RemotingException("the replica has stopped"));
        return switch (request) {
            case AppendEntriesRequest append -> dispatch.submit(append, ROUND.isBound() ? ROUND.get() : null);
            case InstallSnapshotRequest install -> install(node, install);
            case RequestVoteRequest _ when parts.isBelowFloor() ->
                CompletableFuture.failedFuture(new RemotingException("this replica is not yet fit to stand"));
            case RequestVoteRequest _ -> {
                canvassedAtNanos = System.nanoTime();
                yield call(node, Lane.CONTROL, request, patience.solitudeMillis());
            }
            default -> call(node, Lane.CONTROL, request, patience.solitudeMillis());
        };
    }

    /** Asks again for as long as the follower says that it is copying, so a lost message costs one short timeout. */
    private CompletableFuture<Message> install(int node, InstallSnapshotRequest request) {
        var result = new CompletableFuture<Message>();
        poll(node, request, result);
        return result;
    }

    private void poll(int node, InstallSnapshotRequest request, CompletableFuture<Message> result) {
        prod.offered(node);
        call(node, Lane.CONTROL, request, DATA_TIMEOUT_MILLIS).whenComplete((reply, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (reply instanceof ErrorResponse error && error.getErrorCode() == RaftError.EAGAIN.getNumber()
                    && !closed && parts.log().vote().term() == request.getTerm()) {
                CompletableFuture.delayedExecutor(INSTALL_POLL_MILLIS, TimeUnit.MILLISECONDS, parts.workers())
                        .execute(() -> poll(node, request, result));
            } else {
                result.complete(reply);
            }
        });
    }

    private CompletableFuture<Message> call(int node, Lane lane, Message request, long timeoutMillis) {
        return parts.network().call(node, Service.RAFT, lane, Wire.request(parts.group(), request), timeoutMillis)
                .thenApply(reply -> {
                    try {
                        return prod.reply(node, request, Wire.parseReply(reply));
                    } catch (InvalidProtocolBufferException e) {
                        throw new CompletionException(e);
                    }
                });
    }

    @Override
    public Object invokeSync(Endpoint to, Object request, @Nullable InvokeContext context, long timeoutMillis) {
        throw new UnsupportedOperationException("the library only pings this way, and every peer counts as connected");
    }

    @Override
    public boolean checkConnection(Endpoint to) {
        return true;
    }

    @Override
    public boolean checkConnection(Endpoint to, boolean create) {
        return true;
    }

    @Override
    public void closeConnection(Endpoint to) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicators) {}

    @Override
    public boolean init(RpcOptions options) {
        return true;
    }

    @Override
    public void shutdown() {
        closed = true;
        dispatch.flush();
    }

    private final class Surroundings implements Dispatch.Surroundings {
        @Override
        public long nanos() {
            return System.nanoTime();
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run).execute(task);
        }

        @Override
        public void elsewhere(Runnable task) {
            parts.workers().execute(task);
        }

        @Override
        public Configuration voters() {
            return parts.checkpoints().configurationWith(parts.log(), Long.MAX_VALUE);
        }

        @Override
        public long durableIndex() {
            return parts.log().lastIndex();
        }

        @Override
        public CompletableFuture<Message> send(int node, AppendEntriesRequest request) {
            return Dispatch.isQuestion(request)
                    ? call(node, Lane.CONTROL, request, patience.solitudeMillis())
                    : call(node, Lane.DATA, request, DATA_TIMEOUT_MILLIS);
        }
    }
}
