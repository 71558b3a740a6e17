package org.payledger.consensus.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.RaftLog;

/**
 * A leader is put back with its memory, to when a member held ten entries. That member has since taken entries which the leader
 * then replaces. {@code LaggingWitnessTest} has the same with whole replicas, and for a member that was further behind.
 */
class TrailTest {
    private static final int HELD = 10;

    @Test
    void aForkIsNoticedByAMemberThatWasALittleBehind() {
        assertThat(isNoticed(8000)).isTrue();
    }

    private static boolean isNoticed(int forkIndex) {
        RaftLog leaders = logOf(forkIndex, 1, forkIndex + 100);
        Trail trail = Trail.of(2, HELD, 0, null, leaders, leaders.last().index());
        return trail.contradicts(logOf(forkIndex, 2, forkIndex + 10));
    }

    private static RaftLog logOf(int forkIndex, int side, int length) {
        List<Entry.Summary> entries = new ArrayList<>();
        for (Position last = Position.START; last.index() < length; last = entries.getLast().position()) {
            byte[] data = {(byte) (last.index() < forkIndex ? 0 : side)};
            entries.add(Entry.after(last, 1, Entry.Kind.DATA, data).summary());
        }
        return new RaftLog(Position.START, Membership.NONE, entries, length, () -> 0);
    }
}
