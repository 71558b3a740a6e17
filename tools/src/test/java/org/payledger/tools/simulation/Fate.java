package org.payledger.tools.simulation;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What came of a request to force a quorum. Those with words are the reasons for which it may be declined. */
enum Fate {
    OBEYED(null), NEEDS_THE_ARCHIVE("The archive of shard"),
    /** Its node was restarted or lost first, or its copy was set aside. */
    VOID("has overruled it|wants it"),
    LACKS_A_HANDOVER("lacks the handover"), LACKS_AN_ARRIVAL("lacks the arrival"),
    LACKS_A_FORCING("lacks an earlier forced quorum, which"), IS_HALF_REBUILT("since it was still being rebuilt"),
    ANOTHER_SHARD_LACKS("runs without"),
    SHARD_IS_GONE("no replica of shard"), HOLDS_NOTHING("holds nothing"),
    PEER_HAS_MORE("has more of its log"), PEER_IS_REBUILT("being rebuilt"),
    PEER_HAS_THE_FORCE_REQUEST("a better proposal"),
    RIVAL_RUNS("from another forced quorum. Stop"), HAS_A_LEADER("leads it|knows a leader"),
    NODE_IS_SILENT("do not answer"), NODE_IS_BACK("taken for gone"),
    PAUSED("pause"), TOOK_THE_ARCHIVES_COPY("loading a checkpoint|before it started");

    private final @Nullable String words;

    Fate(@Nullable String words) {
        this.words = words;
    }

    static Fate ofDecline(String why) {
        return Arrays.stream(values())
                .filter(fate -> fate.words != null && Pattern.compile(fate.words).matcher(why).find())
                .findFirst()
                .orElseThrow(() -> new AssertionError("A force request is declined for no known reason: " + why));
    }

    /** Whether its peers or its check turned it down. */
    boolean isOnItsMerits() {
        return this != OBEYED && this != VOID && this != HAS_A_LEADER && this != PAUSED
                && this != TOOK_THE_ARCHIVES_COPY;
    }

    /** Whether the same force request would be declined again, until some node returns. */
    boolean lasts() {
        return compareTo(LACKS_A_HANDOVER) >= 0 && compareTo(PEER_IS_REBUILT) <= 0;
    }
}
