package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.cluster.TestCluster.keyIn;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Secrets;

/** Real processes force shard 0 on a node that has missed the replacement of the root key. */
@Timeout(300)
@Isolated
class RescueKeyTest {
    @Test
    void rootStaysOffThoughClusterJsonStillHoldsItAndTheCommandsKeyLetsTheOperatorIn(@TempDir Path dir)
            throws Exception {
        try (var cluster = TestCluster.start(dir, 3, 1)) {
            LocalCluster nodes = cluster.nodes();
            // An archive would give the survivor what it has missed.
            cluster.run("cluster", "archive", "none");
            cluster.run("verify");
            String root = ApiKey.idOf(Secrets.hash(nodes.apiKey()));
            assertThat(TestCluster.command("keys", "revoke", root, "--dir", dir.toString()).err())
                    .contains("last_admin_key");
            nodes.kill(2);
            String admin = keyIn(cluster.run("keys", "create", "ops", "--role", "admin", "--timeout", "120"));
            TestCluster.command("keys", "revoke", root, "--dir", dir.toString(), "--api-key", admin, "--timeout", "5");
            assertThat(cluster.run("keys", "list", "--api-key", admin)).doesNotContain(root);
            nodes.kill(0);
            nodes.kill(1);
            cluster.restartUntilItListens(2);

            String rescue = keyIn(TestCluster.command("cluster", "force-quorum", "--dir",
                    nodes.directory(2).root().toString(), "--accept-data-loss", "--archive=none", "0").out());
            // What a second command leaves that comes between the forced quorum and the handing over of the key.
            RescueKey.leaveWith(nodes.directory(2), 1);
            assertThat(cluster.run("keys", "list", "--api-key", rescue, "--timeout", "120")).contains("rescue");
            assertThat(TestCluster.command("keys", "list", "--dir", dir.toString()).err()).contains("is off");
        }
    }
}
