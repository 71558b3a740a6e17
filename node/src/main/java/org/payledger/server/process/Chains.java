package org.payledger.server.process;

import static java.util.stream.Collectors.toSet;

import java.security.GeneralSecurityException;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertStore;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The chains that a client can build from a node's certificate to one that it trusts.
 *
 * @param known every certificate at hand, the leaf and the trusted ones too
 */
record Chains(X509Certificate leaf, List<X509Certificate> known, List<X509Certificate> trusted) {
    /** The last moment at which some chain holds. Empty if none ever does. */
    Optional<Instant> end() {
        return known.stream().map(one -> one.getNotAfter().toInstant()).distinct().filter(this::holdAt)
                .max(Instant::compareTo);
    }

    private boolean holdAt(Instant time) {
        // The JDK does not look at an anchor's dates, but OpenSSL does.
        Set<TrustAnchor> anchors = trusted.stream()
                .filter(one -> !time.isBefore(one.getNotBefore().toInstant())
                        && !time.isAfter(one.getNotAfter().toInstant()))
                .map(one -> new TrustAnchor(one, null)).collect(toSet());
        if (anchors.isEmpty()) return false;
        try {
            var target = new X509CertSelector();
            target.setCertificate(leaf);
            var parameters = new PKIXBuilderParameters(anchors, target);
            parameters.setDate(Date.from(time));
            parameters.setRevocationEnabled(false);
            parameters.addCertStore(CertStore.getInstance("Collection", new CollectionCertStoreParameters(known)));
            CertPathBuilder.getInstance("PKIX").build(parameters);
            return true;
        } catch (CertPathBuilderException _) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK builds PKIX paths", e);
        }
    }
}
