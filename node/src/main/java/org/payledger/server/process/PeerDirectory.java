package org.payledger.server.process;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Address;
import org.payledger.net.NettySockets;
import org.payledger.server.cluster.Member;

/** Peers are dialled where the map or an override says. Their certificates name the map's hosts in either case. */
public record PeerDirectory(Supplier<List<Member>> members, Map<Integer, Address> overrides)
        implements
            NettySockets.Directory {
    @Override
    public @Nullable Address addressOf(int node) {
        Address override = overrides.get(node);
        return override != null ? override : listed(node);
    }

    @Override
    public String nameOf(int node, Address dialled) {
        Address listed = listed(node);
        return (listed == null ? dialled : listed).host();
    }

    private @Nullable Address listed(int node) {
        List<Member> all = members.get();
        return node < all.size() ? all.get(node).peer() : null;
    }
}
