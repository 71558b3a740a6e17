package org.payledger.client;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write, a notification or a look-up: a call that is safe to repeat, and small enough to share a stream. */
abstract class Errand {
    /** Cold nodes fall silent in turn, and would otherwise pass the same backlog round and round. */
    private static final int MOST_COPIES = 2;
    /** One 503 is usual when a leader changes. */
    private static final int MOST_UNAVAILABLE = 2;
    /** Less than a node takes in one line, even when a signed body has been escaped. */
    private static final int MOST_LINE_BYTES = 48 * 1024;

    final Call<?> call;
    /** About how many bytes its line has. */
    final int size;
    /** The call that came to its stream before it, and how many did, until they are put in a packet. */
    @Nullable
    Errand earlier;
    int place;
    private final Streams streams;
    private final Runnable whenResent;
    /** Only the latest attempt changes this. */
    private volatile int copies;
    /** How many attempts in a row have got 503 or no answer. */
    private volatile int unavailable;
    private volatile @Nullable URI lastNode;

    /** @param whenResent runs before the outcome is known, if the call was sent more than once */
    Errand(Streams streams, Call<?> call, int size, Runnable whenResent) {
        this.streams = streams;
        this.call = call;
        this.size = size;
        this.whenResent = whenResent;
    }

    /** Writes the fields of its line after the id, and the closing brace. */
    abstract void writeFields(JsonText line);

    /** Where it is best sent; see {@link Targets}. It may cost a hash, so it is asked only where leaders are known. */
    abstract int target();

    /** Makes an attempt in a request that ends, for when no stream is open. */
    abstract void sendWithoutStream();

    /** Whether a reply is a no that holds for every attempt. */
    boolean isRefusal(Reply reply) {
        return reply.recorded();
    }

    /** The node whose attempt last failed. */
    final @Nullable URI lastNode() {
        return lastNode;
    }

    final void send() {
        if (joinStream()) return;
        call.watchDeadline();
        sendWithoutStream();
    }

    /** Whether it should keep off the streams to a URL, which may be a load balancer's with other nodes behind it. */
    final boolean needsNewConnection(URI node) {
        return unavailable >= MOST_UNAVAILABLE && node.equals(lastNode);
    }

    final boolean joinStream() {
        return size <= MOST_LINE_BYTES && streams.offer(this);
    }

    final boolean mayBeCopied() {
        return copies < MOST_COPIES && !call.hasEnded();
    }

    /** Sends it again while a silent node still has it. */
    final void copy() {
        resent();
        move();
    }

    /** Takes it from a silent node's stream to another. */
    final void move() {
        int earlierCopies = copies;
        copies = earlierCopies + 1;
        call.watchDeadline();
        send();
    }

    final void resent() {
        try {
            whenResent.run();
        } catch (RuntimeException e) {
            // It is the caller's code, and this thread has other calls to end.
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
        }
    }

    /** Reads a yes, and returns whether it is the ledger's. If it decides the call, the call is added to the list. */
    final boolean accept(AnswerLines line, List<Call<?>> decided) {
        return accept(call, line, decided);
    }

    private <T> boolean accept(Call<T> typed, AnswerLines line, List<Call<?>> decided) {
        Outcome<T> outcome = typed.applied(line);
        if (outcome == null) return false;
        if (typed.unsettledAttempts() > 0) resent();
        if (typed.decide(outcome)) decided.add(typed);
        return true;
    }

    /** Ends the call, or sends it again. */
    final void settle(Reply reply, boolean refused) {
        if (call.unsettledAttempts() > 0) resent();
        lastNode = reply.node();
        copies = 0;
        int earlier = unavailable;
        unavailable = reply.status() == 503 || !reply.answered() ? earlier + 1 : 0;
        call.settle(reply, refused, this::send);
    }
}
