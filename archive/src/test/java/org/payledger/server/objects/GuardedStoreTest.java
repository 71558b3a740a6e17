package org.payledger.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A named pipe stands for a file on a dead mount, since opening it blocks until somebody writes to it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GuardedStoreTest {
    @TempDir
    Path root;

    @Test
    void aReadThatHangsIsAnsweredByTheMountThatReplacesIt() throws Exception {
        Path pipe = pipe("origin");
        var read = new FutureTask<>(() -> Location.of(root).open().read("origin"));
        Thread.ofPlatform().daemon().start(read);
        Thread.sleep(1000);
        Files.createLink(root.resolve("dead"), pipe);
        Files.move(Files.write(root.resolve("standby"), new byte[]{7}), pipe, StandardCopyOption.ATOMIC_MOVE);
        assertThat(read.get()).containsExactly(7);
    }

    @Test
    void silenceEndsACallAndIsNoSignOfAbsence() throws Exception {
        pipe("origin");
        assertThatThrownBy(() -> impatient().read("origin")).isExactlyInstanceOf(IOException.class)
                .hasMessageEndingWith("origin does not answer");
        assertThatThrownBy(() -> Location.of(root).open().read("no/such/name")).isInstanceOf(BadObject.class);
    }

    @Test
    void aCallThatKeepsMovingOutlastsTheDeadline() throws Exception {
        Path source = pipe("source");
        var upload = new FutureTask<>(() -> {
            impatient().upload("object", source);
            return true;
        });
        Thread.ofPlatform().daemon().start(upload);
        try (OutputStream out = Files.newOutputStream(source)) {
            for (int i = 0; i < 60; i++) {
                out.write(i);
                Thread.sleep(50);
            }
        }
        upload.get();
        assertThat(root.resolve("object")).hasSize(60);
    }

    @Test
    void anUploadThatWasGivenUpStoresNothingThatItReadsLater() throws Exception {
        Path source = pipe("source");
        assertThatThrownBy(() -> impatient().upload("object", source)).hasMessageEndingWith("does not answer");
        Files.write(source, new byte[]{1});
        Thread.sleep(1000);
        assertThat(root.resolve("object")).doesNotExist();
    }

    /** A month of log has over half a million names, of which most listings want only the last few. */
    @Test
    void aListingIsMovingWhileItPassesOverNames() throws IOException {
        Files.createFile(Files.createDirectory(root.resolve("log")).resolve("1"));
        try (var progress = new Progress()) {
            assertThat(progress.during(() -> new DirectoryStore(root).list("log/", "2"))).isEmpty();
            assertThat(progress.wasMade()).isTrue();
        }
    }

    /** A few minutes of a hang leave as many calls behind. */
    @Test
    void aNewMountIsTriedAtOnceAfterALongHang() throws Exception {
        Path pipe = pipe("dead");
        ObjectStore store = impatient();
        store.create("origin", new byte[]{7});
        try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 300; i++)
                callers.submit(() -> store.read("dead"));
        }
        try {
            assertThatCode(() -> store.read("origin")).as("the new mount").doesNotThrowAnyException();
        } finally {
            Files.write(pipe, new byte[0]);
        }
    }

    @Test
    void aFileThatHangsKeepsFewThreadsAndIsReadOnceItIsReplaced() throws Exception {
        Path pipe = pipe("dead");
        Path kept = Files.createLink(root.resolve("kept"), pipe);
        ObjectStore store = impatient();
        store.create("origin", new byte[]{7});
        var threads = new ThreadGroup("callers");
        try {
            for (int round = 0; round < 3; round++) {
                try (var callers = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().group(threads).factory())) {
                    for (int i = 0; i < 40; i++)
                        callers.submit(() -> store.read("dead"));
                }
                assertThat(store.read("origin")).containsExactly(7);
            }
            awaitAtMost(64, threads);
            assertThat(threads.activeCount()).as("threads that are left behind").isBetween(1, 64);

            Files.move(Files.write(root.resolve("standby"), new byte[]{8}), pipe, StandardCopyOption.ATOMIC_MOVE);

            assertThat(store.read("dead")).containsExactly(8);
            assertThat(store.create("log/1", new byte[]{9})).isTrue();
            assertThat(store.create("log/2", new byte[]{9})).isTrue();
            store.delete("log/1");
            assertThat(store.list("log/")).extracting(ObjectStore.Listed::name).containsExactly("2");
        } finally {
            Files.write(kept, new byte[0]);
        }
    }

    /** A probe does not open the file that an upload reads, so it cannot foresee this hang. */
    @Test
    void writesThatHangUnforeseenLeaveThreadsForListings() throws Exception {
        Path source = pipe("source");
        ObjectStore store = impatient();
        var threads = new ThreadGroup("callers");
        try {
            for (int round = 0; round < 2; round++) {
                try (var callers = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().group(threads).factory())) {
                    for (int i = 0; i < 200; i++) {
                        callers.submit(() -> {
                            store.upload("log/1", source);
                            return true;
                        });
                    }
                }
                assertThat(store.list("claims/")).isEmpty();
            }
            assertThat(threads.activeCount()).as("threads that are left behind").isLessThan(270);
        } finally {
            Files.write(source, new byte[0]);
            awaitAtMost(0, threads);
        }
    }

    private static void awaitAtMost(int count, ThreadGroup threads) throws InterruptedException {
        for (int waits = 0; waits < 100 && threads.activeCount() > count; waits++)
            Thread.sleep(100);
    }

    private ObjectStore impatient() {
        return new GuardedStore(new DirectoryStore(root),
                new GuardedStore.Limits(Duration.ofSeconds(2), Duration.ofSeconds(1), Duration.ZERO));
    }

    private Path pipe(String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("mkfifo", root.resolve(name).toString()).start().waitFor()).isZero();
        return root.resolve(name);
    }
}
