package org.payledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;

class RowRangeTest {
    @Test
    void rowsOfAnySizeHaveTheHashThatEarlierReleasesGiveThem() {
        var store = new MemoryStore();
        var random = new Random(1);
        MessageDigest expected = Hashes.sha256();
        for (int row = 0; row < 10_000; row++) {
            byte[] key = ByteBuffer.allocate(4 + random.nextInt(9)).putInt(row).array();
            byte[] value = new byte[random.nextInt(row % 500 == 0 ? 40_000 : 40)];
            random.nextBytes(value);
            store.put(Table.MARKS, key, value);
            expected.update(ByteBuffer.allocate(8).putInt(key.length).putInt(value.length).array());
            expected.update(key);
            expected.update(value);
        }

        assertThat(new RowRange(Table.MARKS, new byte[0], null).summarize(store, LedgerRules.defaults(1), true, false)
                .hash())
                .isEqualTo(expected.digest());
    }
}
