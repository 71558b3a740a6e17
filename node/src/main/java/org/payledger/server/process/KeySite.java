package org.payledger.server.process;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.payledger.runtime.Loop;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.KeyCluster;
import org.payledger.server.auth.KeyReview;
import org.payledger.server.auth.Secrets;
import org.payledger.server.cluster.Census;
import org.payledger.server.cluster.ClusterContext;
import org.payledger.server.cluster.FirstShardTrouble;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.http.Permission;
import org.payledger.server.shipping.Archiver;

/** The cluster, as this node's API keys see it. */
final class KeySite implements KeyCluster {
    private final ClusterContext node;
    private final Census census;
    private final Archiver archiver;
    private final FirstShardTrouble trouble;
    private final NodeDirectory directory;
    private final Supplier<NodeConfig> config;

    KeySite(ClusterContext node, Census census, Archiver archiver, NodeDirectory directory,
            Supplier<NodeConfig> config) {
        this.directory = directory;
        this.node = node;
        this.census = census;
        this.archiver = archiver;
        this.config = config;
        trouble = new FirstShardTrouble(node.loop(), node.maps(), census);
    }

    @Override
    public int firstShards() {
        return node.maps().current().genesis().shards();
    }

    @Override
    public int nodes() {
        return node.maps().current().members().size();
    }

    @Override
    public CompletableFuture<?> renewMap() {
        return node.register().latest();
    }

    @Override
    public CompletableFuture<List<String>> revokedInArchive() {
        return archiver.revokedKeys();
    }

    @Override
    public CompletableFuture<String> trouble() {
        return trouble.get();
    }

    @Override
    public boolean clocksDisagree() {
        return node.gossip().isTied();
    }

    @Override
    public CompletableFuture<List<Integer>> nodesThatMayKeepRoot() {
        List<Integer> nodes = node.maps().current().present().stream().map(Member::id).toList();
        return census.survey(nodes).thenApply(reports -> {
            List<Integer> confirmed = reports.stream().filter(NodeReport::hasSavedRootRevocation).map(NodeReport::node)
                    .toList();
            return nodes.stream().filter(id -> !confirmed.contains(id)).toList();
        });
    }

    @Override
    public CompletableFuture<ApiKey> leaveRescueKey() {
        String secret = Secrets.newApiKey();
        String hash = Secrets.hash(secret);
        Path file = directory.rescueKey(ApiKey.idOf(hash));
        String name = KeyReview.LEFT_IN + file.getFileName() + " on node " + node.self();
        return CompletableFuture.completedFuture(node.loop())
                .thenComposeAsync(loop -> loop.offload(Loop.Workers.BACKGROUND, () -> {
                    ConfigFiles.writePrivately(file, secret + "\n");
                    return new ApiKey(hash, name, Permission.ADMIN, node.gossip().clockMicros());
                }), node.loop());
    }

    @Override
    public String id() {
        return node.maps().current().cluster();
    }

    @Override
    public List<String> vouchersFor(String key) {
        return config.get().peerSecrets().stream().map(secret -> Secrets.voucher(secret, key)).toList();
    }
}
