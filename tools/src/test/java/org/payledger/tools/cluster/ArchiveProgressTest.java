package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.payledger.server.config.ConfigFiles;

final class ArchiveProgressTest {
    private static final Instant CHANGE = Instant.parse("2027-01-09T12:00:00Z");

    @Test
    void anArchiveThatWasInUseBeforeMustReachTheChange() {
        assertThat(isComplete(CHANGE.minusSeconds(1), List.of())).isFalse();
        assertThat(isComplete(CHANGE, List.of("/b"))).isFalse();
        assertThat(isComplete(CHANGE, List.of())).isTrue();
    }

    @Test
    void damagedHistoryEndsTheWait() {
        String problem = "The old history of shard 0 cannot be put in the archive: /b/1.piece is damaged: it is cut short";
        assertThatThrownBy(() -> isComplete(CHANGE, List.of("/b"), problem)).hasMessageContaining(problem);
    }

    private static boolean isComplete(Instant until, List<String> elsewhere, String... problems) {
        return new ArchiveProgress(2, CHANGE).isComplete(ConfigFiles.MAPPER.valueToTree(Map.of("map_version", 2,
                "problems",
                problems, "archive", Map.of("restorable_until", until.toString(), "history_elsewhere", elsewhere))));
    }
}
