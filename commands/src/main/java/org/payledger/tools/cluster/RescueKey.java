package org.payledger.tools.cluster;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Rescue;
import org.payledger.server.auth.Secrets;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.http.Permission;

/** Makes the {@link Rescue} that goes with a request to force shard 0. */
final class RescueKey {
    private RescueKey() {}

    /**
     * Leaves it in the node's directory, and returns what to tell the operator.
     *
     * @param forcedBefore how often the node knew shard 0 to have been forced when the command began
     */
    static String leaveWith(NodeDirectory node, int forcedBefore) throws IOException {
        String secret = Secrets.newApiKey();
        var key = new ApiKey(Secrets.hash(secret), "rescue", Permission.ADMIN,
                TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
        new Rescue(key, forcedBefore + 1).leaveIn(node::rescue);
        return "A forced quorum may turn every API key off, root too. This new admin key then works, or else that of another force request"
                + " that you give. Keep each, since it cannot be shown again: " + secret
                + "\nIf you have never revoked root, give that key to `payledger keys enable "
                + ApiKey.idOf(node.readConfig().apiKeyHash())
                + " --api-key KEY` once shard 0 serves.";
    }
}
