package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.tools.cli.CommandFailure;

/** The node cannot tell whether its copy of shard 1 or the archive's is the later. */
final class ArchiveCopiesTest {
    private final NodeDirectory directory;
    private final List<Boolean> archivePreferred = new ArrayList<>();

    ArchiveCopiesTest(@TempDir Path root) throws IOException {
        directory = new NodeDirectory(root);
        Files.createDirectories(directory.data());
    }

    @Test
    void forceQuorumStopsAndAsksWhichOfTwoForcedCopiesServedLast() {
        assertThatThrownBy(() -> fetch(null)).isInstanceOf(CommandFailure.class)
                .hasMessageContainingAll("the shards [1]", "--prefer replica", "--prefer archive");
        assertThat(directory.data()).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({"REPLICA, false", "ARCHIVE, true"})
    void forceQuorumGoesOnWithTheCopyThatTheOperatorPrefers(ArchiveCopies.Preference preference, boolean takesArchive)
            throws IOException, InterruptedException {
        fetch(preference);
        assertThat(archivePreferred).containsOnly(takesArchive);
    }

    private void fetch(ArchiveCopies.@Nullable Preference preference) throws IOException, InterruptedException {
        ClusterMap map = ClusterMap.empty(3, LedgerRules.defaults(1), SlotMap.even(2), SlotMap.even(2));
        ArchiveCopies.fetch(directory, map, List.of(1), preference, this::answerAsTheNode, _ -> {});
    }

    private boolean answerAsTheNode() {
        try {
            archivePreferred.add(ConfigFiles.MAPPER.readTree(directory.data().resolve("archive-request-1"))
                    .required("prefers_archive").asBoolean());
            Files.write(directory.data().resolve("archive-answer-1"),
                    ConfigFiles.MAPPER
                            .writeValueAsBytes(new CopyRequest.Answer(CopyRequest.Stage.UNDECIDED, List.of())));
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
