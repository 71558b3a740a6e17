package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.HashMap;
import java.util.Map;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.process.CertificateExpiry;

class CertificateExpiryTest {
    private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    private final Map<String, KeyPair> keys = new HashMap<>();

    /** A certificate is written as its subject, its issuer and the days that it has left. A {@code *} means another key. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            the node ends first             | node a 5                       | a a 10               | 5
            a second authority              | node a 50                      | a a 10, b b 99       | 10
            the one in use has ended        | node a 50                      | a a -3, b b 99       | -3
            an unused one has ended         | node b 50                      | a a -3, b b 99       | 50
            renewed with its key            | node a 50                      | a a 10, a a 99       | 50
            its name with another key       | node a 50                      | a a 10, a* a* 99     | 10
            an intermediate ends first      | node m 50, m a 7               | a a 99               | 7
            an intermediate beside its root | node m 50                      | m a 99, a a 10       | 10
            only the intermediate is known  | node m 50                      | m a 20, b b 99       | 20
            a needless link has ended       | node m 50, m a 60, a old -3    | a a 99, old old -3   | 50
            a cross-signature outlasts      | node m 50, m a 60, m b 30      | a a 10, b b 99       | 30
            the node signs itself           | node node 50                   | node node 50, b b 9  | 50
            no authority here signed it     | node m 50, m a 40              | b b 9                | 40
            """)
    void theExpiryIsThatOfTheBestChainThatAClientCanBuild(String what, String chain, String authorities, int days,
            @TempDir Path dir) throws Exception {
        var expiry = CertificateExpiry.of(write(dir.resolve("ca.pem"), authorities),
                write(dir.resolve("node.pem"), chain));
        assertThat(expiry.time()).as(what).isEqualTo(now.plus(days, ChronoUnit.DAYS));
    }

    private Path write(Path file, String certificates) throws Exception {
        try (var out = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            for (String one : certificates.split(", ", -1)) {
                String[] words = one.split(" ", -1);
                out.writeObject(certificate(words[0], words[1], Integer.parseInt(words[2])));
            }
        }
        return file;
    }

    private X509CertificateHolder certificate(String subject, String issuer, int days) throws Exception {
        var generator = KeyPairGenerator.getInstance("EC");
        KeyPair own = keys.computeIfAbsent(subject, _ -> generator.generateKeyPair());
        KeyPair signer = keys.computeIfAbsent(issuer, _ -> generator.generateKeyPair());
        return new JcaX509v3CertificateBuilder(name(issuer), BigInteger.valueOf(100L + days),
                Date.from(now.minus(100, ChronoUnit.DAYS)), Date.from(now.plus(days, ChronoUnit.DAYS)), name(subject),
                own.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(!subject.equals("node")))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.getPrivate()));
    }

    private static X500Name name(String text) {
        return new X500Name("CN=" + text.replace("*", ""));
    }
}
