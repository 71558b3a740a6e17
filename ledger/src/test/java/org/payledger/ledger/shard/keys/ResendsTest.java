package org.payledger.ledger.shard.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.protocol.Reply;

class ResendsTest {
    private static final Reply FIRST = new Reply.Created(false);
    private static final Reply REPLAY = new Reply.Created(true);

    private final Resends resends = new Resends();

    @Test
    void aFrameThatComesAgainGetsItsFirstAnswers() {
        assertThat(deliver(7, FIRST, REPLAY, Reply.OK, FIRST)).containsExactly(FIRST, REPLAY, Reply.OK, FIRST);
        assertThat(deliver(7, REPLAY, REPLAY, Reply.OK, REPLAY)).containsExactly(FIRST, REPLAY, Reply.OK, FIRST);
    }

    @Test
    void anotherFrameWithTheSameCallsIsAReplay() {
        deliver(7, FIRST);
        deliver(Resends.NO_ID, FIRST);
        assertThat(deliver(8, REPLAY)).containsExactly(REPLAY);
        assertThat(deliver(Resends.NO_ID, REPLAY)).containsExactly(REPLAY);
    }

    @Test
    void remembersEveryCallOfTheLatestLargeFrames() {
        Reply[] mixed = IntStream.range(0, 1000).mapToObj(call -> call % 3 == 0 ? FIRST : REPLAY).toArray(Reply[]::new);
        Reply[] replays = Collections.nCopies(mixed.length, REPLAY).toArray(Reply[]::new);
        for (int id = 1; id <= 200; id++)
            deliver(id, mixed);
        for (int id = 1; id <= 200; id++)
            assertThat(deliver(id, replays)).isEqualTo(List.of(mixed));
    }

    @Test
    void forgetsOldFrames() {
        for (int id = 1; id < 100_000; id++)
            deliver(id, FIRST);
        assertThat(deliver(1, REPLAY)).containsExactly(REPLAY);
    }

    private List<Reply> deliver(long id, Reply... replies) {
        resends.begin(id);
        return Stream.of(replies).map(resends::next).toList();
    }
}
