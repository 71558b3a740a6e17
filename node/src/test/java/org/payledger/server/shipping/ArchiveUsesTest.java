package org.payledger.server.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.config.NodeDirectory;

class ArchiveUsesTest {
    @Test
    void severalShardsMayNoteOneArchiveAtOnce(@TempDir Path root) throws Exception {
        var uses = new ArchiveUses(new NodeDirectory(root));
        try (var threads = Executors.newFixedThreadPool(8)) {
            for (long identity = 0; identity < 20; identity++) {
                long noted = identity;
                Callable<Boolean> note = () -> {
                    uses.noteArchive(noted);
                    return true;
                };
                for (Future<Boolean> done : threads.invokeAll(Collections.nCopies(8, note)))
                    assertThat(done.get()).isTrue();
            }
        }
        assertThat(uses.all()).hasSize(20);
    }
}
