import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.storage.files.Disk;

/** Runs a command, with a stopped replica's latest checkpoint in place of each {}, and lists that checkpoint's files anew. */
final class RelistCheckpoint {
    private RelistCheckpoint() {}

    /** The arguments are the replica's directory of checkpoints, and then the command. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        var checkpoints = new Checkpoints(Path.of(arguments[0]));
        Manifest latest = checkpoints.latest(file -> {
            throw new IOException(file + " is of an earlier release");
        });
        Path draft = checkpoints.beginDraft(0);
        for (Path file : Disk.list(checkpoints.filesOf(latest))) Files.move(file, draft.resolve(file.getFileName()));
        Disk.deleteTree(checkpoints.filesOf(latest).getParent());
        var command = Stream.of(arguments).skip(1).map(word -> word.equals("{}") ? draft.toString() : word).toList();
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) throw new IOException(command + " failed");
        checkpoints.commitDraft(draft, latest, Manifest.NONE);
    }
}
