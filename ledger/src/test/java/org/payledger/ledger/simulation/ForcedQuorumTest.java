package org.payledger.ledger.simulation;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Shards lose the ends of their logs, three times or more. A copy that lacks no milestone must be obeyed. Afterwards every account
 * must again be what the surviving entries say, and no key may pay twice.
 */
@Tag("slow")
final class ForcedQuorumTest {
    @ParameterizedTest
    @EnumSource
    void everyForceRequestThatIsObeyedIsMendedExactly(JudgedStory.Kind kind) {
        Map<String, Integer> forceRequests = new ConcurrentSkipListMap<>();
        StorySeeds.tell(StorySeeds.oneIn(10),
                seed -> new JudgedStory(seed, kind, outcome -> forceRequests.merge(outcome, 1, Integer::sum)).run());
        System.out.println(kind + ", the first force request after each loss: " + forceRequests);
    }

    /** Release 0.5.0 lost some of its entries by forcing another copy, which no shard remembers. */
    @ParameterizedTest
    @ValueSource(longs = {7020532, 7021771})
    void aRivalOfAnOlderReleasesSurvivorKeepsAllThatTheShardStillHad(long seed) {
        new JudgedStory(seed, JudgedStory.Kind.FORCED_BEFORE, _ -> {}).run();
    }
}
