package org.payledger.client;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Streams for the calls that a URL keeps failing to serve. It may be a load balancer's, which can give another node only to a
 * new connection. So one that answers 503 or falls silent is replaced, and one that serves is kept while such calls come. They say nothing of
 * the URL's health, and take no room from other calls.
 */
final class Detours {
    private static final int MOST = 4;
    private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Demand(URI node, long nanos) {}

    private final Transport transport;
    private final String authorization;
    private final Deque<Stream> streams = new ArrayDeque<>();
    private volatile @Nullable Demand demand;
    private volatile @Nullable Stream current;
    private long nextOpeningNanos = System.nanoTime();

    Detours(Transport transport, String authorization) {
        this.transport = transport;
        this.authorization = authorization;
    }

    /** A newer stream to the same URL, or the given one until there is one. */
    Stream insteadOf(Stream usual) {
        demand = new Demand(usual.node, System.nanoTime());
        Stream newer = current;
        return newer != null && newer.node.equals(usual.node) && !newer.isClosed() ? newer : usual;
    }

    /** Opens and retires streams, and returns whether there are any. Only the ticks of {@link Streams} call it. */
    boolean tend() {
        long nowNanos = System.nanoTime();
        Demand latest = demand;
        URI node = latest != null && nowNanos - latest.nanos() < KEPT_NANOS ? latest.node() : null;
        streams.forEach(Stream::watch);
        streams.removeIf(Stream::isClosed);
        List<Stream> open = streams.stream().filter(Stream::hasOpened).toList();
        current = node == null || open.isEmpty() ? null : open.get(open.size() - 1);
        for (Stream stream : streams) {
            if (open.contains(stream) ? !stream.equals(current) : stream.quietNanos() > transport.attemptNanos(0))
                stream.retire();
        }
        Stream newest = streams.peekLast();
        if (node != null && (newest == null || newest.hasSaidUnavailable() || isSilent(newest)) && streams.size() < MOST
                && nowNanos - nextOpeningNanos >= 0) {
            nextOpeningNanos = nowNanos + transport.silence().toNanos();
            streams.add(new Stream(node, transport, () -> {}, () -> {}, () -> {}));
            streams.getLast().start(authorization);
        }
        return !streams.isEmpty();
    }

    private boolean isSilent(Stream stream) {
        return stream.hasOpened() ? stream.isSilent() : stream.quietNanos() > 2 * transport.silence().toNanos();
    }
}
