package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.IoEventLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.fairness.Usage;

/** All of {@link HttpServer} but its sockets, on a simulated loop, to which it belongs. Each request has its own connection. */
public final class SimulatedHttpServer {
    private static final long MEMORY_BYTES = 16 << 20;
    private static final long POLL_NANOS = MILLISECONDS.toNanos(2);

    /** A connection that takes all that is written to it. */
    private static final class Wire implements Transport {
        final CompletableFuture<String> answer = new CompletableFuture<>();
        final StringBuilder written = new StringBuilder();
        @Nullable
        Receiver receiver;

        @Override
        public void open(Receiver first) {
            receiver = first;
        }

        @Override
        public void passTo(Receiver other) {
            receiver = other;
        }

        @Override
        public boolean write(ByteBuf bytes) {
            written.append(bytes.toString(UTF_8));
            bytes.release();
            return true;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void endOutput() {
            Objects.requireNonNull(receiver).inputEnded();
        }

        @Override
        public void close() {
            if (answer.complete(written.toString())) Objects.requireNonNull(receiver).closed();
        }

        @Override
        public InetAddress caller() {
            return InetAddress.getLoopbackAddress();
        }

        @Override
        public int heldBytes() {
            return 0;
        }
    }

    private final org.payledger.runtime.Loop simulated;
    private final Loop loop;
    private final Router router;
    private boolean listens = true;

    public SimulatedHttpServer(org.payledger.runtime.Loop simulated, Gateway gateway, Routes routes,
            Authenticator authenticator, PrometheusMeterRegistry registry, int roomBytes) {
        this.simulated = simulated;
        router = new Router(routes, registry);
        loop = new Loop(asEventLoop(simulated), gateway, new Guard(authenticator), new Usage(registry), MEMORY_BYTES,
                roomBytes, simulated::nanoTime);
    }

    /** Takes a request that asks to close its connection, and completes with all that came back by then. */
    public CompletableFuture<String> receive(String request) {
        if (!listens) return CompletableFuture.completedFuture("");
        var wire = new Wire();
        var connection = new Connection(wire, loop, router, loop.occupancy());
        connection.open();
        connection.received(ByteBuffer.wrap(request.getBytes(UTF_8)));
        return wire.answer;
    }

    /**
     * Takes the steps of {@link HttpServer#close}.
     *
     * @param lingered runs once no more work may start
     */
    public CompletableFuture<?> close(Runnable lingered) {
        listens = false;
        return askEachToClose(Occupant::closeAfterNext, HttpServer.LINGER_MILLIS).thenCompose(_ -> {
            loop.stop();
            lingered.run();
            return askEachToClose(Occupant::drain, HttpServer.DRAIN_MILLIS);
        }).thenCompose(_ -> askEachToClose(Occupant::close, HttpServer.DRAIN_MILLIS));
    }

    private CompletableFuture<?> askEachToClose(Consumer<Occupant> request, int patienceMillis) {
        loop.occupancy().all().forEach(request);
        return awaitClosing(simulated.nanoTime() + MILLISECONDS.toNanos(patienceMillis));
    }

    private CompletableFuture<?> awaitClosing(long deadlineNanos) {
        return loop.occupancy().all().isEmpty() || simulated.nanoTime() - deadlineNanos > 0
                ? CompletableFuture.completedFuture(true)
                : simulated.after(POLL_NANOS).thenCompose(_ -> awaitClosing(deadlineNanos).thenApply(_ -> true));
    }

    /** The server uses only three of an event loop's many methods, and cancels no timer. */
    private static IoEventLoop asEventLoop(org.payledger.runtime.Loop simulated) {
        InvocationHandler handler = (_, method, arguments) -> {
            switch (method.getName()) {
                case "inEventLoop" -> {
                    return simulated.isCurrent();
                }
                case "execute" -> simulated.execute((Runnable) arguments[0]);
                case "schedule" ->
                    simulated.schedule(((TimeUnit) arguments[2]).toNanos((Long) arguments[1]), (Runnable) arguments[0]);
                default -> throw new UnsupportedOperationException(method.toString());
            }
            return null;
        };
        return (IoEventLoop) Proxy.newProxyInstance(IoEventLoop.class.getClassLoader(),
                new Class<?>[]{IoEventLoop.class}, handler);
    }
}
