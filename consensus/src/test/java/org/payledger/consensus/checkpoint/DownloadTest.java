package org.payledger.consensus.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.log.Damaged;
import org.payledger.simulator.disk.SimulatedDisk;
import org.payledger.storage.files.Disk;

class DownloadTest {
    private static final Download.Source SOURCE = new Download.Source(1, Lineage.FIRST, new Position(1, 9, 1));

    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1), () -> false);
    private final Checkpoints theirs = new Checkpoints(disk.root().resolve("theirs"));
    private final Checkpoints ours = new Checkpoints(disk.root().resolve("ours"));
    private final Path leftovers = disk.root().resolve("leftovers");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInterruptedCopyGoesOnWhereItStopped(boolean afterRestart) throws IOException {
        Manifest manifest = save(theirs, 9, "one", "two", "three");
        Download download = new Download(ours, leftovers);
        assertThat(download.begin(manifest, Manifest.NONE, SOURCE, 1)).containsExactly(0, 1, 2);
        assertThat(copy(download, manifest, 0)).isTrue();
        download.write(manifest.files().get(1), 0, List.of(new byte[]{'t'}));
        if (afterRestart) download = new Download(ours, leftovers);
        assertThat(download.begin(manifest, Manifest.NONE, SOURCE, 2)).containsExactly(1, 2);
        assertThat(download.isAccepted(manifest.files().getFirst())).isTrue();
        assertThat(download.bytesOf(manifest.files().get(1))).isEqualTo(afterRestart ? 0 : 1);
        assertThat(copy(download, manifest, 1) && copy(download, manifest, 2)).isTrue();
        download.commit(manifest);
        disk.losePower();
        assertThat(ours.latest(_ -> Manifest.NONE)).isEqualTo(manifest);
        ours.verify(manifest, manifest.files());
    }

    @Test
    void aLocalFileIsReusedOnlyIfItsContentsAreRight() throws IOException {
        Manifest own = save(ours, 4, "one", "owt");
        assertThat(new Download(ours, leftovers).begin(save(theirs, 9, "one", "two"), own, SOURCE, 1))
                .containsExactly(1);
    }

    @Test
    void aFileThatArrivesWrongIsNotKept() throws IOException {
        Manifest manifest = save(theirs, 9, "one");
        Download download = new Download(ours, leftovers);
        download.begin(manifest, Manifest.NONE, SOURCE, 1);
        download.write(manifest.files().getFirst(), 0, List.of(new byte[3]));
        download.finish(manifest.files().getFirst());
        assertThat(download.isWhole(manifest.files().getFirst())).isFalse();
        assertThat(download.begin(manifest, Manifest.NONE, SOURCE, 2)).containsExactly(0);
    }

    @Test
    void anyFlippedBitInAManifestIsDamage() throws IOException {
        Path file = theirs.filesOf(save(theirs, 9, "one")).resolveSibling("manifest");
        byte[] sound = Files.readAllBytes(file);
        for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
            byte[] bytes = sound.clone();
            bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            Files.write(file, bytes);
            assertThatThrownBy(() -> theirs.latest(_ -> Manifest.NONE)).isInstanceOf(Damaged.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoints", "checkpoints/9/files/file-0"})
    void whatCannotBeLookedAtIsNotTakenToBeMissing(String name, @TempDir Path real) throws IOException {
        var checkpoints = new Checkpoints(real.resolve("checkpoints"));
        save(checkpoints, 9, "one");
        Path path = real.resolve(name);
        Disk.deleteTree(path);
        // A link to itself fails each look, as a disk does while it is out of order.
        Files.createSymbolicLink(path, path);
        assertThatThrownBy(() -> checkpoints.latest(_ -> Manifest.NONE)).isInstanceOf(FileSystemException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"../log", "/etc/passwd", "a//b", "", "a/./b"})
    void aPeerCannotNameAFileOutsideTheCheckpoint(String name) {
        assertThatThrownBy(() -> new StoredFile(name, 1, 1)).isInstanceOf(IllegalArgumentException.class);
    }

    private boolean copy(Download download, Manifest manifest, int number) throws IOException {
        StoredFile file = manifest.files().get(number);
        long from = download.bytesOf(file);
        download.write(file, from, List.of(theirs.read(manifest, file, from, (int) (file.bytes() - from))));
        download.finish(file);
        boolean whole = download.isWhole(file);
        if (whole) download.accept(List.of(file));
        return whole;
    }

    private static Manifest save(Checkpoints checkpoints, long index, String... contents) throws IOException {
        Path draft = checkpoints.beginDraft(index);
        for (int i = 0; i < contents.length; i++)
            Disk.sync(Files.writeString(draft.resolve("file-" + i), contents[i]));
        return checkpoints.commitDraft(draft, Manifest.of(new Position(1, index, 1), Membership.of(List.of(1))),
                Manifest.NONE);
    }
}
