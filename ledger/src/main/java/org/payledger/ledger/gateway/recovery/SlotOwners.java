package org.payledger.ledger.gateway.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.moves.LostTime;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply.MoveHistory;

/**
 * Compares what a shard owns with what a map says. The shards decide. A map can differ from them for good if a forced quorum
 * has lost both sides of a move, or if a backup was taken while slots moved.
 */
public final class SlotOwners {
    /** The slots from {@code from} up to but not including {@code to}, and the shard that the map gives them to. */
    public record Astray(int from, int to, int shard) {}

    private SlotOwners() {}

    /** The slots that the shard owns against the map, lacks, or is giving away. */
    public static CompletableFuture<List<Astray>> astray(Gateway gateway, int shard, SlotMap map) {
        return new LostTime(gateway.calls, shard).moves().thenApply(history -> astray(history, shard, map));
    }

    private static List<Astray> astray(MoveHistory history, int shard, SlotMap map) {
        Move leaving = history.leaving();
        SlotMap own = leaving == null
                ? history.slots()
                : history.slots().assign(leaving.from(), leaving.to(), leaving.target());
        List<Astray> astray = new ArrayList<>();
        for (int from = 0, to; from < SlotMap.SLOTS; from = to) {
            to = Math.min(Math.min(own.endOfRange(from), history.slots().endOfRange(from)), map.endOfRange(from));
            boolean isDue = map.shardOf(from) == shard;
            if ((own.shardOf(from) == shard) != isDue || (history.slots().shardOf(from) == shard) != isDue) {
                astray.add(new Astray(from, to, map.shardOf(from)));
            }
        }
        return astray;
    }
}
