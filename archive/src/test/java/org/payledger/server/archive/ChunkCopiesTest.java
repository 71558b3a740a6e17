package org.payledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.consensus.LogEntry;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.server.objects.Folder;
import org.payledger.testkit.KnownIssue;

class ChunkCopiesTest {
    @TempDir
    Path root;

    /** A link to itself stands for a bad sector, since reading it fails and it can be replaced. */
    @Test
    @KnownIssue(symptom = "mending.*symbolic links")
    void aCopyThatGivesAReadErrorIsMended() throws IOException {
        var log = new ChunkCopies(new Folder(new DirectoryStore(root), "cluster-1/shard-0/"), "1", 0);
        var end = new Standing(1, 0, 0, List.of(new Standing.Growth(1, 0)), 1, List.of(), List.of(), 0, null, null);
        Chunk chunk = Chunk.of("1", 0, 1, List.of(new LogEntry(1, 1, 0, new byte[0])), end, null);
        log.add(chunk, true);
        Path first = root.resolve(log.folder().path() + Chunk.nameOf(1));
        Files.delete(first);
        Files.createSymbolicLink(first, first);

        assertThatCode(() -> log.mend(1, true, root.resolve("scratch"))).as("mending").doesNotThrowAnyException();

        assertThat(first).hasBinaryContent(chunk.bytes);
    }
}
