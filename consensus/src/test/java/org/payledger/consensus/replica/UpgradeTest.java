package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.migration.EarlierReplica;
import org.payledger.storage.files.Disk;

/** Groups whose files 0.3.0 wrote. */
class UpgradeTest {
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
    private static final long FORCED = 1 << 20;

    private final Group group = new Group(1, 0);

    @Test
    void replicasWithDifferentTailsAndCheckpointsAgree() throws IOException {
        founder(0, 3).lines(2, "a", "b").checkpoint(2, state(0, 3, "a", "b")).lines(2, "c").lines(3, "d").write();
        founder(1, 2).lines(2, "a", "b", "c", "never committed", "nor this").write();
        founder(2, 3).lines(2, "a").checkpoint(2, state(2, 2, "a")).write();
        assertThat(linesAfterStarting(0, 1, 2)).containsExactly("a", "b", "c", "d");
    }

    @Test
    void aChangeOfMembersThatWasHalfDoneIsFinished() throws IOException {
        List<Integer> four = List.of(0, 1, 2, 703);
        founder(0, 2).lines(2, "a").members(2, four, FOUNDERS).lines(2, "b").write();
        founder(1, 2).lines(2, "a").members(2, four, FOUNDERS).write();
        founder(2, 2).lines(2, "a").write();
        replica(3, 7, 2).members(1, FOUNDERS, List.of()).lines(2, "a").write();
        assertThat(linesAfterStarting(0, 1, 2, 3)).containsExactly("a", "b");
        assertThat(group.status(2).members()).containsExactly(0, 1, 2, 3);
    }

    @Test
    void aNewIncarnationDoesNotPassForTheOneThatItReplaces() throws IOException {
        founder(0, 2).write();
        replica(1, 7, 2).members(1, FOUNDERS, List.of()).write();
        replica(2, 8, 2).members(1, FOUNDERS, List.of()).write();
        group.hint.addAll(FOUNDERS);
        group.startAll();
        group.assertNoLeader();
        group.awaitProblem(1, "has lost writes");
    }

    @Test
    void theCountOfForcedQuorumsIsTakenFromTheTermAndOverrulesTheLostMembers() throws IOException {
        founder(0, FORCED + 2).lines(2, "a").members(FORCED + 2, List.of(900), List.of()).lines(FORCED + 2, "b")
                .write();
        founder(1, FORCED + 2).lines(2, "a", "lost", "lost too").write();
        assertThat(linesAfterStarting(0)).containsExactly("a", "b");
        group.hint.add(1);
        group.start(1);
        group.await(group.replica(0).addMember(1));
        group.awaitAgreement();
        assertThat(group.status(0).forcedQuorums()).isOne();
        assertThat(group.status(1).forcedQuorums()).isOne();
        assertThat(Disk.list(group.data(1).resolve("set-aside"))).hasSize(1);
    }

    @Test
    void aForceRequestThatIsObeyedFinalizesTheUpgrade() throws IOException {
        founder(0, 2).lines(2, "a", "b", "c").write();
        group.unfinalized = true;
        group.hint.addAll(FOUNDERS);
        group.start(0);
        group.assertNoLeader();
        group.requestForce(0);
        group.awaitAgreement();
        assertThat(group.unfinalized).isFalse();
    }

    /** The lines that every node has, also after all of them have lost power. */
    private List<String> linesAfterStarting(int... nodes) {
        IntStream.of(nodes).forEach(group.hint::add);
        group.startAll();
        group.awaitAgreement();
        List<String> lines = List.copyOf(group.node(0).diary().lines());
        group.losePower(nodes);
        group.startAll();
        group.awaitAgreement();
        assertThat(group.node(0).diary().lines()).isEqualTo(lines);
        return lines;
    }

    private EarlierReplica founder(int node, long term) {
        return replica(node, 0, term).members(1, FOUNDERS, List.of());
    }

    private EarlierReplica replica(int node, int incarnation, long term) {
        return new EarlierReplica(group.data(node).resolve("group-" + Group.NUMBER), node, incarnation, term, 1);
    }

    private Path state(int node, long index, String... lines) throws IOException {
        Path directory = Files.createDirectories(group.machine(node).disk().root().resolve("state"));
        Diary.write(directory.resolve("index"), List.of(Long.toString(index)));
        Diary.write(directory.resolve("lines"), List.of(lines));
        return directory;
    }
}
