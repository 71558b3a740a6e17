package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.server.shipping.CopyRequest.Stage;
import org.payledger.tools.cli.CommandFailure;

/** What {@code force-quorum} makes of a node's answers about the archive, and of its silence. */
final class ArchiveCopiesTest {
    private static final Optional<Instant> RUNS = Optional.of(Instant.EPOCH);

    private final NodeDirectory directory;
    private final Path request;
    private final List<String> said = new ArrayList<>();
    private int polls;

    ArchiveCopiesTest(@TempDir Path root) throws IOException {
        directory = new NodeDirectory(root);
        request = Files.createDirectories(directory.data()).resolve("archive-wanted-1");
    }

    @ParameterizedTest
    @EnumSource(names = {"UNDECIDED", "FAILED"})
    void itStopsWithTheNodesReason(Stage stage) {
        assertThatThrownBy(() -> fetch(() -> answerIfAsked(stage, RUNS))).isInstanceOf(CommandFailure.class)
                .hasMessageContainingAll("no force request has been given", stage.name());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itTakesNeitherSilenceNorAnEarlierAnswerForConsent(boolean runs) throws IOException {
        answer(Stage.DONE);
        assertThatThrownBy(() -> fetch(() -> polls++ == 0 || runs ? RUNS : Optional.empty()))
                .hasMessageContainingAll("no force request has been given", "has not said");
        assertThat(request).doesNotExist();
    }

    @Test
    void itAsksANodeThatHasRestartedAgain() throws IOException, InterruptedException {
        fetch(() -> ++polls < 3
                ? answerIfAsked(Stage.LOOKING, RUNS)
                : answerIfAsked(Stage.DONE, Optional.of(Instant.MAX)));
        assertThat(said).containsExactly("DONE");
    }

    @Test
    void itWaitsForTheFetchOfAnEarlierCommand() throws IOException, InterruptedException {
        answer(Stage.FETCHING);
        fetch(() -> ++polls < 12 ? RUNS : answerIfAsked(Stage.DONE, RUNS));
        assertThat(said).hasSize(2).endsWith("DONE");
    }

    private void fetch(ArchiveCopies.Starts node) throws IOException, InterruptedException {
        ClusterMap map = ClusterMap.empty(3, LedgerRules.defaults(1), SlotMap.even(2), SlotMap.even(2));
        new ArchiveCopies(directory, node, Duration.ofMillis(300), said::add).fetch(map, List.of(1),
                new ArchiveTerms("s3://archive", ArchiveTerms.Preference.ARCHIVE));
    }

    private Optional<Instant> answerIfAsked(Stage stage, Optional<Instant> start) throws IOException {
        if (Files.exists(request)) {
            assertThat(ConfigFiles.MAPPER.readTree(request).at("/terms/preference").asString()).isEqualTo("ARCHIVE");
            Files.delete(request);
            answer(stage);
        }
        return start;
    }

    private void answer(Stage stage) throws IOException {
        Files.write(directory.data().resolve("archive-answer-1"),
                ConfigFiles.MAPPER.writeValueAsBytes(new CopyRequest.Answer(stage, List.of(stage.name()))));
    }
}
