package org.payledger.consensus.core;

import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;

/**
 * The nodes of a group, each list in rising order.
 *
 * @param learners are sent the log, on their way into the voters or out of them
 */
public record Membership(List<Integer> voters, List<Integer> learners) {
    public static final Membership NONE = new Membership(List.of(), List.of());
    private static final Codec<Membership> CODEC = Codec.of(Membership.class);

    public Membership {
        voters = List.copyOf(new TreeSet<>(voters));
        learners = List.copyOf(new TreeSet<>(learners));
    }

    public static Membership of(List<Integer> voters) {
        return new Membership(voters, List.of());
    }

    static Membership decode(byte[] bytes) {
        return CODEC.read(new Decoder(bytes));
    }

    public byte[] encode() {
        return CODEC.encode(this);
    }

    public List<Integer> all() {
        return Stream.concat(voters.stream(), learners.stream()).sorted().toList();
    }

    /** One step towards making a node a voter. It is a learner first. */
    public Membership adding(int node) {
        if (voters.contains(node)) return this;
        return learners.contains(node)
                ? new Membership(and(voters, node), except(learners, node))
                : new Membership(voters, and(learners, node));
    }

    /** One step towards removing a node. A voter becomes a learner first, for the reason that {@link Quorum} gives. */
    public Membership removing(int node) {
        return voters.contains(node)
                ? new Membership(except(voters, node), and(learners, node))
                : new Membership(voters, except(learners, node));
    }

    private static List<Integer> and(List<Integer> nodes, int node) {
        return Stream.concat(nodes.stream(), Stream.of(node)).toList();
    }

    private static List<Integer> except(List<Integer> nodes, int node) {
        return nodes.stream().filter(other -> other != node).toList();
    }
}
