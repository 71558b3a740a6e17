package org.payledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.Arbiter.History;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.objects.Location;

final class TakeOverTest {
    private final Location first;
    private final Location second;
    private final ClusterArchive old;

    TakeOverTest(@TempDir Path root) throws IOException {
        first = Location.of(root.resolve("first"));
        second = Location.of(root.resolve("second"));
        old = begun(first, "old");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void isDeclinedAndLeavesNoClaimIfTheOldClusterUploads(int duringPause) throws IOException {
        var pauses = new AtomicInteger();

        assertThatThrownBy(() -> takeOver("new", () -> {
            assertThat(Claims.in(old).successors()).hasSize(pauses.get());
            if (pauses.incrementAndGet() == duringPause) upload(old, 1);
        })).isInstanceOf(TakeOver.Declined.class).hasMessageContaining("still uploads");

        assertThat(Claims.in(old).successor()).isEmpty();
    }

    @Test
    void aSecondTakeOverStopsTheFirstOnesClusterToo() throws IOException {
        takeOver("earlier", () -> begun(second, "earlier"));
        takeOver("later", () -> {});

        assertThat(Claims.in(new ClusterArchive(second.open(), "earlier")).successor()).contains("later");
        assertThat(Claims.in(new ClusterArchive(second.open(), "later")).successor()).isEmpty();
    }

    @Test
    void claimsTheArchiveThatTheClusterHasMovedTo() throws IOException {
        ClusterArchive moved = begun(second, "old");
        old.note(new ClusterArchive.Move(7, new ArchiveSettings(second.text(), 1)));

        takeOver("new", () -> {});

        assertThat(Claims.in(moved).successor()).contains("new");
    }

    @Test
    void givesWayToARestoreThatClaimsMeanwhile() throws IOException {
        assertThatThrownBy(() -> takeOver("slow", () -> {
            if (Claims.in(old).successor().isEmpty()) takeOver("quick", () -> {});
        })).hasMessageContaining("another restore");

        assertThat(Claims.in(old).successors()).containsExactly("quick");
    }

    @Test
    void aWithdrawnClaimStaysSoIfItsWriteArrivesLate() throws IOException {
        Claims.withdraw(old, Claims.nameOf(0, new History(1, 5)));
        Claims.make(old, Claims.nameOf(0, new History(1, 5)));
        Claims.make(old, Claims.nameOf(0, new History(1, 3)));

        assertThat(Claims.in(old).of(0)).containsExactly(new History(1, 3));
    }

    @Test
    void aBareDirectoryIsNotTakenForTheArchive() {
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(second, "old")), Location::open)) {
            assertThat(takeOver.places()).isEmpty();
            assertThat(takeOver.unreached()).singleElement().asString().contains("origin is missing");
        }
    }

    @Test
    void aBareDirectoryIsNotTakenForASuccessorsArchive() throws IOException {
        takeOver("earlier", () -> {});
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            assertThat(takeOver.places()).hasSize(1);
            assertThat(takeOver.unreached()).singleElement().asString().contains("earlier", "origin is missing");
        }
    }

    @Test
    void logWithNoCheckpointDoesNotCountAsArchived() throws IOException {
        var stretch = Stretch.after(LogMark.START, 0);
        old.shard(0).addEmptyCheckpoint(stretch, 0);
        upload(old, 100);
        ClusterArchive moved = begun(second, "old");
        old.note(new ClusterArchive.Move(7, new ArchiveSettings(second.text(), 1)));
        upload(moved, 200);

        takeOver("new", () -> {});

        assertThat(TakeOver.reachOf(moved)).hasValue(99);
    }

    @Test
    void theLatestTakeOverSaysWhatTheOldNodesMustList() throws IOException {
        takeOver("mistaken", new TakeOver.Source("old", 10), () -> begun(second, "mistaken"));
        takeOver("corrected", new TakeOver.Source("old", 50), () -> begun(second, "corrected"));
        takeOver("third", new TakeOver.Source("corrected", 90), () -> {});

        assertThat(TakeOver.reachOf(old)).hasValue(50);
        assertThat(TakeOver.reachOf(new ClusterArchive(second.open(), "corrected"))).hasValue(90);
    }

    @Test
    void anEarlierClusterListsWhatTheSourceLacksAndNotWhatItsRivalDid() throws IOException {
        takeOver("source", new TakeOver.Source("old", 10), () -> begun(second, "source"));
        takeOver("rival", new TakeOver.Source("old", 50), () -> begun(second, "rival"));
        takeOver("new", new TakeOver.Source("source", 90), () -> {});

        assertThat(TakeOver.reachOf(old)).hasValue(10);
    }

    @Test
    void formerArchivesAreClaimedAndReleasedButNeedNotExist() throws IOException {
        ClusterArchive former = begun(second, "old");
        Location lost = new Location(second + "-lost");
        old.noteFormer(lost.text(), 1);
        old.noteFormer(second.text(), 2);
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            takeOver.claim("new", null, new TakeOver.Source("old", 0), () -> {});
            assertThat(Claims.in(former).successor()).contains("new");
            takeOver.withdraw();
        }
        assertThat(Claims.in(former).successor()).isEmpty();
        assertThat(lost.directory()).doesNotExist();
    }

    @Test
    void aClusterThatTurnedItsArchiveOffCannotBeStopped() throws IOException {
        old.note(new ClusterArchive.Move(5, null));
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            assertThat(takeOver.unreached()).singleElement().asString().contains("went on without");
        }
    }

    private static ClusterArchive begun(Location location, String cluster) throws IOException {
        var archive = new ClusterArchive(location.open(), cluster);
        archive.begin(new ClusterArchive.Origin(1, 0, LedgerRules.defaults(1), SlotMap.even(1)));
        return archive;
    }

    private void takeOver(String cluster, TakeOver.Pause pause) throws IOException {
        takeOver(cluster, new TakeOver.Source("unknown", 1000), pause);
    }

    private void takeOver(String cluster, TakeOver.Source source, TakeOver.Pause pause) throws IOException {
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            takeOver.claim(cluster, second, source, pause);
        }
    }

    private static void upload(ClusterArchive to, long micros) throws IOException {
        to.shard(0).append(Stretch.after(LogMark.START, 0), 1, List.of(new LogEntry(1, 1, 0, new byte[0])),
                new Standing(micros, 0, 0, List.of(new Standing.Growth(1, 0)), 1, List.of(), List.of(), 0, null, null));
    }
}
