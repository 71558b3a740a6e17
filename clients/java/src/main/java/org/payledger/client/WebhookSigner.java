package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs notifications as the Standard Webhooks specification says. */
public final class WebhookSigner {
    private static final String PREFIX = "whsec_";
    private static final String ALGORITHM = "HmacSHA256";

    /** Never used itself: each thread takes a copy, which is several times cheaper than a new one. */
    private final Mac keyed;
    private final ThreadLocal<Mac> copies = ThreadLocal.withInitial(this::copy);

    /** Takes the cluster's webhook secret, which starts {@code whsec_}. */
    public WebhookSigner(String secret) {
        if (!secret.startsWith(PREFIX)) throw new IllegalArgumentException("a webhook secret starts with " + PREFIX);
        try {
            keyed = Mac.getInstance(ALGORITHM);
            keyed.init(new SecretKeySpec(Base64.getDecoder().decode(secret.substring(PREFIX.length())), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, e);
        }
    }

    /** The three headers that authenticate a message. */
    public Map<String, String> headers(String id, long epochSeconds, byte[] body) {
        return Map.of("webhook-id", id, "webhook-timestamp", Long.toString(epochSeconds), "webhook-signature",
                signature(id, epochSeconds, body, body.length));
    }

    /** The value of {@code webhook-signature}, for the first {@code length} bytes of a body. */
    public String signature(String id, long epochSeconds, byte[] body, int length) {
        Mac mac = copies.get();
        mac.update((id + "." + epochSeconds + ".").getBytes(UTF_8));
        mac.update(body, 0, length);
        return "v1," + Base64.getEncoder().encodeToString(mac.doFinal());
    }

    private Mac copy() {
        try {
            return (Mac) keyed.clone();
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException("the JDK's " + ALGORITHM + " can be copied", e);
        }
    }
}
