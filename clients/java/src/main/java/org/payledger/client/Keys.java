package org.payledger.client;

import java.util.UUID;

/** Makes idempotency keys. Store a key before sending it, or derive it from an id you have stored. */
public final class Keys {
    private Keys() {}

    /**
     * Tags a key with the paying account. The key is then kept on that account's shard, and the write needs one
     * commit instead of two. The tag is part of the key: the same id under another payer is another key.
     */
    public static String tagged(String payer, String id) {
        return "{" + payer + "}" + id;
    }

    /** A new random key, tagged with the paying account. */
    public static String random(String payer) {
        return tagged(payer, UUID.randomUUID().toString());
    }
}
