package org.payledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;

final class KeyCheckTest {
    @Test
    void amongTransactionsThatFillTheScratchFileOnlyThoseWithNoReservationAreLeft(@TempDir Path directory) {
        List<Long> unreserved = List.of(1L, 65_535L, 65_536L, 150_000L);
        var store = new MemoryStore();
        List<Long> left = new ArrayList<>();
        try (var keys = new KeyCheck(0, directory.resolve("scratch"))) {
            ByteBuffer reservations = ByteBuffer.allocate(26 * (150_000 - unreserved.size()));
            for (long position = 1; position <= 150_000; position++) {
                keys.observe(store.append(new byte[0]), 1, new Cause.Transfer(Metadata.NONE));
                byte[] result = RowKeys.result(1, new Digest(position, 0));
                store.put(Table.RESULTS, result, Codec.of(KeyResult.class).encode(new KeyResult.Posted(position)));
                if (!unreserved.contains(position)) reservations.put(result).putChar((char) 0);
            }
            keys.takeBack(70_000);
            keys.add(reservations.array());
            keys.forEachPileOfReservations(pile -> keys.match(store, pile));
            keys.forEachUnreserved(positions -> LongStream.of(positions).forEach(left::add));
        }
        assertThat(left).containsExactly(1L, 65_535L, 65_536L, 70_000L, 150_000L);
    }
}
