package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * A node that drives a move is paused as the source is forced, and wakes once that has been mended. If the target has
 * heard of the handover by then, the old copy is declined, and a whole one is forced.
 */
final class PausedMoverTest extends ForcedLedger {
    static IntStream pauses() {
        return IntStream.range(0, 30).map(step -> 400 * step);
    }

    @ParameterizedTest
    @MethodSource("pauses")
    void aMoverThatWasPausedThroughALossBeginsNoNeedlessMending(int pausedAfterMicros) {
        PausingPort port = beginMove();
        world.pass(pausedAfterMicros);
        pauseThroughALoss(port);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400, 800, 1600})
    void norDoesOneWhoseTargetHasHeardOfTheHandover(int pausedLaterMicros) {
        PausingPort port = beginMove();
        for (int looks = 0; !hasTargetHeard(); looks++) {
            assertThat(looks).as("looks for the handover").isLessThan(10_000);
            world.pass(50);
        }
        world.pass(pausedLaterMicros);
        pauseThroughALoss(port);
    }

    private PausingPort beginMove() {
        open(RuleVersion.LATEST);
        PausingPort port = new PausingPort(world);
        int slot = SlotMap.slotOf(shop);
        new Gateway(port, world.rules, world::map).moveSlots(slot, slot + 1, THIRD);
        return port;
    }

    private boolean hasTargetHeard() {
        return !world.shard(THIRD).milestones().handovers().isEmpty();
    }

    private void pauseThroughALoss(PausingPort port) {
        port.pause();
        if (!hasTargetHeard()) {
            loser.loseAllBut(surviving);
            mend();
        } else {
            assertDeclined(loser.copy(surviving), "lacks the handover");
        }
        port.resume();
        world.pass(SECOND);
        assertThat(world.await(Janitor.unmended(gateway, world.shards.size(), false))).isEmpty();
        assertThat(balance(shop)).isZero();
    }
}
