package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Passes a socket's bytes through a TLS engine. Between reads it keeps only the start of an unfinished record. */
final class TlsSocket implements Transport, Transport.Receiver {
    /** What the connections of one event loop share. The engine is quickest with arrays. */
    static final class Shared {
        private static final int RECORD_BYTES = 33 << 10;

        private final Executor loop;
        private final Executor handshakes;
        private final ByteBuffer sealedIn = ByteBuffer.allocate(Socket.READ_BYTES + RECORD_BYTES);
        private final ByteBuffer plainIn = ByteBuffer.allocate(Socket.READ_BYTES + 2 * RECORD_BYTES);
        private final ByteBuffer plainOut = ByteBuffer.allocate(16 << 10);
        private final ByteBuffer sealedOut = ByteBuffer.allocate(RECORD_BYTES);

        /**
         * @param handshakes does their arithmetic away from the loop. One costs as much as hundreds of requests, and slow
         *        answers make clients open more connections, so on a loop a few would lead to a storm
         */
        Shared(Executor loop, Executor handshakes) {
            this.loop = loop;
            this.handshakes = handshakes;
        }
    }

    private static final byte[] EMPTY = {};

    private final Socket socket;
    private final SSLEngine engine;
    private final Shared shared;
    private @Nullable Receiver receiver;
    private byte[] unopened = EMPTY;
    private boolean wanted = true;
    /** Whether a step of the handshake is away from the loop. */
    private boolean working;
    /** Whether the caller has yet to take a message of the protocol's own, of which it could ask for any number. */
    private boolean owing;
    private boolean established;
    private boolean inputEnded;
    private volatile boolean closed;

    TlsSocket(Socket socket, SSLEngine engine, Shared shared) {
        this.socket = socket;
        this.engine = engine;
        this.shared = shared;
        // An empty name chooses nothing, and the caller then speaks HTTP/1.1.
        engine.setHandshakeApplicationProtocolSelector(
                (_, offered) -> offered.contains(ApplicationProtocolNames.HTTP_2)
                        ? ApplicationProtocolNames.HTTP_2
                        : "");
    }

    @Override
    public void open(Receiver receiver) {
        this.receiver = receiver;
        socket.open(this);
    }

    @Override
    public void passTo(Receiver other) {
        receiver = other;
    }

    @Override
    public boolean write(ByteBuf plain) {
        ByteBuf sealed = ByteBufAllocator.DEFAULT
                .directBuffer(plain.readableBytes() + plain.readableBytes() / 128 + 64);
        try {
            while (plain.isReadable()) {
                ByteBuffer piece = shared.plainOut.clear();
                plain.getBytes(plain.readerIndex(), piece.limit(Math.min(piece.limit(), plain.readableBytes())));
                SSLEngineResult result = seal(piece.flip(), sealed);
                if (result.bytesProduced() == 0) throw new SSLException("the session takes no more data");
                plain.skipBytes(result.bytesConsumed());
            }
        } catch (SSLException e) {
            socket.fail(e);
        }
        plain.release();
        return socket.write(sealed);
    }

    @Override
    public void setReading(boolean reading) {
        wanted = reading;
        // While a step waits for its turn, the socket is read only to learn whether the caller has given up.
        socket.setReading(wanted && !owing && (!working || unopened.length == 0));
    }

    @Override
    public InetAddress caller() {
        return socket.caller();
    }

    @Override
    public void endOutput() {
        sayGoodbye();
        socket.endOutput();
    }

    @Override
    public void close() {
        sayGoodbye();
        socket.close();
    }

    @Override
    public int heldBytes() {
        return unopened.length;
    }

    @Override
    public void received(ByteBuffer bytes) {
        ByteBuffer sealed = shared.sealedIn.clear().put(unopened).put(bytes).flip();
        ByteBuffer plain = shared.plainIn.clear();
        boolean ended;
        try {
            ended = !working && unseal(sealed, plain);
        } catch (SSLException e) {
            sayGoodbye();
            socket.fail(e);
            return;
        }
        unopened = sealed.hasRemaining() && !ended ? new byte[sealed.remaining()] : EMPTY;
        sealed.get(unopened);
        if (working) setReading(wanted);
        if (!closed) Objects.requireNonNull(receiver).received(plain.flip());
        if (ended) inputEnded();
    }

    @Override
    public void inputEnded() {
        if (working && unopened.length == 0) socket.close();
        if (!inputEnded && !closed) Objects.requireNonNull(receiver).inputEnded();
        inputEnded = true;
    }

    @Override
    public void drained() {
        owing = false;
        setReading(wanted);
        Objects.requireNonNull(receiver).drained();
    }

    @Override
    public void closed() {
        closed = true;
        if (!working) ReferenceCountUtil.release(engine);
        Objects.requireNonNull(receiver).closed();
    }

    /** Opens every whole record, takes the steps that they call for, and returns whether the caller has said goodbye. */
    private boolean unseal(ByteBuffer sealed, ByteBuffer plain) throws SSLException {
        HandshakeStatus next = established ? HandshakeStatus.NOT_HANDSHAKING : engine.getHandshakeStatus();
        while (!closed) {
            if (next == HandshakeStatus.NEED_TASK) {
                if (established) throw new SSLException("a session may not be negotiated again");
                work();
                return false;
            }
            if (next != HandshakeStatus.NEED_WRAP && !sealed.hasRemaining()) return false;
            SSLEngineResult result = next == HandshakeStatus.NEED_WRAP ? speak() : engine.unwrap(sealed, plain);
            if (result.getStatus() == Status.BUFFER_OVERFLOW) throw new SSLException("a record is too large");
            if (result.getStatus() != Status.OK) return result.getStatus() == Status.CLOSED;
            next = result.getHandshakeStatus();
            established |= plain.position() > 0;
        }
        return false;
    }

    private void work() {
        working = true;
        CompletableFuture.runAsync(() -> {
            for (Runnable step; !closed && (step = engine.getDelegatedTask()) != null;) {
                step.run();
            }
        }, shared.handshakes).whenCompleteAsync((_, failure) -> {
            working = false;
            if (closed) {
                ReferenceCountUtil.release(engine);
            } else if (failure != null) {
                socket.close();
            } else {
                setReading(wanted);
                received(ByteBuffer.wrap(EMPTY));
            }
        }, shared.loop);
    }

    /** Sends a message of the protocol's own. */
    private SSLEngineResult speak() throws SSLException {
        SSLEngineResult result = engine.wrap(ByteBuffer.wrap(EMPTY), shared.sealedOut.clear());
        ByteBuf message = ByteBufAllocator.DEFAULT.directBuffer(result.bytesProduced());
        owing |= !socket.write(message.writeBytes(shared.sealedOut.flip()));
        setReading(wanted);
        return result;
    }

    private SSLEngineResult seal(ByteBuffer plain, ByteBuf sealed) throws SSLException {
        SSLEngineResult result = engine.wrap(plain, shared.sealedOut.clear());
        sealed.writeBytes(shared.sealedOut.flip());
        return result;
    }

    /** Sends the alert that ends the session, or that says why it failed. */
    private void sayGoodbye() {
        if (closed || working || engine.isOutboundDone()) return;
        engine.closeOutbound();
        try {
            speak();
        } catch (SSLException e) {
            socket.fail(e);
        }
    }
}
