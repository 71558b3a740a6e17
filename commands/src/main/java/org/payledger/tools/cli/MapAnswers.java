package org.payledger.tools.cli;

import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.ConfigFiles;
import tools.jackson.databind.JsonNode;

/** Reads the cluster map that a node answers with. */
public final class MapAnswers {
    private MapAnswers() {}

    public static ClusterMap parse(JsonNode map) {
        int format = map.path("format").asInt(0);
        if (format > ClusterMap.FORMAT) {
            throw new CommandFailure("the cluster has been finalized at version " + format
                    + ", which this release does not support: install the nodes' release on this machine");
        }
        return ConfigFiles.MAPPER.treeToValue(map, ClusterMap.class);
    }
}
