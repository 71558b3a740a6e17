package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.server.archive.AllAtOnce;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.server.objects.ObjectStore;

/** A directory and a real S3 server keep the same promises. */
@Timeout(180)
class ObjectStoreTest {
    enum Kind {
        DIRECTORY, S3
    }

    @TempDir
    static Path serverDirectory;
    private static @Nullable S3Server server;

    @TempDir
    Path root;

    @AfterAll
    static void stopServer() {
        if (server != null) server.close();
    }

    private ObjectStore open(Kind kind) throws IOException, InterruptedException {
        if (kind == Kind.DIRECTORY) return new DirectoryStore(root.resolve("objects"));
        if (server == null) server = new S3Server(serverDirectory);
        return server.store(root.getFileName() + "/");
    }

    @Test
    void aDirectoryThatCannotBeReadIsNotTakenToBeEmpty(@TempDir Path folder) throws IOException {
        var store = new DirectoryStore(Files.createFile(folder.resolve("archive")));
        assertThatThrownBy(() -> store.list("ledger/")).hasMessageContaining("Not a directory");
        assertThatThrownBy(() -> store.download("ledger/one", folder.resolve("copy")))
                .hasMessageContaining("Not a directory");
    }

    @Test
    void manyMayCreateOneRootAtOnceAndEachFindsItPrivate() throws Exception {
        try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
            for (int round = 0; round < 500; round++) {
                var store = new DirectoryStore(root.resolve("objects-" + round));
                assertThat(AllAtOnce.run(IntStream.range(0, 8).boxed().toList(), threads, _ -> {
                    store.createRoot();
                    return PosixFilePermissions.toString(Files.getPosixFilePermissions(store.root()));
                })).containsOnly("rwx------");
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void ofManyWhoCreateOneNameOnlyOneWins(Kind kind) throws Exception {
        try (ObjectStore store = open(kind); ExecutorService threads = Executors.newFixedThreadPool(8)) {
            for (int round = 0; round < 3; round++) {
                String name = "log/" + round;
                List<Boolean> won = AllAtOnce.run(IntStream.range(0, 8).boxed().toList(), threads,
                        racer -> store.create(name, new byte[]{(byte) racer}));
                assertThat(won).containsOnlyOnce(true);
                assertThat(store.read(name)).containsExactly(won.indexOf(true));
            }
            assertThat(store.list("log/")).hasSize(3);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aFileOfAnySizeComesBackAsItWas(Kind kind) throws Exception {
        try (ObjectStore store = open(kind)) {
            for (int size : List.of(17 << 20, 8 << 20, 5, 0)) {
                byte[] bytes = new byte[size];
                new SplittableRandom(size).nextBytes(bytes);
                store.upload("files/one", Files.write(root.resolve("sent"), bytes));
                store.download("files/one", root.resolve("received"));
                assertThat(Files.mismatch(root.resolve("received"), root.resolve("sent"))).as("of %d bytes", size)
                        .isEqualTo(-1);
                assertThat(store.read("files/one", 9)).isEqualTo(Arrays.copyOf(bytes, Math.min(9, size)));
                assertThat(store.list("files/")).map(ObjectStore.Listed::bytes).containsExactly((long) size);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aListingHasOneFolderInOrderAcrossPages(Kind kind) throws Exception {
        try (ObjectStore store = open(kind); ExecutorService threads = Executors.newFixedThreadPool(8)) {
            List<Integer> numbers = IntStream.range(1000, 2050).boxed().toList();
            AllAtOnce.run(numbers, threads, number -> store.create("a/log/" + number, new byte[1]));
            store.create("a/origin", new byte[1]);
            store.create("ab/origin", new byte[1]);

            assertThat(store.list("")).map(ObjectStore.Listed::name).containsExactly("a/", "ab/");
            assertThat(store.list("a/")).map(ObjectStore.Listed::name).containsExactly("log/", "origin");
            assertThat(store.list("a/log/")).map(each -> Integer.valueOf(each.name())).isEqualTo(numbers);
            assertThat(store.list("a/log/", "1001", "1004")).map(ObjectStore.Listed::name).containsExactly("1002",
                    "1003");
            assertThat(store.list("b/")).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aMissingObjectIsNamed(Kind kind) throws Exception {
        try (ObjectStore store = open(kind)) {
            assertThat(store.create("gone", new byte[1])).isTrue();
            assertThat(store.create("gone", new byte[4 << 20])).isFalse();
            store.delete("gone");
            store.delete("gone");
            assertThatThrownBy(() -> store.read("gone")).isInstanceOf(BadObject.class)
                    .hasMessage(store.describe("gone") + " is missing");
            assertThatThrownBy(() -> store.download("gone", root.resolve("copy"))).isInstanceOf(BadObject.class);
        }
    }
}
