package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.nio.ByteBuffer;

/** The bytes of one connection, in plain text, through TLS, or in a stream of HTTP/2. It belongs to one event loop. */
interface Transport {
    /** What hears from a transport. */
    interface Receiver {
        /** @param bytes good only until this returns */
        void received(ByteBuffer bytes);

        /** The caller has closed its half. */
        void inputEnded();

        /** All that was left over from writes has gone. */
        void drained();

        /** Called once, whichever side closed it. */
        void closed();
    }

    /** Begins to read. */
    void open(Receiver receiver);

    /** Has another hear from it from now on. */
    void passTo(Receiver other);

    /** Takes over the buffer, and returns whether all has gone. If not, it is either drained or closed later. */
    boolean write(ByteBuf bytes);

    /** The same for the end of the last answer. */
    default boolean writeLast(ByteBuf bytes) {
        return write(bytes);
    }

    /** While this is off, what the caller sends waits in the kernel. */
    void setReading(boolean reading);

    /** Closes this side's half. Nothing may be left over from writes. */
    void endOutput();

    void close();

    /** The address at the other end. */
    InetAddress caller();

    /** The memory that it holds of what has arrived and could not yet be passed on. */
    int heldBytes();
}
