package org.payledger.client;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the node for each attempt: the least busy one that has not failed and is not silent. So a node that stalls
 * ties up only its share of the connections, and no caller's request is spent on finding out whether it is back.
 *
 * <p>A node is <em>silent</em> if it has had attempts for a while and answered none of them. One that is merely
 * overloaded goes on answering, so it is not silent.
 */
final class Nodes {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long UNWELL = 1L << Integer.SIZE;
    /** A new JVM spends long on its first connection, which says nothing of the node. */
    private static final int COLD_FACTOR = 4;

    private static final class State {
        int attempts;
        boolean failed;
        long probeAfterNanos;
        /** When it last answered, or was given an attempt while it had none. */
        long quietSinceNanos;
    }

    private final List<URI> urls;
    private final Map<URI, State> states = new HashMap<>();
    private final long silenceNanos;
    private boolean warm;
    private int next;

    Nodes(List<URI> urls, Duration silence) {
        if (urls.isEmpty()) throw new IllegalArgumentException("give the URL of at least one node");
        for (URI url : urls) {
            if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
                throw new IllegalArgumentException(url + " is not a URL like https://host:7400");
            }
            states.put(url, new State());
        }
        this.urls = List.copyOf(urls);
        silenceNanos = silence.toNanos();
        next = ThreadLocalRandom.current().nextInt(urls.size());
    }

    /** Begins an attempt, which {@link #end} must end. Equal nodes take turns, as all do once all have failed. */
    synchronized URI begin() {
        return begin(best());
    }

    /** Begins an attempt on another node, if this one is silent and another seems well. */
    synchronized Optional<URI> beginInsteadOf(URI url) {
        int best = best();
        return isSilent(state(url)) && load(best) < UNWELL ? Optional.of(begin(best)) : Optional.empty();
    }

    private int best() {
        int best = next;
        for (int i = 1; i < urls.size() && load(best) > 0; i++) {
            int other = (next + i) % urls.size();
            if (load(other) < load(best)) best = other;
        }
        return best;
    }

    private URI begin(int index) {
        next = (index + 1) % urls.size();
        State state = state(urls.get(index));
        if (state.attempts++ == 0) state.quietSinceNanos = System.nanoTime();
        return urls.get(index);
    }

    synchronized void end(URI url, Reply reply) {
        State state = state(url);
        state.attempts--;
        state.failed = !reply.succeeded() && !reply.refused();
        if (reply.answered()) state.quietSinceNanos = System.nanoTime();
        warm |= reply.answered();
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
        return state.attempts + (state.failed || isSilent(state) ? UNWELL : 0);
    }

    private boolean isSilent(State state) {
        return state.attempts > 0
                && System.nanoTime() - state.quietSinceNanos >= silenceNanos * (warm ? 1 : COLD_FACTOR);
    }

    private State state(URI url) {
        return requireNonNull(states.get(url));
    }
}
