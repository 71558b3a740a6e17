package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.payledger.client.Json;
import tools.jackson.databind.JsonNode;

/** How long {@code cluster regions} waits for two shards, which nodes 0 and 1 should lead. */
class LeadWatchTest {
    private static final long PATIENCE = LeadWatch.PATIENCE.toNanos();

    private final LeadWatch watch = new LeadWatch();

    @Test
    void itEndsBesideANodeThatNeverTakesTheLeadAndNamesIt() {
        assertThat(watch.isMoving(ledBy(2, 2), 0)).isTrue();
        assertThat(watch.isMoving(ledBy(0, 2), PATIENCE - 1)).isTrue();
        assertThat(watch.isMoving(ledBy(0, 2), PATIENCE + 1)).as("one shard has just moved").isTrue();
        assertThat(watch.isMoving(ledBy(0, 2), 2 * PATIENCE)).isFalse();
        assertThat(LeadWatch.problem(ledBy(0, 2))).get().asString().contains("The nodes [1] have not taken the lead");
    }

    @Test
    void aLeadThatComesAndGoesIsNoProgress() {
        assertThat(watch.isMoving(ledBy(0, 2), 0)).isTrue();
        assertThat(watch.isMoving(ledBy(2, 2), 1)).isTrue();
        assertThat(watch.isMoving(ledBy(2, 1), PATIENCE)).isFalse();
    }

    @Test
    void itEndsAtOnceWhenTheLeadHasMoved() {
        assertThat(watch.isMoving(ledBy(0, 1), 0)).isFalse();
        assertThat(LeadWatch.problem(ledBy(0, 1))).isEmpty();
    }

    private static JsonNode ledBy(int first, int second) {
        return Json.MAPPER.readTree("""
                {"nodes": [], "shards": [{"goal": [0, 2], "leader": %d}, {"goal": [1, 2], "leader": %d}]}"""
                .formatted(first, second));
    }
}
