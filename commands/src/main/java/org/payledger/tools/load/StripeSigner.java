package org.payledger.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs events as Stripe does. One thread uses it. */
public final class StripeSigner {
    private static final String ALGORITHM = "HmacSHA256";

    private final Mac mac;

    public StripeSigner(String secret) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, e);
        }
    }

    public Request webhook(byte[] event) {
        long now = Instant.now().getEpochSecond();
        mac.update((now + ".").getBytes(UTF_8));
        return Request.post("/v1/notifications/stripe", event).withHeader("Stripe-Signature",
                "t=" + now + ",v1=" + HexFormat.of().formatHex(mac.doFinal(event)));
    }
}
