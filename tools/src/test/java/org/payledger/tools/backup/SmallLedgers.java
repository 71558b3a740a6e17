package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

/** Makes, backs up and restores clusters of one node, each in a directory of its name. */
record SmallLedgers(Path root) {
    Path archive() {
        return root.resolve("archive");
    }

    /** Writes a cluster that uses {@link #archive}. */
    LocalCluster init(String name) throws IOException {
        assertThat(write("init", name, "--archive", archive()).status()).isZero();
        return new LocalCluster(root.resolve(name));
    }

    TestCluster startNew(String name) throws IOException, InterruptedException {
        init(name).close();
        return start(name);
    }

    TestCluster start(String name) throws IOException, InterruptedException {
        return TestCluster.start(root.resolve(name));
    }

    /** A takeover that names no time accepts any loss, so that only the command's other checks can refuse it. */
    TestCluster.Run restore(String name, Object... options) throws IOException {
        List<Object> line = new ArrayList<>(List.of(options));
        if (line.contains("--take-over") && !line.contains("--as-of")) line.add("--accept-loss-after=1970-01-01");
        return restoreAsGiven(name, line.toArray());
    }

    TestCluster.Run restoreAsGiven(String name, Object... options) throws IOException {
        return write("restore", name, options);
    }

    TestCluster startRestored(String name, Object... options) throws IOException, InterruptedException {
        TestCluster.Run run = restore(name, options);
        assertThat(run.status()).as("%s", run).isZero();
        return start(name);
    }

    /** The cluster's own part of {@link #archive}. */
    Path folderOf(TestCluster cluster) {
        return archive().resolve("cluster-" + cluster.client().build().get("/v1/cluster").get("cluster").asString());
    }

    static TestCluster.Run backUp(TestCluster cluster, Path to, Object... options) {
        return command(List.of("backup", "--dir", cluster.nodes().root(), "--to", to), options);
    }

    /** Returns the file of a backup that must succeed. */
    static Path backupOf(TestCluster cluster, Path to, Object... options) {
        TestCluster.Run run = backUp(cluster, to, options);
        assertThat(run.status()).as("%s", run).isZero();
        return fileOf(run);
    }

    static Path fileOf(TestCluster.Run backup) {
        return Path.of(backup.out().split("\\s+", -1)[1]);
    }

    static void open(TestCluster cluster, String account) {
        cluster.client().build().createAccount(NewAccount.customer(account, "USD", 700)).join().orThrow();
    }

    static boolean has(TestCluster cluster, String account) {
        return cluster.client().build().account(account).isPresent();
    }

    /** Waits until a bound in the archive's status has reached the present. */
    static void await(TestCluster cluster, String bound) throws InterruptedException {
        LedgerClient ledger = cluster.client().build();
        await(cluster, bound, ledger.snapshot().asOf());
    }

    static void await(TestCluster cluster, String bound, Instant time) throws InterruptedException {
        cluster.awaitStatus(status -> !Instant
                .parse(status.path("archive").path(bound).stringValue(Instant.EPOCH.toString())).isBefore(time));
    }

    /** The files at any depth whose paths end with a pattern, by name. */
    static List<Path> find(Path directory, String ending) throws IOException {
        return Disk.filesUnder(directory).stream().filter(file -> file.toString().matches(".*" + ending)).toList();
    }

    /** Doing it again puts the file right. */
    static void flipLastBit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 1] ^= 1;
        Files.write(file, bytes);
    }

    /** Damages the spare of an object of old history, so that the nodes cannot mend it. Returns the object. */
    static Path withoutSpare(Path object) throws IOException {
        Files.writeString(spareOf(object), "rot");
        return object;
    }

    static Path spareOf(Path object) {
        return Path.of(object.toString().replace("/shard-", "/spare-"));
    }

    private TestCluster.Run write(String command, String name, Object... options) throws IOException {
        return command(List.of(command, "--dir", root.resolve(name), "127.0.0.1:" + LocalCluster.freePorts(2)),
                options);
    }

    private static TestCluster.Run command(List<Object> first, Object... options) {
        return TestCluster
                .command(
                        Stream.concat(first.stream(), Stream.of(options)).map(Object::toString).toArray(String[]::new));
    }
}
