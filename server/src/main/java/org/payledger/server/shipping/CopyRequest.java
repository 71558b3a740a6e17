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
        UNDECIDED
    }

    /** @param news sentences for the operator */
    public record Answer(Stage stage, List<String> news) {}

    /** @param prefersArchive whether the operator has said that the archive's copy is the later */
    record Terms(String map, boolean prefersArchive) {}

    private static final String REQUEST = "archive-request-";

    /** The shards for which a request waits. */
    static List<Integer> waitingIn(NodeDirectory directory) throws IOException {
        return Disk.list(directory.data()).stream().map(file -> file.getFileName().toString())
                .filter(name -> name.matches(REQUEST + "[0-9]{1,9}"))
                .map(name -> Integer.valueOf(name.substring(REQUEST.length()))).toList();
    }

    /** @param map the latest that the operator has, since a node with a new disk may know of no archive */
    public void make(ClusterMap map, boolean prefersArchive) throws IOException {
        Files.deleteIfExists(answerFile());
        Disk.replace(requestFile(), ConfigFiles.MAPPER.writeValueAsBytes(new Terms(Maps.text(map), prefersArchive)));
    }

    /** Takes back a request that the node has not taken, and deletes any answer. */
    public void withdraw() throws IOException {
        Files.deleteIfExists(requestFile());
        Files.deleteIfExists(answerFile());
    }

    /** Empty until the node has taken the request. */
    public Optional<Answer> answer() throws IOException {
        return Files.exists(answerFile())
                ? Optional.of(ConfigFiles.MAPPER.readValue(Disk.read(answerFile()), Answer.class))
                : Optional.empty();
    }

    Terms take() throws IOException {
        byte[] terms = Disk.read(requestFile());
        answer(new Answer(Stage.LOOKING, List.of()));
        Files.delete(requestFile());
        return ConfigFiles.MAPPER.readValue(terms, Terms.class);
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
