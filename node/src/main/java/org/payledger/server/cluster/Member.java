package org.payledger.server.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.net.Address;

/**
 * One node. Its number is its index in the map, and is never used again.
 *
 * @param url where clients reach it
 * @param peer where other nodes reach it
 * @param zone nodes that may fail together share a zone; empty if that is not known
 * @param replaces the node that is to be drained once this one has started, or the dead one whose place it has taken
 * @param admission null unless it joined with a token
 */
public record Member(int id, String url, Address peer, String zone, State state, int cell, @Nullable Integer replaces,
        @Since(6) @Nullable Admission admission) {
    public static final int NO_CELL = -1;

    /** Only active nodes are given shards. */
    public enum State {
        /** It has been added, and becomes active when it starts. */
        JOINING,
        ACTIVE,
        /** It was silent for too long, and becomes active if it returns. */
        DEAD,
        /** It is removed once its replicas have been moved. */
        DRAINING,
        REMOVED
    }

    /**
     * How a node joined with a {@linkplain JoinTokens token}.
     *
     * @param token the token's id
     * @param attempt a hash of the secret that the node chose for its retries
     * @param takesReplicas false for a node that only takes callers
     */
    public record Admission(String token, String attempt, boolean takesReplicas) {}

    /** A node that an operator has named. */
    public Member(int id, String url, Address peer, String zone, State state, int cell, @Nullable Integer replaces) {
        this(id, url, peer, zone, state, cell, replaces, null);
    }

    public boolean takesReplicas() {
        return admission == null || admission.takesReplicas;
    }

    /** Where it listens for clients. */
    public Address http() {
        return Address.parse(url.substring(url.indexOf("//") + 2));
    }

    List<Address> addresses() {
        return List.of(http(), peer);
    }

    public boolean listensAt(Address address) {
        return addresses().stream()
                .anyMatch(own -> own.port() == address.port() && own.host().equalsIgnoreCase(address.host()));
    }

    public Member with(State next) {
        return new Member(id, url, peer, zone, next, cell, replaces, admission);
    }

    Member inCell(int next) {
        return new Member(id, url, peer, zone, state, next, replaces, admission);
    }

    Member replacing(@Nullable Integer node) {
        return new Member(id, url, peer, zone, state, cell, node, admission);
    }

    boolean sharesAddressWith(Member other) {
        return other.addresses().stream().anyMatch(this::listensAt);
    }

    boolean sharesZoneWith(Member other) {
        return !zone.isEmpty() && zone.equals(other.zone);
    }
}
