package org.payledger.server.healing;

import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.ledger.model.Register;
import org.payledger.server.routing.BackgroundGateway;

/** A pass's position, in a replicated register. One thread uses it. */
final class Bookmark {
    /**
     * Times are epoch seconds.
     *
     * @param second every event before it is durable in the ledger
     * @param quietSince no event has been seen from this time on. A clock that is ahead reads only empty seconds, so
     *        this is where to go back to once it is found out
     */
    record Position(long second, long quietSince) {}

    private record Format(int format) {}

    private record First(int format, long second) {}

    private record Second(int format, Position position) {}

    private static final Codec<First> FIRST = Codec.of(First.class);
    private static final Codec<Second> SECOND = Codec.of(Second.class);

    private final String name;
    private final BackgroundGateway ledger;
    private long version;

    Bookmark(String name, BackgroundGateway ledger) {
        this.name = name;
        this.ledger = ledger;
    }

    /** Null if none was ever saved. */
    @Nullable
    Position load() throws InterruptedException, ExecutionException {
        Register saved = ledger.call(gateway -> gateway.register(name)).get();
        version = saved.version();
        if (version == 0) return null;
        int format = Codec.of(Format.class).read(new Decoder(saved.value())).format;
        return switch (format) {
            case 1 -> {
                long second = FIRST.decode(saved.value()).second;
                yield new Position(second, second);
            }
            case 2 -> SECOND.decode(saved.value()).position;
            default -> throw new IllegalStateException("the position has format " + format);
        };
    }

    /** Returns false if another node has moved it since it was loaded. */
    boolean save(Position position) throws InterruptedException, ExecutionException {
        byte[] value = SECOND.encode(new Second(2, position));
        var set = ledger.call(gateway -> gateway.compareAndSet(name, version, value)).get();
        set.ifPresent(register -> version = register.version());
        return set.isPresent();
    }
}
