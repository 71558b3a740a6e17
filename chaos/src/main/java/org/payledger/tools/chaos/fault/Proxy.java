package org.payledger.tools.chaos.fault;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Relays TCP from one loopback port to another. A blocked direction is silent, as in a real partition: its bytes wait,
 * and arrive late unless the connections are reset first.
 */
public final class Proxy implements AutoCloseable {
    private static final int BUFFER_BYTES = 32 * 1024;

    /** One direction of every connection. */
    public static final class Gate {
        private boolean blocked;

        public synchronized void setBlocked(boolean value) {
            blocked = value;
            notifyAll();
        }

        private synchronized boolean isBlocked() {
            return blocked;
        }

        private synchronized void pass() throws InterruptedException {
            while (blocked)
                wait();
        }
    }

    private final Gate toTarget = new Gate();
    private final Gate fromTarget = new Gate();
    private final ServerSocket listener;
    private final int targetPort;
    private final Set<Socket> open = ConcurrentHashMap.newKeySet();
    private volatile double cutShare;

    public Proxy(int targetPort) throws IOException {
        this(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), targetPort);
    }

    public Proxy(InetSocketAddress address, int targetPort) throws IOException {
        this.targetPort = targetPort;
        listener = new ServerSocket(address.getPort(), 1024, address.getAddress());
        Thread.startVirtualThread(this::accept);
    }

    public int port() {
        return listener.getLocalPort();
    }

    Gate toTarget() {
        return toTarget;
    }

    public Gate fromTarget() {
        return fromTarget;
    }

    /** Makes this share of reads be passed on only up to a random byte, after which the connection ends. */
    public void setCutShare(double share) {
        cutShare = share;
    }

    public void heal(boolean loseBytes) {
        if (loseBytes && (toTarget.isBlocked() || fromTarget.isBlocked())) open.forEach(Proxy::end);
        toTarget.setBlocked(false);
        fromTarget.setBlocked(false);
    }

    private void accept() {
        while (!listener.isClosed()) {
            try {
                Socket caller = listener.accept();
                Thread.startVirtualThread(() -> relay(caller));
            } catch (IOException _) {
                // The proxy was closed, or the caller has gone already.
            }
        }
    }

    private void relay(Socket caller) {
        open.add(caller);
        try (caller; var target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            Thread.startVirtualThread(() -> copy(target, caller, fromTarget));
            copy(caller, target, toTarget);
        } catch (IOException _) {
            // The target is down, and the caller sees its connection end.
        } finally {
            open.remove(caller);
        }
    }

    private void copy(Socket from, Socket to, Gate gate) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (from; to) {
            to.setTcpNoDelay(true);
            InputStream in = from.getInputStream();
            OutputStream out = to.getOutputStream();
            while (true) {
                int count = in.read(buffer);
                gate.pass();
                if (count < 0 || from.isClosed() || to.isClosed()) return;
                boolean cut = ThreadLocalRandom.current().nextDouble() < cutShare;
                out.write(buffer, 0, cut ? ThreadLocalRandom.current().nextInt(count + 1) : count);
                if (cut) return;
            }
        } catch (IOException | InterruptedException _) {
            // Either side has gone, and closing both passes that on.
        }
    }

    private static void end(Socket socket) {
        try {
            socket.close();
        } catch (IOException _) {
            // It has ended already.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        open.forEach(Proxy::end);
        heal(false);
    }
}
