package org.payledger.ledger.simulation;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;

/** Picks some stories of each test, and plays them on the release that is on the class path. */
public final class Pick {
    /** Arguments: the directory of stories, the file to write, and the bytes to keep of each test. */
    public static void main(String[] arguments) throws Exception {
        var codec = Codec.of(ShardStory.class);
        Map<String, List<ShardStory>> byTest = new TreeMap<>();
        for (Path file : Files.list(Path.of(arguments[0])).toList()) {
            ShardStory story = codec.decode(Files.readAllBytes(file));
            byTest.computeIfAbsent(story.test(), _ -> new ArrayList<>()).add(story);
        }
        List<ReplayTest.Played> played = new ArrayList<>();
        var seen = new HashSet<List<String>>();
        Map<String, Integer> counts = new TreeMap<>();
        for (List<ShardStory> stories : byTest.values()) {
            Collections.shuffle(stories, new Random(1));
            // A test with many logs has many cases or seeds.
            double left = Integer.parseInt(arguments[2]) * Math.sqrt(stories.size());
            for (ShardStory story : stories) {
                Map<String, Integer> own = new TreeMap<>();
                story.log().forEach(entry -> count(entry, own));
                if (left < 0 && own.keySet().stream().allMatch(kind -> counts.getOrDefault(kind, 0) >= 20)) continue;
                var straight = story.play(false);
                if (!seen.add(straight.hashes())) continue;
                played.add(new ReplayTest.Played(story, straight, story.play(true)));
                left -= codec.encode(story).length;
                story.log().forEach(entry -> count(entry, counts));
            }
        }
        try (var out = new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[1])))) {
            out.write(Codec.of(ReplayTest.Stories.class).encode(new ReplayTest.Stories(played)));
        }
        System.out.println(played.size() + " stories of " + byTest.size() + " tests: " + counts);
    }

    private static void count(ShardStory.Entry entry, Map<String, Integer> counts) {
        counts.merge("entries of version " + entry.version(), 1, Integer::sum);
        if (entry.forcedQuorums() > 0) counts.merge("entries after a forcing", 1, Integer::sum);
        if (entry.doubtedMicros() > 0) counts.merge("entries with doubted clocks", 1, Integer::sum);
        for (ShardStory.Frame frame : entry.frames()) {
            var in = new Decoder(frame.calls());
            Frames.open(in);
            while (in.hasMore()) {
                Object command = Frames.COMMANDS.read(in);
                if (command instanceof Command.Dated dated) command = dated.command();
                counts.merge(command.getClass().getSimpleName(), 1, Integer::sum);
            }
        }
    }
}
