package org.payledger.tools.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.storage.files.Disk;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.cluster.TestCluster;

/** What {@code finish} makes of damaged files, a missing archive and missing nodes. No node runs. */
@Timeout(120)
class CutOverTest {
    private static final String EXPORT = """
            {'id':'a1','time':'2025-03-01T09:00:00Z','account':{'id':'ann','kind':'customer','currency':'USD'}}
            {'id':'t1','time':'2025-03-02T09:00:00Z','key':'top-up','transfer':{'from':'funding:USD','to':'ann','amount':70,'currency':'USD'}}
            {'balance':{'account':'ann','amount':70}}
            {'end':{'records':2}}
            """;

    @TempDir
    Path root;

    @Test
    @KnownIssue(symptom = "\\[a node's fetch\\] .*accounts\\S* is damaged")
    void finishingAgainRepairsADamagedUpload() throws IOException {
        Move move = Move.begin(root, 1, 1).write(1, EXPORT);
        move.finishWell(1);
        try (NewCluster cluster = NewCluster.open(move.dir())) {
            for (Path file : accountsIn(new WorkDirectory(move.work()).settled())) {
                Path uploaded = move.archive().resolve(cluster.imported().filesOf(0).folder() + file.getFileName());
                byte[] bytes = Files.readAllBytes(uploaded);
                bytes[0] ^= 1;
                Files.write(uploaded, bytes);
            }

            move.finishWell(1);

            String manifest = cluster.imported().finished().orElseThrow().manifests().getFirst();
            assertThatCode(() -> cluster.imported().filesOf(0).update(root.resolve("fetched"), manifest))
                    .as("a node's fetch").doesNotThrowAnyException();
        }
    }

    @Test
    @KnownIssue(symptom = "\\[the exit status of .*damaged.*keep the old system closed.*\\] expected: 1 but was: 3")
    void aDamagedWorkDirectoryIsARefusal() throws IOException {
        Move move = rehearsed(1);
        for (Path file : accountsIn(new WorkDirectory(move.work()).checkpoint(1)))
            Files.write(file, new byte[1]);
        assertRefuses(move);
    }

    @Test
    @KnownIssue(symptom = "\\[the exit status of .*The import has finished.*\\] expected: 1 but was: 0")
    void anArchiveThatIsNotMountedIsARefusal() throws IOException {
        Move move = rehearsed(1);
        Files.move(move.archive(), root.resolve("unmounted"));
        Files.createDirectory(move.archive());
        assertRefuses(move);
    }

    @Test
    @KnownIssue(symptom = "\\[the exit status of .*The import has finished.*\\] expected: 1 but was: 0")
    void nodesThatAreDownAreARefusal() throws IOException {
        assertRefuses(rehearsed(3));
    }

    private Move rehearsed(int nodes) throws IOException {
        Move move = Move.begin(root, nodes, 1).write(1, EXPORT);
        TestCluster.Run run = move.finish(1, "--rehearse", Files.createDirectory(root.resolve("trial")).toString());
        assertThat(run.status()).as("%s", run).isZero();
        return move;
    }

    private static List<Path> accountsIn(Path states) throws IOException {
        List<Path> files = Disk.list(states.resolve(WorkDirectory.rowsOf(0))).stream()
                .filter(file -> file.getFileName().toString().startsWith("accounts")).toList();
        assertThat(files).isNotEmpty();
        return files;
    }

    private static void assertRefuses(Move move) {
        TestCluster.Run run = move.finish(1);
        assertThat(run.status()).as("the exit status of %s", run).isEqualTo(1);
    }
}
