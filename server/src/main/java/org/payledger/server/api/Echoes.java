package org.payledger.server.api;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.payledger.server.http.Json;
import org.payledger.server.http.Response;

/**
 * The items of a batch whose answers repeat a stored record, as a void repeats its hold's metadata. A thousand of those may
 * take hundreds of times the memory of the batch, so they start in order, as far as their answers fit in one part.
 */
final class Echoes {
    static final int MOST_RUNNING = 64;
    /** Until one has been answered, each is taken to be this large. */
    private static final int FIRST_GUESS_BYTES = 32 << 10;

    private record Waiting(int item, Runnable start) {}

    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private final BitSet running = new BitSet();
    private int largestBytes;
    /** The size of the answers that have not been sent. */
    private long answeredBytes;

    void add(int item, Runnable start) {
        waiting.add(new Waiting(item, start));
    }

    int waiting() {
        return waiting.size();
    }

    /** The first item that has not been started, if there is one. */
    int firstWaiting(int otherwise) {
        return waiting.isEmpty() ? otherwise : waiting.element().item;
    }

    boolean isRunning(int item) {
        return running.get(item);
    }

    /** Returns false if one that would fit found no place. */
    boolean startThoseThatFit(BooleanSupplier hasPlace) {
        while (!waiting.isEmpty() && hasRoom()) {
            if (!hasPlace.getAsBoolean()) return false;
            Waiting next = waiting.remove();
            running.set(next.item);
            next.start.run();
        }
        return true;
    }

    /** Returns the answer as text, whose size is known and which lets go of the record. */
    Answer finish(int item, Answer answer) {
        byte[] text = Json.bytes(answer.body());
        running.clear(item);
        largestBytes = Math.max(largestBytes, text.length);
        answeredBytes += text.length;
        return new Answer(answer.status(), answer.replayed(), answer.isRecordedRefusal(), json -> json.written(text));
    }

    /** Notes that all of the answers so far have been sent. */
    void sent() {
        answeredBytes = 0;
    }

    private boolean hasRoom() {
        int count = running.cardinality();
        long expected = (count + 1L) * (largestBytes == 0 ? FIRST_GUESS_BYTES : largestBytes);
        return (count == 0 && answeredBytes == 0)
                || (count < MOST_RUNNING && answeredBytes + expected <= Response.PART_BYTES);
    }
}
