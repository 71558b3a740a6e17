package org.payledger.server.auth;

import java.nio.charset.StandardCharsets;
import java.util.Base64;

/** Signs as the Standard Webhooks specification says. Safe for any thread. */
public final class WebhookSigner {
    static final String PREFIX = "whsec_";
    private static final String VERSION = "v1,";
    private static final int MIN_KEY_BYTES = 24;

    private final Hmac hmac;

    /** Takes {@code whsec_} and then the key in base64. */
    public WebhookSigner(String secret) {
        hmac = new Hmac(keyOf(secret));
    }

    /** The value of the {@code webhook-signature} header. */
    public String sign(String id, long timestampSeconds, byte[] body) {
        return VERSION + new String(code(id, timestampSeconds, body), StandardCharsets.US_ASCII);
    }

    /** Whether {@link #sign} gives one of some signatures, which spaces separate. The time taken does not tell how nearly. */
    boolean hasSigned(String id, long timestampSeconds, byte[] body, String signatures) {
        byte[] code = code(id, timestampSeconds, body);
        for (int from = 0, to; from < signatures.length(); from = to + 1) {
            int space = signatures.indexOf(' ', from);
            to = space < 0 ? signatures.length() : space;
            if (to - from != VERSION.length() + code.length || !signatures.startsWith(VERSION, from)) continue;
            int difference = 0;
            for (int i = 0; i < code.length; i++) {
                difference |= code[i] ^ signatures.charAt(to - code.length + i);
            }
            if (difference == 0) return true;
        }
        return false;
    }

    private byte[] code(String id, long timestampSeconds, byte[] body) {
        return Base64.getEncoder().encode(hmac.of(id + "." + timestampSeconds + ".", body));
    }

    private static byte[] keyOf(String secret) {
        byte[] key;
        try {
            key = Base64.getDecoder().decode(secret.startsWith(PREFIX) ? secret.substring(PREFIX.length()) : secret);
        } catch (IllegalArgumentException _) {
            // The decoder's message quotes a character of the secret.
            key = new byte[0];
        }
        if (key.length < MIN_KEY_BYTES) {
            throw new IllegalArgumentException(
                    "a webhook secret is " + PREFIX + " and then at least " + MIN_KEY_BYTES + " bytes in base64");
        }
        return key;
    }
}
