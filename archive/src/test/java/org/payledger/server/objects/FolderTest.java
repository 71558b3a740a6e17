package org.payledger.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A directory in an object's place stands for a bad sector, since it can be opened and reading it fails. */
class FolderTest {
    private static final String PATH = "cluster-1/shard-0/";

    @TempDir
    Path root;

    @Test
    void aSpareIsReadIfReadingTheFirstCopyFails() throws IOException {
        Files.createDirectories(root.resolve(folder().path() + "chunk"));
        folder().spares().create("chunk", new byte[]{7});
        assertThat(read()).containsExactly(7);
    }

    @Test
    void aFailureBesideAMissingSpareIsNoSignOfAbsence() throws IOException {
        Files.createDirectories(root.resolve(folder().path() + "chunk"));
        assertThatThrownBy(this::read).isInstanceOf(IOException.class).isNotInstanceOf(BadObject.class);
    }

    @Test
    void norIsAFailureOfTheSpareBesideAMissingFirstCopy() throws IOException {
        Files.createDirectories(root.resolve(folder().spares().path() + "chunk"));
        assertThatThrownBy(this::read).isInstanceOf(IOException.class).isNotInstanceOf(BadObject.class);
    }

    private byte[] read() throws IOException {
        return folder().readEither(copy -> copy.read("chunk"));
    }

    private Folder folder() {
        return new Folder(new DirectoryStore(root), PATH);
    }
}
