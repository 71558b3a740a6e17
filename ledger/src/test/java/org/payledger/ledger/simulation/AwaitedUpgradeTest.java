package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.Janitor;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.shard.RuleVersion;

/** A mending that waits for the upgrade to be finalized is listed for as long as it waits. */
final class AwaitedUpgradeTest extends ForcedLedger {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theExceptionIsWithdrawnOnceTheShardIsMended(boolean hadARival) {
        open(RuleVersion.V0_4);
        String name = hadARival ? name("order", text -> ownerOf(text) == SURVIVOR) : key;
        TransactionId paid = applied(name, hadARival ? deposit : payment);
        if (hadARival) {
            Runnable forceTheRival = loser.keepRival();
            loser.loseAllBut(surviving);
            mend();
            applied(name, deposit);
            forceTheRival.run();
        } else {
            loser.deposeAfter(surviving, SECOND, _ -> true);
        }
        mend();
        mend();
        assertThat(listed()).contains("STRANDED_SLOTS");
        world.follow(RuleVersion.V0_5);
        mend();
        assertThat(applied(name, hadARival ? deposit : payment)).isEqualTo(paid);
        assertThat(listed()).doesNotContain("STRANDED_SLOTS");
    }

    /** The leader is paused after each step of its work in turn. */
    @Test
    @ExpectedToFail(value = "a shard takes the exception however late it comes", withExceptions = AssertionError.class)
    void aLeaderThatWasPausedDoesNotListItAgain() {
        assertThat(IntStream.range(1, 60).filter(frames -> new AwaitedUpgradeTest().isListedAgain(frames))).isEmpty();
    }

    private boolean isListedAgain(int framesBeforeThePause) {
        open(RuleVersion.V0_4);
        applied(key, payment);
        loser.deposeAfter(surviving, SECOND, _ -> true);
        mend();
        PausingPort port = new PausingPort(world);
        port.pauseAfter(framesBeforeThePause);
        Janitor janitor = new Janitor(new Gateway(port, world.rules, world::map), LOSER);
        loser.inform(janitor);
        tend(List.of(janitor));
        world.follow(RuleVersion.V0_5);
        mend();
        if (listed().contains("STRANDED_SLOTS")) throw new IllegalStateException("it was never withdrawn");
        port.resume();
        mend();
        return listed().contains("STRANDED_SLOTS");
    }

    private int ownerOf(String name) {
        return world.genesis.shardOf(KeyHash.of(Hashes.sha256(), name).slot());
    }

    private String listed() {
        return world.await(gateway.anomalies(true, null, 10)).toString();
    }
}
