package org.payledger.server.process;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;

/** Asks other nodes whether they serve, for a node that has yet to open its own ports. It blocks. */
final class PeerHealth {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private PeerHealth() {}

    /** Whether a node has shards, and for each of them another holder leads it or follows its leader. */
    static boolean othersServeShardsOf(int node, ClusterMap map, NodeDirectory directory)
            throws IOException, InterruptedException {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY).connectTimeout(TIMEOUT);
        NodeConfig.TlsFiles tls = directory.readConfig().tls();
        if (tls != null) builder.sslContext(trusting(directory.root().resolve(tls.authority())));
        try (HttpClient client = builder.build()) {
            for (int shard : map.shardsOn(node)) {
                if (!anotherServes(client, node, shard, map)) return false;
            }
            return !map.shardsOn(node).isEmpty();
        }
    }

    private static boolean anotherServes(HttpClient client, int node, int shard, ClusterMap map)
            throws InterruptedException {
        for (int holder : map.holdersOf(shard)) {
            if (holder != node && hasLeader(client, map.member(holder).url(), shard)) return true;
        }
        return false;
    }

    /** A node's {@code /health} would pass while this shard has never started. */
    private static boolean hasLeader(HttpClient client, String url, int shard) throws InterruptedException {
        try {
            return client.send(HttpRequest.newBuilder(URI.create(url + "/metrics")).timeout(TIMEOUT).build(),
                    HttpResponse.BodyHandlers.ofString()).body().lines()
                    .anyMatch(("payledger_replica_caught_up{shard=\"" + shard + "\"} 1.0")::equals);
        } catch (IOException _) {
            return false;
        }
    }

    private static SSLContext trusting(Path authorities) throws IOException {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (X509Certificate authority : CertificateExpiry.certificatesIn(authorities))
                store.setCertificateEntry("ca-" + store.size(), authority);
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException(authorities + " cannot be used: " + e.getMessage(), e);
        }
    }
}
