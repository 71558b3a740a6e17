package org.payledger.ledger.shard;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Since;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;

/** Notes what a shard is given. When the JVM ends, each log that no other continues is written with the bytes of a ShardStory. */
public final class Tap {
    private static final int BYTES_PER_LOG = 60_000;
    private static final int LOGS_PER_TEST = 300;

    public record Story(String test, int shard, LedgerRules rules, SlotMap genesis, List<Entry> log) {}

    public record Entry(int version, long date, long doubtedMicros, @Nullable Stopwatch stopwatch, int forcedQuorums,
            List<Frame> frames, @Since(6) @Nullable Stopwatch lapsed) {}

    public record Frame(long deliveryId, byte[] calls) {}

    private static final class Log {
        Story head;
        Log before;
        Entry last;
        int bytes;
        boolean continued;
    }

    private record State(int shard, LedgerRules rules, int shards, long clock, long digest) {}

    /** A shard that is opened on stored rows goes on from the log that led to them. */
    private static final Map<State, Log> BY_STATE = new HashMap<>();
    private static final Map<String, Integer> BEGUN = new HashMap<>();
    private static final List<Log> ALL = new ArrayList<>();

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(Tap::write));
    }

    private final Story head;
    private Log log;
    private Entry entry;
    private long doubted;
    Stopwatch lapsed;

    Tap(int shard, LedgerRules rules, SlotMap genesis, long clock, long digest) {
        String test = StackWalker.getInstance().walk(frames -> frames
                .filter(frame -> frame.getClassName().matches("org\\.payledger.*Test"))
                .map(frame -> frame.getClassName().replaceAll(".*\\.", "") + "." + frame.getMethodName())
                .reduce("Unnamed.test", (_, outer) -> outer));
        head = new Story(test, shard, rules, genesis, List.of());
        synchronized (ALL) {
            if (clock != 0) {
                log = BY_STATE.get(state(clock, digest));
            } else if (BEGUN.merge(test, 1, Integer::sum) <= LOGS_PER_TEST) {
                log = new Log();
                log.head = head;
            }
        }
    }

    void doubt(long micros) {
        doubted = micros;
    }

    void begin(RuleVersion version, long date, Stopwatch stopwatch, int forcedQuorums) {
        entry = new Entry(version.number(), date, doubted, stopwatch, forcedQuorums, new ArrayList<>(), lapsed);
        lapsed = null;
    }

    void frame(Decoder in, long deliveryId) {
        if (log == null) return;
        int start = in.position();
        while (in.hasMore())
            in.readByte();
        entry.frames.add(new Frame(deliveryId, Arrays.copyOfRange(in.array(), start, in.position())));
        in.rewind(start);
    }

    void end(long clock, long digest) {
        if (log == null) return;
        Log next = new Log();
        next.head = log.head;
        next.before = log;
        next.last = entry;
        next.bytes = log.bytes + Codec.of(Entry.class).encode(entry).length;
        log = next.bytes > BYTES_PER_LOG ? null : next;
        if (log == null) return;
        synchronized (ALL) {
            next.before.continued = true;
            ALL.add(next);
            BY_STATE.put(state(clock, digest), next);
        }
    }

    private State state(long clock, long digest) {
        return new State(head.shard, head.rules, head.genesis.shards(), clock, digest);
    }

    private static void write() {
        synchronized (ALL) {
            for (Log end : ALL) {
                if (end.continued) continue;
                List<Entry> entries = new ArrayList<>();
                for (Log log = end; log.last != null; log = log.before)
                    entries.add(log.last);
                Story head = end.head;
                try {
                    Files.write(Files.createTempFile(Path.of(System.getenv("STORIES")), "", ".story"), Codec.of(Story.class)
                            .encode(new Story(head.test, head.shard, head.rules, head.genesis, entries.reversed())));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }
}
