package org.payledger.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.ParkedPage;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Store;

/** How much one log entry of a move does. A replica can do nothing else meanwhile. */
class PackingWorkTest {
    private static final int KEYS = 10_000;

    private final Store rows = new MemoryStore();
    private final Shard shard = new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), (Store) Proxy
            .newProxyInstance(Store.class.getClassLoader(), new Class<?>[]{Store.class}, (_, method, given) -> {
                if (method.getName().equals("put")) this.written++;
                return method.invoke(rows, given);
            }));
    private long clock = 1_800_000_000_000_000L;
    private int written;

    private Reply apply(Command command) {
        Encoder frame = new Encoder(64);
        Frames.start(frame);
        Frames.COMMANDS.write(frame, command);
        clock += 10;
        shard.begin(clock, new Stopwatch(1, clock));
        Decoder replies = new Decoder(shard.apply(Frames.finish(frame, 0), true));
        shard.end();
        Frames.open(replies);
        return Frames.REPLIES.read(replies);
    }

    @Test
    void parkedNoticesArePackedOverManyEntries() {
        for (int key = 0; key < KEYS; key++) {
            apply(new Command.Park(new ParkedPage("{tag}" + key, clock, List.of(Notice.of(Fact.SUCCEEDED))), 0));
        }
        Move move = ((Reply.Moving) apply(new Command.BeginMove(SlotMap.slotOf("tag"), SlotMap.SLOTS, 1))).move();
        byte[] cursor = {};
        do {
            written = 0;
            cursor = ((Reply.Parcels) apply(new Command.Pack(move, cursor))).cursor();
            assertThat(written).isLessThan(KEYS / 2);
        } while (cursor.length > 0);
        assertThat(shard.status().parkedKeys()).isZero();
    }

    /** The target ignores what a second driver packs once it has the slots. */
    @Test
    void packingAgainLeavesWhatHasComeUnderAReservation() {
        Move move = ((Reply.Moving) apply(new Command.BeginMove(0, SlotMap.SLOTS, 1))).move();
        apply(new Command.Pack(move, new byte[0]));
        apply(new Command.Park(new ParkedPage("key", clock, List.of(Notice.of(Fact.SUCCEEDED))), clock));
        apply(new Command.Pack(move, new byte[0]));
        assertThat(shard.status().parkedKeys()).isOne();
    }
}
