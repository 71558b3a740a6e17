package org.payledger.ledger.simulation;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;

/**
 * A shard's log from one of a release's tests, with all that each entry was applied with. It needs no gateway to be played.
 *
 * @param test the one that made it, which may since have changed or gone
 */
public record ShardStory(String test, int shard, LedgerRules rules, SlotMap genesis, List<Entry> log) {
    public record Entry(int version, long date, long doubtedMicros, @Nullable Stopwatch stopwatch, int forcedQuorums,
            List<Frame> frames, @Since(6) @Nullable Stopwatch lapsed) {}

    public record Frame(long deliveryId, byte[] calls) {
        @Override
        public String toString() {
            var in = new Decoder(calls);
            Frames.open(in);
            List<Command> commands = new ArrayList<>();
            while (in.hasMore())
                commands.add(Frames.COMMANDS.read(in));
            return commands.toString();
        }
    }

    /**
     * What a release made of a story.
     *
     * @param trace one byte of a hash of the state and the replies after each entry, to show where two releases part
     * @param hashes of each table at the end, of the journal, of all writes and of all replies
     */
    public record Result(byte[] trace, List<String> hashes) {}

    /** @param restarting whether the shard is opened again from its rows before each entry */
    Result play(boolean restarting) {
        var store = new MemoryStore();
        var replica = new Shard(shard, rules, genesis, store);
        MessageDigest replies = Hashes.sha256();
        byte[] trace = new byte[log.size()];
        for (int i = 0; i < log.size(); i++) {
            Entry entry = log.get(i);
            if (restarting) replica = new Shard(shard, rules, genesis, store);
            replica.doubtClocks(entry.doubtedMicros);
            replica.noteLapsed(entry.lapsed);
            replica.begin(RuleVersion.numbered(entry.version, "an entry"), entry.date, entry.stopwatch,
                    entry.forcedQuorums);
            long mixed = 0;
            for (Frame frame : entry.frames) {
                byte[] reply = replica.apply(new Decoder(frame.calls), true, frame.deliveryId);
                replies.update(reply);
                mixed += Hashes.quick(reply, 0, reply.length);
            }
            replica.end();
            trace[i] = (byte) (mixed + replica.digest());
        }
        List<String> hashes = new ArrayList<>(ReplayTest.hashes(store));
        hashes.add("writes " + Long.toHexString(replica.digest()));
        hashes.add("replies " + HexFormat.of().formatHex(replies.digest(), 0, 8));
        return new Result(trace, hashes);
    }
}
