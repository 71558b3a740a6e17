package org.payledger.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.util.Locale;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * One HTTP/1.1 request whose body is written while its answer is read, both in chunks. The JDK's client cannot do
 * that, as it gives no answer until the request has ended. One thread may read while another writes.
 */
final class Duplex {
    static final int BUFFER_BYTES = 64 * 1024;

    private static final int MOST_HEAD_CHARS = 16 * 1024;
    /** A read of a TLS socket gives one record, which is at most about this long. */
    private static final int TLS_RECORD_BYTES = 16_000;
    /** Stands for a chunk's size until that is known. */
    private static final String NO_SIZE = "00000000\r\n";
    private static final int SIZE_DIGITS = 8;

    private final URI url;
    private final Socket socket;
    private InputStream in = InputStream.nullInputStream();
    private OutputStream out = OutputStream.nullOutputStream();
    private final JsonText chunk = new JsonText(BUFFER_BYTES);
    /** What has been read from the socket, and how far it has been taken. */
    private final byte[] input = new byte[BUFFER_BYTES];
    private int inputAt;
    private int inputEnd;
    /** The bytes of the chunk that have not been taken, or -1 before the first. */
    private int leftInChunk = -1;
    private boolean ended;

    Duplex(URI url) {
        this.url = url;
        ProxySelector proxies = ProxySelector.getDefault();
        socket = new Socket(proxies == null ? Proxy.NO_PROXY : proxies.select(url).get(0));
    }

    /** Connects, and begins the request. */
    void post(Supplier<SSLContext> tls, String authorization) throws IOException {
        boolean secure = url.getScheme().equals("https");
        int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
        socket.connect(new InetSocketAddress(url.getHost(), port));
        socket.setTcpNoDelay(true);
        Socket layer = socket;
        if (secure) {
            var secured = (SSLSocket) tls.get().getSocketFactory().createSocket(socket, url.getHost(), port, true);
            SSLParameters parameters = secured.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            secured.setSSLParameters(parameters);
            layer = secured;
        }
        in = layer.getInputStream();
        out = layer.getOutputStream();
        out.write(("POST " + url.getRawPath() + " HTTP/1.1\r\nHost: " + url.getHost() + ":" + port
                + "\r\nAuthorization: "
                + authorization + "\r\nContent-Type: application/x-ndjson\r\nTransfer-Encoding: chunked\r\n\r\n")
                .getBytes(ISO_8859_1));
    }

    /** Returns where to put the next chunk. */
    JsonText beginChunk() {
        return chunk.clear().ascii(NO_SIZE);
    }

    /** Sends the chunk, unless it is empty. */
    void endChunk() throws IOException {
        int size = chunk.length() - NO_SIZE.length();
        if (size == 0) return;
        byte[] bytes = chunk.ascii("\r\n").bytes();
        for (int at = SIZE_DIGITS - 1; size > 0; at--, size >>= 4)
            bytes[at] = (byte) Character.forDigit(size & 15, 16);
        out.write(bytes, 0, chunk.length());
    }

    /** Reads the head of the answer, and throws unless that is a 200 in chunks. */
    void readHead() throws IOException {
        StringBuilder head = new StringBuilder();
        for (String line = readLine(); !line.isEmpty() && head.length() < MOST_HEAD_CHARS; line = readLine()) {
            head.append(line.toLowerCase(Locale.ROOT).replace(" ", "")).append('\n');
        }
        if (head.indexOf("http/1.1200") != 0 || head.indexOf("\ntransfer-encoding:chunked\n") < 0) {
            throw new ProtocolException("the answer is no stream");
        }
    }

    /** Waits for some of the answer, and takes all that has been read and fits. Throws at its end. */
    int read(byte[] into, int from) throws IOException {
        int at = from;
        // The line break after a chunk may be all that is left, and must not be waited on while answers are in hand.
        while (at == from || (at < into.length && inputEnd - inputAt > (leftInChunk > 0 ? 0 : NO_SIZE.length() + 2))) {
            if (leftInChunk <= 0 && !ended) beginReadingChunk();
            if (ended && at > from) break;
            if (ended) throw new EOFException("the stream has ended");
            if (inputAt == inputEnd) fill();
            int count = Math.min(Math.min(leftInChunk, inputEnd - inputAt), into.length - at);
            System.arraycopy(input, inputAt, into, at, count);
            inputAt += count;
            at += count;
            leftInChunk -= count;
        }
        return at - from;
    }

    /** Whether more than the end of a chunk is left, or the last read was so full that more has probably come. */
    boolean hasInput() {
        return inputEnd - inputAt > 2 || inputEnd >= TLS_RECORD_BYTES;
    }

    /** Ends it at once, from any thread. It closes the socket beneath TLS, whose own closing can wait for a writer. */
    void close() {
        try {
            socket.close();
        } catch (IOException e) {
            // The socket is of no further use either way.
        }
    }

    private void beginReadingChunk() throws IOException {
        if (leftInChunk == 0) readLine();
        int size = -1;
        int next = readByte();
        for (; Character.digit(next, 16) >= 0 && size < 1 << 24; next = readByte())
            size = 16 * Math.max(0, size) + Character.digit(next, 16);
        if (size < 0 || Character.isLetterOrDigit(next)) throw new ProtocolException("a chunk has no size");
        if (next != '\n') readLine();
        leftInChunk = size;
        ended = size == 0;
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = readByte(); next != '\n'; next = readByte()) {
            if (line.length() == MOST_HEAD_CHARS) throw new ProtocolException("a line of the answer is too long");
            if (next != '\r') line.append((char) next);
        }
        return line.toString();
    }

    private int readByte() throws IOException {
        if (inputAt == inputEnd) fill();
        return input[inputAt++] & 0xff;
    }

    private void fill() throws IOException {
        int count = in.read(input);
        if (count < 0) throw new EOFException("the connection closed");
        inputAt = 0;
        inputEnd = count;
    }
}
