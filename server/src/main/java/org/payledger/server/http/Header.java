package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The request headers that the server reads. Any other is checked for its syntax, and ignored. */
public enum Header {
    HOST("Host"), CONTENT_LENGTH("Content-Length"), TRANSFER_ENCODING("Transfer-Encoding"), CONNECTION("Connection"),
    EXPECT("Expect"), AUTHORIZATION("Authorization"), IDEMPOTENCY_KEY("Idempotency-Key"), PREFER("Prefer"),
    WEBHOOK_ID("webhook-id"), WEBHOOK_TIMESTAMP("webhook-timestamp"), WEBHOOK_SIGNATURE("webhook-signature"),
    STRIPE_SIGNATURE("Stripe-Signature"), TRACEPARENT("traceparent");

    static final int COUNT = values().length;
    private static final int LONGEST = 17;
    private static final Header[][] BY_LENGTH = IntStream.rangeClosed(0, LONGEST).mapToObj(length -> Arrays
            .stream(values()).filter(header -> header.text.length() == length).toArray(Header[]::new))
            .toArray(Header[][]::new);

    final String lowerCase;
    private final String text;
    @SuppressWarnings("ImmutableEnumChecker") // It is never written to.
    private final byte[] lowerBytes;

    Header(String text) {
        this.text = text;
        lowerCase = text.toLowerCase(Locale.ROOT);
        lowerBytes = lowerCase.getBytes(US_ASCII);
    }

    /** The header whose name a token is, in any case. */
    static @Nullable Header named(byte[] bytes, int from, int length) {
        if (length > LONGEST) return null;
        for (Header header : BY_LENGTH[length]) {
            int same = 0;
            while (same < length && (bytes[from + same] | 0x20) == header.lowerBytes[same]) {
                same++;
            }
            if (same == length) return header;
        }
        return null;
    }

    @Override
    public String toString() {
        return text;
    }
}
