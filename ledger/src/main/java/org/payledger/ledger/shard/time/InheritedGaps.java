package org.payledger.ledger.shard.time;

import java.util.List;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.shard.state.Ageing;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** Takes the {@link Gap}s of each shard whose reservations arrive, so that a move makes none of them older. */
public final class InheritedGaps {
    private final Rows<Long> times;
    private final Header header;

    public InheritedGaps(Store store, Header header) {
        times = new Rows<>(store, Table.REGISTERS, Long.class);
        this.header = header;
    }

    public void take(List<Gap> bequest) {
        Ageing ageing = header.ageing;
        if (!header.follows(RuleVersion.V0_5)) {
            ageing.inherit(bequest, header.clock);
            return;
        }
        Long born = times.get(RowKeys.BORN);
        if (born == null) {
            born = ageing.firstTime();
            times.put(RowKeys.BORN, born);
            ageing.inherit(bequest, header.clock);
        }
        // Until the horizon passes its first time no row has left the store, so all replicas get the same ones back.
        if (ageing.horizon(header.clock) >= born) ageing.holdHorizon(header.clock);
        ageing.allowFor(bequest, header.clock);
    }
}
