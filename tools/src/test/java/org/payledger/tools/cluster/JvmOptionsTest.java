package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JvmOptionsTest {
    @ParameterizedTest
    @CsvSource({"3,2,1", "3,14,1", "3,15,3", "3,32,3", "3,48,6", "1,4,1", "1,16,2", "5,4,5"})
    void aSmallMachineGetsOneShardUnlessThatWouldLeaveNodesWithoutAReplica(int nodes, int cores, int shards) {
        assertThat(JvmOptions.shardsForSharedMachine(nodes, cores)).isEqualTo(shards);
    }
}
