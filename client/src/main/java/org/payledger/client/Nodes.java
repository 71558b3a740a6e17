package org.payledger.client;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the node for each attempt: the least busy one that has not failed. So a node that stalls ties up only its
 * share of the connections, and no caller's request is spent on finding out whether it is back.
 */
final class Nodes {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class State {
        int attempts;
        boolean failed;
        long probeAfterNanos;
    }

    private final List<URI> urls;
    private final Map<URI, State> states = new HashMap<>();
    private int next;

    Nodes(List<URI> urls) {
        if (urls.isEmpty()) throw new IllegalArgumentException("give the URL of at least one node");
        for (URI url : urls) {
            if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
                throw new IllegalArgumentException(url + " is not a URL like https://host:7400");
            }
            states.put(url, new State());
        }
        this.urls = List.copyOf(urls);
        next = ThreadLocalRandom.current().nextInt(urls.size());
    }

    /** Begins an attempt, which {@link #end} must end. Equal nodes take turns, as all do once all have failed. */
    synchronized URI begin() {
        int best = next;
        for (int i = 1; i < urls.size() && load(best) > 0; i++) {
            int other = (next + i) % urls.size();
            if (load(other) < load(best)) best = other;
        }
        next = (best + 1) % urls.size();
        state(urls.get(best)).attempts++;
        return urls.get(best);
    }

    synchronized void end(URI url, boolean answered) {
        State state = state(url);
        state.attempts--;
        state.failed = !answered;
        state.probeAfterNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
    }

    /** Begins an attempt on a failed node that is due to be asked for its health, if there is one. */
    synchronized Optional<URI> beginProbe() {
        long now = System.nanoTime();
        for (URI url : urls) {
            State state = state(url);
            if (state.failed && state.attempts == 0 && now - state.probeAfterNanos > 0) {
                state.attempts++;
                return Optional.of(url);
            }
        }
        return Optional.empty();
    }

    private long load(int index) {
        State state = state(urls.get(index));
        return state.attempts + (state.failed ? 1L << Integer.SIZE : 0);
    }

    private State state(URI url) {
        return requireNonNull(states.get(url));
    }
}
