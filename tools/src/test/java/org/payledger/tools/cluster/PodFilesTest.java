package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.config.Tuning;
import org.payledger.storage.files.Disk;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.cluster.TestCluster.Run;

/** What {@code cluster kubernetes} writes, and what a first pod makes of it. Nothing is called. */
@Timeout(60)
class PodFilesTest {
    private static final String PODS = "n-a-0.n.s.svc@a,n-b-0.n.s.svc@b,n-c-0.n.s.svc@c";

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            n-a-0.n.s.svc@a,n-b-0.n.s.svc@b,n-b-1.n.s.svc@c      | --tls    | a pod is at NAME-ZONE-N
            n-a-0.n.s.svc@a,n-b-0.n.s.svc@b,n-c-0.n.other.svc@c  | --tls    | the same name, namespace and port
            n-a-0.n.s.svc@a,n-b-0.n.s.svc@b,n-c-0.n.s.svc@c      | --no-tls | needs TLS
            """)
    void aClusterThatTheChartCannotRunIsLeftAsItIs(String sites, String tls, String refusal) {
        init(sites, tls);
        assertThat(export().err()).contains(refusal);
        assertThat(dir.resolve("prod/node-0/data")).isNotEmptyDirectory();
    }

    @Test
    void aSecondRunKeepsTheFoundingAndItsTime() throws IOException {
        init(PODS, "--tls");
        assertThat(export().out()).contains("helm install n deploy/helm -n s");
        String founding = Files.readString(dir.resolve("prod/secrets/founding.json"));
        assertThat(dir.resolve("prod/node-0/data")).doesNotExist();
        assertThat(export().out()).doesNotContain("helm install");
        assertThat(dir.resolve("prod/secrets/founding.json")).hasContent(founding);
    }

    @Test
    void aPodThatIsCutOffAsItFoundsEndsAsTheSameNode() throws IOException {
        mountSecrets();
        var node = new NodeDirectory(dir.resolve("volume"));
        Files.createDirectories(node.root().resolve("data.new/half"));
        assertThat(prepare().out()).contains("Founds the cluster as node 1.");
        assertThat(node.shardsHeld()).isNotEmpty();

        Files.move(node.config(), node.root().resolve("node.json.new"));
        assertThat(prepare()).isEqualTo(new Run(0, "", ""));
        assertThat(node.readConfig().node()).isEqualTo(1);

        Files.delete(node.config());
        assertThat(prepare().err()).contains("has no node.json beside it");
        assertThat(node.shardsHeld()).isNotEmpty();
    }

    @Test
    void aRunThatFindsNoValuesOpensNoSecondHour() throws IOException {
        init(PODS, "--tls");
        export();
        Files.delete(dir.resolve("prod/values.json"));
        assertThat(export().out()).doesNotContain("helm install");
        assertThat(Instant
                .parse(ConfigFiles.MAPPER.readTree(dir.resolve("prod/values.json")).path("foundUntil").asString()))
                .isBefore(Instant.now());
    }

    /** A running node takes new secrets by the same reading. */
    @Test
    void aVolumeRefusesTheSecretsOfAnotherCluster() throws IOException {
        mountSecrets();
        prepare();
        var node = new NodeDirectory(dir.resolve("volume"));
        assertThat(node.readConfig().node()).isEqualTo(1);

        Disk.deleteTree(dir.resolve("prod"));
        mountSecrets();
        assertThatIOException().isThrownBy(node::readConfig).withMessageContaining("give it an empty volume");
        assertThat(TestCluster.command("node", "--dir=" + node.root()).err()).contains("give it an empty volume");
    }

    @Test
    void aFounderDoesNotRunWhileItsFirstRecordsCouldBeUsedAgain() throws Exception {
        mountSecrets();
        Files.writeString(dir.resolve("mounted/founding-secret"), "n-founding");
        var prepared = CompletableFuture.supplyAsync(this::prepare);
        while (Files.notExists(dir.resolve("volume/node.json")))
            Thread.sleep(20);
        Thread.sleep(1_000);
        assertThat(prepared).isNotDone();

        Files.delete(dir.resolve("mounted/node-1.zip"));
        assertThat(prepared.get().out()).contains("once the Secret n-founding has been deleted");
    }

    /** The Secret has been applied again from a saved file, and the chart's time has been moved. */
    @Test
    void firstRecordsFoundNothingAfterTheirOwnHour() throws IOException {
        mountSecrets();
        Instant late = Instant.now().plusSeconds(3601);
        assertThat(foundsAt(late.minusSeconds(600))).isTrue();
        assertThat(foundsAt(late)).isFalse();
    }

    @Test
    void norDoThoseOfAnEarlierReleaseWhichHaveNone() throws IOException {
        mountSecrets();
        Files.deleteIfExists(dir.resolve("mounted/founding-expires"));
        assertThat(foundsAt(Instant.now())).isFalse();
    }

    /** The second pod has just what the first had. */
    @Test
    @KnownIssue(symptom = "a second founding")
    void norDoTheyFoundTwiceWithinThatHour() throws IOException {
        mountSecrets();
        assertThat(prepare().out()).contains("Founds the cluster");
        Disk.deleteTree(dir.resolve("volume"));
        mountExported();
        assertThat(foundsAt(Instant.now())).as("a second founding").isFalse();
    }

    /** The archive shows whether its shards have run, so its records can found nothing twice. */
    @Test
    void anImportKeepsItsFirstRecordsForAPodThatLosesItsVolume() throws IOException {
        assertThat(TestCluster.command("init", "--dir=" + dir.resolve("prod"), "--import",
                "--archive=" + Files.createDirectory(dir.resolve("archive")), "--tls", PODS).status()).isZero();
        assertThat(export().out()).contains("until `payledger import finish`").doesNotContain("They serve once");
        mountExported();
        Files.writeString(dir.resolve("mounted/founding-secret"), "n-founding");

        for (int volume = 0; volume < 2; volume++) {
            Disk.deleteTree(dir.resolve("volume"));
            assertThat(prepare().out()).doesNotContain("has been deleted");
            assertThat(new NodeDirectory(dir.resolve("volume")).awaitedImport()).exists();
        }
        assertThat(foundsAt(Instant.now().plus(Duration.ofDays(30)))).isTrue();
    }

    @Test
    void theChartTakesExactlyTheTuningThatANodeDoes() {
        var listed = ConfigFiles.MAPPER.readTree(Path.of("../deploy/helm/values.schema.json")).at("/properties/tuning");
        assertThat(listed.path("additionalProperties").asBoolean(true)).isFalse();
        assertThat(listed.path("properties").propertyNames()).containsExactlyInAnyOrderElementsOf(
                Stream.of(Tuning.class.getRecordComponents())
                        .map(field -> field.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT)).toList());
    }

    private void mountSecrets() throws IOException {
        init(PODS, "--tls");
        export();
        mountExported();
    }

    private void mountExported() throws IOException {
        Path mounted = Files.createDirectories(dir.resolve("mounted"));
        for (Path secret : Disk.list(dir.resolve("prod/secrets"))) {
            for (var file : ConfigFiles.MAPPER.readTree(secret).path("data").properties())
                Files.write(mounted.resolve(file.getKey()), file.getValue().binaryValue());
        }
        Files.writeString(mounted.resolve("settings.json"), "{}");
        Files.writeString(mounted.resolve("pods.json"),
                "{\"found_until\": \"" + Instant.now().plusSeconds(3600) + "\", \"keep_number\": []}");
    }

    /** Whether a pod on an empty volume would take its first records, though the chart sets no limit. */
    private boolean foundsAt(Instant time) throws IOException {
        return new PodOptions.Terms(Instant.MAX, List.of()).letFound(1, dir.resolve("mounted"), time);
    }

    private Run prepare() {
        return TestCluster.command("node", "--dir=" + dir.resolve("volume"), "--pod=n-b-0.n.s.svc@b", "--join-only",
                "--settings=" + dir.resolve("mounted"), "--secrets=" + dir.resolve("mounted"));
    }

    private void init(String sites, String tls) {
        assertThat(TestCluster.command("init", "--dir=" + dir.resolve("prod"), "--archive=none", tls, sites).err())
                .isEmpty();
    }

    private Run export() {
        return TestCluster.command("cluster", "kubernetes", "--dir=" + dir.resolve("prod"));
    }
}
