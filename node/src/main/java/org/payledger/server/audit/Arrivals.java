package org.payledger.server.audit;

import java.util.BitSet;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.recovery.LostReservations;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/** The slots that have come to a shard, or are coming. Their rows may be another shard's work, which its journal does not show. */
final class Arrivals {
    private static final Codec<Reply.MoveHistory.Step> STEPS = Codec.of(Reply.MoveHistory.Step.class);

    private final long[] latest = new long[SlotMap.SLOTS];
    private final BitSet gone = new BitSet(SlotMap.SLOTS);

    Arrivals(StoreReader view) {
        // A forced quorum may have had a move made again, with other rows.
        boolean wasForced = LostReservations.wereSearchedFor(view);
        view.scan(Table.REGISTERS, RowKeys.MOVES, (key, value) -> {
            if (!RowKeys.startsWith(key, RowKeys.MOVES)) return false;
            Reply.MoveHistory.Step step = STEPS.decode(value);
            gone.set(step.move().from(), step.move().to(), step.stage() == Reply.MoveHistory.Stage.SENT);
            long time = switch (step.stage()) {
                case SENT -> 0;
                case RECEIVING -> Long.MAX_VALUE;
                case RECEIVED -> wasForced ? Long.MAX_VALUE : step.move().started();
            };
            for (int slot = step.move().from(); slot < step.move().to(); slot++)
                latest[slot] = Math.max(latest[slot], time);
            return true;
        });
    }

    boolean mayHaveComeSince(int slot, long time) {
        return latest[slot] >= time;
    }

    /** Whether the shard may hold only some of a slot's rows. It discards the reservations of one that has left before that returns. */
    boolean mayBePartial(int slot) {
        return gone.get(slot) || latest[slot] == Long.MAX_VALUE;
    }
}
