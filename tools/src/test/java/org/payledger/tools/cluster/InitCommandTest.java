package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.storage.files.Disk;

/** These write files only. No node is started, and no address is dialled. */
class InitCommandTest {
    private static final String MACHINES = "--archive none a.example@one,b.example:8443@two [2001:db8::1]@three";

    @TempDir
    private Path dir;

    @ParameterizedTest
    @CsvSource({"12,--no-tls,4,12", "96,--no-tls,8,24", "12,--rate 3000,1,3",
            "96,--rate 100000 --keys 1000000000,20,60",
            "30,--rate 1000 --keys 65000000000,8,24", "3,--rate 10000 --keys 1000000,2,3"})
    void shardsFollowTheRateAndTheKeysAndTheOtherNodesHoldNothing(int nodes, String options, int shards, int holders)
            throws IOException {
        String sites = IntStream.range(0, nodes).mapToObj(node -> "127.0.0.1:" + (7400 + 2 * node))
                .collect(Collectors.joining(","));
        assertThat(init(dir, options + " " + sites).status()).isZero();
        ClusterMap map = Maps.read(new ClusterDirectory(dir).node(0).firstMap());
        assertThat(map.placements()).hasSize(shards);
        assertThat(map.members()).filteredOn(node -> !map.shardsOn(node.id()).isEmpty()).hasSize(holders);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', value = {
            "500|50|150 hold replicas, and 50 more will take callers. The other 300 will be idle",
            "32|8|24 hold replicas, and 8 more will take callers.",
            "12|1|8 more will take callers. The other 1 will be idle"})
    void itSaysHowManyNodesWillBeIdle(int nodes, int shards, String sentence) {
        String sites = IntStream.range(0, nodes).mapToObj(node -> "127.0.0.1:" + (7400 + 2 * node))
                .collect(Collectors.joining(","));
        String out = init(dir, "--shards " + shards + " " + sites).out();
        assertThat(out).contains(sentence);
        assertThat(out.contains("idle")).isEqualTo(sentence.contains("idle"));
    }

    @ParameterizedTest
    @CsvSource({"--rate 0,--rate must be", "--keys -1,--keys must be", "--rate 9223372036854775807,--rate must be",
            "--rate 100 --shards 2,not both"})
    void aDemandThatMakesNoSenseWritesNothing(String options, String message) {
        assertThat(init(dir, options + " 127.0.0.1:7400").err()).contains(message);
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void regionsForceRequestEveryShardAndKeepHistoryOnTheNodes() throws IOException {
        assertThat(
                init(dir, "--regions y,z,x --archive s3://ledger/prod --shards 2 a.example@x b.example@y c.example@z")
                        .out())
                .contains("each of the regions y, z, x");
        ClusterMap map = Maps.read(new ClusterDirectory(dir).node(0).firstMap());
        assertThat(map.placements()).hasSize(2).allMatch(shard -> shard.goal().equals(List.of(1, 2, 0)));
        assertThat(map.archive()).isNotNull().extracting(archive -> archive.daysOnNodes()).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', value = {"one,two,four|no node is in the region four", "one,two|which --regions lacks",
            "one,two,three,one|so list 3 regions", "one,,two|with commas between them"})
    void regionsThatDoNotFitTheNodesWriteNothing(String regions, String message) {
        assertThat(init(dir, "--regions " + regions + " " + MACHINES).err()).contains(message);
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void warnsOfAMajorityInOneZone() {
        assertThat(init(dir.resolve("two"), "--archive none a.example@x b.example@x c.example@y").out())
                .contains("Warning: One zone holds most replicas of the shards [0]");
        assertThat(init(dir.resolve("three"), MACHINES).out()).contains("Wrote a cluster").doesNotContain("One zone");
    }

    @Test
    void usesTlsBeyondLoopbackAndKeepsEverySecretPrivate() throws IOException {
        assertThat(init(dir, MACHINES).status()).isZero();
        var cluster = new ClusterDirectory(dir);
        assertThat(cluster.access().urls()).containsExactly("https://a.example:7400", "https://b.example:8443",
                "https://[2001:db8::1]:7400");
        assertThat(Maps.load(cluster.node(1)).current().members()).extracting(Member::zone).containsExactly("one",
                "two", "three");
        assertThat(cluster.node(1).readConfig().peerListen().port()).isEqualTo(8444);
        assertThat(Files.readString(cluster.node(1).config())).doesNotContain(cluster.access().apiKey());
        for (Path secret : List.of(cluster.accessFile(), dir.resolve("ca.key"), cluster.node(0).config(),
                dir.resolve("node-2/node.key"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret))).isEqualTo("rw-------");
        }
    }

    @Test
    void ofTwoCommandsThatWriteOneDirectoryTheSlowerSaysSoAndLeavesNothing() throws IOException {
        var cluster = new ClusterDirectory(dir);
        assertThatThrownBy(() -> cluster.found(LedgerOptions.withShards(1).newMap(1, 1),
                List.of(Site.parse("z.example")), new ClusterDirectory.Security(true, null), "", (_, into) -> {
                    assertThat(init(dir, MACHINES).status()).isZero();
                    Files.writeString(into.resolve("state"), "");
                })).hasMessageContaining("another command has meanwhile written a cluster");
        assertThat(cluster.access().urls()).hasSize(3);
        assertThat(Maps.read(dir.resolve(OperatorsMap.FILE_NAME)).members()).hasSize(3);
        assertThat(dir).isDirectoryNotContaining("glob:**/.*draft*");
    }

    @Test
    void takesTheUsersCertificatesAndWritesNothingIfOneIsMissing() throws IOException {
        Path own = Files.createDirectory(dir.resolve("own"));
        Authority.create(own.resolve("ca.pem"), own.resolve("ca.key"));
        var identity = Authority.issue(own.resolve("ca.pem"), own.resolve("ca.key"), "a.example");
        Files.writeString(own.resolve("a.example.pem"), identity.certificate());
        Path root = dir.resolve("cluster");
        assertThat(init(root, "--archive none --certificates " + own + " a.example").err()).contains("a.example.key");
        assertThat(root).isEmptyDirectory();

        Files.copy(own.resolve("ca.key"), own.resolve("a.example.key"));
        assertThat(init(root, "--archive none --certificates " + own + " a.example").err())
                .contains("a.example.key is not the key of");
        assertThat(root).isEmptyDirectory();

        Files.writeString(own.resolve("a.example.key"), identity.key());
        assertThat(init(root, "--archive none --certificates " + own + " a.example").out())
                .contains("for development only");
        assertThat(root.resolve("node-0/node.pem")).hasContent(identity.certificate());
        assertThat(root.resolve("ca.key")).doesNotExist();
    }

    @Test
    void aNodeThatIsAddedTrustsTheAuthoritiesThatComeWithItsCertificate(@TempDir Path own) throws IOException {
        assertThat(init(dir, MACHINES).status()).isZero();
        Files.writeString(own.resolve("ca.pem"), "the old authority and the new");
        var cluster = new ClusterDirectory(dir);
        Site site = Site.parse("d.example");
        ClusterMap map = Maps.load(cluster.node(0)).current().adding(site.url(true), site.peer(), "one", null);
        cluster.join(map, 3, site, new Authority.Identity("certificate", "key"), own);
        assertThat(dir.resolve("node-3/ca.pem")).hasSameTextualContentAs(own.resolve("ca.pem"));
    }

    @Test
    void replacesAMapThatIsAllThatIsLeftOfACluster() throws IOException {
        Path map = Files.writeString(dir.resolve(OperatorsMap.FILE_NAME), "{}");
        assertThat(init(dir, MACHINES).status()).isZero();
        assertThat(Maps.read(map).members()).hasSize(3);
    }

    /** Leaves what a command leaves that is killed when only the first node's directory and the map are in place. */
    private Path killWhileMoving() throws IOException {
        assertThat(init(dir, MACHINES).status()).isZero();
        List<String> between = Disk.list(dir).stream().map(file -> file.getFileName().toString())
                .filter(name -> !name.equals("node-0") && !name.equals("cluster.json")).toList();
        Path draft = Files.createDirectory(dir.resolve(".payledger-draft-" + Integer.MAX_VALUE + "-1"));
        Files.write(draft.resolve(Draft.CONTENTS), between);
        for (String name : List.of("node-1", "node-2", "cluster.json"))
            Files.move(dir.resolve(name), draft.resolve(name));
        return draft;
    }

    @Test
    void canBeRunAgainIfItWasKilledAsItMovedItsFilesIntoPlace() throws IOException {
        Path draft = killWhileMoving();
        assertThat(init(dir, MACHINES).status()).isZero();
        assertThat(draft).doesNotExist();
        var cluster = new ClusterDirectory(dir);
        assertThat(Maps.load(cluster.node(0)).current()).isEqualTo(Maps.load(cluster.node(2)).current());
    }

    @Test
    void cannotBeRunAgainAfterAKillIfOneOfItsNodesHasRunSince() throws IOException {
        killWhileMoving();
        Path pid = Files.writeString(new ClusterDirectory(dir).node(0).pid(), "");
        assertThat(init(dir, MACHINES).err()).contains("has been started");
        assertThat(pid).exists();
    }

    @Test
    void deletesAKilledCommandsDraftWhateverProcessIdsAreInUse() throws IOException {
        String name = ".payledger-draft-" + ProcessHandle.current().pid() + "-1";
        Files.createDirectories(dir.resolve(name + "/node-0"));
        Files.createFile(dir.resolve(name + ".lock"));
        Files.createFile(dir.resolve(".payledger-draft-2-2.lock"));
        assertThat(init(dir, MACHINES).status()).isZero();
        assertThat(dir).isDirectoryNotContaining("glob:**/.*draft*");
    }

    @ParameterizedTest
    @CsvSource({".draft-1", ".draft-2027-01", ".draft-2027-01-08", ".draft-20270108-093000"})
    void sparesAUsersDirectoryThatIsNamedLikeADraft(String name) throws IOException {
        Path notes = Files.writeString(Files.createDirectory(dir.resolve(name)).resolve("notes.txt"), "mine");
        assertThat(init(dir, MACHINES).status()).isZero();
        assertThat(notes).hasContent("mine");
    }

    @Test
    void sparesTheDraftOfACommandWhoseProcessItCannotSee() throws IOException {
        String name = ".payledger-draft-" + Integer.MAX_VALUE + "-1";
        Path written = Files.createDirectories(dir.resolve(name + "/node-0"));
        try (var lock = FileChannel.open(Files.createFile(dir.resolve(name + ".lock")), StandardOpenOption.WRITE)) {
            lock.lock();
            assertThat(init(dir, MACHINES).status()).isZero();
        }
        assertThat(written).exists();
    }

    @Test
    void aRestoreBeyondLoopbackDemandsAChoiceOfArchiveToo() {
        TestCluster.Run run = TestCluster.command("restore", "--from", dir.toString(), "--dir",
                dir.resolve("new").toString(), "a.example");
        assertThat(run.status()).isEqualTo(2);
        assertThat(run.err()).contains("--archive none");
    }

    @Test
    void neverOverwritesACluster() throws IOException {
        init(dir, "localhost");
        String before = Files.readString(dir.resolve("cluster.json"));
        assertThat(init(dir, "localhost").err()).contains("already holds a cluster");
        assertThat(dir.resolve("cluster.json")).hasContent(before).content().contains("http://localhost:7400");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a b                     | 3 replicas need at least 3 nodes
            a b c                   | give --archive LOCATION, or `--archive none`
            a@x b@y c               | give every node a zone
            a b@y c@z               | give every node a zone
            a. b. c.                | leave the dot out
            --archive none a:1 a:2 b| a:2 is used twice
            a b localhost           | cannot reach a node on loopback
            a b c:99999             | is not HOST
            a b https://c           | is not HOST
            --shards 0 a b c        | --shards must be from 1
            --replicas 2 a b c      | --replicas must be 3 or 5
            --retention soon a b c  | --retention must be
            """)
    void refusesWhatCouldNotWork(String arguments, String message) {
        assertThat(init(dir, arguments).err()).contains(message);
        assertThat(dir).isEmptyDirectory();
    }

    private static TestCluster.Run init(Path root, String arguments) {
        return TestCluster
                .command(Stream.concat(Stream.of("init", "--dir", root.toString()), Stream.of(arguments.split(" ")))
                        .toArray(String[]::new));
    }
}
