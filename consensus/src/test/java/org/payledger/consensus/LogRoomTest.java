package org.payledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRoomTest {
    /** A failure would count as the disk's, and halt the replica. In a chroot, no directory need be in the table of mounts. */
    @Test
    void aFileSystemThatCannotBeFoundHasNoRoomForOldLog(@TempDir Path dir) throws IOException {
        assertThat(LogRoom.on(dir.resolve("missing")).mostBytes(1 << 20)).isZero();
    }
}
