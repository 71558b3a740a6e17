package org.payledger.tools.importer;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Fixed;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.LockFile;

/**
 * Where an import keeps all its state. One process at a time builds in it. {@code finish} leaves its {@link Request} here, so that
 * a builder that is running, with its stores in memory, can carry that out.
 */
record WorkDirectory(Path root) {
    private static final SealedFile FORMAT = new SealedFile(0x504c4957, 1);
    private static final String COMMIT = "commit";
    private static final String BUILDER_LOCK = "builder.lock";
    private static final Set<String> BEFORE_THE_FIRST_COMMIT = Set.of(BUILDER_LOCK, COMMIT + ".draft", "lost+found");

    /** @param rehearsal the location for a rehearsal's backup, or null to finish for real */
    record Request(@Fixed long id, int file, @Nullable String rehearsal) {
        /** The file of a request that only calls the one before it off. */
        static final int CANCEL = 0;

        boolean cancels() {
            return file == CANCEL;
        }
    }

    /** A request stands until it has one. */
    record Answer(@Fixed long request, Outcome outcome, String text) {
        enum Outcome {
            DONE,
            /** No import has been handed over, so the old system may reopen. */
            REFUSED,
            /** An earlier request has finished the import in another way. */
            TOO_LATE,
            /** This import has not finished, and the archive cannot show whether another has. */
            UNKNOWN
        }
    }

    static String rowsOf(int shard) {
        return "shard-" + shard;
    }

    static String indexOf(int shard) {
        return "index-" + shard;
    }

    /** Creates it if need be. Much in it is deleted sooner or later, so it must hold nothing of the user's. */
    void requireOwn() throws IOException {
        Disk.createDirectories(root);
        if (Files.notExists(root.resolve(COMMIT))
                && !Disk.list(root).stream()
                        .allMatch(file -> BEFORE_THE_FIRST_COMMIT.contains(file.getFileName().toString())))
            throw new CommandFailure(root + " holds other files than an import's: give an empty directory as --work");
    }

    /** Null if another process builds here. */
    @Nullable
    FileChannel tryToBuild() throws IOException {
        return LockFile.tryLock(root.resolve(BUILDER_LOCK));
    }

    /** Null if another process waits for its request. */
    @Nullable
    FileChannel tryToRequest() throws IOException {
        return LockFile.tryLock(root.resolve("request.lock"));
    }

    Path store(String name) {
        return root.resolve("stores").resolve(name);
    }

    Path checkpoint(int file) {
        return root.resolve("checkpoints").resolve(Integer.toString(file));
    }

    /** The files after which a checkpoint was begun that is still here, in order. */
    List<Integer> checkpoints() throws IOException {
        Path folder = root.resolve("checkpoints");
        return Files.notExists(folder)
                ? List.of()
                : Disk.list(folder).stream().map(each -> each.getFileName().toString())
                        .filter(name -> name.matches("[0-9]{1,9}")).map(Integer::valueOf).sorted().toList();
    }

    /** The settled states of a finish or a rehearsal. */
    Path settled() {
        return root.resolve("settled");
    }

    Path scratch() {
        return root.resolve("scratch");
    }

    Path readBack(int shard) {
        return root.resolve("read-back-" + shard);
    }

    Path ids() {
        return root.resolve("ids");
    }

    /** Where a file's new ids are written until it is committed. */
    Path draftOfIds(int file) {
        return root.resolve("ids-" + file + ".draft");
    }

    /** Call it after a commit, and again after a restart. */
    void publishIds(int committed) throws IOException {
        Disk.createDirectories(ids());
        if (Files.notExists(draftOfIds(committed))) return;
        Files.move(draftOfIds(committed), ids().resolve(Export.nameOf(committed)), StandardCopyOption.ATOMIC_MOVE);
        Disk.sync(ids());
    }

    Optional<Commit> commit() throws IOException {
        return read(COMMIT, Commit.class);
    }

    void commit(Commit commit) throws IOException {
        write(COMMIT, Commit.class, commit);
    }

    /** The latest request, unless it has been answered. */
    Optional<Request> request() throws IOException {
        Optional<Request> latest = latestRequest();
        return latest.isPresent() && answerTo(latest.get()).isEmpty() ? latest : Optional.empty();
    }

    Optional<Request> latestRequest() throws IOException {
        return read("request", Request.class);
    }

    /** The time that the states which were last offered to the nodes end at. */
    long cutOverMicros() throws IOException {
        return read("cut-over", Long.class).orElse(0L);
    }

    void cutOver(long micros) throws IOException {
        write("cut-over", Long.class, micros);
    }

    void request(Request request) throws IOException {
        write("request", Request.class, request);
    }

    Optional<Answer> answerTo(Request request) throws IOException {
        return read("answer", Answer.class).filter(answer -> answer.request == request.id);
    }

    void answer(Answer answer) throws IOException {
        write("answer", Answer.class, answer);
    }

    private <T> Optional<T> read(String name, Class<T> type) throws IOException {
        Path file = root.resolve(name);
        return Files.notExists(file) ? Optional.empty() : Optional.of(Codec.of(type).decode(FORMAT.read(file)));
    }

    private <T> void write(String name, Class<T> type, T value) throws IOException {
        FORMAT.write(root.resolve(name), Codec.of(type).encode(value));
    }
}
