package org.payledger.tools.cluster;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Address;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;

/**
 * What the directories of a cluster's new nodes have in common.
 *
 * @param model the settings of any node
 * @param authority the certificates to trust, or null without TLS
 */
record NodeFiles(ClusterMap map, NodeConfig model, String jvmOptions, @Nullable String authority) {
    static final String AUTHORITY = "ca.pem";
    static final NodeConfig.TlsFiles TLS = new NodeConfig.TlsFiles(AUTHORITY, "node.pem", "node.key");

    /** Writes one node's directory, with no data. Its {@code node.json} comes last, and so says that the rest is there. */
    void write(NodeDirectory node, int id, Site site, Authority.@Nullable Identity identity) throws IOException {
        NodeConfig config = ConfigFiles.edited(node.config(), model, json -> {
            json.put("node", id).put("http_listen", listening(site.http())).put("peer_listen", listening(site.peer()))
                    .remove("peer_overrides");
            if (identity != null) json.set("tls", ConfigFiles.MAPPER.valueToTree(TLS));
        });
        ClusterDirectory.createPrivately(node.root());
        if (authority != null) ConfigFiles.writePrivately(node.root().resolve(TLS.authority()), authority);
        if (identity != null) {
            ConfigFiles.writePrivately(node.root().resolve(TLS.certificate()), identity.certificate());
            ConfigFiles.writePrivately(node.root().resolve(TLS.key()), identity.key());
        }
        ConfigFiles.writePrivately(node.jvmOptions(), jvmOptions);
        ConfigFiles.write(node.firstMap(), map);
        ConfigFiles.write(node.config(), config);
    }

    /** A machine may not know itself by the name that others use, so beyond loopback a node listens on every interface. */
    private static String listening(Address advertised) {
        return (advertised.isLoopback() ? advertised : new Address("0.0.0.0", advertised.port())).toString();
    }
}
