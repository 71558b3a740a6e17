package org.payledger.tools.cluster;

import java.io.IOException;
import java.net.BindException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.node.Node;
import org.payledger.storage.UnknownFormat;
import org.payledger.tools.cli.CommandFailure;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code payledger node}. */
@Command(name = "node", description = "Run one node. SIGTERM hands its shards over, then stops it.")
public final class NodeCommand implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The node's directory, from init or up.")
    private Path dir;

    @Override
    public Integer call() throws IOException, InterruptedException {
        System.setProperty("logback.configurationFile", "logback-node.xml");
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, failure) -> LoggerFactory.getLogger(Node.class).error("Thread {} failed", thread.getName(),
                        failure));
        var directory = new NodeDirectory(dir);
        try {
            Node node = new Node(directory);
            Runtime.getRuntime().addShutdownHook(new Thread(node::close, "stop"));
        } catch (BindException e) {
            throw new CommandFailure(
                    "cannot listen for clients on " + directory.readConfig().httpListen() + ": " + e.getMessage());
        } catch (UnknownFormat e) {
            throw new CommandFailure(String.valueOf(e.getMessage()));
        }
        Thread.currentThread().join();
        return 0;
    }
}
