package org.payledger.consensus.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.core.Voice;

/** Node 0 serves after a forced quorum, and hears of a lineage that was forced more often, but earlier. */
class DisputedLineageTest {
    private static final Lineage GIVEN_UP = new Lineage(2, 1, 5);

    private final Group group = Group.started(3);

    @BeforeEach
    void forceAQuorum() {
        group.kill(1, 2);
        group.runFor(2_000);
        group.requestForce(0);
        group.write(3);
    }

    @Test
    void nothingThatALineageWithNoLeaderSaysSetsItAside() {
        Lineage own = lineageOf(0);
        var voice = new Voice(Trust.UNSURE, 1);
        deliver(Wire.Packet.overruling(GIVEN_UP, false));
        for (Message message : List.of(new Message.VoteRequest(9, 1, true, Position.START, null),
                new Message.Vote(9, 1, voice, true, null), new Message.Reject(9, 0, voice, 0))) {
            deliver(Wire.Packet.of(GIVEN_UP, message));
        }
        assertThat(lineageOf(0)).isEqualTo(own);
        group.write(1);
    }

    @Test
    void aReplicaThatHasALeaderInThatLineageDoes() {
        deliver(Wire.Packet.overruling(GIVEN_UP, true));
        assertThat(lineageOf(0)).isEqualTo(GIVEN_UP);
    }

    private void deliver(Wire.Packet packet) {
        group.node(0).loop().execute(() -> group.node(0).replica().peers.receive(1, packet));
        group.runFor(500);
    }

    private Lineage lineageOf(int node) {
        return requireNonNull(group.node(node).replica().run()).lineage;
    }
}
