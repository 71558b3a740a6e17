package org.payledger.tools.cluster;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ForceOrder;
import org.payledger.net.Address;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.process.PidFile;
import org.payledger.tools.cli.CommandFailure;

/**
 * Gives a node the orders to force quorums. Its replicas cannot tell a dead peer from one that is cut off, so this looks at
 * each peer's HTTP port, which is a second way to it, and leaves those that it cannot see to the operator's word.
 */
final class ForcedQuorumOrders {
    private enum Sign {
        RUNNING,
        /** Its machine answers, and says that nothing listens. */
        STOPPED,
        SILENT
    }

    private static final int CONNECT_MILLIS = 2_000;
    private static final int LINGER_MILLIS = 300;

    private ForcedQuorumOrders() {}

    /** Returns the node's number. */
    static int give(NodeDirectory directory, List<Integer> shards, List<Integer> named)
            throws IOException, InterruptedException {
        int node = directory.readConfig().node();
        ClusterMap map = Maps.load(directory).current();
        if (!map.shardsOn(node).containsAll(shards)) {
            throw new CommandFailure("node " + node + " holds only the shards " + map.shardsOn(node));
        }
        if (PidFile.holder(directory).isEmpty()) {
            throw new CommandFailure(
                    "node " + node + " is not running. Start it and every other survivor first, so that"
                            + " it can check that the shards have no leader and that no peer has more of their logs");
        }
        if (named.stream().anyMatch(other -> other == node || other < 0 || other >= map.members().size())) {
            throw new CommandFailure(
                    "--gone takes the numbers of other nodes, from 0 to " + (map.members().size() - 1));
        }
        Map<Integer, Sign> signs = lookAt(map.present());
        List<Integer> gone = map.members().stream().map(Member::id)
                .filter(other -> named.contains(other) || signs.getOrDefault(other, Sign.STOPPED) == Sign.STOPPED)
                .toList();
        List<Integer> silent = shards.stream().flatMap(shard -> map.holdersOf(shard).stream()).distinct().sorted()
                .filter(other -> other != node && !gone.contains(other) && signs.get(other) == Sign.SILENT).toList();
        if (!silent.isEmpty()) {
            throw new CommandFailure(
                    "the machines of the nodes " + silent + " do not answer. They may only be cut off, and"
                            + " still serve. Make sure that they are down for good, and then name them with --gone");
        }
        for (int shard : shards)
            Consensus.forceQuorum(directory.consensus(), shard, new ForceOrder(gone, map.isFounding(shard)));
        return node;
    }

    private static Map<Integer, Sign> lookAt(List<Member> nodes) throws InterruptedException {
        List<Callable<Sign>> looks = new ArrayList<>();
        nodes.forEach(
                node -> looks.add(() -> lookAt(Address.parse(node.url().substring(node.url().indexOf("//") + 2)))));
        Map<Integer, Sign> signs = new TreeMap<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Sign>> found = threads.invokeAll(looks);
            for (int i = 0; i < nodes.size(); i++)
                signs.put(nodes.get(i).id(), found.get(i).resultNow());
        }
        return signs;
    }

    private static Sign lookAt(Address address) {
        try (var socket = new Socket()) {
            socket.connect(address.resolve(), CONNECT_MILLIS);
            return awaitClose(socket);
        } catch (ConnectException _) {
            return Sign.STOPPED;
        } catch (IOException _) {
            return Sign.SILENT;
        }
    }

    /** A forwarded port, such as a container's, accepts a connection and closes it at once if nothing is behind it. */
    private static Sign awaitClose(Socket socket) throws IOException {
        socket.setSoTimeout(LINGER_MILLIS);
        try {
            return socket.getInputStream().read() < 0 ? Sign.STOPPED : Sign.RUNNING;
        } catch (SocketTimeoutException _) {
            return Sign.RUNNING;
        } catch (SocketException _) {
            return Sign.STOPPED;
        }
    }
}
