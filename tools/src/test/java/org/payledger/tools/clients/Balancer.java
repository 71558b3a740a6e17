package org.payledger.tools.clients;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** A TCP load balancer. Each connection stays with the port that was its target when the connection was made. */
final class Balancer implements AutoCloseable {
    /** Passes on all that one end sends on one connection. */
    interface Relay {
        void pass(InputStream from, OutputStream to) throws IOException, InterruptedException;
    }

    private final ServerSocket server = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
    private volatile int target;

    Balancer(int target, Relay answers) throws IOException {
        this(target, InputStream::transferTo, answers);
    }

    Balancer(int target, Relay requests, Relay answers) throws IOException {
        this.target = target;
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = server.accept();
                    Socket node = new Socket(InetAddress.getLoopbackAddress(), this.target);
                    Thread.startVirtualThread(() -> relay(client, node, requests));
                    Thread.startVirtualThread(() -> relay(node, client, answers));
                }
            } catch (IOException _) {
                // It was closed.
            }
        });
    }

    String url() {
        return "http://127.0.0.1:" + server.getLocalPort();
    }

    void sendNewConnectionsTo(int port) {
        target = port;
    }

    private static void relay(Socket from, Socket to, Relay relay) {
        try (from; to) {
            relay.pass(from.getInputStream(), to.getOutputStream());
        } catch (IOException | InterruptedException _) {
            // One end has gone, and the other is told by the closing.
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
