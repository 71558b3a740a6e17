package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BloomFilterTest {
    private static final int KEYS = 50_000;

    @ParameterizedTest
    @CsvSource({"26, true, 60", "12, false, 6000"})
    void holdsEveryKeyAndFewOthers(int bitsPerKey, boolean dense, int maxPerMillion) {
        BloomFilter filter = new BloomFilter(
                MemorySegment.ofArray(new byte[(int) BloomFilter.bytesFor(KEYS, bitsPerKey)]), dense);
        new Random(1).longs(KEYS).forEach(filter::add);
        assertThat(new Random(1).longs(KEYS).allMatch(filter::mayHold)).isTrue();
        assertThat(new Random(2).longs(1_000_000).filter(filter::mayHold).count()).isLessThan(maxPerMillion);
    }
}
