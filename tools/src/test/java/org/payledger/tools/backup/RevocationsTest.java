package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.model.ApiKey;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.auth.Secrets;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

@Timeout(240)
class RevocationsTest {
    @Test
    void aFormerArchiveIsNotTakenForTheLatestAndLeadsToLaterRevocations(@TempDir Path root) throws Exception {
        var ledgers = new SmallLedgers(root);
        Path next = root.resolve("next");
        String leaked;
        try (TestCluster old = ledgers.startNew("old")) {
            leaked = old.client().build().createApiKey("leaked", "read-write").id();
            SmallLedgers.await(old, "restorable_until");
            old.run("cluster", "archive", next.toString());
            revoke(old, leaked, next);
            while (ClusterArchive.in(new DirectoryStore(ledgers.archive())).getFirst().moveAfter(0).isEmpty())
                Thread.sleep(50);
        }
        TestCluster.Run refused = ledgers.restore("new", "--from", ledgers.archive());
        assertThat(refused.status()).as("%s", refused).isOne();
        assertThat(refused.err()).contains(next.toString());
        assertThat(ledgers.restore("latest", "--from", next).status()).isZero();

        // The cluster moves back, and is lost before the first archive has caught up.
        var back = new ClusterArchive.Move(Long.MAX_VALUE, new ArchiveSettings(ledgers.archive().toString(), 30));
        for (Path place : List.of(ledgers.archive(), next))
            ClusterArchive.in(new DirectoryStore(place)).getFirst().note(back);
        assertThat(ledgers.restore("new", "--from", ledgers.archive()).err()).isEqualTo(refused.err());
        assertThat(ledgers.restore("still-latest", "--from", next).status()).isZero();
        try (TestCluster restored = ledgers.startRestored("new", "--from", ledgers.archive(), "--as-of",
                refused.err().strip().replaceFirst("(?s).*--as-of ", ""))) {
            assertThat(restored.run("keys", "list")).doesNotContain(leaked);
        }
    }

    @Test
    void anArchiveThatTheClusterCameBackFromMayBeDeleted(@TempDir Path root) throws Exception {
        var ledgers = new SmallLedgers(root);
        Path standIn = root.resolve("stand-in");
        try (TestCluster old = ledgers.startNew("old")) {
            for (Path next : List.of(standIn, ledgers.archive())) {
                SmallLedgers.await(old, "restorable_until");
                old.run("cluster", "archive", next.toString());
            }
            SmallLedgers.await(old, "restorable_until");
            while (ClusterArchive.in(new DirectoryStore(ledgers.archive())).getFirst().moves().size() < 2)
                Thread.sleep(50);
        }
        Disk.deleteTree(standIn);
        TestCluster.Run run = ledgers.restore("new", "--from", ledgers.archive());
        assertThat(run.status()).as("%s", run).isZero();
    }

    @Test
    void aClusterRevokesAKeyWhoseRevocationOnlyItsArchiveHas(@TempDir Path root) throws Exception {
        var ledgers = new SmallLedgers(root);
        ApiKey leaked;
        try (LocalCluster nodes = ledgers.startNew("only").nodes()) {
            var cluster = new TestCluster(nodes);
            leaked = cluster.client().build().createApiKey("leaked", "read-write");
            SmallLedgers.await(cluster, "restorable_until");
        }
        ClusterArchive.in(new DirectoryStore(ledgers.archive())).getFirst()
                .revoke(Secrets.hash(Objects.requireNonNull(leaked.secret())));
        Path away = Files.move(ledgers.archive(), root.resolve("away"));
        try (TestCluster cluster = ledgers.start("only")) {
            assertThat(cluster.run("keys", "list")).contains(leaked.id());
            Files.move(away, ledgers.archive());
            for (int tries = 0; tries < 300 && cluster.run("keys", "list").contains(leaked.id()); tries++)
                Thread.sleep(100);
            assertThat(cluster.run("keys", "list")).doesNotContain(leaked.id());
        }
    }

    @Test
    void aFenceLeadsToTheRevocationsOfTheClusterThatTookOver(@TempDir Path root) throws Exception {
        var ledgers = new SmallLedgers(root);
        Path next = root.resolve("next");
        String leaked;
        Path backup;
        try (TestCluster old = ledgers.startNew("old")) {
            leaked = old.client().build().createApiKey("leaked", "read-write").id();
            backup = SmallLedgers.backupOf(old, ledgers.archive());
        }
        try (TestCluster second = ledgers.startRestored("second", "--take-over", "--from", ledgers.archive(),
                "--archive", next)) {
            revoke(second, leaked, next);
        }
        try (TestCluster third = ledgers.startRestored("third", "--from", backup)) {
            assertThat(third.run("keys", "list")).doesNotContain(leaked);
        }
        Disk.deleteTree(next);
        assertThat(ledgers.restore("warned", "--from", backup).err()).contains("may be merely off", next.toString());
    }

    private static void revoke(TestCluster cluster, String key, Path archive) throws Exception {
        cluster.run("keys", "revoke", key);
        SmallLedgers.await(cluster, "restorable_until");
        while (ClusterArchive.in(new DirectoryStore(archive)).getFirst().revoked().isEmpty())
            Thread.sleep(50);
    }

    @Test
    void aKeyThatWasRevokedAfterABackupElsewhereStaysRevoked(@TempDir Path root) throws Exception {
        var ledgers = new SmallLedgers(root);
        Path backup;
        String leaked;
        String kept;
        try (TestCluster old = ledgers.startNew("old")) {
            leaked = old.client().build().createApiKey("leaked", "read-write").id();
            kept = old.client().build().createApiKey("kept", "read-write").id();
            backup = SmallLedgers.backupOf(old, root.resolve("vault"));
            revoke(old, leaked, ledgers.archive());
        }
        try (TestCluster restored = ledgers.startRestored("by-the-backups-archive", "--from", backup)) {
            assertThat(restored.run("keys", "list")).contains(kept).doesNotContain(leaked);
        }

        Path moved = Files.move(ledgers.archive(), root.resolve("moved"));
        try (TestCluster restored = ledgers.startRestored("by-the-new-archive", "--from", backup, "--archive", moved)) {
            assertThat(restored.run("keys", "list")).contains(kept).doesNotContain(leaked);
        }

        TestCluster.Run unreadable = ledgers.restore("warned", "--from", backup, "--archive", backup.resolve("below"));
        assertThat(unreadable.status()).isOne();
        assertThat(unreadable.err()).contains("cannot read which API keys were revoked");
        TestCluster.Run lost = ledgers.restore("warned", "--from", backup, "--archive", root.resolve("empty"));
        assertThat(lost.status()).isZero();
        assertThat(lost.err()).contains("may be merely off", ledgers.archive().toString());
    }
}
