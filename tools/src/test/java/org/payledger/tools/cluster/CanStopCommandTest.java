package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.client.Json;
import tools.jackson.databind.JsonNode;

/** The status of a node of 0.5.0 does not say which replicas are dependable. */
class CanStopCommandTest {
    @Test
    void byTheStatusOfTheReleaseBeforeAReplicaCountsOnlyIfItServesAndHasNoProblem() {
        assertThat(canStopNodeOne(status("up", "0, 1, 2", "Node 1, shard 0: its disk is slow"))).isTrue();
        assertThat(canStopNodeOne(status("catching_up", "0, 1, 2", ""))).isFalse();
        assertThat(canStopNodeOne(status("up", "0, 1", ""))).isFalse();
        assertThat(canStopNodeOne(status("up", "0, 1, 2", "Node 0, shard 0: it is a new copy"))).isFalse();
    }

    private static boolean canStopNodeOne(JsonNode status) {
        return CanStopCommand.judge(status, List.of(1), "").safe();
    }

    private static JsonNode status(String stateOfNodeTwo, String caughtUp, String problem) {
        return Json.MAPPER.readTree(
                """
                        {"nodes": [%s, %s, %s], "problems": ["%s"],
                         "shards": [{"id": 0, "leader": 0, "replicas": [0, 1, 2], "caught_up": [%s], "goal": [0, 1, 2], "slots": 1}]}
                        """
                        .formatted(node(0, "up"), node(1, "up"), node(2, stateOfNodeTwo), problem, caughtUp));
    }

    private static String node(int id, String state) {
        return """
                {"id": %d, "url": "", "zone": "", "state": "%s", "membership": "active", "payments_per_second": 0, "disk_bytes": 0}
                """
                .formatted(id, state);
    }
}
