package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.auth.Hmac;
import org.payledger.server.auth.WebhookVerifier;
import org.payledger.server.http.Problem;

/** Checks the header {@code Stripe-Signature} against every live secret. Safe for any thread. */
final class StripeSignature {
    private volatile List<Hmac> keys;
    private final InstantSource clock;

    StripeSignature(List<String> secrets, InstantSource clock) {
        keys = keysOf(secrets);
        this.clock = clock;
    }

    void use(List<String> secrets) {
        keys = keysOf(secrets);
    }

    /** Unlike Standard Webhooks, Stripe's key is the whole text of the secret. */
    private static List<Hmac> keysOf(List<String> secrets) {
        return secrets.stream().map(secret -> new Hmac(secret.getBytes(UTF_8))).toList();
    }

    /** Throws a 401 unless the body is signed and fresh. */
    void verify(@Nullable String header, byte[] body) {
        if (header == null) throw Problem.unauthorized("the header Stripe-Signature is required");
        long seconds = WebhookVerifier.freshSeconds(values(header, "t=").findFirst().orElse(""), clock,
                "t in Stripe-Signature");
        for (Hmac key : keys) {
            byte[] expected = HexFormat.of().formatHex(key.of(seconds + ".", body)).getBytes(ISO_8859_1);
            if (values(header, "v1=").anyMatch(offer -> MessageDigest.isEqual(expected, offer.getBytes(ISO_8859_1)))) {
                return;
            }
        }
        throw Problem.unauthorized("Stripe-Signature does not match");
    }

    private static Stream<String> values(String header, String prefix) {
        return Stream.of(header.split(",", -1)).map(String::strip).filter(item -> item.startsWith(prefix))
                .map(item -> item.substring(prefix.length()));
    }
}
