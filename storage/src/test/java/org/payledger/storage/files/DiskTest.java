package org.payledger.storage.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
    @Test
    void aListingKeepsOnlyTheNamesThatAreWanted(@TempDir Path directory) throws IOException {
        for (String name : List.of("c", "a", "d", "b"))
            Files.createFile(directory.resolve(name));

        assertThat(Disk.list(directory, name -> name.compareTo("b") > 0)).containsExactly(directory.resolve("c"),
                directory.resolve("d"));
    }
}
