package org.payledger.ledger.shard.recovery;

import java.util.ArrayList;
import java.util.List;
import org.payledger.codec.Codec;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/** The shard's time at each of its forced quorums, as far as those were at cluster version 6 or later. */
public final class ForcedTimes {
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    private record Stored(List<Long> micros) {}

    private ForcedTimes() {}

    /** A restore counts forced quorums from 0 again, so only the first so many are its own. */
    public static List<Long> in(StoreReader rows, int forcedQuorums) {
        byte[] row = rows.get(Table.REGISTERS, RowKeys.FORCED_TIMES);
        return row == null ? List.of() : CODEC.decode(row).micros.stream().limit(forcedQuorums).toList();
    }

    /** Takes the log entry that raises the count from one number to another. */
    public static void note(Store rows, int before, int after, long time) {
        List<Long> all = new ArrayList<>(in(rows, before));
        while (all.size() < after)
            all.add(time);
        rows.put(Table.REGISTERS, RowKeys.FORCED_TIMES, CODEC.encode(new Stored(all)));
    }
}
