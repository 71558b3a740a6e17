package org.payledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.api.MemoryLedger;

/** All replicas can be read, but the check cannot know that shard 1 has lost nothing. */
final class VerifyBesideALossTest {
    @Test
    void aShardThatIsSilentAtFirstIsNotTakenForMended(@TempDir Path directory) {
        assertThat(unchecked(directory, ledger -> ledger.down().add(1), ledger -> ledger.down().clear()))
                .contains("Shard 1: it does not say whether it has a loss to mend.");
    }

    @Test
    void aQuorumThatIsForcedDuringTheCheckIsNamed(@TempDir Path directory) {
        assertThat(unchecked(directory, _ -> {}, ledger -> ledger.force(1)))
                .containsExactly("Shard 1: its quorum may have been forced during the check.");
    }

    @Test
    void aShardThatFallsSilentDuringTheCheckIsNamed(@TempDir Path directory) {
        assertThat(unchecked(directory, _ -> {}, ledger -> ledger.down().add(1)))
                .contains("Shard 1: its quorum may have been forced during the check.");
    }

    private static List<String> unchecked(Path directory, Consumer<MemoryLedger> before,
            Consumer<MemoryLedger> atTheFirstView) {
        try (Rig rig = new Rig(directory, 1)) {
            before.accept(rig.ledger);
            var first = new AtomicBoolean(true);
            rig.nodes.getFirst().viewLife = () -> {
                if (first.getAndSet(false)) atTheFirstView.accept(rig.ledger);
                return Integer.MAX_VALUE;
            };
            return rig.verify().unchecked();
        }
    }
}
