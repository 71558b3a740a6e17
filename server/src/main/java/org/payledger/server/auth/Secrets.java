package org.payledger.server.auth;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import org.payledger.ledger.model.Hashes;

/** Makes credentials. */
public final class Secrets {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final String API_KEY_PREFIX = "plk_";
    private static final int API_KEY_BYTES = 24;
    private static final String JOIN_TOKEN_PREFIX = "plj_";
    private static final int JOIN_TOKEN_TAIL_BYTES = 12;

    private Secrets() {}

    public static String newApiKey() {
        return API_KEY_PREFIX + HexFormat.of().formatHex(random(API_KEY_BYTES));
    }

    public static boolean looksLikeApiKey(String text) {
        return text.startsWith(API_KEY_PREFIX) && text.length() == API_KEY_PREFIX.length() + 2 * API_KEY_BYTES
                && text.chars().skip(API_KEY_PREFIX.length()).allMatch(HexFormat::isHexDigit);
    }

    public static String newSecret() {
        return HexFormat.of().formatHex(random(32));
    }

    /** A token with which a node joins. Its tail lets any node turn a made-up one away without asking a shard. */
    public static String newJoinToken(String peerSecret) {
        return signedJoinToken(peerSecret, JOIN_TOKEN_PREFIX + HexFormat.of().formatHex(random(API_KEY_BYTES)));
    }

    /** Whether a holder of the cluster's secret made a token. It may still have expired, or been used. */
    public static boolean isJoinTokenOf(String peerSecret, String token) {
        int head = JOIN_TOKEN_PREFIX.length() + 2 * API_KEY_BYTES;
        return token.length() > head && MessageDigest.isEqual(token.getBytes(StandardCharsets.UTF_8),
                signedJoinToken(peerSecret, token.substring(0, head)).getBytes(StandardCharsets.UTF_8));
    }

    private static String signedJoinToken(String peerSecret, String head) {
        return head + signature(peerSecret, "join token ", head).substring(0, 2 * JOIN_TOKEN_TAIL_BYTES);
    }

    /** The key that encrypts the private key in a token's file. Only a holder of the cluster's secret can make it. */
    public static String sealOf(String peerSecret, String joinToken) {
        return signature(peerSecret, "join seal ", joinToken);
    }

    public static String newWebhookSecret() {
        return WebhookSigner.PREFIX + Base64.getEncoder().encodeToString(random(32));
    }

    /** What is stored in place of an API key. Keys are long and random, so a fast unsalted hash is enough. */
    public static String hash(String apiKey) {
        return HexFormat.of().formatHex(Hashes.sha256().digest(apiKey.getBytes(StandardCharsets.UTF_8)));
    }

    /** Shows that a holder of the cluster's secret stands behind an API key. It tells nothing of either. */
    public static String voucher(String peerSecret, String apiKey) {
        return signature(peerSecret, "status voucher ", apiKey);
    }

    private static String signature(String peerSecret, String purpose, String text) {
        return HexFormat.of().formatHex(
                new Hmac(peerSecret.getBytes(StandardCharsets.UTF_8)).of(purpose,
                        text.getBytes(StandardCharsets.UTF_8)));
    }

    private static byte[] random(int length) {
        byte[] bytes = new byte[length];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
