package org.payledger.server.auth;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HMAC-SHA256 under one key, from any thread. */
public final class Hmac {
    // A Mac is stateful and slow to make, and its callers are a few long-lived threads.
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<Mac> macs;

    public Hmac(byte[] key) {
        SecretKeySpec spec = new SecretKeySpec(key, "HmacSHA256");
        macs = ThreadLocal.withInitial(() -> {
            try {
                Mac mac = Mac.getInstance(spec.getAlgorithm());
                mac.init(spec);
                return mac;
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("every JDK has HMAC-SHA256", e);
            }
        });
    }

    /** The code of a prefix followed by a body. The prefix is header text, so each character is one byte. */
    public byte[] of(String prefix, byte[] body) {
        Mac mac = macs.get();
        mac.update(prefix.getBytes(StandardCharsets.ISO_8859_1));
        return mac.doFinal(body);
    }
}
