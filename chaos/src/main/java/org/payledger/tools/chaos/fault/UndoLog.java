package org.payledger.tools.chaos.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What a node's writes replaced, as {@code machine.c} noted it, so that those it never synced can be taken back. */
record UndoLog(Path file) {
    private static final int HEADER_BYTES = 4 * Long.BYTES;

    private record Write(int notedAt, long offset, long oldSize, byte[] oldBytes) {}

    /** Takes back each file's unsynced writes, or only the later ones, and returns how many. Names stay as they are. */
    int losePower(List<Path> files, RandomGenerator random) throws IOException {
        Map<Long, List<Write>> byInode = unsynced();
        int lost = 0;
        for (Path path : files) {
            List<Write> writes = byInode.remove((Long) Files.getAttribute(path, "unix:ino"));
            if (writes == null || writes.isEmpty() || !Files.isRegularFile(path)) continue;
            int kept = random.nextBoolean() ? 0 : random.nextInt(writes.size());
            try (var open = new RandomAccessFile(path.toFile(), "rw")) {
                for (Write write : writes.subList(kept, writes.size()).reversed()) {
                    open.seek(write.offset());
                    open.write(write.oldBytes());
                    open.setLength(write.oldSize());
                    lost++;
                }
            }
        }
        return lost;
    }

    private Map<Long, List<Write>> unsynced() throws IOException {
        ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.nativeOrder());
        Map<Long, List<Write>> byInode = new HashMap<>();
        while (log.remaining() >= HEADER_BYTES) {
            int notedAt = log.position();
            List<Write> writes = byInode.computeIfAbsent(log.getLong(), _ -> new ArrayList<>());
            long offset = log.getLong();
            long oldSize = log.getLong();
            long oldCount = log.getLong();
            if (oldCount > log.remaining()) break; // The node died while noting a write, and so never made it.
            byte[] oldBytes = new byte[(int) oldCount];
            log.get(oldBytes);
            if (oldSize < 0) {
                writes.removeIf(write -> write.notedAt() < offset);
            } else {
                writes.add(new Write(notedAt, offset, oldSize, oldBytes));
            }
        }
        return byInode;
    }
}
