package org.payledger.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Surroundings.Answer;

/**
 * Chooses among the addresses of a name. Streams take them in turn. Requests keep to one until it fails, and then go on to the next.
 *
 * <p>The JDK's client knows only a name's first address, so a request to another has a connection and a thread of its own. That costs
 * more, and so the first gets another chance after a minute. So it is too after an answer of 500 or more: the JDK's client would
 * use that connection again, and a load balancer can give another node only to a new one.
 */
final class Addresses {
    private static final long RETURN_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** How many addresses a name's requests have passed over, and when they last did. */
    private record Passed(int count, long nanos) {
        int current() {
            return System.nanoTime() - nanos < RETURN_NANOS ? count : 0;
        }
    }

    private final Map<String, Passed> passed = new ConcurrentHashMap<>();
    /** When each name was last {@linkplain #avoidOldConnections unavailable}. */
    private final Map<String, Long> unavailableNanos = new ConcurrentHashMap<>();
    private final Map<String, Integer> streams = new ConcurrentHashMap<>();
    private final Executor lookUps;
    private final Executor exchanges;
    private final Supplier<SSLContext> tls;

    Addresses(Executor lookUps, Executor exchanges, Supplier<SSLContext> tls) {
        this.lookUps = lookUps;
        this.exchanges = exchanges;
        this.tls = tls;
    }

    /** Gives null if there is no choice to make. It may block. */
    @Nullable
    InetAddress forStream(URI url) {
        List<InetAddress> all = lookUp(url);
        return all.size() < 2
                ? null
                : all.get(Math.floorMod(streams.merge(url.getAuthority(), 1, Integer::sum) - 1, all.size()));
    }

    /** For a while, gives each request to a URL a new connection, which a load balancer may give to another node. */
    void avoidOldConnections(URI url) {
        unavailableNanos.put(url.getAuthority(), System.nanoTime());
    }

    /** @param toFirst sends the request with the JDK's client */
    CompletableFuture<Answer> send(URI target, Request request, Supplier<CompletableFuture<Answer>> toFirst) {
        return new Exchange(target, request, toFirst).start();
    }

    /** Gives none if a proxy chooses, or if the name is unknown, which connecting will then report. */
    private static List<InetAddress> lookUp(URI url) {
        try {
            return Duplex.proxyFor(url).type() == Proxy.Type.DIRECT
                    ? List.of(InetAddress.getAllByName(url.getHost()))
                    : List.of();
        } catch (UnknownHostException e) {
            return List.of();
        }
    }

    private final class Exchange {
        private final URI target;
        private final Request request;
        private final Supplier<CompletableFuture<Answer>> toFirst;
        private final CompletableFuture<Answer> result = new CompletableFuture<>();
        private volatile int turn;

        Exchange(URI target, Request request, Supplier<CompletableFuture<Answer>> toFirst) {
            this.target = target;
            this.request = request;
            this.toFirst = toFirst;
            Passed before = passed.get(target.getAuthority());
            turn = before == null ? 0 : before.current();
        }

        CompletableFuture<Answer> start() {
            result.whenComplete((answer, failure) -> {
                if (failure == null ? answer.status() >= 500 : result.isCancelled()) avoidOldConnections(target);
                if (failure != null || answer.status() >= 500) passOver();
            });
            if (turn == 0 && mayReuse()) sendToFirst();
            else
                lookUps.execute(this::choose);
            return result;
        }

        /** Requests that fail together pass over only the one address. */
        private void passOver() {
            passed.merge(target.getAuthority(), new Passed(turn + 1, System.nanoTime()),
                    (before, now) -> before.current() < now.count() ? now : before);
        }

        private void choose() {
            List<InetAddress> all = lookUp(target);
            if (result.isDone()) return;
            if (all.isEmpty() || (turn % all.size() == 0 && mayReuse())) sendToFirst();
            else
                exchanges.execute(() -> sendToAny(all));
        }

        private boolean mayReuse() {
            Long unavailable = unavailableNanos.get(target.getAuthority());
            return unavailable == null || System.nanoTime() - unavailable >= RETURN_NANOS;
        }

        private void sendToFirst() {
            CompletableFuture<Answer> sent = toFirst.get();
            result.whenComplete((answer, failure) -> {
                if (result.isCancelled()) sent.cancel(true);
            });
            sent.whenComplete((answer, failure) -> {
                if (failure == null) result.complete(answer);
                else
                    result.completeExceptionally(failure);
            });
        }

        /** An address that takes no connection has seen nothing of the request, so the same attempt goes on to the next. */
        private void sendToAny(List<InetAddress> all) {
            int last = turn + all.size() - 1;
            for (int next = turn; !result.isDone(); next++) {
                turn = next;
                var socket = new Duplex(target);
                result.whenComplete((answer, failure) -> socket.close());
                try {
                    socket.connect(all.get(next % all.size()), tls);
                    result.complete(socket.exchange(request));
                } catch (IOException | RuntimeException e) {
                    if (socket.hasConnected() || next == last) result.completeExceptionally(e);
                    else
                        passOver();
                }
            }
        }
    }
}
