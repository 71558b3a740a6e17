package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.config.ConfigFiles;
import org.payledger.storage.files.Disk;

/** Each command fails on its file before it dials anything. */
class FileFailuresTest {
    @TempDir
    private Path dir;

    /** An {@code @} stands for the test's directory. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            status --cluster @folder                                       | @folder: Is a directory
            verify --cluster @folder                                       | @folder: Is a directory
            pay a b 1 USD --key k --cluster @folder                        | @folder: Is a directory
            snapshot --dir @file                                           | @file/cluster.json: Not a directory
            snapshot --url https://127.0.0.1:1 --api-key k --ca @folder    | @folder: Is a directory
            verify --url https://127.0.0.1:1 --api-key k --ca @none        | @none: No such file or directory
            account import @none                                           | @none: No such file or directory
            account import @file/in.csv                                    | @file/in.csv: Not a directory
            init --dir @file 127.0.0.1:1                                   | @file: A file is in the way
            init --dir @new --tls --certificates @folder 127.0.0.1:1       | @folder/ca.pem: Is a directory
            init --dir @new --tls --certificates @binary 127.0.0.1:1       | @binary/127.0.0.1.pem: Not UTF-8 text
            node --dir @folder                                             | @folder/node.json: Is a directory
            chaos --out @file                                              | @file: A file is in the way
            """)
    void aCommandNamesTheFileThatFailedAndTheCause(String command, String message) throws IOException {
        Files.writeString(dir.resolve("file"), "");
        for (String name : List.of("folder/node.json", "folder/ca.pem", "binary"))
            Files.createDirectories(dir.resolve(name));
        Files.writeString(dir.resolve("binary/ca.pem"), "");
        Files.write(dir.resolve("binary/127.0.0.1.pem"), new byte[]{0x30, -126});

        TestCluster.Run run = TestCluster.command(command.replace("@", dir + "/").split(" ", -1));
        assertThat(run.err()).containsOnlyOnce(dir.toString()).contains(message.replace("@", dir + "/"))
                .doesNotContain("Exception");
        assertThat(run.status()).isNotZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {/"api_key": "secret",/}          | line 3
            {"api_key": "secret", "urls": 1}  | urls: missing, null or of the wrong type
            {"api_key": "secret"}             | lists no urls
            {"api_key": "secret", "urls": []} | lists no urls
            """)
    void aFaultInTheClusterFileIsPlacedAndNotQuoted(String json, String cause) throws IOException {
        Path file = Files.writeString(dir.resolve("cluster.json"), json.replace('/', '\n'));
        String said = TestCluster.command("status", "--dir", dir.toString()).err();
        assertThat(said).contains(file.toString(), cause).doesNotContain("secret");
    }

    /** Like some network shares, {@code /proc} cannot sync a directory. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aFailureNamesItsOperation() {
        assertThatThrownBy(() -> Disk.sync(Path.of("/proc"))).hasMessageEndingWith(", while syncing that directory");
        assertThatThrownBy(() -> Disk.read(dir)).hasMessage(dir + ": Is a directory, while reading it");
    }

    @Test
    void aSecretThatCannotBePutInPlaceLeavesNoDraft() throws IOException {
        Path taken = Files.createDirectory(dir.resolve("cluster.json"));
        assertThatThrownBy(() -> ConfigFiles.writePrivately(taken, "secret")).hasMessage(taken + ": Is a directory");
        assertThat(Disk.list(dir)).containsExactly(taken);
    }
}
