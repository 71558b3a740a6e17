package org.payledger.storage.lsm.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.storage.lsm.bytes.Prefetch;

class FilterTest {
    private static final String FILE = "claims-1.run";

    @TempDir
    Path root;

    /** With few distinct prefixes, a ribbon's partitions cannot end where they would like to. */
    @ParameterizedTest
    @CsvSource({"DENSE_BLOOM, 26, 50000, 64, 3.26, 60", "BLOOM, 12, 50000, 64, 1.51, 6000",
            "RIBBON, 9, 300000, 64, 1.21, 2200", "RIBBON, 16, 100000, 64, 2.16, 40", "RIBBON, 9, 100000, 2, 1.25, 2200",
            "RIBBON, 16, 700000, 64, 2.16, 40", "RIBBON, 9, 1, 64, 200, 2200"})
    void holdsEveryKeyAndFewOthers(Filter.Kind kind, int bits, int keys, int prefixBits, double maxBytesPerKey,
            int maxPerMillion) throws IOException {
        long[] prefixes = new Random(1).longs(keys).map(prefix -> prefix >> (Long.SIZE - prefixBits)).sorted()
                .toArray();
        long[] hashes = new Random(2).longs(keys).toArray();
        hashes[keys - 1] = hashes[Math.max(0, keys - 2)];
        var out = new ByteArrayOutputStream();
        try (Filter.Builder builder = new RunLayout(1, false, kind, bits).newFilter(keys, FILE,
                root.resolve("scratch"))) {
            for (int i = 0; i < keys; i++)
                builder.add(prefixes[i], hashes[i]);
            assertThat(builder.writeTo(out)).isEqualTo(out.size()).isLessThan((long) (maxBytesPerKey * keys));
        }
        assertThat(root).isEmptyDirectory();
        var sums = new PageSums(out.size(), 0);
        sums.note(0, out.toByteArray(), out.size());
        var file = new RunFile(Files.write(root.resolve(FILE), out.toByteArray()), false, () -> {});
        Filter filter = Filter.read(new RunInfo("T", FILE, 1, 1, false, 1, 0, kind, 20, 0, 0, 0, 0),
                new Region(file, 0, sums, new PageCache(sums.pages())));
        long[] scratch = new Prefetch().places;
        int held = 0;
        for (int i = 0; i < keys; i++) {
            long[] twoPrefixes = {prefixes[0], prefixes[i]};
            if (filter.mayHold(prefixes[i], hashes[i])
                    && filter.mayHold(twoPrefixes, new long[]{hashes[0], hashes[i]}, 2, scratch) == 0b11) {
                held++;
            }
        }
        assertThat(held).isEqualTo(keys);
        Random random = new Random(3);
        assertThat(random.longs(1_000_000).filter(hash -> filter.mayHold(random.nextLong(), hash)).count())
                .isLessThan(maxPerMillion);
        for (int window = 0; window < 2_000; window++) {
            int count = 1 + random.nextInt(Prefetch.ROWS);
            long[] somePrefixes = new long[count];
            long[] someHashes = new long[count];
            long oneByOne = 0;
            for (int i = 0; i < count; i++) {
                int key = random.nextInt(keys);
                somePrefixes[i] = prefixes[key];
                someHashes[i] = random.nextBoolean() ? hashes[key] : random.nextLong();
                if (filter.mayHold(somePrefixes[i], someHashes[i])) oneByOne |= 1L << i;
            }
            assertThat(filter.mayHold(somePrefixes, someHashes, count, scratch)).isEqualTo(oneByOne);
        }
    }
}
