package org.payledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.consensus.LogEntry;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.server.objects.Folder;

class ChunkCopiesTest {
    @TempDir
    Path root;

    /** A link to itself stands for a bad sector, since reading it fails and it can be replaced. */
    @Test
    void aCopyThatGivesAReadErrorIsMended() throws IOException {
        ChunkCopies log = log();
        Chunk chunk = chunkOf(1);
        log.add(chunk, true);
        Path first = spoil(log.folder());

        assertThatCode(() -> log.mend(1, true, root.resolve("scratch"))).as("mending").doesNotThrowAnyException();

        assertThat(first).hasBinaryContent(chunk.bytes);
    }

    @Test
    void aSpareThatGivesAReadErrorIsMendedOnceTheLogGoesOnAfterTheFirstCopy() throws IOException {
        ChunkCopies log = log();
        log.add(chunkOf(3), true);
        log.add(chunkOf(4, 1), true);
        Path spare = spoil(log.folder().spares());

        assertThat(log.mend(1, true, root.resolve("scratch")).last()).isEqualTo(3);

        assertThat(spare).hasBinaryContent(chunkOf(3).bytes);
    }

    /** The error may pass, and the spare may then be the only copy that leads to the next chunk. */
    @Test
    void aSpareThatGivesAReadErrorIsNotReplacedByALateWrite() throws IOException {
        ChunkCopies log = log();
        log.add(chunkOf(3), true);
        log.add(chunkOf(4, 1), true);
        log.folder().delete(Chunk.nameOf(1));
        log.folder().create(Chunk.nameOf(1), chunkOf(2).bytes);
        Path spare = spoil(log.folder().spares());

        assertThat(log.mend(1, true, root.resolve("scratch")).last()).isEqualTo(2);

        assertThat(spare).isSymbolicLink();
    }

    @Test
    void aWriterGoesOnAfterAChunkWhoseFirstCopyGivesAReadError() throws IOException {
        ChunkCopies log = log();
        log.add(chunkOf(3), true);
        spoil(log.folder());

        assertThat(log.add(chunkOf(2), true).last()).isEqualTo(3);
    }

    @Test
    void aLateWriteOnTheNameOfALostFirstCopyIsNotRead() throws IOException {
        ChunkCopies log = log();
        log.add(chunkOf(3), true);
        log.folder().delete(Chunk.nameOf(1));
        log.folder().create(Chunk.nameOf(1), chunkOf(2).bytes);

        assertThat(log.head(1).last()).isEqualTo(3);
        assertThat(log.entries(1)).hasSize(3);
    }

    private ChunkCopies log() {
        return new ChunkCopies(new Folder(new DirectoryStore(root), "cluster-1/shard-0/"), "1", 0);
    }

    private Path spoil(Folder copy) throws IOException {
        Path file = root.resolve(copy.path() + Chunk.nameOf(1));
        Files.delete(file);
        return Files.createSymbolicLink(file, file);
    }

    private static Chunk chunkOf(int entries) throws IOException {
        return chunkOf(1, entries);
    }

    private static Chunk chunkOf(long first, int entries) throws IOException {
        var end = new Standing(1, 0, 0, List.of(new Standing.Growth(1, 0)), 1, List.of(), List.of(), 0, null, null);
        return Chunk.of("1", 0, first, Collections.nCopies(entries, new LogEntry(1, 1, 0, new byte[0])), end, null);
    }
}
