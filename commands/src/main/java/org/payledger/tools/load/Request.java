package org.payledger.tools.load;

import org.payledger.client.WebhookSigner;

/**
 * An HTTP request. Its text goes on the wire as given, so it must be ASCII and the path must be escaped already.
 *
 * @param headers further header lines, each ending in CRLF
 */
public record Request(String method, String path, String headers, byte[] body) {
    private static final byte[] NO_BODY = {};

    public static Request get(String path) {
        return new Request("GET", path, "", NO_BODY);
    }

    public static Request post(String path, byte[] json) {
        return new Request("POST", path, "", json);
    }

    public static Request keyed(String path, String key, byte[] json) {
        return new Request("POST", path, "Idempotency-Key: " + key + "\r\n", json);
    }

    /** A notification or a batch of them, signed with the present time. */
    public static Request signed(String path, String id, byte[] json, WebhookSigner signer) {
        long seconds = System.currentTimeMillis() / 1000;
        return new Request("POST", path, "webhook-id: " + id + "\r\nwebhook-timestamp: " + seconds
                + "\r\nwebhook-signature: " + signer.signature(id, seconds, json, json.length) + "\r\n", json);
    }

    public Request withHeader(String name, String value) {
        return new Request(method, path, headers + name + ": " + value + "\r\n", body);
    }
}
