package org.payledger.ledger.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;

/**
 * Each release leaves the logs of simulated shards, and a hash of each table that they led to. Replicas may be upgraded
 * at different points of a log, so every later release must make the same rows of it. Never write a release's file again.
 */
final class ReplayTest {
    private static final Path RELEASES = Path.of("src/test/releases");
    private static final Path STORIES = Path.of("src/test/stories");
    private static final int SEEDS = 60;
    private static final Codec<Release> CODEC = Codec.of(Release.class);

    public record Release(List<Recording> recordings) {}

    public record Recording(long seed, int shard, LedgerRules rules, SlotMap genesis, List<SimulatedShard.LogEntry> log,
            List<String> hashes, @Since(7) @Nullable List<Lapse> lapses) {}

    /** What {@link Shard#noteLapsed} was told before an entry. */
    public record Lapse(int entry, Stopwatch reading) {}

    /** What the release made of a story, in one go and with a restart before each entry. */
    public record Played(ShardStory story, ShardStory.Result straight, ShardStory.Result restarting) {}

    public record Stories(List<Played> played) {}

    static List<Path> releases() throws IOException {
        try (Stream<Path> files = Files.list(RELEASES)) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aLogMakesTheSameRows(Path file) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            List<Recording> recordings = CODEC.decode(in.readAllBytes()).recordings();
            assertThat(recordings).isNotEmpty();
            String[] release = file.getFileName().toString().split("\\.", -1);
            RuleVersion version = RuleVersion.valueOf("V" + release[0] + "_" + release[1]);
            recordings.forEach(then -> replay(then, version));
        }
    }

    /** The stories of each test class of the releases since 0.5.0. journal/trials/story-tap made them. */
    static Stream<Named<List<Played>>> stories() throws IOException {
        List<Played> all = new ArrayList<>();
        for (String name : List.of("0.5.0.gz", "0.5.0-rare.gz", "0.6.0.gz", "0.7.0.gz", "0.8.0.gz")) {
            try (InputStream in = new GZIPInputStream(Files.newInputStream(STORIES.resolve(name)))) {
                all.addAll(Codec.of(Stories.class).decode(in.readAllBytes()).played());
            }
        }
        return all.stream()
                .collect(groupingBy(then -> then.story.test().replaceFirst("\\..*", ""), TreeMap::new, toList()))
                .entrySet().stream().map(test -> Named.of(test.getKey(), test.getValue()));
    }

    @ParameterizedTest
    @MethodSource("stories")
    void theLogsOfEarlierReleasesTestsMakeTheSameRowsAndReplies(List<Played> stories) {
        for (Played then : stories) {
            assertSame(then.story, then.straight, then.story.play(false));
            assertSame(then.story, then.restarting, then.story.play(true));
        }
    }

    private static void assertSame(ShardStory story, ShardStory.Result then, ShardStory.Result now) {
        int parted = Arrays.mismatch(then.trace(), now.trace());
        assertThat(now.hashes()).as(() -> "shard " + story.shard() + " of " + story.test()
                + (parted < 0 ? "" : ", by entry " + parted + ": " + story.log().get(parted)))
                .containsAll(then.hashes());
    }

    /** Run it with {@code -Drelease=VERSION} when a release is made. */
    @Test
    @EnabledIfSystemProperty(named = "release", matches = ".+")
    void writesThisReleasesLogs() throws IOException {
        List<Recording> recordings = new ArrayList<>();
        Set<Class<?>> kinds = new HashSet<>();
        for (long seed = 0; seed < SEEDS; seed++) {
            World world = BusyLedger.after(seed);
            for (int number = 0; number < world.shards.size(); number++) {
                SimulatedShard shard = world.shards.get(number);
                shard.commands().forEach(command -> kinds.add(command.getClass()));
                recordings.add(new Recording(seed, number, world.rules, world.genesis, shard.log, hashes(shard.store),
                        lapsesOf(shard)));
            }
        }
        assertThat(kinds).contains(Command.Renew.class, Command.Rejoin.class, Command.EndMove.class);
        Path file = Files.createDirectories(RELEASES).resolve(System.getProperty("release") + ".gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW))) {
            out.write(CODEC.encode(new Release(recordings)));
        }
    }

    private static List<Lapse> lapsesOf(SimulatedShard shard) {
        List<Lapse> lapses = new ArrayList<>();
        for (int entry = 0; entry < shard.log.size(); entry++) {
            Stopwatch reading = shard.lapsedBefore(entry);
            if (reading != null) lapses.add(new Lapse(entry, reading));
        }
        return lapses;
    }

    private static void replay(Recording then, RuleVersion version) {
        MemoryStore store = new MemoryStore();
        Shard shard = new Shard(then.shard, then.rules, then.genesis, store);
        Map<Integer, Stopwatch> lapses = then.lapses == null
                ? Map.of()
                : then.lapses.stream().collect(toMap(Lapse::entry, Lapse::reading));
        for (int i = 0; i < then.log.size(); i++) {
            SimulatedShard.LogEntry entry = then.log.get(i);
            shard.noteLapsed(lapses.get(i));
            shard.begin(version, entry.clock(), entry.stopwatch(), 0);
            entry.finishOn(shard);
        }
        assertThat(hashes(store)).as("shard %d of seed %d", then.shard, then.seed).containsAll(then.hashes);
    }

    static List<String> hashes(MemoryStore store) {
        List<String> hashes = new ArrayList<>();
        MessageDigest sha256 = Hashes.sha256();
        for (Table table : Table.values()) {
            store.scan(table, new byte[0], (key, value) -> {
                sha256.update(key);
                sha256.update(value);
                return true;
            });
            hashes.add(table + " " + HexFormat.of().formatHex(sha256.digest(), 0, 8));
        }
        for (long position = store.floor() + 1; position <= store.lastPosition(); position++) {
            sha256.update(store.read(position));
        }
        hashes.add("journal " + HexFormat.of().formatHex(sha256.digest(), 0, 8));
        return hashes;
    }
}
