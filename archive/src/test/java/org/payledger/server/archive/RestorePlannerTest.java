package org.payledger.server.archive;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.server.objects.Location;

/** Whether the latest time that can be restored is the end of the history. Shard 0's log is whole, and ends after 1,000 s. */
final class RestorePlannerTest {
    private static final Stretch FIRST = Stretch.after(LogMark.START, 0);
    private static final Stretch FORCED = new Stretch(1, 1, 7, 1);

    private final ClusterArchive archive;

    RestorePlannerTest(@TempDir Path root) throws IOException {
        archive = new ClusterArchive(Location.of(root).open(), "old");
        archive.begin(new ClusterArchive.Origin(1, 0, LedgerRules.defaults(1), SlotMap.even(2)));
        archive.shard(0).addEmptyCheckpoint(FIRST, 1);
        archive.shard(1).addEmptyCheckpoint(FIRST, 1);
        log(0, FIRST, 1000, List.of());
    }

    @Test
    void logsThatEndAnUploadApartLackNothing() throws IOException {
        log(1, FIRST, 996, List.of());
        assertThat(missing()).isEmpty();
    }

    @Test
    void aLogThatEndsLongBeforeAnotherIsNamed() throws IOException {
        log(1, FIRST, 900, List.of());
        assertThat(missing()).get().asString().contains("the shards [1]");
    }

    @Test
    void aLogThatLacksItsLastFewUploadsIsNamed() throws IOException {
        log(1, FIRST, 975, List.of());
        assertThat(missing()).as("what is missing").isPresent();
    }

    @Test
    void aShardOfWhichNoOtherLogTellsShowsThatTheLedgerWentOn() throws IOException {
        log(1, FIRST, 1000, List.of());
        log(2, FIRST, 1100, List.of());
        assertThat(missing()).get().asString().contains("the shards [0, 1]");
    }

    @Test
    void aCheckpointShowsThatTheEndOfEveryLogIsMissing() throws IOException {
        log(1, FIRST, 1000, List.of());
        archive.shard(1).addEmptyCheckpoint(FIRST, SECONDS.toMicros(3600));
        assertThat(missing()).get().asString().contains("the shards [0, 1]");
    }

    @Test
    void aForcedLineageWithNoCheckpointIsNamed() throws IOException {
        log(1, FIRST, 990, List.of());
        log(1, FORCED, 1000, List.of(SECONDS.toMicros(995)));
        assertThat(missing()).get().asString().contains("shard 1", "no checkpoint");
    }

    @Test
    void whatALineageDidAfterItWasGivenUpIsNotMissing() throws IOException {
        log(1, FIRST, 5000, List.of());
        log(1, FORCED, 1000, List.of(SECONDS.toMicros(500)));
        archive.shard(1).addEmptyCheckpoint(FORCED, SECONDS.toMicros(501));
        assertThat(missing()).isEmpty();
    }

    /** The entry that records a forced quorum brings other shards' news without their time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatWasForcedWithASlowClockIsNotRestoredBesideOneFromBeforeAForcedQuorumThatItKnows(
            boolean wereRequestedTogether)
            throws IOException {
        List<Forcing> known = List.of(new Forcing(1, 42, wereRequestedTogether));
        log(1, FIRST, 990, List.of());
        log(1, FORCED, 1000, List.of(SECONDS.toMicros(995)), known);
        log(0, FORCED, 1000, List.of(SECONDS.toMicros(500)), known);
        archive.shard(0).add(FORCED, new Checkpoint.Name(0, SECONDS.toMicros(500), 1),
                new Checkpoint(LogMark.START, known, -1, null, List.of(), null));

        var planner = new RestorePlanner(archive, Runnable::run, _ -> {});
        assertThat(planner.newest().point().timeMicros()).isEqualTo(SECONDS.toMicros(500) - 1);
    }

    /** A new shard has no time until it has heard from another, and remembers no other's force request until slots move to it. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            it remembers another's force request,             1, false, 0
            a later lineage remembers its own,        2, true,  950
            nobody else has heard of its own,         2, false, 0
            """)
    void anAddedShardThatWasForcedAtAnEarlyTimeSpoilsOnlyTheTimesThatNeedIt(String name, int forceRequestOf,
            boolean hasLaterLineage, long checkpointSeconds) throws IOException {
        List<Forcing> known = List.of(new Forcing(forceRequestOf, FORCED.lineageId(), true));
        if (hasLaterLineage) log(1, FORCED, 1000, List.of(SECONDS.toMicros(995)), known);
        archive.shard(1).append(FIRST, 1, List.of(new LogEntry(1, 1, 0, new byte[0])),
                new Standing(SECONDS.toMicros(990), 0, 0,
                        List.of(new Standing.Growth(2, 0), new Standing.Growth(3, SECONDS.toMicros(900))), 3, List.of(),
                        List.of(), 0, null, null));
        log(2, FORCED, 1000, List.of(1L), known);
        archive.shard(2).add(FORCED, new Checkpoint.Name(0, SECONDS.toMicros(checkpointSeconds) + 2, 1),
                new Checkpoint(LogMark.START, known, -1, null, List.of(), null));

        var planner = new RestorePlanner(archive, Runnable::run, _ -> {});
        assertThat(planner.newest().point().timeMicros()).isEqualTo(SECONDS.toMicros(900) - 1);
    }

    private Optional<String> missing() throws IOException {
        return new RestorePlanner(archive, Runnable::run, _ -> {}).latest().missing();
    }

    private void log(int shard, Stretch stretch, long endSeconds, List<Long> forcedMicros) throws IOException {
        log(shard, stretch, endSeconds, forcedMicros, List.of());
    }

    private void log(int shard, Stretch stretch, long endSeconds, List<Long> forcedMicros, List<Forcing> forcings)
            throws IOException {
        archive.shard(shard).append(stretch, 1, List.of(new LogEntry(1, 1, 0, new byte[0])),
                new Standing(SECONDS.toMicros(endSeconds), 0, 0, List.of(new Standing.Growth(2, 0)), 2, forcings,
                        forcedMicros, 0, null, null));
    }
}
