package org.payledger.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final byte[] CRLF = {'\r', '\n'};
    private static final Pattern CHUNK_SIZE = Pattern.compile("0*[0-9a-fA-F]{1,7}\\b");

    private final URI url;
    private final Socket socket;
    private InputStream in = InputStream.nullInputStream();
    private OutputStream out = OutputStream.nullOutputStream();
    private int leftInChunk;

    Duplex(URI url) {
        this.url = url;
        ProxySelector proxies = ProxySelector.getDefault();
        socket = new Socket(proxies == null ? Proxy.NO_PROXY : proxies.select(url).get(0));
    }

    /** Connects, and begins the request. */
    void post(SSLContext tls, String authorization) throws IOException {
        boolean secure = url.getScheme().equals("https");
        int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
        socket.connect(new InetSocketAddress(url.getHost(), port));
        socket.setTcpNoDelay(true);
        Socket layer = socket;
        if (secure) {
            var secured = (SSLSocket) tls.getSocketFactory().createSocket(socket, url.getHost(), port, true);
            SSLParameters parameters = secured.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            secured.setSSLParameters(parameters);
            layer = secured;
        }
        in = new BufferedInputStream(layer.getInputStream(), BUFFER_BYTES);
        out = new BufferedOutputStream(layer.getOutputStream(), 2 * BUFFER_BYTES);
        out.write(("POST " + url.getRawPath() + " HTTP/1.1\r\nHost: " + url.getHost() + ":" + port
                + "\r\nAuthorization: "
                + authorization + "\r\nContent-Type: application/x-ndjson\r\nTransfer-Encoding: chunked\r\n\r\n")
                .getBytes(ISO_8859_1));
    }

    /** Sends one chunk, which must not be empty. */
    void write(byte[] chunk) throws IOException {
        out.write(Integer.toHexString(chunk.length).getBytes(ISO_8859_1));
        out.write(CRLF);
        out.write(chunk);
        out.write(CRLF);
        out.flush();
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

    /** Waits for some of the answer, and takes all that has come and fits. Throws at its end. */
    int read(byte[] into, int from) throws IOException {
        int at = from;
        do {
            if (leftInChunk == 0) leftInChunk = readChunkSize();
            if (leftInChunk == 0) {
                leftInChunk = -1;
                if (at > from) break;
            }
            int count = leftInChunk < 0 ? -1 : in.read(into, at, Math.min(leftInChunk, into.length - at));
            if (count < 0) throw new EOFException("the stream has ended");
            at += count;
            leftInChunk -= count;
            if (leftInChunk == 0) readLine();
        } while (at < into.length && in.available() > 0);
        return at - from;
    }

    /** Ends it at once, from any thread. It closes the socket beneath TLS, whose own closing can wait for a writer. */
    void close() {
        try {
            socket.close();
        } catch (IOException e) {
            // The socket is of no further use either way.
        }
    }

    private int readChunkSize() throws IOException {
        Matcher size = CHUNK_SIZE.matcher(readLine());
        if (!size.lookingAt()) throw new ProtocolException("a chunk has no size");
        return Integer.parseInt(size.group(), 16);
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) throw new EOFException("the connection closed");
            if (line.length() == MOST_HEAD_CHARS) throw new ProtocolException("a line of the answer is too long");
            if (next != '\r') line.append((char) next);
        }
        return line.toString();
    }
}
