package org.payledger.server.auth;

import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.Header;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Request;

/** Checks Standard Webhooks signatures against every live secret, so that one can be rotated. Safe for any thread. */
public final class WebhookVerifier {
    public static final long TOLERANCE_SECONDS = 300;

    private volatile List<WebhookSigner> signers;
    private final InstantSource clock;

    public WebhookVerifier(List<String> secrets, InstantSource clock) {
        this.signers = secrets.stream().map(WebhookSigner::new).toList();
        this.clock = clock;
    }

    /** Goes by these from now on. It throws, and changes nothing, if one is malformed. */
    public void use(List<String> secrets) {
        signers = secrets.stream().map(WebhookSigner::new).toList();
    }

    /** Something that throws a 401 unless the request is signed and fresh. It may run later, and on any thread. */
    public Runnable checkOf(Request request) {
        String id = request.header(Header.WEBHOOK_ID);
        String timestamp = request.header(Header.WEBHOOK_TIMESTAMP);
        String signatures = request.header(Header.WEBHOOK_SIGNATURE);
        byte[] body = request.body();
        return () -> verify(id, timestamp, signatures, body);
    }

    public void verify(@Nullable String id, @Nullable String timestamp, @Nullable String signatures, byte[] body) {
        if (id == null || timestamp == null || signatures == null) {
            throw Problem.unauthorized("the headers webhook-id, webhook-timestamp and webhook-signature are required");
        }
        long seconds = freshSeconds(timestamp, clock, "webhook-timestamp");
        for (WebhookSigner signer : signers) {
            if (signer.hasSigned(id, seconds, body, signatures)) return;
        }
        throw Problem.unauthorized("webhook-signature does not match");
    }

    /** Reads a signed timestamp, or throws a 401 that names its {@code source}, or a 503 if a clock that may be wrong would decide. */
    public static long freshSeconds(String timestamp, InstantSource clock, String source) {
        long seconds;
        try {
            seconds = Long.parseLong(timestamp);
        } catch (NumberFormatException e) {
            throw Problem.unauthorized(source + " must be whole seconds since 1970");
        }
        DoubtedTime.Reading reading = clock instanceof DoubtedTime time ? time.read() : null;
        long now = reading == null ? clock.millis() * 1000 : reading.micros();
        boolean fresh = isNear(seconds, now);
        if (reading != null) {
            if (fresh != isNear(seconds, now + reading.doubtedMicros()))
                throw Problem.unavailable("the clocks have jumped, so " + source + " cannot be checked yet");
            // A node that hears no other can apply nothing, unless an operator has forced it to go by its own clock.
            long[] few = reading.tooFewClocks();
            for (long micros : few) {
                if (fresh != isNear(seconds, micros) || (few.length == 1 && !fresh))
                    throw Problem.unavailable("too few clocks agree, so " + source + " cannot be checked yet");
            }
        }
        if (!fresh) throw Problem.unauthorized(source + " is more than 5 minutes from the ledger's clock");
        return seconds;
    }

    private static boolean isNear(long seconds, long micros) {
        long now = micros / 1_000_000;
        return seconds >= now - TOLERANCE_SECONDS && seconds <= now + TOLERANCE_SECONDS;
    }
}
