package org.payledger.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.net.NettySockets;
import org.payledger.net.Tls;
import org.payledger.server.auth.WebhookSigner;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's secrets and certificates, as they were when their files last made sense. The files are compared by their contents,
 * since Kubernetes changes them by swapping a link. Any thread may ask, and one at a time may reread.
 */
final class Credentials {
    private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
    /** Files that are replaced one by one disagree for a moment. */
    private static final int ROUNDS_OF_PATIENCE = 3;

    /** @param pem the authority's file, the certificate's and the key's, or nothing without TLS */
    private record Contents(NodeConfig config, List<String> pem) {}

    private final NodeDirectory directory;
    /** It names the TLS files, which like other settings change only with a restart. */
    private final NodeConfig first;
    private final Supplier<ClusterMap> map;
    private volatile Contents contents;
    private volatile Certificates certificates;
    private volatile @Nullable String problem;
    /** Why its peers refuse the certificate that is in use. */
    private volatile @Nullable String refusal;
    private boolean judged;
    private int failedRounds;

    Credentials(NodeDirectory directory, NodeConfig first, Supplier<ClusterMap> map) throws IOException {
        this.map = map;
        this.directory = directory;
        this.first = first;
        contents = new Contents(first, readPem());
        certificates = Certificates.load(directory, first);
    }

    NodeConfig config() {
        return contents.config;
    }

    Certificates certificates() {
        return certificates;
    }

    Optional<String> authority() {
        return contents.pem.stream().findFirst().map(bytes -> new String(bytes.getBytes(ISO_8859_1), UTF_8));
    }

    void giveTo(NettySockets sockets) {
        sockets.use(config().peerSecrets().stream().map(secret -> secret.getBytes(UTF_8)).toList(),
                certificates.peers());
    }

    /** Sentences for an operator. */
    List<String> problems() {
        return Stream.of(problem, refusal).filter(Objects::nonNull).toList();
    }

    /** Takes all of a change, and tells the user of the secrets, or else takes none of it. It blocks. */
    void reread(Consumer<NodeConfig> user) {
        if (!judged || refusal != null) judgeCertificate();
        try {
            // Reading the settings shows whose files these are, so that comes last.
            List<String> pem = readPem();
            var found = new Contents(directory.readConfig(), pem);
            if (!found.equals(contents)) {
                requireWebhookSecrets(found.config);
                if (!found.pem.equals(contents.pem)) renewCertificates();
                contents = found;
                user.accept(found.config);
                LOG.info(
                        "Read its changed files. Secrets and certificates apply now, and other settings after a restart");
            }
            failedRounds = 0;
            problem = null;
        } catch (IOException | IllegalArgumentException e) {
            if (++failedRounds < ROUNDS_OF_PATIENCE) return;
            String why = "It keeps its earlier secrets and certificates, and could not restart, since its files are wrong: "
                    + e;
            if (!why.equals(problem)) LOG.warn("{}", why);
            problem = why;
        }
    }

    /** Open connections would hide a certificate that no peer accepts, until the next restart. */
    private void renewCertificates() throws IOException {
        Certificates next = Certificates.load(directory, first);
        Optional<String> why = refusalOf(next);
        if (why.isPresent() && refusalOf(certificates).isEmpty())
            throw new IOException("its peers would refuse the new certificate: " + why.get());
        certificates = next;
        judged = false;
    }

    /** A certificate that has expired is reported as that. */
    private void judgeCertificate() {
        String why = refusalOf(certificates).filter(_ -> certificates.expiry().time().isAfter(Instant.now()))
                .map(reason -> "Its peers refuse its certificate, if they trust what it does: " + reason).orElse(null);
        if (why != null && !why.equals(refusal)) LOG.warn("{}", why);
        refusal = why;
        judged = true;
    }

    private Optional<String> refusalOf(Certificates candidate) {
        Tls tls = candidate.peers();
        ClusterMap now = map.get();
        return tls == null || now.present().size() == 1
                ? Optional.empty()
                : tls.refusalOf(now.member(first.node()).peer().host().replaceFirst("\\.$", ""));
    }

    private static void requireWebhookSecrets(NodeConfig config) throws IOException {
        try {
            config.webhookSecrets().forEach(WebhookSigner::new);
        } catch (IllegalArgumentException _) {
            // The decoder's message quotes part of the secret.
            throw new IOException("one of webhook_secrets is malformed");
        }
    }

    private List<String> readPem() throws IOException {
        NodeConfig.TlsFiles files = first.tls();
        List<String> pem = new ArrayList<>();
        for (String name : files == null
                ? List.<String>of()
                : List.of(files.authority(), files.certificate(), files.key()))
            pem.add(new String(Disk.read(directory.root().resolve(name)), ISO_8859_1));
        return pem;
    }
}
