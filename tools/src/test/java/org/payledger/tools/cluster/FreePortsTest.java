package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void portsAreNotGivenOutTwiceThoughNoNodeListensOnThemYet() throws IOException {
        List<Integer> given = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            int first = LocalCluster.freePorts(2);
            given.addAll(List.of(first, first + 1));
        }
        assertThat(given).doesNotHaveDuplicates();
    }
}
