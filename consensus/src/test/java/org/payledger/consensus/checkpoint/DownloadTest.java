package org.payledger.consensus.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Damaged;
import org.payledger.consensus.log.Position;

class DownloadTest {
    private static final List<String> NAMES = List.of("a", "b/nested", "c", "empty");

    @TempDir
    Path root;

    /** A peer's checkpoint, which notes what is asked of it and breaks on one file. */
    private static final class Peer implements Download.Source {
        final Checkpoints.Pin pin;
        final List<Integer> sent = new ArrayList<>();
        final List<Integer> suspected = new ArrayList<>();
        int unanswered = -1;
        int garbled = -1;

        Peer(Checkpoints checkpoints) {
            pin = Objects.requireNonNull(checkpoints.pin());
        }

        @Override
        public CompletableFuture<Manifest> manifest() {
            return CompletableFuture.completedFuture(pin.manifest());
        }

        @Override
        public CompletableFuture<byte[]> read(int file, long offset, int length) {
            try {
                if (file == unanswered) throw new IOException("no answer");
                if (offset == 0) sent.add(file);
                byte[] bytes = pin.read(file, offset, length);
                if (file == garbled) bytes[0] ^= 1;
                return CompletableFuture.completedFuture(bytes);
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        @Override
        public void suspect(int file) {
            suspected.add(file);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInterruptedCopyGoesOnWhereItStopped(boolean afterRestart) throws IOException {
        Peer peer = new Peer(filled("peer", 9, 1));
        Checkpoints own = new Checkpoints(root.resolve("own"));
        Download first = new Download(own, root.resolve("leftovers"));
        peer.unanswered = 2;
        assertThatThrownBy(() -> first.fetch(peer, () -> true)).hasMessageContaining("no answer");
        peer.unanswered = -1;
        Download second = afterRestart ? new Download(own, root.resolve("leftovers")) : first;
        second.commit(second.fetch(peer, () -> true));
        assertThat(peer.sent).containsExactly(0, 1, 2);
        Checkpoints reopened = new Checkpoints(root.resolve("own"));
        assertThat(reopened.latest()).isEqualTo(peer.pin.manifest());
        reopened.verify();
    }

    @Test
    void aLocalFileIsReusedOnlyIfItsContentsAreRight() throws IOException {
        Peer peer = new Peer(filled("peer", 9, 1));
        Checkpoints own = filled("own", 5, 1);
        Files.write(root.resolve("own/5/files/c"), contents("c", 2));
        assertThatThrownBy(own::verify).isInstanceOf(Damaged.class).hasMessageContaining("files/c");
        Download download = new Download(own, root.resolve("leftovers"));
        download.commit(download.fetch(peer, () -> true));
        assertThat(peer.sent).containsExactly(2);
        own.verify();
        own.sweep();
        assertThat(root.resolve("own/5")).doesNotExist();
    }

    @Test
    void aFileThatArrivesWrongIsReportedAndNotKept() throws IOException {
        Peer peer = new Peer(filled("peer", 9, 1));
        peer.garbled = 1;
        Checkpoints own = new Checkpoints(root.resolve("own"));
        Download download = new Download(own, root.resolve("leftovers"));
        assertThatThrownBy(() -> download.fetch(peer, () -> true)).hasMessageContaining("wrong checksum");
        assertThat(peer.suspected).containsExactly(1);
        peer.garbled = -1;
        download.commit(download.fetch(peer, () -> true));
        own.verify();
    }

    @Test
    void anyFlippedBitInAManifestIsDamage() throws IOException {
        filled("own", 5, 1);
        Path manifest = root.resolve("own/5/manifest");
        byte[] sound = Files.readAllBytes(manifest);
        for (int bit = 0; bit < 8 * sound.length; bit++) {
            byte[] bytes = sound.clone();
            bytes[bit / 8] ^= (byte) (1 << bit % 8);
            Files.write(manifest, bytes);
            assertThatThrownBy(() -> new Checkpoints(root.resolve("own"))).isInstanceOf(Damaged.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/etc/x", "../x", "a/../../x", "a//b", "."})
    void aPeerCannotNameAFileOutsideTheCheckpoint(String name) {
        assertThatThrownBy(() -> new StoredFile(name, 0, 0)).isInstanceOf(IllegalArgumentException.class);
    }

    private Checkpoints filled(String directory, long index, int seed) throws IOException {
        Checkpoints checkpoints = new Checkpoints(root.resolve(directory));
        Path draft = checkpoints.beginDraft();
        Files.createDirectory(draft.resolve("b"));
        for (String name : NAMES)
            Files.write(draft.resolve(name), contents(name, seed));
        checkpoints.commitDraft(new Position(1, index), Configuration.NONE);
        return checkpoints;
    }

    private static byte[] contents(String name, int seed) {
        byte[] bytes = new byte[name.equals("empty") ? 0 : Download.CHUNK_BYTES + 1000];
        new Random(name.hashCode() + seed).nextBytes(bytes);
        return bytes;
    }
}
