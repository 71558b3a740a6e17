package org.payledger.tools.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lasting HTTP connections from one event loop to every node of a cluster. Any thread may send; every callback
 * runs on the loop, exactly once. Requests wait without bound for a connection until their timeout, so the caller
 * limits how many it has outstanding.
 */
public final class LoadClient implements AutoCloseable {
    private static final long SWEEP_MILLIS = 25;
    private static final long BACKOFF_STEP_MILLIS = 10;
    private static final long MAX_BACKOFF_MILLIS = 100;
    /** A request waits half of this to leave, on average, and its answer as long to be seen. */
    private static final Duration LONGEST_GATHERING = Duration.ofNanos(500_000);

    private final EventLoop loop;
    private final List<NodePool> nodes;
    private final Future<?> sweeper;
    private int turn;
    private @Nullable NodePool shared;
    private boolean closed;

    /** Returns daemon threads on which clients can run. The caller shuts them down. */
    public static EventLoopGroup newLoops(int threads) {
        return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory("load", true),
                Gathering.loops(() -> LONGEST_GATHERING));
    }

    public LoadClient(EventLoop loop, LoadSettings settings) {
        this(loop, settings, SocketChannel::open);
    }

    LoadClient(EventLoop loop, LoadSettings settings, NodePool.Sockets sockets) {
        var common = NodePool.Shared.of(sockets, settings);
        this.loop = loop;
        List<NodePool> pools = settings.urls().stream().map(url -> new NodePool(loop, url, settings, common)).toList();
        nodes = pools;
        sweeper = loop.scheduleWithFixedDelay(() -> pools.forEach(NodePool::expire), SWEEP_MILLIS, SWEEP_MILLIS,
                MILLISECONDS);
    }

    public EventLoop loop() {
        return loop;
    }

    /** Sends once, to a node that has not just failed. */
    public void send(Request request, Consumer<Response> done) {
        onLoop(() -> pick().submit(new Attempt(request, 1, System.nanoTime(), done)));
    }

    /** Sends once, to the node with this index in the settings' URLs. */
    public void sendTo(int node, Request request, Consumer<Response> done) {
        onLoop(() -> nodes.get(node).submit(new Attempt(request, 1, System.nanoTime(), done)));
    }

    /**
     * Sends once, and passes over any node whose connections and queue are full. It returns false if all are, or if this is
     * closed, since the loop may then take no more tasks. Call it on the loop.
     *
     * @param sinceNanos when the request began to wait for a connection, which counts towards its timeout
     */
    public boolean offer(Supplier<Request> request, long sinceNanos, Consumer<Response> done) {
        for (int left = nodes.size(); left > 0 && !closed; left--) {
            NodePool node = pick();
            if (node.isFull()) continue;
            node.submit(new Attempt(request.get(), 1, sinceNanos, done));
            return true;
        }
        return false;
    }

    /** Sends to one node after another until an answer is not retryable, or {@code patience} has run out. */
    public void sendRetrying(Request request, Duration patience, Consumer<Response> done) {
        sendUntil(request, patience, Predicate.not(Response::retryable), done);
    }

    private void sendUntil(Request request, Duration patience, Predicate<Response> isFinal, Consumer<Response> done) {
        long nowNanos = System.nanoTime();
        onLoop(() -> attempt(request, 1, nowNanos, nowNanos + patience.toNanos(), isFinal, done));
    }

    /** Gives the first attempts of all that {@code sends} sends to the same node. Call it on the loop. */
    public void toOneNode(Runnable sends) {
        shared = pick();
        try {
            sends.run();
        } finally {
            shared = null;
        }
    }

    /** {@link #sendRetrying} for callers that wait. */
    public CompletableFuture<Response> call(Request request, Duration patience) {
        return call(request, patience, Predicate.not(Response::retryable));
    }

    /** The same, until an answer is one that the caller takes for final. */
    public CompletableFuture<Response> call(Request request, Duration patience, Predicate<Response> isFinal) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        sendUntil(request, patience, isFinal, answer::complete);
        return answer;
    }

    private void attempt(Request request, int number, long startNanos, long giveUpNanos, Predicate<Response> isFinal,
            Consumer<Response> done) {
        pick().submit(new Attempt(request, number, startNanos, response -> {
            if (isFinal.test(response) || closed || System.nanoTime() - giveUpNanos > 0) {
                done.accept(response);
            } else {
                long backoffMillis = Math.min(MAX_BACKOFF_MILLIS, BACKOFF_STEP_MILLIS * number);
                loop.schedule(() -> attempt(request, number + 1, System.nanoTime(), giveUpNanos, isFinal, done),
                        backoffMillis,
                        MILLISECONDS);
            }
        }));
    }

    /** Takes nodes in turn, but passes over one that has just failed or is far behind the next. */
    private NodePool pick() {
        if (shared != null) return shared;
        NodePool chosen = nextUp();
        NodePool other = nodes.get(turn);
        return other.up() && chosen.outstanding() > 4 * other.outstanding() + 64 ? other : chosen;
    }

    private NodePool nextUp() {
        for (int tried = 1;; tried++) {
            NodePool node = nodes.get(turn);
            turn = (turn + 1) % nodes.size();
            if (node.up() || tried > nodes.size()) {
                return node;
            }
        }
    }

    private void onLoop(Runnable task) {
        if (loop.inEventLoop()) {
            task.run();
        } else {
            loop.execute(task);
        }
    }

    /** Ends every connection. Outstanding requests get {@link Response#NO_ANSWER}. */
    @Override
    public void close() {
        sweeper.cancel(false);
        onLoop(() -> {
            closed = true;
            nodes.forEach(NodePool::close);
        });
    }
}
