package org.payledger.tools.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.net.BindException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Address;
import org.payledger.runtime.LowPriority;
import org.payledger.server.cluster.HeapRoom;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.process.Server;
import org.payledger.server.process.WarmUp;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.FileFailures;
import org.payledger.tools.cli.CommandFailure;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code payledger node}. */
@Command(name = "node", description = "Run one node. SIGTERM hands its shards over, then stops it.")
public final class NodeCommand implements Callable<Integer> {
    /** How a node's log begins to say why it stops. */
    static final String STOPS = "This node stops, since ";
    static final String CHILD = "--child";
    private static final int AS_IF_BY_SIGTERM = 143;
    private static final long LONGEST_PAUSE_SECONDS = 10;

    @Option(names = "--dir", paramLabel = "D", description = "The node's directory, from init or up. Default with --join: "
            + JoinOptions.DEFAULT_DIRECTORY)
    private @Nullable Path dir;

    @ArgGroup(exclusive = false)
    private @Nullable JoinOptions joining;

    @ArgGroup(exclusive = false)
    private @Nullable PodOptions pod;

    @Option(names = "--join-only", description = "With --join or --pod: write the directory, and do not run the node.")
    private boolean joinsOnly;

    @Option(names = "--live", paramLabel = "HOST:PORT", description = "Answer GET /live there from the start, in plain HTTP, for a liveness probe.")
    private @Nullable String live;

    @Spec
    private CommandSpec spec;

    /** The parent holds the node's standard input, which therefore ends when the parent does, even by SIGKILL. */
    @Option(names = CHILD, hidden = true)
    private boolean child;
    private final CountDownLatch parentEnded = new CountDownLatch(1);
    private volatile @Nullable Server running;
    private volatile boolean orphaned;
    private volatile boolean givenUp;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (dir == null && joining == null) throw new ParameterException(spec.commandLine(), "Give --dir or --join");
        if (joining != null && pod != null)
            throw new ParameterException(spec.commandLine(), "Give --join or --pod, not both");
        if (joinsOnly && joining == null && pod == null)
            throw new ParameterException(spec.commandLine(), "--join-only needs --join or --pod");
        if (live != null) LivenessProbe.start(liveAddress(live), this::turns);
        return run(new NodeDirectory(dir == null ? Path.of(JoinOptions.DEFAULT_DIRECTORY) : dir));
    }

    /** Runs the node until it ends, and returns the exit code. */
    public int run(NodeDirectory directory) throws IOException, InterruptedException {
        if (!child) TemporaryCluster.around(directory).refuseIfLeftOver();
        if (!joinsOnly) System.setProperty("logback.configurationFile", "logback-node.xml");
        if (joining != null) joining.join(directory, joinsOnly, spec.commandLine().getOut()::println);
        if (pod != null) pod.prepare(directory, spec.commandLine().getOut()::println);
        if (joinsOnly) return 0;
        // TLS passes its key through key stores that have no password and never leave memory, so stretching one only costs time.
        System.setProperty("keystore.pkcs12.keyPbeIterationCount", "1");
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, failure) -> LoggerFactory.getLogger(Server.class).error("Thread {} failed", thread.getName(),
                        failure));
        LowPriority.lowerOptimizingCompiler();
        if (!child) HeapToucher.start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!orphaned && !givenUp) LoggerFactory.getLogger(Server.class).info(STOPS + "it was sent a signal");
            if (running != null) stop(running, directory);
            LogQueue.flush();
        }, "stop"));
        if (child) Thread.ofPlatform().name("watch-parent").daemon().start(() -> watchParent(directory));
        try {
            Server node = startOnceTheDiskWorks(directory);
            running = node;
            node.unsupported().thenAccept(reason -> new Thread(() -> giveUp(reason), "give-up").start());
        } catch (BindException e) {
            throw new CommandFailure(
                    "cannot listen for clients on " + directory.readConfig().httpListen() + ": " + e.getMessage());
        } catch (UnknownFormat e) {
            throw new CommandFailure(String.valueOf(e.getMessage()));
        } catch (Error e) {
            // It would end only this thread, and leave a node that votes and never listens.
            throw new IllegalStateException("the node could not start", e);
        } finally {
            // The command then ends with the reason.
            if (running == null) givenUp = true;
        }
        parentEnded.await();
        LoggerFactory.getLogger(Server.class).info(STOPS + "the process that started it has ended");
        orphaned = true;
        return AS_IF_BY_SIGTERM;
    }

    private Address liveAddress(String text) {
        try {
            // A pod's address comes without brackets, whichever kind it is.
            return Address.parse(text.replaceFirst("^([0-9a-fA-F.]*:[0-9a-fA-F.:]*):([0-9]+)$", "[$1]:$2"));
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), "--live: " + e.getMessage());
        }
    }

    /** A node that is still starting waits for its disk or its peers, which no restart would hasten. */
    private CompletableFuture<?> turns() {
        Server node = running;
        return node == null ? CompletableFuture.completedFuture(true) : node.turns();
    }

    /** A running node outlasts a disk that is full or failing, and so does one that starts. */
    private Server startOnceTheDiskWorks(NodeDirectory directory) throws IOException, InterruptedException {
        for (long pauseSeconds = 1;; pauseSeconds = Math.min(LONGEST_PAUSE_SECONDS, 2 * pauseSeconds)) {
            try {
                directory.sync();
                if (directory.isNew()) requireRoom(directory);
                // Whoever starts a cluster on one machine wants it at once.
                return Server.start(directory, child ? WarmUp.NONE : new Rehearsal(directory));
            } catch (IOException | RuntimeException e) {
                if (!FileFailures.isOfDisk(e)) throw e;
                LoggerFactory.getLogger(Server.class).error("This node cannot start until its disk works: {}",
                        CommandFailure.describe(e));
                if (parentEnded.await(pauseSeconds, TimeUnit.SECONDS)) throw e;
            }
        }
    }

    private void watchParent(NodeDirectory directory) {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            LoggerFactory.getLogger(Server.class).warn("Could not read the pipe from the process that started it", e);
        }
        parentEnded.countDown();
        // Its start would otherwise go on waiting, perhaps for ever.
        if (awaitsOthers(directory)) {
            orphaned = true;
            System.exit(AS_IF_BY_SIGTERM);
        }
    }

    private static boolean awaitsOthers(NodeDirectory directory) {
        try {
            return Files.exists(directory.awaitedImport())
                    || Maps.load(directory).isNewcomer(directory.readConfig().node());
        } catch (IOException _) {
            return false;
        }
    }

    /** A node that has data always starts, and {@code status} says if its heap is too small. */
    private static void requireRoom(NodeDirectory directory) throws IOException {
        int replicas = HeapRoom.dueTo(directory.readConfig().node(), Maps.load(directory).current());
        HeapRoom.shortfall(replicas, HeapRoom.ofThisNode()).ifPresent(shortfall -> {
            throw new CommandFailure("this node would run out of memory, since " + shortfall
                    + ": raise it in jvm.options, or use more nodes or fewer shards");
        });
    }

    private void giveUp(String reason) {
        givenUp = true;
        LoggerFactory.getLogger(Server.class).error(STOPS + "{}", reason);
        System.exit(1);
    }

    private void stop(Server node, NodeDirectory directory) {
        node.close();
        try {
            if (orphaned) TemporaryCluster.around(directory).removeIfIdle();
        } catch (IOException e) {
            LoggerFactory.getLogger(Server.class).warn("Could not delete the temporary cluster", e);
        }
    }
}
