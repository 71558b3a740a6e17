package org.payledger.net;

import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;

/** Which secret the peer of each open connection has proved, so that none outlives its secret. Thread-safe. */
final class Provenance {
    private record Proof(int node, byte[] secret) {}

    private final Map<Channel, Proof> open = new ConcurrentHashMap<>();

    void add(Channel channel, int node, byte[] secret) {
        open.put(channel, new Proof(node, secret));
        channel.closeFuture().addListener(_ -> open.remove(channel));
    }

    /** Closes one node's connections that rest on none of these secrets, and names that node. */
    OptionalInt closeOneOutside(List<byte[]> secrets) {
        List<Map.Entry<Channel, Proof>> outdated = open.entrySet().stream()
                .filter(each -> secrets.stream().noneMatch(secret -> Arrays.equals(secret, each.getValue().secret)))
                .toList();
        if (outdated.isEmpty()) return OptionalInt.empty();
        int node = outdated.getFirst().getValue().node;
        outdated.stream().filter(each -> each.getValue().node == node).forEach(each -> each.getKey().close());
        return OptionalInt.of(node);
    }
}
