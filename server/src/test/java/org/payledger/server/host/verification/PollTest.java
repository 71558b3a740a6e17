package org.payledger.server.host.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 0 leads four voters, and the only follower that runs is its copy. */
class PollTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # leaving | heir | runs | verdict
            1 | 3 | 2 | ALONE
            1 | 3 | 1 | UNHEARD
            1 | 3 | 3 | UNHEARD
            0 | 3 | 3 | UNHEARD
            0 | 3 | 2 | UNHEARD
            """)
    void inAJointThoseThatRunMustBeMostWithoutEitherOfItsTwo(int leaving, int heir, int runs, Poll.Verdict verdict) {
        List<Integer> followers = List.of(1, 2, 3);
        var poll = new Poll(4, List.of(leaving, heir), 3, followers);
        var own = new Poll.Vote(0, Opinion.ofEntry(1, 2, 3));
        followers.forEach(node -> poll.add(node, node == runs ? own : new Poll.Vote(node, Opinion.NONE)));
        assertThat(poll.judge(own, false, _ -> false)).isEqualTo(verdict);
    }
}
