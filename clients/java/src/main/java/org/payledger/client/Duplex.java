package org.payledger.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 request whose body is written while its answer is read, both in chunks. The JDK's client cannot do
 * that, as it gives no answer until the request has ended. One thread may read while another writes.
 */
final class Duplex {
    static final int BUFFER_BYTES = 64 * 1024;

    private static final int MOST_HEAD_CHARS = 16 * 1024;
    /** Stands for a chunk's size until that is known. */
    private static final String NO_SIZE = "00000000\r\n";
    private static final int SIZE_DIGITS = 8;
    private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.[01] ([0-9]{3})");

    /** Its fields are in lower case. */
    private record Head(int status, Map<String, String> fields) {
        String field(String name) {
            return fields.getOrDefault(name, "");
        }

        boolean isChunked() {
            return field("transfer-encoding").equals("chunked");
        }
    }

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
        socket = new Socket(proxyFor(url));
    }

    static Proxy proxyFor(URI url) {
        ProxySelector proxies = ProxySelector.getDefault();
        return proxies == null ? Proxy.NO_PROXY : proxies.select(url).get(0);
    }

    /** @param address null for the name's first */
    void connect(@Nullable InetAddress address, Supplier<SSLContext> tls) throws IOException {
        int port = port();
        socket.connect(
                address == null ? new InetSocketAddress(url.getHost(), port) : new InetSocketAddress(address, port));
        socket.setTcpNoDelay(true);
        Socket layer = socket;
        if (isSecure()) {
            var secured = (SSLSocket) tls.get().getSocketFactory().createSocket(socket, url.getHost(), port, true);
            SSLParameters parameters = secured.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            secured.setSSLParameters(parameters);
            layer = secured;
        }
        in = layer.getInputStream();
        out = layer.getOutputStream();
    }

    boolean hasConnected() {
        return socket.isConnected();
    }

    /** Begins the request. */
    void post(String authorization) throws IOException {
        writeHead("POST", Map.of("Authorization", authorization),
                "Content-Type: application/x-ndjson\r\nTransfer-Encoding: chunked");
    }

    /** Makes an ordinary request in place of that, where the JDK's client {@linkplain Addresses will not do}. */
    Surroundings.Answer exchange(Request request) throws IOException {
        writeHead(request.method(), request.headers(),
                "Content-Type: application/json\r\nConnection: close\r\nContent-Length: " + request.body().length);
        out.write(request.body());
        Head head = readAnyHead();
        var body = new ByteArrayOutputStream();
        if (head.isChunked()) {
            for (beginReadingChunk(); !ended; beginReadingChunk()) {
                copy(leftInChunk, body);
                leftInChunk = 0;
            }
        } else if (head.field("content-length").isEmpty()) {
            copy(inputEnd - inputAt, body);
            in.transferTo(body);
        } else {
            copy(Integer.parseInt(head.field("content-length")), body);
        }
        return new Surroundings.Answer(head.status(), head.field("retry-after"),
                head.field("idempotent-recorded").equals("true"), body.toByteArray());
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
        Head head = readAnyHead();
        if (head.status() != 200 || !head.isChunked()) throw new ProtocolException("the answer is no stream");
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

    /** Whether more than the end of a chunk is left, or more has probably come since the last read. */
    boolean hasInput() throws IOException {
        if (inputEnd - inputAt > 2) return true;
        // TLS gives one record for each read, however many have come.
        return isSecure() ? socket.getInputStream().available() > 0 : inputEnd >= BUFFER_BYTES;
    }

    /** Ends it at once, from any thread. It closes the socket beneath TLS, whose own closing can wait for a writer. */
    void close() {
        try {
            socket.close();
        } catch (IOException e) {
            // The socket is of no further use either way.
        }
    }

    private int port() {
        return url.getPort() >= 0 ? url.getPort() : isSecure() ? 443 : 80;
    }

    private boolean isSecure() {
        return url.getScheme().equals("https");
    }

    private void writeHead(String method, Map<String, String> headers, String framing) throws IOException {
        var head = new StringBuilder(method + " " + url.getRawPath());
        if (url.getRawQuery() != null) head.append('?').append(url.getRawQuery());
        head.append(" HTTP/1.1\r\nHost: " + url.getHost() + ":" + port() + "\r\n");
        headers.forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
        out.write((head + framing + "\r\n\r\n").getBytes(ISO_8859_1));
    }

    /** Passes over interim answers, which a gateway may send. */
    private Head readAnyHead() throws IOException {
        Head head = readNextHead();
        while (head.status() < 200)
            head = readNextHead();
        return head;
    }

    private Head readNextHead() throws IOException {
        Matcher status = STATUS_LINE.matcher(readLine());
        if (!status.lookingAt()) throw new ProtocolException("the answer is not HTTP");
        Map<String, String> fields = new HashMap<>();
        int chars = 0;
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            chars += line.length();
            if (chars > MOST_HEAD_CHARS) throw new ProtocolException("the head of the answer is too long");
            String[] field = line.toLowerCase(Locale.ROOT).split(":", 2);
            if (field.length == 2) fields.put(field[0].strip(), field[1].strip());
        }
        return new Head(Integer.parseInt(status.group(1)), fields);
    }

    private void copy(int bytes, ByteArrayOutputStream to) throws IOException {
        for (int left = bytes; left > 0;) {
            if (inputAt == inputEnd) fill();
            int count = Math.min(left, inputEnd - inputAt);
            to.write(input, inputAt, count);
            inputAt += count;
            left -= count;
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
