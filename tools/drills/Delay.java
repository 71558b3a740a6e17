import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** Relays loopback TCP as if over a long way. It takes the round trip in milliseconds, and then pairs of a port and its target. */
final class Delay {
    /** No bytes mean the end of the stream. */
    private record Piece(byte[] bytes, long dueNanos) {}

    private Delay() {}

    public static void main(String[] arguments) throws IOException {
        long oneWayNanos = Duration.ofMillis(Long.parseLong(arguments[0])).toNanos() / 2;
        for (int i = 1; i < arguments.length; i += 2) {
            var listener = new ServerSocket(Integer.parseInt(arguments[i]), 1024, InetAddress.getLoopbackAddress());
            int target = Integer.parseInt(arguments[i + 1]);
            Thread.ofPlatform().start(() -> accept(listener, target, oneWayNanos));
        }
    }

    private static void accept(ServerSocket listener, int port, long delayNanos) {
        while (!listener.isClosed()) {
            try {
                Socket caller = listener.accept();
                Thread.ofPlatform().start(() -> relay(caller, port, delayNanos));
            } catch (IOException _) {
                // The caller has gone already.
            }
        }
    }

    private static void relay(Socket caller, int port, long delayNanos) {
        try (caller; var target = new Socket(InetAddress.getLoopbackAddress(), port)) {
            Thread.ofPlatform().start(() -> copy(target, caller, delayNanos));
            copy(caller, target, delayNanos);
        } catch (IOException _) {
            // The target is down, and the caller sees its connection end.
        }
    }

    private static void copy(Socket from, Socket to, long delayNanos) {
        BlockingQueue<Piece> underWay = new ArrayBlockingQueue<>(4096);
        Thread reader = Thread.ofPlatform().start(() -> read(from, underWay, delayNanos));
        try (from; to) {
            to.setTcpNoDelay(true);
            for (Piece piece; (piece = underWay.take()).bytes.length > 0;) {
                Thread.sleep(Duration.ofNanos(piece.dueNanos - System.nanoTime()));
                to.getOutputStream().write(piece.bytes);
            }
        } catch (IOException | InterruptedException _) {
            reader.interrupt();
        }
    }

    private static void read(Socket from, BlockingQueue<Piece> underWay, long delayNanos) {
        byte[] buffer = new byte[32 << 10];
        try {
            try {
                for (int count; (count = from.getInputStream().read(buffer)) > 0;)
                    underWay.put(new Piece(Arrays.copyOf(buffer, count), System.nanoTime() + delayNanos));
            } finally {
                underWay.put(new Piece(new byte[0], 0));
            }
        } catch (IOException | InterruptedException _) {
            // Either side has gone.
        }
    }
}
