package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/** Release 0.5.0 listed a mending that could not end at cluster version 4. */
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
            // The rival's mending, as release 0.5.0 did it.
            Doubt doubt = Objects.requireNonNull(((Reply.Doubting) world.ask(LOSER, new Query.Doubts())).doubt());
            IntStream.of(SURVIVOR, THIRD).forEach(shard -> world.send(shard, new Command.Fence(doubt)));
            world.send(LOSER, new Command.RebuildReservations(doubt, List.of(), true), Mended.set(Register.UNSET, 1));
            applied(name, deposit);
            forceTheRival.run();
        } else {
            loser.deposeAfter(surviving, SECOND, _ -> true);
        }
        world.await(gateway.flag(Case.Kind.STRANDED_SLOTS, "the keys of shard 0",
                "after a forced quorum, cluster version 4 cannot tie a key to its payment again;"
                        + " replace the lost nodes and run `payledger cluster finalize`"));
        assertThat(listed()).contains("STRANDED_SLOTS");
        mend();
        assertThat(applied(name, hadARival ? deposit : payment)).isEqualTo(paid);
        assertThat(listed()).doesNotContain("STRANDED_SLOTS");
    }

    private int ownerOf(String name) {
        return world.genesis.shardOf(KeyHash.of(Hashes.sha256(), name).slot());
    }

    private String listed() {
        return world.await(gateway.cases(true, null, 10)).toString();
    }
}
