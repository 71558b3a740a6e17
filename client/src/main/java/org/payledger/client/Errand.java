package org.payledger.client;

import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A write, a notification or a look-up: a call that is safe to repeat, and small enough to share a stream. */
abstract class Errand {
    /** Cold nodes fall silent in turn, and would otherwise pass the same backlog round and round. */
    private static final int MOST_COPIES = 2;

    final Call<?> call;
    /** Where it is best sent; see {@link Targets}. */
    final int target;
    private final Streams streams;
    private final Runnable whenResent;
    private final AtomicInteger copies = new AtomicInteger();
    private volatile @Nullable URI lastNode;

    /** @param whenResent runs before the outcome is known, if the call was sent more than once */
    Errand(Streams streams, Call<?> call, int target, Runnable whenResent) {
        this.streams = streams;
        this.call = call;
        this.target = target;
        this.whenResent = whenResent;
    }

    /** Writes the fields of its line after the id, and the closing brace. */
    abstract void writeFields(ByteArrayOutputStream line);

    /** Makes an attempt in a request that ends, for when no stream is open. */
    abstract void sendWithoutStream();

    /** Whether a reply is a no that holds for every attempt. */
    boolean isRefusal(Reply reply) {
        return reply.recorded();
    }

    boolean fitsInLine() {
        return true;
    }

    /** The node whose attempt last failed. */
    final @Nullable URI lastNode() {
        return lastNode;
    }

    final void send() {
        if (!joinStream()) sendWithoutStream();
    }

    final boolean joinStream() {
        return fitsInLine() && streams.offer(this);
    }

    final boolean mayBeCopied() {
        return copies.get() < MOST_COPIES;
    }

    /** Sends it again while a silent node still has it. */
    final void copy() {
        copies.incrementAndGet();
        call.countResend();
        resent();
        send();
    }

    final void resent() {
        whenResent.run();
    }

    /** Ends the call, or sends it again. */
    final void settle(Reply reply, boolean refused) {
        if (call.unsettledAttempts() > 0) resent();
        lastNode = reply.node();
        copies.set(0);
        call.settle(reply, refused, this::send);
    }
}
