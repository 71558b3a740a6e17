package org.payledger.tools.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.payledger.server.config.ConfigFiles;

/**
 * All that a machine needs to join a cluster.
 *
 * @param tls whether the token may be sent only over HTTPS
 * @param authority the certificates by which the machine knows the cluster, unless the JVM's own do
 * @param identity null without TLS, or if the machine has a certificate of its own
 */
record TokenFile(int format, String id, String token, String expiresAt, boolean tls, @Nullable String authority,
        @Nullable SealedIdentity identity) {
    static final int FORMAT = 1;

    /**
     * A certificate that was signed when the token was made, so that no node needs the authority's key. Its own key is encrypted
     * with a <em>seal</em> that the cluster gives only to the node that it admits, so a token that has expired is worthless.
     *
     * @param host a name or an address, or {@code *.} and a domain
     */
    record SealedIdentity(String host, String certificate, String sealedKey) {
        private static final int TAG_BITS = 128;
        private static final int NONCE_BYTES = 12;

        static SealedIdentity of(String host, Authority.Identity identity, String seal) throws IOException {
            return new SealedIdentity(host, identity.certificate(), Base64.getEncoder()
                    .encodeToString(crypt(Cipher.ENCRYPT_MODE, seal, identity.key().getBytes(UTF_8))));
        }

        Authority.Identity open(String seal) throws IOException {
            return new Authority.Identity(certificate,
                    new String(crypt(Cipher.DECRYPT_MODE, seal, Base64.getMimeDecoder().decode(sealedKey)), UTF_8));
        }

        boolean isWildcard() {
            return host.startsWith("*.");
        }

        /** A wildcard stands for exactly one label. */
        boolean names(String name) {
            return host.equalsIgnoreCase(isWildcard() ? name.replaceFirst("^[^.]+", "*") : name);
        }

        /** Each seal is random, and encrypts one key once, so the nonce can be fixed. */
        private static byte[] crypt(int mode, String seal, byte[] input) throws IOException {
            try {
                Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
                cipher.init(mode, new SecretKeySpec(HexFormat.of().parseHex(seal), "AES"),
                        new GCMParameterSpec(TAG_BITS, new byte[NONCE_BYTES]));
                return cipher.doFinal(input);
            } catch (GeneralSecurityException e) {
                throw new IOException("the key in the token's file is damaged", e);
            }
        }
    }

    static TokenFile read(Path file) throws IOException {
        return ConfigFiles.read(file, FORMAT, TokenFile.class);
    }

    /** Leaves the secrets out. */
    @Override
    public String toString() {
        return "token " + id;
    }
}
