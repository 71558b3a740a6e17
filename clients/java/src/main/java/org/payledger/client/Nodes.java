package org.payledger.client;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the node for each attempt: the least busy one that has not failed and is not silent. So a node that stalls
 * ties up only its share of the connections, and no caller's request is spent on finding out whether it is back.
 *
 * <p>A node is <em>silent</em> if it has had attempts for a while and answered none of them. One that is merely
 * overloaded goes on answering, so it is not silent. A node <em>rests</em> for as long as its {@code Retry-After} says.
 */
final class Nodes {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** What a node itself asks for. A gateway's longer wait has ended early if its URL serves again. */
    private static final long REST_WHILE_SERVING_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long FAR = 1L << (Integer.SIZE - 1);
    private static final long UNWELL = 1L << Integer.SIZE;
    private static final long RESTING = 2 * UNWELL;
    private static final long AVOIDED = 4 * UNWELL;
    private static final int MOST_REJECTIONS = 3;
    /** A new JVM spends long on its first connection, which says nothing of the node. */
    private static final int COLD_FACTOR = 4;
    private static final int FEW_ATTEMPTS = 8;

    private static final class State {
        int attempts;
        boolean failed;
        long probeAfterNanos;
        long restUntilNanos;
        /** When it last answered, or was given an attempt while it had none. */
        long quietSinceNanos;
    }

    private final List<URI> urls;
    private final Map<URI, State> states = new HashMap<>();
    private final Surroundings surroundings;
    private final long silenceNanos;
    /** Those and the gateways, which get only streams. */
    private List<URI> probed;
    /** Those whose streams say that they are outside the leading region. */
    private List<URI> far = List.of();
    private boolean warm;
    private volatile boolean latestFailed;
    private int next;
    /** The node that last said yes, or -1. */
    private int latest = -1;

