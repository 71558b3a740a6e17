package org.payledger.server.api;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.payledger.server.http.Json;
import org.payledger.server.http.Response;

/**
 * The items of a batch whose answers repeat a stored record, as a void repeats its hold's metadata. A thousand of those may
 * take hundreds of times the memory of the batch, so those that may be large start in order, as far as their answers fit in one part.
 * They wait for every {@link BriefAttempt}, since any of those may join them.
 */
final class Echoes {
    /** How many records of an unknown size may be on their way at once. */
    static final int USUAL_RECORDS = 64;
    static final int USUAL_RECORD_BYTES = Response.PART_BYTES / USUAL_RECORDS;
    /** Until one has been answered, each is taken to be this large. */
    private static final int FIRST_GUESS_BYTES = 32 << 10;

    private record Waiting(int item, int recordBytes, Runnable start) {}

    private final Queue<Waiting> waiting = new PriorityQueue<>(Comparator.comparingInt(Waiting::item));
    private final BitSet brief = new BitSet();
    /** The size of each running item's record. */
    private final Map<Integer, Integer> running = new HashMap<>();
    private long runningBytes;
    private int largestBytes;
    /** The size of the answers that have not been sent. */
    private long answeredBytes;

    void noteBrief(int item) {
        brief.set(item);
    }

    void add(int item, int recordBytes, Runnable start) {
        brief.clear(item);
        waiting.add(new Waiting(item, recordBytes, start));
    }

    int waiting() {
        return waiting.size();
    }

    /** The first item that has not been started, if there is one. */
    int firstWaiting(int otherwise) {
        return waiting.isEmpty() ? otherwise : waiting.element().item;
    }

    /** Returns false if one that would fit found no place. */
    boolean startThoseThatFit(BooleanSupplier hasPlace) {
        while (brief.isEmpty() && !waiting.isEmpty() && hasRoom(waiting.element())) {
            if (!hasPlace.getAsBoolean()) return false;
            Waiting next = waiting.remove();
            running.put(next.item, next.recordBytes);
            runningBytes += next.recordBytes;
            next.start.run();
        }
        return true;
    }

    /** Takes any item's answer. A running one's comes back as text, whose size is known and which lets go of the record. */
    Answer finish(int item, Answer answer) {
        brief.clear(item);
        Integer recordBytes = running.isEmpty() ? null : running.remove(item);
        if (recordBytes == null) return answer;
        runningBytes -= recordBytes;
        byte[] text = Json.bytes(answer.body());
        largestBytes = Math.max(largestBytes, text.length);
        answeredBytes += text.length;
        return new Answer(answer.status(), answer.replayed(), answer.isRecordedRefusal(), json -> json.written(text));
    }

    /** Notes that all of the answers so far have been sent. */
    void sent() {
        answeredBytes = 0;
    }

    private boolean hasRoom(Waiting next) {
        int count = running.size();
        long expected = (count + 1L) * (largestBytes == 0 ? FIRST_GUESS_BYTES : largestBytes);
        return (count == 0 && answeredBytes == 0)
                || (runningBytes + next.recordBytes <= Response.PART_BYTES
                        && answeredBytes + expected <= Response.PART_BYTES);
    }
}
