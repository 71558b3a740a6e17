package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.core.Lineage;
import org.payledger.storage.files.Disk;

/** Replicas that cannot open their logs, in a group whose quorum has been forced. */
class DamagedLineageTest {
    private final Group group = Group.started(3);

    @Test
    void aReplicaOfTheForcedGroupIsRebuiltLikeAnyOther() throws IOException {
        forceAndRepair();
        int node = group.followers().getFirst();
        group.kill(node);
        flipBitInLog(node);
        group.start(node);
        group.write(1);
        group.awaitAgreement();
        assertThat(group.data(node).resolve("set-aside")).doesNotExist();
    }

    @Test
    void aDamagedReplicaOfAForcedGroupKeepsItsFilesWhileTheLeaderCannotDoWithoutIt() throws IOException {
        forceAndRepair();
        List<Integer> followers = group.followers();
        int node = followers.getFirst();
        group.kill(node, followers.getLast());
        group.runFor(300);
        flipBitInLog(node);
        group.start(node);
        group.runFor(500);
        assertThat(group.data(node).resolve("set-aside")).doesNotExist();
        assertThat(group.raft(node)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSurvivorDoesNotHelpThoseThatWereGivenUpToLeadAgain(boolean noteIsDamagedToo) throws IOException {
        force();
        group.losePower(0);
        flipBitInLog(0);
        if (noteIsDamagedToo) Group.flipBit(group.directory(0).log().resolveSibling("lineage"), 12);
        group.startAll();
        group.assertNoLeader();

        group.kill(0);
        flipBitInLog(0);
        group.start(0);
        group.await("its entries", () -> group.status(0).caughtUp());
        assertThat(group.node(0).diary().lines()).hasSize(13);
    }

    @Test
    void aBadSectorInTheNoteOfTheLineageIsMendedFromTheLog() throws IOException {
        force();
        group.kill(0);
        breakTheNote();
        group.start(0);
        group.write(1);
        assertThat(group.directory(0).lineage()).isEqualTo(group.node(0).replica().lineage());
    }

    @Test
    void aSurvivorThatCanReadNeitherItsLogNorThatNoteHelpsNobodyToLead() throws IOException {
        force();
        group.losePower(0);
        flipBitInLog(0);
        breakTheNote();
        group.startAll();
        group.assertNoLeader();
        assertThat(group.node(0).replica().lineage().forcedQuorums()).isOne();
    }

    private void breakTheNote() throws IOException {
        group.machine(0).disk().breakSector(group.directory(0).log().resolveSibling("lineage"), 0);
    }

    @Test
    void whatAReplicaKeptWhileItWasRebuiltIsSetAsideWhenItIsOverruled() throws IOException {
        force();
        group.directory(1).renew(1, Lineage.FIRST, 1);
        group.start(1);
        group.await(group.replica(0).addMember(1));
        group.runFor(1_000);
        Path setAside = group.data(1).resolve("set-aside/group-7-1");
        assertThat(Disk.list(setAside.resolve("leftovers"))).isNotEmpty();
    }

    @Test
    void theSurvivorsFilesAreNotDeletedOnTheWordOfThoseThatWereGivenUp() throws IOException {
        force();
        group.losePower(0);
        flipBitInLog(0);
        group.start(1);
        group.runFor(500);
        CompletableFuture<Void> deleted = group.startWithoutReplica(0).delete(Group.NUMBER, List.of(1));
        group.await("an answer", deleted::isDone);
        assertThat(group.directory(0).hasLog()).isTrue();
    }

    private void force() {
        group.losePower(1, 2);
        group.runFor(2_000);
        group.requestForce(0);
        group.write(10);
        group.runFor(1_000);
    }

    private void forceAndRepair() {
        force();
        for (int node : List.of(1, 2)) {
            group.machine(node).disk().erase();
            group.start(node);
            group.await(group.replica(0).addMember(node));
        }
        group.write(10);
        group.runFor(1_000);
    }

    private void flipBitInLog(int node) throws IOException {
        group.hurt.add(node);
        for (Path segment : Disk.list(group.directory(node).log()).reversed()) {
            boolean spare = ByteBuffer.wrap(Files.readAllBytes(segment)).getLong() == 0;
            if (spare) continue;
            Group.flipBit(segment, 40);
            return;
        }
    }
}
