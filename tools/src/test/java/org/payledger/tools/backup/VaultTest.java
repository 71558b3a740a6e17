package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.archive.RestorePoint;
import org.payledger.tools.cluster.TestCluster;

class VaultTest {
    private final DirectoryVault vault;
    private final List<String> warnings = new ArrayList<>();

    VaultTest(@TempDir Path root) throws IOException {
        vault = new DirectoryVault(root);
        Files.createDirectories(vault.files());
    }

    @Test
    void aRenamedBackupKeepsItsPlaceInTimeAndIsNeverPruned() throws IOException {
        Path first = add(1);
        Path copy = Files.copy(first, vault.root.resolve("before-upgrade.backup"));
        Path misdated = Files.move(add(2), vault.root.resolve("20990101T000000.000000Z.backup"));
        Path newest = add(3);
        keepOne();
        assertThat(vault.backups()).map(vault.root::resolve).containsExactly(copy, misdated, newest);
        assertThat(warnings).isEmpty();
    }

    @Test
    void aFileThatCannotBeDatedIsNeitherDeletedNorPassedOver() throws IOException {
        Path foreign = Files.writeString(vault.root.resolve("1969.backup"), "another program's");
        Path newest = add(1);
        keepOne();
        assertThat(List.of(foreign, newest)).allMatch(Files::exists);
        assertThat(warnings).singleElement().asString().contains("1969.backup");
        assertThat(TestCluster.command("restore", "--from", vault.root.toString(), "--dir",
                vault.root.resolve("new").toString(), "127.0.0.1:1").err()).contains("1969.backup");
    }

    @Test
    void aBackupThatALinkNamesIsNeverPruned() throws IOException {
        Path first = add(1);
        Path link = Files.createSymbolicLink(vault.root.resolve("before-upgrade.backup"), first.getFileName());
        Path second = add(2);
        Files.createSymbolicLink(vault.root.resolve("year-end"), second);
        add(3);
        Path newest = add(4);
        keepOne();
        assertThat(vault.backups()).map(vault.root::resolve).containsExactly(first, link, second, newest);
        assertThat(warnings).isEmpty();
    }

    @Test
    void aLinkToNothingStopsARestoreOnlyIfItMayBeTheNewest(@TempDir Path other) throws IOException {
        Path first = add(1);
        Files.createSymbolicLink(vault.root.resolve("before-upgrade.backup"), first.getFileName());
        Files.delete(first);
        add(2);
        assertThat(restore(vault.root, other.resolve("new")).out()).contains("Restored the ledger");

        Path link = Files.createSymbolicLink(vault.root.resolve("away.backup"), other.resolve("unmounted"));
        assertThat(restore(vault.root, other.resolve("next")).err()).contains(link + " is a link to a missing file");
    }

    @Test
    void whatOtherProgramsLeaveIsNeitherReadNorPruned(@TempDir Path other) throws IOException {
        Path newest = add(1);
        List<Path> strays = List.of(Files.writeString(newest.resolveSibling("._" + newest.getFileName()), "macOS"),
                Files.createDirectory(vault.root.resolve("old.backup")),
                Files.createDirectories(vault.files().resolve("@eaDir/index")),
                Files.createDirectories(vault.files().resolve("folder.run/index")),
                Files.writeString(vault.files().resolve("notes.txt"), "the operator's"));
        List<Path> unneeded = List.of(Files.writeString(vault.files().resolve("journal-1f.run"), ""),
                Files.writeString(vault.files().resolve("1f.manifest.draft"), ""));

        assertThat(restore(vault.root, other.resolve("new")).out()).contains("Restored the ledger");
        keepOne();
        assertThat(strays).allMatch(Files::exists);
        assertThat(unneeded).noneMatch(Files::exists);
        assertThat(warnings).isEmpty();
    }

    /** It may be sound, and of any time or cluster. */
    @Test
    void aBackupThatFailsToBeReadIsNotPlacedByItsName(@TempDir Path other) throws IOException {
        Path unreadable = add(1);
        Path newest = add(2);
        Files.delete(unreadable);
        Files.createSymbolicLink(unreadable, unreadable);
        TestCluster.Run refused = restore(vault.root, other.resolve("new"));
        assertThat(refused.status()).isOne();
        assertThat(refused.err()).contains(unreadable.toString(), newest.toString());
        assertThat(restore(newest, other.resolve("new")).status()).isZero();
    }

    private void keepOne() throws IOException {
        new Pruning(vault, warnings::add).after(vault.readable(_ -> {}).getLast(), 1);
    }

    private static TestCluster.Run restore(Path from, Path into) {
        return TestCluster.command("restore", "--from", from.toString(), "--dir", into.toString(), "127.0.0.1:1");
    }

    private Path add(long timeMicros) throws IOException {
        return vault.root.resolve(vault.add(new RestorePoint(timeMicros, LedgerRules.defaults(1), SlotMap.even(1),
                SlotMap.even(1), List.of(), null)));
    }
}
