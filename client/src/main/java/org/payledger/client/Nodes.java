package org.payledger.client;

import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Takes the nodes in turn, passing over those that failed lately. */
final class Nodes {
    private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final List<URI> urls;
    private final long[] restsUntilNanos;
    private int next;

    Nodes(List<URI> urls) {
        if (urls.isEmpty()) throw new IllegalArgumentException("give the URL of at least one node");
        for (URI url : urls) {
            if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
                throw new IllegalArgumentException(url + " is not a URL like https://host:7400");
            }
        }
        this.urls = List.copyOf(urls);
        restsUntilNanos = new long[urls.size()];
        Arrays.fill(restsUntilNanos, System.nanoTime());
        next = ThreadLocalRandom.current().nextInt(urls.size());
    }

    /** The next node in good standing or, if all have failed, simply the next. */
    synchronized URI pick() {
        long now = System.nanoTime();
        int skipped = 0;
        do {
            next = (next + 1) % urls.size();
        } while (restsUntilNanos[next] - now > 0 && skipped++ < urls.size());
        return urls.get(next);
    }

    synchronized void failed(URI url) {
        restsUntilNanos[urls.indexOf(url)] = System.nanoTime() + REST_NANOS;
    }
}
