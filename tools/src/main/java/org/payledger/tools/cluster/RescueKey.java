package org.payledger.tools.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Rescue;
import org.payledger.server.auth.Secrets;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.http.Permission;

/** Makes the {@link Rescue} that goes with an order to force shard 0. */
final class RescueKey {
    private RescueKey() {}

    /**
     * Leaves it in the node's directory, and returns what to tell the operator.
     *
     * @param forcedBefore how often the node knew shard 0 to have been forced when the command began
     */
    static String leaveWith(NodeDirectory node, int forcedBefore, @Nullable Path mapFile) throws IOException {
        String secret = Secrets.newApiKey();
        var key = new ApiKey(Secrets.hash(secret), "rescue", Permission.ADMIN,
                TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
        new Rescue(key, operatorsKey(node, mapFile).map(Secrets::hash).orElse(""), forcedBefore + 1)
                .leaveIn(node::rescue);
        return "A forced quorum may turn the API keys off, root too. If it leaves no admin key that works, this new one"
                + " will, or else that of another order that you give. Keep each, since it cannot be shown again: "
                + secret;
    }

    private static Optional<String> operatorsKey(NodeDirectory node, @Nullable Path mapFile) throws IOException {
        Optional<ClusterDirectory> near = Stream.concat(Stream.ofNullable(mapFile), Stream.of(node.root()))
                .map(path -> new ClusterDirectory(path.toAbsolutePath().resolveSibling("")))
                .filter(ClusterDirectory::holdsCluster).findFirst();
        Optional<String> named = Optional.ofNullable(System.getenv("PAYLEDGER_API_KEY")).filter(key -> !key.isBlank());
        if (near.isEmpty()) return named;
        String key = named.isPresent() ? named.get() : near.get().access().apiKey();
        return near.get().hasNotedRevocationOf(key) ? Optional.empty() : Optional.of(key);
    }
}
