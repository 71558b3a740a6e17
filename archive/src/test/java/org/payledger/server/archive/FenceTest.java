package org.payledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.consensus.Arbiter.History;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.archive.Fence.Sign;
import org.payledger.server.objects.DirectoryStore;

/** What objects to the fence around one shard, and to the one around a cluster. */
final class FenceTest {
    private final ClusterArchive archive;
    private final Fence forceRequest;
    private final Fence takeOver;

    FenceTest(@TempDir Path root) throws IOException {
        archive = new ClusterArchive(new DirectoryStore(root), "old");
        archive.begin(new ClusterArchive.Origin(1, 0, LedgerRules.defaults(1), SlotMap.even(1)));
        forceRequest = Fence.aroundShard(archive, 0);
        takeOver = Fence.aroundClusters(List.of(archive), List.of("earlier"));
    }

    @Test
    void anUploadObjectsOnlyToAFenceAroundItsShard() throws IOException {
        upload(0, 1);
        assertThat(signOf(forceRequest)).isEmpty();
        assertThat(signOf(takeOver)).isEmpty();

        upload(1, 1);

        assertThat(signOf(forceRequest)).isEmpty();
        assertThat(signOf(takeOver)).contains(Sign.UPLOAD);
    }

    @Test
    void aForceRequestOutranksEarlierForceRequestsAndGivesWayToALaterOne() throws IOException {
        ArchiveFences.make(archive, ArchiveFences.nameOf(0, new History(1, 9000)));
        assertThat(signOf(forceRequest)).isEmpty();
        assertThat(signOf(takeOver)).isEmpty();
        History own = forceRequest.outranking(new History(1, 5));
        forceRequest.raise(ArchiveFences.nameOf(0, own));
        ArchiveFences.make(archive, ArchiveFences.nameOf(1, new History(1, 7)));
        assertThat(ArchiveFences.in(archive).of(0)).hasSize(2).endsWith(own);
        assertThat(signOf(forceRequest)).isEmpty();

        ArchiveFences.make(archive, ArchiveFences.nameOf(0, new History(1, 7)));

        assertThat(signOf(forceRequest)).contains(Sign.FORCED_QUORUM);
        assertThat(signOf(takeOver)).isEmpty();
    }

    @Test
    void aTakeOverObjectsToEveryFenceThatDoesNotSupersedeIt() throws IOException {
        ArchiveFences.make(archive, ArchiveFences.ofTakeOver("earlier"));
        assertThat(signOf(forceRequest)).contains(Sign.TAKEOVER);
        assertThat(signOf(takeOver)).isEmpty();

        ArchiveFences.make(archive, ArchiveFences.ofTakeOver("rival"));

        assertThat(signOf(takeOver)).contains(Sign.TAKEOVER);
    }

    @Test
    void aLongerStretchThatGoesDoesNotHideAnUpload() throws IOException {
        var pruned = new Extent(new Stretch(0, 0, 0, 1), List.of(), upload(0, 9), null);
        var live = new Stretch(1, 1, 7, 1);

        assertThat(Extent.haveGrown(List.of(pruned), List.of())).isFalse();
        assertThat(Extent.haveGrown(List.of(pruned), List.of(new Extent(live, List.of(), upload(1, 1), null))))
                .isTrue();
    }

    @Test
    void aMountPointThatHoldsOnlyStrayFencesIsNoArchive(@TempDir Path bare) throws IOException {
        var stray = new ClusterArchive(new DirectoryStore(bare), "old");
        ArchiveFences.withdraw(stray, ArchiveFences.ofTakeOver("earlier"));

        assertThatThrownBy(() -> Fence.aroundShard(stray, 0).watch()).hasMessageContaining("is missing");
    }

    @Test
    void aFenceThatDidNotReachTheArchiveFencesNothing() throws IOException {
        String name = ArchiveFences.ofTakeOver("new");
        takeOver.raise(name);
        assertThat(signOf(takeOver)).isEmpty();

        archive.store().delete(ArchiveFences.objectOf(archive, name));

        assertThatThrownBy(takeOver::watch).hasMessageContaining("is missing");
    }

    private static Optional<Sign> signOf(Fence fence) throws IOException {
        return fence.watch().map(Fence.Objection::sign);
    }

    private Chunk.Head upload(int shard, long first) throws IOException {
        return archive.shard(shard).append(Stretch.after(LogMark.START, 0), first,
                List.of(new LogEntry(1, 1, 0, new byte[0])),
                new Standing(1, 0, 0, List.of(new Standing.Growth(1, 0)), 1, List.of(), List.of(), 0, null, null));
    }
}
