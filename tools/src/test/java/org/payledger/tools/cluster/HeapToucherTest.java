package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapToucherTest {
    @Test
    void theHeapIsTheLargestWritableMappingOfNoFile() {
        assertThat(HeapToucher.heapAmong("""
                33000000-33040000 rw-p 00000000 00:00 0
                80000000-100000000 rw-p 00000000 00:00 0
                200000000-400000000 ---p 00000000 00:00 0
                500000000-700000000 rw-p 00000000 fe:00 328743   /var/lib/a-large file
                ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0   [vsyscall]
                """.lines().toList())).isEqualTo(new HeapToucher.Mapping(0x8000_0000L, 0x1_0000_0000L));
    }
}
