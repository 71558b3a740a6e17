package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.server.cluster.Census;
import org.payledger.server.cluster.ClusterContext;
import org.payledger.server.cluster.VersionBarrier;
import org.payledger.server.host.log.ClusterVersions;

/** What the answer to a request to finalize an upgrade promises. Shard 1 is on other nodes than the map's register. */
final class FinalizingTest {
    private static final int LATEST = ClusterVersions.THIS_RELEASE.newest();
    private static final Cause.Administration LOGGED = new Cause.Administration("cluster.finalize", "latest");

    private final Script script = new Script(1, Plan.calm(6, 3, 2, false, Set.of(Fault.UPGRADE)));

    @AfterEach
    void close() {
        script.close();
    }

    @Test
    void everyNodeAndShardFollowsTheVersionByThen() {
        finalizeUpgrade();
        assertThat(script.cluster.running()).allMatch(node -> node.map().clusterVersion() == LATEST);
        assertThat(LedgerTimeScript.call(script.cluster, Gateway::statuses)).map(ShardStatus::version)
                .containsExactly(LATEST, LATEST);
    }

    @Test
    void aRepeatedRequestWaitsForANodeThatMissedTheVersionAndIsLoggedOnce() {
        script.kill(5);
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("node 5");
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("node 5");
        script.start(5);
        finalizeUpgrade();
        script.kill(5);
        finalizeUpgrade();
        List<Recorded> log = LedgerTimeScript
                .call(script.cluster, gateway -> gateway.searches().administration(0, null, 10)).data();
        assertThat(log).map(Recorded::cause).containsExactly(LOGGED);
    }

    private void finalizeUpgrade() {
        NodeProcess via = script.node(0);
        ClusterContext node = via.node().cluster();
        var act = new Act(null, LOGGED.action(), LOGGED.subject());
        CompletableFuture<?> answer = new VersionBarrier(node, new Census(via.process.network(), via::report))
                .around(LATEST, act, () -> node.register().change(act, map -> map.atClusterVersion(LATEST)));
        script.cluster.demand("an answer", answer::isDone);
        answer.join();
    }
}
