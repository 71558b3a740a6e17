package org.payledger.storage.lsm.memtable;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.storage.lsm.bytes.Linux;
import org.payledger.storage.lsm.bytes.Memory;
import org.payledger.storage.lsm.work.Workers;

/** The stores' limits hold only if a chunk takes no more of the machine than it is counted as. */
final class ChunkPoolTest {
    private static final int CHUNKS = 128;

    @Test
    void largeChunksTakeTheMemoryThatIsCountedAndGiveItBack() throws Exception {
        assumeTrue(Linux.IS_HERE);
        var command = new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED", "-Xint", "-XX:+UseSerialGC", "-Xms32m", "-Xmx32m", "-cp",
                System.getProperty("java.class.path"),
                Probe.class.getName()).redirectError(ProcessBuilder.Redirect.INHERIT);
        // As the launcher sets it.
        command.environment().put("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold=2097152");
        Process probe = command.start();
        List<Long> percents = new String(probe.getInputStream().readAllBytes(), UTF_8).lines().map(Long::valueOf)
                .toList();
        assertThat(probe.waitFor()).isZero();
        assertThat(percents.getFirst()).as("percent of the chunks' size while they are held").isBetween(90L, 115L);
        assertThat(percents.getLast()).as("and afterwards").isLessThan(15);
    }

    @ParameterizedTest
    @ValueSource(ints = {ChunkPool.SMALL_BYTES, ChunkPool.LARGE_BYTES})
    void aWorkerKeepsChunksReadyInProportionToThoseInUse(int size) {
        ChunkPool pool = new ChunkPool(1L << 30);
        pool.restock(Workers.INLINE);
        assertThat(pool.spareBytes()).isZero();
        for (int used = 20; used <= 40; used += 20) {
            for (int i = 0; i < 20; i++)
                pool.take(size);
            pool.restock(Workers.INLINE);
            assertThat(pool.spareBytes()).isEqualTo((long) used / 4 * size);
        }
    }

    @Test
    void theChunksThatAreKeptReadyStayWithinTheBudget() {
        ChunkPool pool = new ChunkPool(4L * ChunkPool.LARGE_BYTES);
        for (int i = 0; i < 24; i++)
            pool.take(ChunkPool.LARGE_BYTES);
        pool.restock(Workers.INLINE);
        assertThat(pool.spareBytes()).isBetween(1L, 4L * ChunkPool.LARGE_BYTES);
    }

    /**
     * Prints what its process has grown by with the chunks and after them, in percent of their size. It counts what is
     * mapped, since Linux takes minutes to fill in the rest of a huge page that has been touched.
     */
    static final class Probe {
        private Probe() {}

        static void main() throws IOException {
            ChunkPool pool = new ChunkPool(0);
            pool.give(pool.take(ChunkPool.LARGE_BYTES));
            long before = mappedPercent();
            List<ChunkPool.Chunk> chunks = Stream.generate(() -> pool.take(ChunkPool.LARGE_BYTES)).limit(CHUNKS)
                    .toList();
            chunks.forEach(chunk -> Memory.slice(chunk.address, chunk.size).fill((byte) 1));
            System.out.println(mappedPercent() - before);
            chunks.forEach(pool::give);
            System.out.println(mappedPercent() - before);
        }

        private static long mappedPercent() throws IOException {
            String line = Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(each -> each.startsWith("VmData:")).findAny().orElseThrow();
            return 100 * 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")) / CHUNKS / ChunkPool.LARGE_BYTES;
        }
    }
}
