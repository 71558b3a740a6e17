package org.payledger.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads private keys, and tells which certificate one belongs to, which TLS finds out only in a handshake. It extends Netty's class only to
 * reach the protected readers of PEM.
 */
public abstract class PemKeys extends SslContext {
    private static final Pattern PKCS8 = Pattern.compile("-BEGIN PRIVATE KEY-+([^-]+)-+END PRIVATE KEY-");

    private PemKeys() {}

    static PrivateKey readKey(Path file) throws IOException {
        try {
            return readKey(Files.readAllBytes(file));
        } catch (GeneralSecurityException e) {
            throw new IOException("tls needs an unencrypted PEM key in " + file + ": " + e.getMessage(), e);
        }
    }

    static X509Certificate[] readChain(Path file) throws IOException {
        try {
            return toX509Certificates(file.toFile());
        } catch (CertificateException e) {
            throw new IOException("tls needs PEM certificates in " + file + ": " + e.getMessage(), e);
        }
    }

    /** Netty's reader knows more formats, but first starts Bouncy Castle, which takes a cold node most of a second. */
    private static PrivateKey readKey(byte[] pem) throws IOException, GeneralSecurityException {
        Matcher plain = PKCS8.matcher(new String(pem, ISO_8859_1));
        for (String algorithm : plain.find() ? List.of("EC", "RSA") : List.<String>of()) {
            try {
                return KeyFactory.getInstance(algorithm)
                        .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(plain.group(1))));
            } catch (InvalidKeySpecException _) {
                // It is of another kind.
            }
        }
        return toPrivateKey(new ByteArrayInputStream(pem), null);
    }

    /** The certificate of a key, among any number of them. */
    public static Optional<X509Certificate> certificateOf(String key, String certificates)
            throws IOException, GeneralSecurityException {
        PrivateKey secret = readKey(key.getBytes(UTF_8));
        for (X509Certificate each : toX509Certificates(new ByteArrayInputStream(certificates.getBytes(UTF_8)))) {
            if (arePair(secret, each.getPublicKey())) return Optional.of(each);
        }
        return Optional.empty();
    }

    /** Fails unless a key is that of a chain's first certificate. The paths are only for the message. */
    public static void requirePair(Path keyFile, byte[] key, Path chainFile, byte[] chain) throws IOException {
        try {
            if (arePair(readKey(key),
                    toX509Certificates(new ByteArrayInputStream(chain))[0].getPublicKey()))
                return;
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException("tls needs PEM certificates and an unencrypted key, in " + chainFile + " and "
                    + keyFile + ": " + e.getMessage(), e);
        }
        throw new IOException(keyFile + " is not the key of the first certificate in " + chainFile);
    }

    private static boolean arePair(PrivateKey secret, PublicKey known) throws GeneralSecurityException {
        if (secret instanceof RSAKey one && known instanceof RSAKey other)
            return one.getModulus().equals(other.getModulus());
        if (known instanceof RSAKey) return false;
        Signature signature = Signature.getInstance(known instanceof ECKey ? "SHA256withECDSA" : known.getAlgorithm());
        try {
            // Netty may have read the key with Bouncy Castle, whose name for its kind the JDK does not know.
            signature.initSign(KeyFactory.getInstance(known.getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(secret.getEncoded())));
            byte[] signed = signature.sign();
            signature.initVerify(known);
            return signature.verify(signed);
        } catch (InvalidKeySpecException | SignatureException _) {
            // The keys are of different kinds, or on different curves.
            return false;
        }
    }
}
