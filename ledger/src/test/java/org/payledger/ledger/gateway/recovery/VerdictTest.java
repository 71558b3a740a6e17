package org.payledger.ledger.gateway.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.ledger.protocol.Handover;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Milestones.Duty;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply.MoveHistory;

/** Where copies from two sides of a forced quorum are given force requests together, the one from the side that was given up is declined. */
final class VerdictTest {
    private static final List<Forcing> FIRST_FORCE_REQUESTS = List.of(new Forcing(0, 10, true),
            new Forcing(1, 11, true));
    private static final List<Forcing> RIVAL_ORDERS = List.of(new Forcing(0, 20, true), new Forcing(1, 21, true));
    private static final List<Handover> HANDOVER = List.of(new Handover(new Move(0, 8, 0, 1, 5), 7));

    @Test
    void aCopyThatALeaderRulesOutIsDeclinedBeforeOneThatOnlyItContradicts() {
        List<Forcing> olderByDate = List.of(new Forcing(0, 1, true), new Forcing(1, 2, true));
        assertThat(declined(answer(0, true, olderByDate, List.of()), answer(1, true, FIRST_FORCE_REQUESTS, List.of()),
                answer(2, false, olderByDate, List.of()))).isEqualTo(1);
    }

    @Test
    void ofTwoRivalsTheOneThatMissedTheLaterForceRequestIsDeclined() {
        assertThat(declined(answer(0, true, RIVAL_ORDERS, List.of()), answer(1, true, FIRST_FORCE_REQUESTS, List.of())))
                .isEqualTo(1);
        assertThat(declined(answer(0, true, FIRST_FORCE_REQUESTS, List.of()), answer(1, true, RIVAL_ORDERS, List.of())))
                .isEqualTo(0);
    }

    @Test
    void aSurvivorIsNotDeclinedForAHandoverThatOnlyTheNodesWhichItGaveUpRemember() {
        assertThat(declined(answer(0, true, FIRST_FORCE_REQUESTS, List.of()), answer(1, true, List.of(), HANDOVER)))
                .isEqualTo(1);
    }

    private static int declined(Milestones... answers) {
        return ((Verdict.Decline) Verdict.of(List.of(answers), answers.length)).shard();
    }

    private static Milestones answer(int shard, boolean isCopy, List<Forcing> forcings, List<Handover> handovers) {
        return new Milestones(shard, isCopy, new Milestones.Recovery(Duty.NONE, false, 0), forcings, handovers,
                new MoveHistory(SlotMap.even(2), null, List.of(), List.of()), false,
                new Milestones.Older(true, null, 0, 0, List.of(), List.of(), false, 0));
    }
}
