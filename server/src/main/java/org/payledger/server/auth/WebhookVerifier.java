package org.payledger.server.auth;

import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Request;

/** Checks Standard Webhooks signatures against every live secret, so that one can be rotated. Safe for any thread. */
public final class WebhookVerifier {
    public static final long TOLERANCE_SECONDS = 300;

    private static final AsciiString ID = AsciiString.cached("webhook-id");
    private static final AsciiString TIMESTAMP = AsciiString.cached("webhook-timestamp");
    private static final AsciiString SIGNATURE = AsciiString.cached("webhook-signature");

    private final List<WebhookSigner> signers;
    private final InstantSource clock;

    public WebhookVerifier(List<String> secrets, InstantSource clock) {
        this.signers = secrets.stream().map(WebhookSigner::new).toList();
        this.clock = clock;
    }

    /** Throws a 401 unless the request is signed and fresh. */
    public void verify(Request request) {
        verify(request.header(ID), request.header(TIMESTAMP), request.header(SIGNATURE), request.body());
    }

    public void verify(@Nullable String id, @Nullable String timestamp, @Nullable String signatures, byte[] body) {
        if (id == null || timestamp == null || signatures == null) {
            throw Problem.unauthorized("the headers webhook-id, webhook-timestamp and webhook-signature are required");
        }
        long seconds = freshSeconds(timestamp, clock, "webhook-timestamp");
        for (WebhookSigner signer : signers) {
            byte[] expected = signer.sign(id, seconds, body).getBytes(StandardCharsets.ISO_8859_1);
            for (String offered : signatures.split(" ", -1)) {
                if (MessageDigest.isEqual(expected, offered.getBytes(StandardCharsets.ISO_8859_1))) return;
            }
        }
        throw Problem.unauthorized("webhook-signature does not match");
    }

    /** Reads a signed timestamp, or throws a 401 that names its {@code source}. */
    public static long freshSeconds(String timestamp, InstantSource clock, String source) {
        long seconds;
        try {
            seconds = Long.parseLong(timestamp);
        } catch (NumberFormatException e) {
            throw Problem.unauthorized(source + " must be whole seconds since 1970");
        }
        long now = clock.millis() / 1000;
        if (seconds < now - TOLERANCE_SECONDS || seconds > now + TOLERANCE_SECONDS) {
            throw Problem.unauthorized(source + " is more than 5 minutes from the ledger's clock");
        }
        return seconds;
    }
}
