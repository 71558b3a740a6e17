package org.payledger.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.net.Address;
import org.payledger.server.auth.Secrets;
import org.payledger.storage.files.Disk;

class NodeConfigTest {
    private static final String SECRET = "hushhushhushhushhushhushhushhush";
    private static final String VALID = """
            {"format": 1, "node": 0, "http_listen": "127.0.0.1:7400", "peer_listen": "[::1]:7401",
             "peer_secret": "%s", "api_key_hash": "ab", "webhook_secrets": ["whsec_hush"]}""".formatted(SECRET);

    @TempDir
    private Path root;

    @Test
    void keepsEditsInAPrivateFile() throws IOException {
        var directory = directoryWith(VALID);
        directory.editConfig(json -> json.putObject("peer_overrides").put("2", "localhost:9"));
        assertThat(directory.readConfig().peerOverrides()).isEqualTo(Map.of(2, new Address("localhost", 9)));
        assertThat(directory.readConfig().peerListen()).isEqualTo(new Address("::1", 7401));
        assertThat(directory.readConfig().toString()).doesNotContain("hush");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.config())))
                .isEqualTo("rw-------");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "format": 1      | "format": 2                               | has format 2
            "format": 1      | "formt": 1                                | has no number in its field
            "node": 0        | "node": 0, "nod": 1                       | nod: no such setting
            "node": 0        | "node": 0, "node": 1                      | repeats a field, at line 1
            "node": 0        | "node": "whsec_hush"                      | node: missing, or not a whole number
            "node": 0        | "node": 0, "tuning": {"stop_delay_seconds": 0.5} | stop_delay_seconds: missing, or not a whole
            "node": 0        | "node": 0, "tuning": {"loops": 0}         | loops must be at least 1
            "node": 0        | "node": 0, "tls": {"key": "k"}            | tls.authority: missing
            "node": 0        | "node": 0, "healing": {"url": "https://a:hush @b"}   | healing.url: missing, null or
            "node": 0        | "node": 0, "healing": {"url": "https://a:1/hush@b"}  | with no user
            "node": 0        | "node": 0, "stripe": {"url": "https://a:hush%@b"}    | stripe.url: missing, null or
            "node": 0        | "node": 0, "stripe": {"webhook_secrets": [], "url": "https://a"} | stripe.api_key: missing
            "api_key_hash": "ab", | ''                                   | api_key_hash: missing
            "node": 0        | "node": 0, "other_peer_secrets": ["hush"]  | needs at least 32
            "node": 0        | "node": 0, "include": "hush"              | include: not a list of files
            "ab"             | null                                      | api_key_hash: missing, null
            127.0.0.1:7400   | 127.0.0.1                                 | http_listen: '127.0.0.1' is not an address
            127.0.0.1:7400   | 0.0.0.0:7400                              | needs tls
            "whsec_hush"     | whsec_hush                                | not valid JSON
            """)
    void namesTheMistakeWithoutQuotingSecrets(String from, String to, String message) throws IOException {
        assertThatThrownBy(directoryWith(VALID.replace(from, to))::readConfig).isInstanceOf(IOException.class)
                .hasMessageContaining(message).hasMessageNotContaining("hush").hasNoCause();
    }

    @Test
    void includedFilesGiveTheRestAndAreNeverCopiedOrOverridden() throws IOException {
        var directory = directoryWith("""
                {"format": 1, "node": 0, "http_listen": "127.0.0.1:7400", "peer_listen": "127.0.0.1:7401",
                 "tuning": {"loops": 2}, "include": ["settings.json", "%s"]}"""
                .formatted(root.resolve("secrets.json")));
        Path settings = Files.writeString(root.resolve("settings.json"), "{\"tuning\": {\"packet_micros\": 7}}");
        Files.writeString(root.resolve("secrets.json"), """
                {"peer_secret": "%s", "api_key_hash": "ab", "webhook_secrets": []}""".formatted(SECRET));
        directory.editConfig(json -> json.put("node", 3));
        NodeConfig config = directory.readConfig();
        assertThat(config.peerSecret()).isEqualTo(SECRET);
        assertThat(config.tuningOrDefault().loops()).isEqualTo(2);
        assertThat(config.tuningOrDefault().packetMicros()).isEqualTo(7);
        assertThat(directory.config()).content().doesNotContain("hush");

        Files.writeString(settings, "{\"tuning\": {\"loops\": 7}}");
        assertThatThrownBy(directory::readConfig).hasMessage(settings + ": tuning.loops: another file gives it too");
        Files.writeString(settings, "{\"tuning\": {\"lops\": 7}}");
        assertThatThrownBy(directory::readConfig)
                .hasMessageContaining("lops: no such setting. It includes [" + settings);
        Files.writeString(settings, "");
        assertThatThrownBy(directory::readConfig).hasMessage(settings + " holds no JSON object");
    }

    @Test
    void theFreshnessMarkerOfTheReleaseBeforeIsTakenOverAndOutlivesTheSecret() throws IOException {
        var directory = directoryWith(VALID);
        Files.writeString(directory.firstMap(), "{\"cluster\": \"one\"}");
        Path freshnessMarker = directory.freshnessMarker(directory.readConfig());
        Path earlier = freshnessMarker.resolveSibling("payledger-" + Secrets.hash(SECRET + root).substring(0, 24));
        try {
            Files.writeString(Files.createDirectory(freshnessMarker).resolve("stale"), "");
            Path file = Files.writeString(Files.createDirectory(earlier).resolve("group-0"), "");
            Map<String, Object> identity = Files.readAttributes(file, "unix:ino,ctime");
            directory.adoptEarlierFreshnessMarker(directory.readConfig());
            directory.editConfig(json -> json.put("peer_secret", Secrets.newSecret()));
            assertThat(Disk.list(directory.freshnessMarker(directory.readConfig())))
                    .containsExactly(freshnessMarker.resolve("group-0"));
            assertThat(Files.readAttributes(freshnessMarker.resolve("group-0"), "unix:ino,ctime")).isEqualTo(identity);
            assertThat(earlier).doesNotExist();
        } finally {
            Disk.deleteTree(freshnessMarker);
            Disk.deleteTree(earlier);
        }
        Files.writeString(directory.firstMap(), "{\"cluster\": \"another\"}");
        assertThat(directory.freshnessMarker(directory.readConfig())).isNotEqualTo(freshnessMarker);
    }

    private NodeDirectory directoryWith(String config) throws IOException {
        var directory = new NodeDirectory(root);
        Files.writeString(directory.config(), config);
        return directory;
    }
}
