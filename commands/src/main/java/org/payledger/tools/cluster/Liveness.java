package org.payledger.tools.cluster;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Address;
import org.payledger.server.cluster.Member;

/** What a node's ports show from here. A node votes long before it listens for clients, so its peer port comes first. */
enum Liveness {
    /** Its peer port holds a connection open, at some address of its name. */
    RUNNING,
    /** Every address of its name refuses connections to both of its ports, and no override leads to anything. */
    STOPPED,
    UNKNOWN;

    private static final int CONNECT_MILLIS = 2_000;
    private static final int LINGER_MILLIS = 300;

    /** What one address does with a connection. */
    private enum Answer {
        REFUSES,
        /** A forwarded port does so at once if nothing is behind it, but also if it is cut off from what is. */
        CLOSES,
        HOLDS,
        NONE
    }

    /**
     * Looks at all the nodes at once.
     *
     * @param overrides where this node dials some of them, in place of the map's address
     */
    static Map<Integer, Liveness> of(List<Member> nodes, Map<Integer, Address> overrides) throws InterruptedException {
        List<Callable<Liveness>> looks = new ArrayList<>();
        nodes.forEach(node -> looks.add(() -> of(node, overrides.get(node.id()))));
        Map<Integer, Liveness> seen = new TreeMap<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Liveness>> found = threads.invokeAll(looks);
            for (int i = 0; i < nodes.size(); i++)
                seen.put(nodes.get(i).id(), found.get(i).resultNow());
        }
        return seen;
    }

    private static Liveness of(Member node, @Nullable Address override) {
        Set<Answer> listed = answersAt(node.peer());
        if (listed.contains(Answer.HOLDS)) return RUNNING;
        listed.addAll(answersAt(Address.parse(node.url().substring(node.url().indexOf("//") + 2))));
        if (!listed.equals(Set.of(Answer.REFUSES))) return UNKNOWN;
        // An override is often a tunnel, which can pass the node's refusal on only by closing. One that holds a connection may
        // be stalled, so the operator may still speak for its node.
        return override == null || Set.of(Answer.REFUSES, Answer.CLOSES).containsAll(answersAt(override))
                ? STOPPED
                : UNKNOWN;
    }

    private static Set<Answer> answersAt(Address name) {
        Set<Answer> answers = EnumSet.noneOf(Answer.class);
        try {
            name.resolveAll().forEach(address -> answers.add(answerAt(address)));
        } catch (UnknownHostException _) {
            answers.add(Answer.NONE);
        }
        return answers;
    }

    private static Answer answerAt(InetSocketAddress address) {
        try (var socket = new Socket()) {
            socket.connect(address, CONNECT_MILLIS);
            return awaitClose(socket);
        } catch (ConnectException _) {
            return Answer.REFUSES;
        } catch (IOException _) {
            return Answer.NONE;
        }
    }

    private static Answer awaitClose(Socket socket) throws IOException {
        socket.setSoTimeout(LINGER_MILLIS);
        try {
            return socket.getInputStream().read() < 0 ? Answer.CLOSES : Answer.HOLDS;
        } catch (SocketTimeoutException _) {
            return Answer.HOLDS;
        } catch (SocketException _) {
            return Answer.CLOSES;
        }
    }
}
