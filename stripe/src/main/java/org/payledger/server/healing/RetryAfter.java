package org.payledger.server.healing;

import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.ExecutionException;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Register;
import org.payledger.server.registers.SharedEdits;
import org.payledger.server.routing.BackgroundGateway;

/** Keeps the end of a processor's {@code Retry-After} in a replicated register, for the node that reads next. Any thread may use it. */
final class RetryAfter {
    private static final Codec<Long> EPOCH_MILLIS = Codec.of(Long.class);
    /** Each failed round works the same end out again, and must not write it again. */
    private static final long PRECISION_MILLIS = 500;
    /** An end that is further off was dated by a wrong clock. */
    private static final long FURTHEST_MILLIS = Throttle.MAX_RETRY_AFTER.plusMinutes(1).toMillis();

    private final String name;
    private final Throttle throttle;
    private final BackgroundGateway ledger;
    private final InstantSource clock;
    private final SharedEdits<Long> edits;

    RetryAfter(EventList list, Healer.Host host) {
        name = "healing/" + list.processor() + "/retry-after";
        throttle = list.remote().throttle;
        ledger = host.ledger();
        clock = host.clock();
        edits = new SharedEdits<>(ledger.thread(), ledger.gateway(), name, RetryAfter::endIn, EPOCH_MILLIS::encode);
    }

    /** Call it before this node begins to read. */
    void obeySaved() throws InterruptedException, ExecutionException {
        long end = endIn(ledger.call(gateway -> gateway.register(name)).get());
        throttle.holdFor(Duration.ofMillis(millisLeft(end, clock.millis())));
    }

    /** Call it after each failed round. */
    void save() throws InterruptedException {
        long asked = throttle.askedWait().toMillis();
        if (asked == 0) return;
        long now = clock.millis();
        try {
            edits.apply(0, end -> asked > millisLeft(end, now) + PRECISION_MILLIS ? now + asked : end).get();
        } catch (ExecutionException _) {
            // Rounds go on failing while the wait lasts, so the next one tries again.
        }
    }

    private static long millisLeft(long end, long now) {
        return end - now > FURTHEST_MILLIS ? 0 : Math.clamp(end - now, 0, Throttle.MAX_RETRY_AFTER.toMillis());
    }

    private static long endIn(Register register) {
        return register.version() == 0 ? 0 : EPOCH_MILLIS.decode(register.value());
    }
}
