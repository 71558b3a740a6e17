package org.payledger.server.auth;

import java.util.Base64;

/** Signs as the Standard Webhooks specification says. Safe for any thread. */
public final class WebhookSigner {
    static final String PREFIX = "whsec_";
    private static final int MIN_KEY_BYTES = 24;

    private final Hmac hmac;

    /** Takes {@code whsec_} and then the key in base64. */
    public WebhookSigner(String secret) {
        hmac = new Hmac(keyOf(secret));
    }

    /** The value of the {@code webhook-signature} header. */
    public String sign(String id, long timestampSeconds, byte[] body) {
        return "v1," + Base64.getEncoder().encodeToString(hmac.of(id + "." + timestampSeconds + ".", body));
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
