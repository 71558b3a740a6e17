package org.payledger.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.storage.files.Disk;

/** When a node's certificate stops being accepted. Open connections live on, so nothing else would show it. */
public record CertificateExpiry(Instant time) {
    /** That of a node without TLS. */
    static final CertificateExpiry NEVER = new CertificateExpiry(Instant.MAX);

    private static final Pattern CERTIFICATE = Pattern
            .compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

    /**
     * Goes by the chain that lasts longest. OpenSSL wants that to end at a root, so an intermediate among the authorities ends it
     * only if no root does. If none of them signed it, clients have the root from elsewhere, and every link that is sent must hold.
     */
    public static CertificateExpiry of(Path authorities, Path chain) throws IOException, CertificateException {
        List<X509Certificate> sent = certificatesIn(chain);
        List<X509Certificate> trusted = certificatesIn(authorities);
        List<X509Certificate> known = Stream.concat(sent.stream(), trusted.stream()).toList();
        List<X509Certificate> roots = trusted.stream()
                .filter(one -> one.getSubjectX500Principal().equals(one.getIssuerX500Principal())).toList();
        return new CertificateExpiry(new Chains(sent.getFirst(), known, roots).end()
                .or(new Chains(sent.getFirst(), known, trusted)::end)
                .orElseGet(() -> Collections.min(sent.stream().map(one -> one.getNotAfter().toInstant()).toList())));
    }

    public static void addTo(MeterRegistry registry, InstantSource clock, Supplier<CertificateExpiry> current) {
        Gauge.builder("payledger.certificate.remaining",
                () -> clock.instant().until(current.get().time, ChronoUnit.SECONDS))
                .baseUnit("seconds").description("How long this node's certificate, or its authority's, has left")
                .register(registry);
    }

    /** Sentences for an operator. */
    public List<String> problems(Instant now) {
        return now.isBefore(time)
                ? List.of()
                : List.of("Its certificate or its authority's expired at " + time
                        + ", so no client or peer can connect. Renew it.");
    }

    /** The file may hold a key too, which the JDK's reader would not pass over. */
    static List<X509Certificate> certificatesIn(Path file) throws IOException, CertificateException {
        String blocks = CERTIFICATE.matcher(new String(Disk.read(file), ISO_8859_1)).results().map(MatchResult::group)
                .collect(Collectors.joining("\n"));
        if (blocks.isEmpty()) throw new CertificateException(file + " holds no certificate");
        return CertificateFactory.getInstance("X.509")
                .generateCertificates(new ByteArrayInputStream(blocks.getBytes(ISO_8859_1))).stream()
                .map(X509Certificate.class::cast).toList();
    }
}
