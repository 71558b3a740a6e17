package org.payledger.tools.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.payledger.client.Json;
import org.payledger.ledger.shard.Shard;
import org.payledger.server.archive.ImportedStates;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.objects.Location;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.JsonNode;

/** A cluster that awaits an import, with its export, work directory and archive. */
public record Move(Path root) {
    /** Writes the cluster, and begins an import that nothing runs but {@link #finish}. */
    public static Move begin(Path root, int nodes, int shards, String... options) throws IOException {
        var move = new Move(root);
        Files.createDirectories(move.export());
        List<String> line = new ArrayList<>(
                List.of("init", "--import", "--dir", move.dir().toString(), "--shards", "" + shards,
                        "--archive", move.archive().toString()));
        line.addAll(List.of(options));
        for (int node = 0; node < nodes; node++)
            line.add("127.0.0.1:" + LocalCluster.freePorts(2));
        TestCluster.Run init = TestCluster.command(line.toArray(String[]::new));
        assertThat(init.status()).as("%s", init).isZero();
        try (NewCluster cluster = NewCluster.open(move.dir())) {
            var work = new WorkDirectory(move.work());
            work.requireOwn();
            MoveInCommand.begin(cluster, work, Location.of(move.export()));
        }
        return move;
    }

    public Path dir() {
        return root.resolve("prod");
    }

    Path export() {
        return root.resolve("export");
    }

    Path work() {
        return root.resolve("work");
    }

    public Path archive() {
        return root.resolve("archive");
    }

    /** Write single quotes for double ones. */
    public Move write(int file, String lines) throws IOException {
        Files.move(Files.writeString(export().resolve("draft"), lines.replace('\'', '"')),
                export().resolve(file + ".jsonl"),
                StandardCopyOption.ATOMIC_MOVE);
        return this;
    }

    public TestCluster.Run finish(int file, String... options) {
        return TestCluster.command(Stream.concat(
                Stream.of("import", "finish", "--dir", dir().toString(), "--work", work().toString(), "--file",
                        "" + file),
                Stream.of(options)).toArray(String[]::new));
    }

    /** For a cluster whose nodes do not run yet. */
    TestCluster.Run finishWithStandIns(int file) throws IOException {
        try (NewCluster cluster = NewCluster.open(dir()); var _ = new StandInNodes(cluster, root)) {
            return finish(file);
        }
    }

    public void finishWell(int file) throws IOException {
        TestCluster.Run run = finishWithStandIns(file);
        assertThat(run.status()).as("%s", run).isZero();
    }

    /** Returns why a finish refuses, which must leave the nodes waiting. */
    String refusalOf(int file) throws IOException {
        TestCluster.Run run = finishWithStandIns(file);
        assertThat(run.status()).as("%s", run).isOne();
        try (NewCluster cluster = NewCluster.open(dir())) {
            assertThat(cluster.imported().finished()).isEmpty();
        }
        return run.err();
    }

    Commit commit() throws IOException {
        return new WorkDirectory(work()).commit().orElseThrow();
    }

    Map<String, String> newIds() throws IOException {
        Map<String, String> ids = new HashMap<>();
        for (Path file : Disk.list(work().resolve("ids"))) {
            for (String line : Files.readAllLines(file)) {
                JsonNode pair = Json.MAPPER.readTree(line);
                assertThat(ids.put(pair.get("old").asString(), pair.get("new").asString())).isNull();
            }
        }
        return ids;
    }

    /** Starts {@code import run} as a process of its own. */
    Process startBuilder() throws IOException {
        return new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED", "-cp", System.getProperty("java.class.path"),
                "org.payledger.tools.Main", "import", "run",
                "--dir", dir().toString(), "--from", export().toString(), "--work", work().toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(root.resolve("builder.log").toFile())).start();
    }

    /** Opens each final state as a node would, in a scratch directory. */
    static <T> List<T> ofFinalShards(ImportedStates imported, ClusterMap map, Path scratch, Function<Shard, T> look)
            throws IOException {
        List<T> seen = new ArrayList<>();
        for (String manifest : imported.finished().orElseThrow().manifests()) {
            Disk.deleteTree(scratch);
            imported.filesOf(seen.size()).update(scratch.resolve("state"), manifest);
            try (DurableStore store = Storage.create(8 << 20).open(scratch.resolve("store"))) {
                store.restore(scratch.resolve("state"));
                seen.add(look.apply(new Shard(seen.size(), map.rules(), map.genesis(), store)));
            }
        }
        return seen;
    }
}
