package org.payledger.storage.lsm.run;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BlockCacheTest {
    private static final BlockCache.Place PLACE = new BlockCache.Place("claims-1.run", 0);

    /** The cache has room for one block. */
    @Test
    void aBlockThatHasChangedInMemoryIsReadFromItsFileAgain() {
        var cache = new BlockCache(() -> 150);
        cache.add(PLACE, new byte[]{1, 2, 3});
        requireNonNull(cache.find(PLACE))[1] ^= 1;
        assertThat(cache.find(PLACE)).isNull();
        cache.add(PLACE, new byte[]{1, 2, 3});
        assertThat(cache.find(PLACE)).containsExactly(1, 2, 3);
    }
}
