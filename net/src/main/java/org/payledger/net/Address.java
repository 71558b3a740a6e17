package org.payledger.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/** A host name or IP address, and a port. */
public record Address(String host, int port) {
    public Address {
        if (host.isBlank() || port < 1 || port > 65_535) {
            throw new IllegalArgumentException("'" + host + ":" + port + "' needs a host and a port from 1 to 65535");
        }
    }

    /** Reads {@code host:port}, with an IPv6 address in brackets. */
    public static Address parse(String text) {
        try {
            var uri = new URI("tcp://" + text.strip()).parseServerAuthority();
            if (uri.getPort() < 0 || uri.getUserInfo() != null || !uri.getPath().isEmpty()) {
                throw new URISyntaxException(text, "not only a host and a port");
            }
            return new Address(uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("'" + text + "' is not an address of the form host:port", e);
        }
    }

    /** Looks up the address to listen on, which may block. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    /** Looks up every address of the host, which may block. A node may listen on any one of them. */
    public List<InetSocketAddress> resolveAll() throws UnknownHostException {
        return Stream.of(InetAddress.getAllByName(host)).map(each -> new InetSocketAddress(each, port)).toList();
    }

    /** Judged by the text alone, so that it means the same on every machine. */
    public boolean isLoopback() {
        return host.equals("localhost") || host.equals("::1") || host.matches("127(\\.\\d{1,3}){3}");
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
