package org.payledger.tools.processor;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.payledger.codec.Codec;
import org.payledger.tools.processor.model.Charge;
import org.payledger.tools.processor.model.Event;
import org.payledger.tools.processor.model.Fact;

/**
 * Every event, oldest first, in a sparse temporary file that is gone when the process ends. An event is known by its
 * <em>place</em>, which is its offset there. The heap holds one place for each second. One thread writes.
 */
final class EventLog implements AutoCloseable {
    private static final long CAPACITY = 1L << 38;
    /** Kept free for the later facts of charges already taken. */
    private static final long RESERVE = 1L << 34;
    private static final int OWN_PLACE = 0;
    private static final int CREATED = 8;
    private static final int LENGTH = 16;
    private static final int DELIVERED = 20;
    private static final int REPEAT = 21;
    private static final int CONTENT = 22;

    private record Content(Charge charge, Fact fact) {}

    private static final Codec<Content> CODEC = Codec.of(Content.class);

    private final Arena arena = Arena.ofShared();
    private final MemorySegment file;
    private final ConcurrentSkipListMap<Long, Long> firstOfSecond = new ConcurrentSkipListMap<>();
    private long latestSecond;
    private volatile long end;

    EventLog() throws IOException {
        try (var channel = FileChannel.open(Files.createTempFile("payledger-events", ""), READ, WRITE,
                DELETE_ON_CLOSE)) {
            file = channel.map(FileChannel.MapMode.READ_WRITE, 0, CAPACITY, arena);
        }
    }

    boolean full() {
        return end > CAPACITY - RESERVE;
    }

    /** Returns the new event's place. {@code repeat} says that an earlier event has the same fact. */
    long append(Charge charge, Fact fact, boolean repeat, long epochSecond) {
        long place = end;
        if (epochSecond > latestSecond) {
            latestSecond = epochSecond;
            firstOfSecond.put(epochSecond, place);
        }
        byte[] content = CODEC.encode(new Content(charge, fact));
        file.set(JAVA_LONG_UNALIGNED, place + OWN_PLACE, place);
        file.set(JAVA_LONG_UNALIGNED, place + CREATED, latestSecond);
        file.set(JAVA_INT_UNALIGNED, place + LENGTH, content.length);
        file.set(JAVA_BYTE, place + REPEAT, (byte) (repeat ? 1 : 0));
        MemorySegment.copy(content, 0, file, JAVA_BYTE, place + CONTENT, content.length);
        end = place + CONTENT + content.length;
        return place;
    }

    Event event(long place) {
        Content content = CODEC.decode(file.asSlice(place + CONTENT, length(place)).toArray(JAVA_BYTE));
        return new Event("evt_" + HexFormat.of().toHexDigits(place), content.charge, content.fact);
    }

    long createdSecond(long place) {
        return file.get(JAVA_LONG_UNALIGNED, place + CREATED);
    }

    boolean repeat(long place) {
        return file.get(JAVA_BYTE, place + REPEAT) != 0;
    }

    boolean delivered(long place) {
        return file.get(JAVA_BYTE, place + DELIVERED) != 0;
    }

    void markDelivered(long place) {
        file.set(JAVA_BYTE, place + DELIVERED, (byte) 1);
    }

    /** Whether an event starts here. */
    boolean holds(long place) {
        return place >= 0 && place < end && file.get(JAVA_LONG_UNALIGNED, place + OWN_PLACE) == place;
    }

    /** The place of the first event of this second or a later one, or else the present end. */
    long placeOf(long epochSecond) {
        long endBefore = end;
        Map.Entry<Long, Long> first = firstOfSecond.ceilingEntry(epochSecond);
        return first == null ? endBefore : Math.min(first.getValue(), endBefore);
    }

    /** The events from one place up to, but without, another. */
    LongStream between(long from, long to) {
        return LongStream.iterate(from, place -> place < to, place -> place + CONTENT + length(place));
    }

    private int length(long place) {
        return file.get(JAVA_INT_UNALIGNED, place + LENGTH);
    }

    @Override
    public void close() {
        arena.close();
    }
}
