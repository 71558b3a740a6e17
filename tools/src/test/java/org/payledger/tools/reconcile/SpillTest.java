package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Codec;

class SpillTest {
    @Test
    void groupsByPaymentEvenWhenFilesMustBeSplitAgain() throws IOException {
        var groups = new ConcurrentLinkedQueue<List<Clue>>();
        try (var spill = new Spill<>(Codec.of(Clue.class), Clue::family, 80)) {
            for (int i = 0; i < 6_000; i++) {
                spill.add(new Clue.Made("pay_" + i % 2_000, "c", i, "USD", i, null));
            }
            for (int i = 0; i < 100; i++) {
                spill.add(new Clue.Made("pay_7", "c", i, "USD", i, null));
            }
            spill.forEachGroup(groups::add);
        }
        assertThat(groups).hasSize(2_000).allSatisfy(group -> assertThat(group)
                .hasSize(group.getFirst().payment().equals("pay_7") ? 103 : 3)
                .allMatch(clue -> clue.payment().equals(group.getFirst().payment())));
    }
}
