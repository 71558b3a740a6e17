package org.payledger.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.net.NettySockets;
import org.payledger.server.auth.WebhookSigner;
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
    private volatile Contents contents;
    private volatile Certificates certificates;
    private volatile @Nullable String problem;
    private int failedRounds;

    Credentials(NodeDirectory directory, NodeConfig first) throws IOException {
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
        return Optional.ofNullable(problem).stream().toList();
    }

    /** Takes all of a change, and tells the user of the secrets, or else takes none of it. It blocks. */
    void reread(Consumer<NodeConfig> user) {
        try {
            var found = new Contents(directory.readConfig(), readPem());
            if (!found.equals(contents)) {
                requireWebhookSecrets(found.config);
                if (!found.pem.equals(contents.pem)) certificates = Certificates.load(directory, first);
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
