package org.payledger.tools.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Stopwatch;

/** How long an imported shard keeps the old keys, as its stopwatch runs on. */
class ImportedKeysTest {
    private static final long HOUR_MICROS = 3_600_000_000L;

    @Test
    void theKeysOfTheLast32DaysAreKeptForAnother32(@TempDir Path root) throws IOException {
        Instant end = Instant.parse("2025-06-01T00:00:00Z");
        List<Integer> ages = List.of(33, 31, 0);
        var lines = new StringBuilder();
        for (int age : ages)
            lines.append("{'id':'%1$d','time':'%2$s','key':'aged-%1$d','answered':{}}\n".formatted(age,
                    end.minus(Duration.ofDays(age))));
        Move.begin(root, 1, 1).write(1, lines + "{'end':{'records':3}}").finishWell(1);

        try (NewCluster cluster = NewCluster.open(new Move(root).dir())) {
            List<List<Integer>> kept = Move
                    .ofFinalShards(cluster.imported(), cluster.map(), root.resolve("node"), shard -> {
                        List<List<Integer>> seen = new ArrayList<>();
                        long start = shard.clock();
                        for (long hour = 0; hour <= 33 * 24; hour++) {
                            var horizon = (Reply.Horizon) replyIn(shard.read(frameOf(new Query.Horizon())));
                            shard.begin(start + hour * HOUR_MICROS, new Stopwatch(2, hour * HOUR_MICROS));
                            apply(shard, new Command.ForgetKeys(horizon.own()));
                            shard.end();
                            if (hour == 31 * 24 || hour == 33 * 24)
                                seen.add(ages.stream().filter(age -> isKept(shard, "aged-" + age)).toList());
                        }
                        return seen;
                    }).getFirst();
            assertThat(kept).containsExactly(List.of(31, 0), List.of());
        }
    }

    private static boolean isKept(Shard shard, String key) {
        return replyIn(shard
                .read(frameOf(new Query.ClaimOf(KeyHash.of(Hashes.sha256(), key).prefix())))) instanceof Reply.KeyClaim;
    }

    private static void apply(Shard shard, Command command) {
        shard.apply(Frames.of(command), false);
    }

    private static byte[] frameOf(Query query) {
        var out = new Encoder(64);
        Frames.start(out);
        Frames.QUERIES.write(out, query);
        return Frames.finish(out, 0);
    }

    private static Reply replyIn(byte[] frame) {
        var in = new Decoder(frame);
        Frames.open(in);
        return Frames.REPLIES.read(in);
    }
}
