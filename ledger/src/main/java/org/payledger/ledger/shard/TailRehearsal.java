package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Deed;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Tail;
import org.payledger.ledger.store.StoreReader;

/** Tries a shard's next log entries on a copy of it, to find their {@link Deed}s. */
public final class TailRehearsal {
    /** @param begin starts the entry on a shard */
    public record Entry(Consumer<Shard> begin, List<Decoder> frames) {}

    private TailRehearsal() {}

    /** Any thread may apply the result, to a view of the shard's store as it is now. */
    public static Function<StoreReader, Tail> of(Shard shard, List<Entry> entries) {
        return shard.copies().andThen(copy -> {
            long after = copy.clock();
            int forcedQuorums = copy.forcedQuorums();
            List<List<Deed>> deeds = new ArrayList<>();
            entries.forEach(entry -> deeds.add(apply(copy, entry)));
            return new Tail(copy.territory.shard, after, forcedQuorums, (Reply.MoveHistory) copy.moveLog.history(),
                    deeds);
        });
    }

    private static List<Deed> apply(Shard copy, Entry entry) {
        long before = copy.journal.lastPosition();
        entry.begin.accept(copy);
        entry.frames.forEach(frame -> copy.apply(frame.restart(), false, Resends.NO_ID));
        copy.end();
        List<Deed> deeds = new ArrayList<>();
        for (long position = before + 1; position <= copy.journal.lastPosition(); position++) {
            Recorded made = copy.journal.read(position);
            if (made.cause() instanceof Cause.Opening)
                deeds.add(new Deed.Opening(made.entries().getLast().account(), made.time()));
        }
        for (Decoder frame : entry.frames) {
            Decoder in = frame.restart();
            Frames.open(in);
            while (in.hasMore()) {
                if (!(Frames.COMMANDS.read(in) instanceof Command.ClaimKey sent) || sent.order() == null) continue;
                Claim claim = copy.keys.claim(RowKeys.key(sent.key()));
                KeyResult result = claim == null ? null : copy.keys.result(sent.key(), claim.time());
                if (claim != null && result != null && result.position() > before)
                    deeds.add(new Deed.Keyed(sent.key(), claim.time(), sent.order()));
            }
        }
        return deeds;
    }
}
