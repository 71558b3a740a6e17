package org.payledger.server.shipping;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;

/**
 * The files through which {@code force-quorum} has a running node bring one replica up to the shard's archive. The node does that
 * itself, since it has the credentials, and its replica's files are in use. It blocks.
 */
public record CopyRequest(NodeDirectory directory, int shard) {
    /** How far the node has got. */
    public enum Stage {
        LOOKING, FETCHING, DONE,
        /** It has kept its copy, since it cannot tell whether that or the archive's is from the later forced quorum. */
        UNDECIDED,
        /** The archive may hold something that the replica still lacks. */
        FAILED
    }

    /** @param news sentences for the operator */
    public record Answer(Stage stage, List<String> news) {}

    record Asked(String map, ArchiveTerms terms) {}

    /** A node of 0.6.0, which would answer a failure with DONE, looks for another name. */
    private static final String REQUEST = "archive-wanted-";

    /** The shards for which a request waits. */
    static List<Integer> waitingIn(NodeDirectory directory) throws IOException {
        return Disk.list(directory.data()).stream().map(file -> file.getFileName().toString())
                .filter(name -> name.matches(REQUEST + "[0-9]{1,9}"))
                .map(name -> Integer.valueOf(name.substring(REQUEST.length()))).toList();
    }

    /** @param map the latest that the operator has, since a node with a new disk may know of no archive */
    public void make(ClusterMap map, ArchiveTerms terms) throws IOException {
        Disk.replace(requestFile(), ConfigFiles.MAPPER.writeValueAsBytes(new Asked(Maps.text(map), terms)));
    }

    /** Takes back a request that the node has not taken. */
    public void withdraw() throws IOException {
        Files.deleteIfExists(requestFile());
    }

    /** Empty until the node has ended its work on the latest request. */
    public Optional<Answer> outcome() throws IOException {
        return Files.exists(requestFile())
                ? Optional.empty()
                : answer().filter(answer -> answer.stage != Stage.LOOKING && answer.stage != Stage.FETCHING);
    }

    /** What the node said last, which is about an earlier request until it has taken this one. */
    public Optional<Answer> answer() throws IOException {
        return Files.exists(answerFile())
                ? Optional.of(ConfigFiles.MAPPER.readValue(Disk.read(answerFile()), Answer.class))
                : Optional.empty();
    }

    Asked take() throws IOException {
        byte[] asked = Disk.read(requestFile());
        answer(new Answer(Stage.LOOKING, List.of()));
        Files.delete(requestFile());
        return ConfigFiles.MAPPER.readValue(asked, Asked.class);
    }

    void answer(Answer answer) throws IOException {
        Disk.replace(answerFile(), ConfigFiles.MAPPER.writeValueAsBytes(answer));
    }

    private Path requestFile() {
        return directory.data().resolve(REQUEST + shard);
    }

    private Path answerFile() {
        return directory.data().resolve("archive-answer-" + shard);
    }
}
