package org.payledger.tools.cluster;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.payledger.net.PemKeys;
import org.payledger.server.config.ConfigFiles;
import org.payledger.storage.files.Disk;

/** A cluster's own certificate authority, which signs its nodes' certificates. Keys are on the curve P-256. */
final class Authority {
    /** A certificate and its key, both PEM. */
    record Identity(String certificate, String key) {
        /** Reads a host's files from a directory of the user's own. */
        static Identity in(Path certificates, String host) throws IOException {
            Path chain = certificates.resolve(host + ".pem");
            Path key = certificates.resolve(host + ".key");
            var identity = new Identity(Disk.readText(chain), Disk.readText(key));
            PemKeys.requirePair(key, identity.key.getBytes(StandardCharsets.UTF_8), chain,
                    identity.certificate.getBytes(StandardCharsets.UTF_8));
            return identity;
        }
    }

    private static final Duration LIFE = Duration.ofDays(3650);
    /** A node whose clock has jumped back a year must still be able to connect, and so to learn the right time. */
    private static final Duration BACKDATED = Duration.ofDays(400);

    private Authority() {}

    static void create(Path certificateFile, Path keyFile) throws IOException {
        try {
            KeyPair keys = newKeys();
            var name = new X500Name("CN=payledger cluster " + serial().toString(36));
            var certificate = draft(name, name, keys.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            Identity identity = sign(certificate, keys.getPrivate(), keys);
            Disk.writeText(certificateFile, identity.certificate());
            ConfigFiles.writePrivately(keyFile, identity.key());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make a certificate authority: " + e.getMessage(), e);
        }
    }

    /** Makes a certificate with which a host can both accept and open connections. */
    static Identity issue(Path certificateFile, Path keyFile, String... hosts) throws IOException {
        try {
            PrivateKey signer = new JcaPEMKeyConverter().getPrivateKey(readKey(keyFile));
            // The file has several while the authority is being changed.
            var authority = new JcaX509CertificateHolder(
                    PemKeys.certificateOf(Disk.readText(keyFile), Disk.readText(certificateFile))
                            .orElseThrow(() -> new IOException(keyFile + " is the key of no authority in "
                                    + certificateFile + ": give --certificates")));
            KeyPair keys = newKeys();
            var certificate = draft(authority.getSubject(), new X500Name("CN=payledger node"), keys.getPublic())
                    .addExtension(Extension.authorityKeyIdentifier, false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false,
                            new ExtendedKeyUsage(
                                    new KeyPurposeId[]{KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}))
                    .addExtension(Extension.subjectAlternativeName, false,
                            new GeneralNames(Stream.of(hosts).map(Authority::nameOf).toArray(GeneralName[]::new)));
            return sign(certificate, signer, keys);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make a certificate for " + hosts[0] + ": " + e.getMessage(), e);
        }
    }

    private static GeneralName nameOf(String host) {
        boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        return new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, PublicKey key)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(issuer, serial(), Date.from(now.minus(BACKDATED)),
                Date.from(now.plus(LIFE)), subject, key)
                .addExtension(Extension.subjectKeyIdentifier, false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static Identity sign(X509v3CertificateBuilder draft, PrivateKey signer, KeyPair keys)
            throws IOException, OperatorCreationException {
        return new Identity(pem(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer))),
                pem(new JcaPKCS8Generator(keys.getPrivate(), null)));
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static BigInteger serial() {
        return new BigInteger(120, new SecureRandom());
    }

    private static String pem(Object value) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }

    private static PrivateKeyInfo readKey(Path file) throws IOException {
        try (var parser = new PEMParser(new StringReader(Disk.readText(file)))) {
            if (parser.readObject() instanceof PrivateKeyInfo key) return key;
            throw new IOException(file + " is not the PEM file that `payledger init` wrote");
        }
    }
}
