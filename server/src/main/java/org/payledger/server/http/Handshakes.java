package org.payledger.server.http;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Does the arithmetic of TLS handshakes away from the event loops. One costs as much as hundreds of requests, and slow
 * answers make clients open more connections, so on a loop a few would lead to a storm. At most one task waits for
 * each connection.
 */
final class Handshakes implements AutoCloseable {
    private static final int CORES_PER_THREAD = 4;

    private final ExecutorService threads = Executors.newFixedThreadPool(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD),
            Thread.ofPlatform().name("handshake-", 0).daemon().factory());

    SslHandler newHandler(SslContext tls, Channel channel) {
        return tls.newHandler(channel.alloc(), task -> threads.execute(() -> {
            if (channel.isActive()) task.run();
        }));
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
