package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.server.archive.ArchiveFences;
import org.payledger.server.shipping.CopyRequest;

/** A forced quorum also fences the archives that the cluster has left, which nodes that missed the move still read. */
final class FormerArchivesTest extends ArchivedShard {
    private static final String BRIDGE = "s3://bridge";

    private final SimulatedStore bridge = new SimulatedStore(() -> 0);
    private final SimulatedStore moved = new SimulatedStore(() -> 0);

    FormerArchivesTest() {
        archive.bucket.apart.put(BRIDGE, _ -> bridge);
        archive.bucket.apart.put(MOVED, _ -> moved);
    }

    /** The first archive never gets a note of the move, since the cluster has moved again by the time that it is back. */
    @Test
    void disksFromBeforeTwoMovesFindTheFence() throws IOException {
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
        var copies = cluster.ids().stream().map(id -> cluster.machine(id).disk().snapshot()).toList();
        moveTwice();
        script.add(0, 3, 2);
        script.awaitWell();
        script.kill(0, 1, 2, 3);
        archive.bucket.failing.clear();
        script.start(3);
        archive.ask(3, 0);
        script.forceWithMap(3, 0);
        assertThat(stored.moves()).isEmpty();
        assertThat(ArchiveFences.in(stored).of(0)).as("the fences in the first archive").hasSize(1);

        for (int id = 0; id < 3; id++) {
            cluster.machine(id).losePower();
            cluster.machine(id).disk().restore(copies.get(id));
            cluster.invariants.excuseLoss(id);
        }
        cluster.isolate(3);
        script.start(0, 1, 2);

        assertThat(cluster.await(() -> !cluster.leadersOf(0).equals(List.of(3)), Duration.ofSeconds(30)))
                .as("a second leader").isFalse();
    }

    @Test
    void oneThatIsDownIsNamedAndDoesNotHoldTheForceRequestUp() throws IOException {
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
        moveTwice();
        script.kill(1, 2);
        script.runFor(5);

        CopyRequest.Answer answer = archive.ask(0, 0);
        script.forceWithMap(0, 0);

        assertThat(answer.news()).filteredOn(news -> news.contains("gets no fence")).singleElement().asString()
                .contains(Bucket.SETTINGS.location());
        assertThat(bridge.namesWith("/claims/")).hasSize(1);
    }

    private void moveTwice() {
        for (String location : List.of(BRIDGE, MOVED)) {
            archive.setArchive(0, location);
            script.runFor(10);
        }
    }
}
