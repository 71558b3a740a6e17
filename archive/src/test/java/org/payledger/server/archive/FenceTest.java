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
    private final Fence order;
    private final Fence takeOver;

    FenceTest(@TempDir Path root) throws IOException {
        archive = new ClusterArchive(new DirectoryStore(root), "old");
        archive.begin(new ClusterArchive.Origin(1, 0, LedgerRules.defaults(1), SlotMap.even(1)));
        order = Fence.aroundShard(archive, 0);
        takeOver = Fence.aroundClusters(List.of(archive), List.of("earlier"));
    }

    @Test
    void anUploadObjectsOnlyToAFenceAroundItsShard() throws IOException {
        upload(0, 1);
        assertThat(signOf(order)).isEmpty();
        assertThat(signOf(takeOver)).isEmpty();

        upload(1, 1);

        assertThat(signOf(order)).isEmpty();
        assertThat(signOf(takeOver)).contains(Sign.UPLOAD);
    }

    @Test
    void anOrderOutranksEarlierOrdersAndGivesWayToALaterOne() throws IOException {
        Claims.make(archive, Claims.nameOf(0, new History(1, 9000)));
        assertThat(signOf(order)).isEmpty();
        assertThat(signOf(takeOver)).isEmpty();
        History own = order.outranking(new History(1, 5));
        order.claim(Claims.nameOf(0, own));
        Claims.make(archive, Claims.nameOf(1, new History(1, 7)));
        assertThat(Claims.in(archive).of(0)).hasSize(2).endsWith(own);
        assertThat(signOf(order)).isEmpty();

        Claims.make(archive, Claims.nameOf(0, new History(1, 7)));

        assertThat(signOf(order)).contains(Sign.FORCED_QUORUM);
        assertThat(signOf(takeOver)).isEmpty();
    }

    @Test
    void aTakeOverObjectsToEveryFenceThatDoesNotSupersedeIt() throws IOException {
        Claims.make(archive, Claims.ofTakeOver("earlier"));
        assertThat(signOf(order)).contains(Sign.TAKEOVER);
        assertThat(signOf(takeOver)).isEmpty();

        Claims.make(archive, Claims.ofTakeOver("rival"));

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
    void aMountPointThatHoldsOnlyStrayClaimsIsNoArchive(@TempDir Path bare) throws IOException {
        var stray = new ClusterArchive(new DirectoryStore(bare), "old");
        Claims.withdraw(stray, Claims.ofTakeOver("earlier"));

        assertThatThrownBy(() -> Fence.aroundShard(stray, 0).watch()).hasMessageContaining("is missing");
    }

    @Test
    void aClaimThatDidNotReachTheArchiveFencesNothing() throws IOException {
        String name = Claims.ofTakeOver("new");
        takeOver.claim(name);
        assertThat(signOf(takeOver)).isEmpty();

        archive.store().delete(Claims.objectOf(archive, name));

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
