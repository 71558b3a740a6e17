package org.payledger.server.config;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Address;

/**
 * The contents of {@code node.json}, with the files that it {@linkplain IncludedFiles includes}. Relative paths start at the node's directory.
 *
 * @param httpListen where clients are accepted
 * @param peerListen where other nodes are accepted
 * @param peerSecret what every node of the cluster proves that it holds
 * @param otherPeerSecrets what peers may prove in its place, during a rotation
 * @param peerOverrides addresses at which this node dials some of its peers, in place of the cluster map's
 * @param allowPlainText whether to run without TLS on an address other than loopback
 * @param apiKeyHash the hash of the cluster's first API key, which is an admin key
 * @param webhookSecrets what notifications may be signed with; two during a rotation
 */
public record NodeConfig(int format, int node, Address httpListen, Address peerListen, String peerSecret,
        @Nullable List<String> otherPeerSecrets, @Nullable Map<Integer, Address> peerOverrides, @Nullable TlsFiles tls,
        @Nullable Boolean allowPlainText,
        String apiKeyHash, List<String> webhookSecrets, @Nullable Tuning tuning,
        @Nullable HealingConfig healing, @Nullable StripeConfig stripe) {
    public static final int FORMAT = 1;
    private static final int MIN_SECRET_CHARACTERS = 32;

    /** PEM files: the authorities that sign peers' certificates, this node's certificate chain, and its key. */
    public record TlsFiles(String authority, String certificate, String key) {}

    public NodeConfig {
        if (node < 0) throw new IllegalArgumentException("node must not be negative");
        if (peerSecret.length() < MIN_SECRET_CHARACTERS) {
            throw new IllegalArgumentException("peer_secret needs at least " + MIN_SECRET_CHARACTERS + " characters");
        }
        if (otherPeerSecrets != null
                && otherPeerSecrets.stream().anyMatch(other -> other.length() < MIN_SECRET_CHARACTERS)) {
            throw new IllegalArgumentException(
                    "each of other_peer_secrets needs at least " + MIN_SECRET_CHARACTERS + " characters");
        }
        if (tls == null && !(httpListen.isLoopback() && peerListen.isLoopback())
                && !Boolean.TRUE.equals(allowPlainText)) {
            throw new IllegalArgumentException("listening beyond loopback needs tls, or else allow_plain_text");
        }
    }

    /** Every secret that a peer may prove, with this node's own first. */
    public List<String> peerSecrets() {
        return Stream.concat(Stream.of(peerSecret), Stream.ofNullable(otherPeerSecrets).flatMap(List::stream)).toList();
    }

    /** The tuning, with nothing set if the file has none. */
    public Tuning tuningOrDefault() {
        return tuning == null ? Tuning.DEFAULT : tuning;
    }

    /** Leaves the secrets out. */
    @Override
    public String toString() {
        return "node " + node + " on " + httpListen;
    }
}
