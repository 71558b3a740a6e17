package org.payledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
import org.payledger.storage.files.Disk;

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
    void isDeclinedAndLeavesNoFenceIfTheOldClusterUploads(int duringPause) throws IOException {
        var pauses = new AtomicInteger();

        assertThatThrownBy(() -> takeOver("new", () -> {
            assertThat(ArchiveFences.in(old).successors()).hasSize(pauses.get());
            if (pauses.incrementAndGet() == duringPause) upload(old, 1);
        })).isInstanceOf(TakeOver.Declined.class).hasMessageContaining("still uploads");

        assertThat(ArchiveFences.in(old).successor()).isEmpty();
    }

    @Test
    void aSecondTakeOverStopsTheFirstOnesClusterToo() throws IOException {
        takeOver("earlier", () -> begun(second, "earlier"));
        takeOver("later", () -> {});

        assertThat(ArchiveFences.in(new ClusterArchive(second.open(), "earlier")).successor()).contains("later");
        assertThat(ArchiveFences.in(new ClusterArchive(second.open(), "later")).successor()).isEmpty();
    }

    @Test
    void fencesTheArchiveThatTheClusterHasMovedTo() throws IOException {
        ClusterArchive moved = begun(second, "old");
        old.note(new ClusterArchive.Move(7, new ArchiveSettings(second.text(), 1)));

        takeOver("new", () -> {});

        assertThat(ArchiveFences.in(moved).successor()).contains("new");
    }

    @Test
    void givesWayToARestoreThatFencesMeanwhile() throws IOException {
        assertThatThrownBy(() -> takeOver("slow", () -> {
            if (ArchiveFences.in(old).successor().isEmpty()) takeOver("quick", () -> {});
        })).hasMessageContaining("another restore");

        assertThat(ArchiveFences.in(old).successors()).containsExactly("quick");
    }

    @Test
    void aWithdrawnFenceStaysSoIfItsWriteArrivesLate() throws IOException {
        ArchiveFences.withdraw(old, ArchiveFences.nameOf(0, new History(1, 5)));
        ArchiveFences.make(old, ArchiveFences.nameOf(0, new History(1, 5)));
        ArchiveFences.make(old, ArchiveFences.nameOf(0, new History(1, 3)));

        assertThat(ArchiveFences.in(old).of(0)).containsExactly(new History(1, 3));
    }

    @Test
    void aBareDirectoryIsNotTakenForTheArchive() {
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(second, "old")), Location::open)) {
            assertThat(takeOver.places()).isEmpty();
            assertThat(takeOver.unreached()).singleElement().asString().contains("cluster-old is missing");
        }
    }

    @Test
    void aBareDirectoryIsNotTakenForASuccessorsArchive() throws IOException {
        takeOver("earlier", () -> {});
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            assertThat(takeOver.places()).hasSize(1);
            assertThat(takeOver.unreached()).singleElement().asString().contains("cluster-earlier is missing");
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
    void formerArchivesAreFencedAndReleasedButNeedNotExist() throws IOException {
        ClusterArchive former = begun(second, "old");
        Location lost = new Location(second + "-lost");
        old.noteFormer(lost.text(), 1);
        old.noteFormer(second.text(), 2);
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            takeOver.raiseFence("new", null, new TakeOver.Source("old", 0), () -> {});
            assertThat(ArchiveFences.in(former).successor()).contains("new");
            assertThat(takeOver.unfencedFormers()).singleElement().asString().contains(lost.text());
            takeOver.withdraw();
        }
        assertThat(ArchiveFences.in(former).successor()).isEmpty();
        assertThat(lost.directory()).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"origin", "moves/0000000000000007", "claims/taken-over-by-earlier",
            "formers/0000000000000001"})
    void anArchiveWithADamagedObjectIsFencedAndTheObjectIsNamed(String object) throws IOException {
        ClusterArchive moved = movedToSecond();
        old.noteFormer(second.text(), 1);
        takeOver("earlier", () -> begun(second, "earlier"));
        Files.writeString(Path.of(first.text(), "cluster-old", object), "rot");
        List<String> doubts = new ArrayList<>();

        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            takeOver.raiseFence("new", null, new TakeOver.Source("unknown", 0), () -> {},
                    failure -> doubts.add(failure.getMessage()));
            doubts.addAll(takeOver.unreached());
            doubts.addAll(takeOver.unfencedFormers());
        }

        assertThat(ArchiveFences.in(old).successors()).contains("new");
        assertThat(ArchiveFences.in(moved).successors()).contains("new");
        assertThat(doubts).anyMatch(doubt -> doubt.contains(object + " is damaged"));
    }

    @Test
    void anUploadToAFormerArchiveDeclinesIt() throws IOException {
        ClusterArchive former = begun(second, "old");
        old.noteFormer(second.text(), 1);

        assertThatThrownBy(() -> takeOver("new", () -> {
            if (ArchiveFences.in(former).successor().isPresent()) upload(former, 1);
        })).isInstanceOf(TakeOver.Declined.class).hasMessageContaining("still uploads");

        assertThat(ArchiveFences.in(old).and(ArchiveFences.in(former)).successor()).isEmpty();
    }

    @Test
    void aClusterThatTurnedItsArchiveOffCannotBeStopped() throws IOException {
        old.note(new ClusterArchive.Move(5, null));
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            assertThat(takeOver.unreached()).singleElement().asString().contains("went on without");
        }
    }

    @Test
    void aFailedWithdrawalDoesNotHideThatTheOldClusterUploads() {
        assertThatThrownBy(() -> takeOver("new", () -> {
            if (ArchiveFences.in(old).successor().isEmpty()) return;
            upload(old, 1);
            refuseFences(first);
        })).isInstanceOf(TakeOver.Declined.class).hasMessageContaining("still uploads");
    }

    @Test
    void anArchiveOutOfReachDoesNotHideUploadsToAnother() throws IOException {
        ClusterArchive moved = movedToSecond();

        assertThatThrownBy(() -> takeOver("new", () -> {
            if (ArchiveFences.in(moved).successor().isEmpty()) return;
            upload(moved, 1);
            Files.createFile(unmount(first));
        })).isInstanceOf(TakeOver.Declined.class).hasMessageContaining("still uploads");

        assertThat(ArchiveFences.in(moved).successor()).isEmpty();
    }

    @Test
    void aWithdrawalGoesOnPastAnArchiveThatRefusesIt() throws IOException {
        ClusterArchive moved = movedToSecond();
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            takeOver.raiseFence("new", null, new TakeOver.Source("old", 0), () -> {});
            refuseFences(first);

            assertThatThrownBy(takeOver::withdraw).isInstanceOf(IOException.class);
        }
        assertThat(ArchiveFences.in(moved).successor()).isEmpty();
    }

    @Test
    void aWithdrawalIsNotWrittenToABareMountPoint() throws IOException {
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            takeOver.raiseFence("new", null, new TakeOver.Source("old", 0), () -> {});
            Path bare = Files.createDirectory(unmount(first));

            assertThatThrownBy(takeOver::withdraw).hasMessageContaining("is missing");
            assertThat(bare).isEmptyDirectory();
        }
    }

    @Test
    void anUnwritableArchiveRefusesTheTakeOverAndLeavesNoFenceInTheOthers() throws IOException {
        ClusterArchive moved = movedToSecond();
        refuseFences(second);

        assertThatThrownBy(() -> takeOver("new", () -> {})).isInstanceOf(IOException.class)
                .isNotInstanceOf(TakeOver.Declined.class);

        assertThat(ArchiveFences.in(old).and(ArchiveFences.in(moved)).successor()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"old", "unknown"})
    void aTakeOverThatDoesWithoutALostArchiveFencesTheOthers(String source) throws IOException {
        ClusterArchive moved = movedToSecond();
        List<IOException> missed = new ArrayList<>();
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            Files.createFile(unmount(first));
            takeOver.raiseFence("new", null, new TakeOver.Source(source, 0), () -> {}, missed::add);
        }
        assertThat(ArchiveFences.in(moved).successor()).contains("new");
        assertThat(missed).isNotEmpty();
    }

    @Test
    void aTakeOverThatDoesWithoutAnUnwritableArchiveStillGivesWayToARival() throws IOException {
        ClusterArchive moved = movedToSecond();
        refuseFences(first);
        try (var takeOver = TakeOver.from(List.of(new TakeOver.Place(first, "old")), Location::open)) {
            assertThatThrownBy(() -> takeOver.raiseFence("new", null, new TakeOver.Source("old", 0), () -> {
                if (ArchiveFences.in(moved).successor().isPresent())
                    ArchiveFences.make(moved, ArchiveFences.ofTakeOver("rival"));
            }, _ -> {})).isInstanceOf(TakeOver.Declined.class).hasMessageContaining("another restore");
        }
        assertThat(ArchiveFences.in(moved).successors()).containsExactly("rival");
    }

    private ClusterArchive movedToSecond() throws IOException {
        old.note(new ClusterArchive.Move(7, new ArchiveSettings(second.text(), 1)));
        return begun(second, "old");
    }

    /** A link to nowhere lists as empty and takes no write, even from root. */
    private static void refuseFences(Location location) throws IOException {
        Path fences = Path.of(location.text(), "cluster-old", "claims");
        Disk.deleteTree(fences);
        Files.createSymbolicLink(fences, Path.of("nowhere"));
    }

    /** Returns the path, at which nothing is left. */
    private static Path unmount(Location location) throws IOException {
        Path root = Path.of(location.text());
        Files.move(root, Path.of(root + "-away"));
        return root;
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
            takeOver.raiseFence(cluster, second, source, pause);
        }
    }

    private static void upload(ClusterArchive to, long micros) throws IOException {
        to.shard(0).append(Stretch.after(LogMark.START, 0), 1, List.of(new LogEntry(1, 1, 0, new byte[0])),
                new Standing(micros, 0, 0, List.of(new Standing.Growth(1, 0)), 1, List.of(), List.of(), 0, null, null));
    }
}
