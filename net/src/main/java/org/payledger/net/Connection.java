package org.payledger.net;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of an authenticated stream of messages between two nodes. It belongs to one loop. */
public interface Connection {
    /** Hears what happens to a connection, on its loop. */
    interface Listener {
        /** Some bytes have arrived, though perhaps not a whole message. */
        void heard();

        void received(Message message);

        /** Called once, unless the connection was closed from this end. */
        void closed(@Nullable Throwable cause);
    }

    /** The node that the other end says it is. */
    int node();

    /** A random number that the process at the other end chose when it started. */
    long process();

    /** How many of this release's cluster versions the other end lacks, at the least, as its handshake showed. */
    default int releasesBehind() {
        return 0;
    }

    /** Whether the other end is on this machine. */
    boolean isLoopback();

    /** Begins to pass on what happens, with whatever has happened so far. */
    void start(Listener listener);

    /**
     * Sends messages in one write.
     *
     * @param released runs when they have left this process, or never will
     */
    void write(List<Message> messages, Runnable released);

    /** Closes it after what has been written. */
    void close();
}