    Nodes(List<URI> urls, Duration silence, Surroundings surroundings) {
        this.surroundings = surroundings;
        if (urls.isEmpty()) throw new IllegalArgumentException("give the URL of at least one node");
        for (URI url : urls) {
            if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
                throw new IllegalArgumentException(url + " is not a URL like https://host:7400");
            }
            if (url.getRawQuery() != null || url.getRawFragment() != null) {
                throw new IllegalArgumentException("the URL of " + url.getHost() + " must have no query or fragment");
            }
            states.put(url, new State());
            state(url).restUntilNanos = surroundings.nanoTime();
        }
        this.urls = urls.stream().distinct().toList();
        probed = this.urls;
        silenceNanos = silence.toNanos();
        next = surroundings.random().nextInt(this.urls.size());
    }

    /** Begins an attempt, which {@link #end} must end. Equal nodes take turns, as all do once all have failed. */
    synchronized URI begin(Set<URI> avoided) {
        return begin(best(avoided));
    }

    /** Begins an attempt on the node that has just answered, if one has. */
    synchronized URI beginAtLatest(Set<URI> avoided) {
        return begin(hasJustAnswered(avoided) ? latest : best(avoided));
    }

    /** Begins an attempt on each of this many different nodes. */
    synchronized Set<URI> beginAtSeveral(int count, Set<URI> avoided) {
        Set<URI> passed = new HashSet<>(avoided);
        Set<URI> chosen = new LinkedHashSet<>();
        for (int i = 0; i < count; i++) {
            URI url = begin(passed);
            passed.add(url);
            chosen.add(url);
        }
        return chosen;
    }

    synchronized boolean hasJustAnswered(Set<URI> avoided) {
        return latest >= 0 && load(latest, avoided) < UNWELL
                && surroundings.nanoTime() - state(urls.get(latest)).quietSinceNanos < PROBE_INTERVAL_NANOS;
    }

    /** Begins an attempt on another node, if this one is silent and another seems well. */
    synchronized Optional<URI> beginInsteadOf(URI url, Set<URI> avoided) {
        int best = best(avoided);
        return isSilent(state(url)) && load(best, avoided) < UNWELL ? Optional.of(begin(best)) : Optional.empty();
    }

    /**
     * Begins a further attempt on the only URL if that is silent, since a balancer may give a new connection to another node. Many
     * attempts may be silent only because they fill a slow line.
     */
    synchronized Optional<URI> beginAgainIfAlone() {
        State state = state(urls.get(0));
        return urls.size() == 1 && isSilent(state) && !isResting(state) && state.attempts < FEW_ATTEMPTS
                ? Optional.of(begin(0))
                : Optional.empty();
    }

    List<URI> urls() {
        return urls;
    }

    /** Keeps track of the health of these nodes too. */
    synchronized void watchGateways(List<URI> gateways) {
        for (URI url : gateways) {
            if (states.putIfAbsent(url, new State()) == null) state(url).restUntilNanos = surroundings.nanoTime();
        }
        probed = new ArrayList<>(urls);
        probed.addAll(gateways);
    }

    synchronized void setFar(List<URI> nodes) {
        far = nodes;
    }

    synchronized boolean isWell(URI url) {
        return !state(url).failed && !isResting(state(url));
    }

    /** Whether a node has asked to be left alone for now. */
    synchronized boolean isResting(URI url) {
        return isResting(state(url));
    }

    /** Whether the latest attempt or stream to end, on any node, has failed. */
    boolean hasLatestFailed() {
        return latestFailed;
    }

    /** Passes over a node whose stream has failed, until it answers a probe. */
    synchronized void fail(URI url) {
        state(url).failed = true;
        latestFailed = true;
        state(url).probeAfterNanos = surroundings.nanoTime() + PROBE_INTERVAL_NANOS;
    }

    int count() {
        return urls.size();
    }

    /**
     * Whether enough nodes have rejected a request. One is not enough, as its URL may lead to another cluster. Two are
     * if no other seems well, so that a node that is down does not make every bad request wait for its deadline.
     *
     * @param isForbidden whether one knows the API key and forbids it the request, which counts as two
     */
    synchronized boolean suffice(Set<URI> rejecting, boolean isForbidden) {
        return rejecting.size() >= Math.min(MOST_REJECTIONS, urls.size())
                || ((rejecting.size() > 1 || isForbidden) && load(best(rejecting), rejecting) >= UNWELL);
    }

    /** How long it is until one of the other nodes may be asked. */
    synchronized Duration shortestRest(Set<URI> avoided) {
        long now = surroundings.nanoTime();
        long shortest = Long.MAX_VALUE;
        for (int i = 0; i < urls.size() && shortest > 0; i++) {
            URI url = urls.get(i);
            if (!avoided.contains(url)) shortest = Math.min(shortest, state(url).restUntilNanos - now);
        }
        return Duration.ofNanos(Math.max(0, shortest));
    }

    private int best(Set<URI> avoided) {
        int best = next;
        for (int i = 1; i < urls.size() && load(best, avoided) > 0; i++) {
            int other = (next + i) % urls.size();
            if (load(other, avoided) < load(best, avoided)) best = other;
        }
        return best;
    }

    private URI begin(int index) {
        next = (index + 1) % urls.size();
        State state = state(urls.get(index));
        if (state.attempts++ == 0) state.quietSinceNanos = surroundings.nanoTime();
        return urls.get(index);
    }

    synchronized void end(Reply reply, Duration retryAfter) {
        State state = state(reply.node());
        state.attempts--;
        state.failed = !reply.succeeded() && (!reply.rejected() || reply.status() == 401);
        latestFailed = state.failed && !reply.rejected();
        if (!retryAfter.isZero()) state.restUntilNanos = surroundings.nanoTime() + retryAfter.toNanos();
        if (reply.answered()) state.quietSinceNanos = surroundings.nanoTime();
        if (reply.succeeded()) {
            latest = urls.indexOf(reply.node());
            long soon = surroundings.nanoTime() + REST_WHILE_SERVING_NANOS;
            if (state.restUntilNanos - soon > 0) state.restUntilNanos = soon;
        }
        warm |= reply.answered();
        state.probeAfterNanos = surroundings.nanoTime() + PROBE_INTERVAL_NANOS;
    }

    /** Begins an attempt on a failed node that is due to be asked for its health, if there is one. */
    synchronized Optional<URI> beginProbe() {
        long now = surroundings.nanoTime();
        for (URI url : probed) {
            State state = state(url);
            if (state.failed && state.attempts == 0 && now - state.probeAfterNanos > 0 && !isResting(state)) {
                state.attempts++;
                return Optional.of(url);
            }
        }
        return Optional.empty();
    }

    private long load(int index, Set<URI> avoided) {
        State state = state(urls.get(index));
        return state.attempts + (far.contains(urls.get(index)) ? FAR : 0)
                + (state.failed || isSilent(state) ? UNWELL : 0) + (isResting(state) ? RESTING : 0)
                + (avoided.contains(urls.get(index)) ? AVOIDED : 0);
    }

    private boolean isResting(State state) {
        return state.restUntilNanos - surroundings.nanoTime() > 0;
    }

    private boolean isSilent(State state) {
        return state.attempts > 0
                && surroundings.nanoTime() - state.quietSinceNanos >= silenceNanos * (warm ? 1 : COLD_FACTOR);
    }

    private State state(URI url) {
        return requireNonNull(states.get(url));
    }
}
