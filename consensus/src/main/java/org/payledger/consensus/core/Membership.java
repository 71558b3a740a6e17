package org.payledger.consensus.core;

import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Since;

/**
 * The nodes of a group, each list in rising order.
 *
 * @param learners are sent the log, on their way into the voters or out of them
 * @param absent null while every voter is active
 * @param joint null unless one voter is taking another's place
 */
public record Membership(List<Integer> voters, List<Integer> learners,
        @Since(Membership.VERSION_OF_STANDING) @Nullable Absent absent,
        @Since(Membership.VERSION_OF_JOINT) @Nullable Joint joint) {
    /** Two voters that share one place. Each quorum is one of the voters without the first, and of those without the second. */
    public record Joint(int leaving, int heir) {
        boolean includes(int node) {
            return node == leaving || node == heir;
        }
    }

    /**
     * The voters that are not active.
     *
     * @param deactivated includes those that are away
     */
    public record Absent(List<Integer> deactivated, List<Integer> away) {
        public Absent {
            deactivated = List.copyOf(new TreeSet<>(deactivated));
            away = List.copyOf(new TreeSet<>(away));
        }
    }

    /** The cluster version from which voters may be deactivated. */
    static final int VERSION_OF_STANDING = 6;
    /** The cluster version from which a voter is replaced by way of a {@link Joint}. */
    static final int VERSION_OF_JOINT = 9;
    public static final Membership NONE = of(List.of());
    private static final Codec<Membership> CODEC = Codec.of(Membership.class);

    public Membership {
        voters = List.copyOf(new TreeSet<>(voters));
        learners = List.copyOf(new TreeSet<>(learners));
        if (absent != null && absent.deactivated.isEmpty()) absent = null;
    }

    public static Membership of(List<Integer> voters) {
        return new Membership(voters, List.of(), null, null);
    }

    public static Membership decode(byte[] bytes) {
        return CODEC.read(new Decoder(bytes));
    }

    public byte[] encode() {
        return CODEC.encode(this);
    }

    public List<Integer> all() {
        return Stream.concat(voters.stream(), learners.stream()).sorted().toList();
    }

    /** The voters that are deactivated or away. */
    public List<Integer> deactivated() {
        return absent == null ? List.of() : absent.deactivated;
    }

    public List<Integer> away() {
        return absent == null ? List.of() : absent.away;
    }

    public boolean isActive(int node) {
        return voters.contains(node) && !deactivated().contains(node);
    }

    /** Whether the active voters could be a quorum by themselves. No change may end that. */
    boolean hasActiveMajority() {
        return holdsOnBothSides(side -> side.voters.size() - side.deactivated().size() > side.voters.size() / 2);
    }

    /** Tests these members, or in a joint those from before it and those from after it. */
    boolean holdsOnBothSides(Predicate<Membership> test) {
        return joint == null ? test.test(this) : test.test(removing(joint.heir)) && test.test(removing(joint.leaving));
    }

    /** Whether the voters that have been deactivated leave room for the loss of another. It is true if none has been. */
    public boolean hasActiveToSpare() {
        return absent == null || voters.size() - deactivated().size() - 1 > voters.size() / 2;
    }

    Standing standingOf(int voter) {
        return away().contains(voter)
                ? Standing.AWAY
                : deactivated().contains(voter) ? Standing.DEACTIVATED : Standing.ACTIVE;
    }

    /** One step of a voter towards a standing. */
    Membership moving(int voter, Standing goal) {
        Standing present = standingOf(voter);
        if (!voters.contains(voter) || present == goal) return this;
        return new Membership(voters, learners,
                absentWith(voter, present == Standing.DEACTIVATED ? goal : Standing.DEACTIVATED), joint);
    }

    /** One step towards making a node a voter. It is a learner first. */
    public Membership adding(int node) {
        if (voters.contains(node)) return this;
        if (!learners.contains(node)) return new Membership(voters, and(learners, node), absent, joint);
        return joint == null ? new Membership(and(voters, node), except(learners, node), absent, null) : disjoined();
    }

    /** The same, but the node shares a voter's place until one of the two is removed. */
    Membership replacing(int leaving, int heir) {
        Membership next = adding(heir);
        boolean isPromoted = next.voters.size() > voters.size();
        return isPromoted && voters.contains(leaving) && voters.size() % 2 == 1
                ? new Membership(next.voters, next.learners, absent, new Joint(leaving, heir))
                : next;
    }

    /** One step towards removing a node. A voter becomes a learner first, for the reason that {@link Quorum} gives. */
    public Membership removing(int node) {
        if (!voters.contains(node)) return new Membership(voters, except(learners, node), absent, joint);
        return joint == null || joint.includes(node)
                ? new Membership(except(voters, node), and(learners, node), absentWith(node, Standing.ACTIVE), null)
                : disjoined();
    }

    /** A joint's smallest quorum need not meet those of any other voters, so each of the two first gets a place of its own. */
    private Membership disjoined() {
        return new Membership(voters, learners, absent, null);
    }

    private Absent absentWith(int node, Standing standing) {
        return new Absent(standing == Standing.ACTIVE ? except(deactivated(), node) : and(deactivated(), node),
                standing == Standing.AWAY ? and(away(), node) : except(away(), node));
    }

    private static List<Integer> and(List<Integer> nodes, int node) {
        return Stream.concat(nodes.stream(), Stream.of(node)).toList();
    }

    private static List<Integer> except(List<Integer> nodes, int node) {
        return nodes.stream().filter(other -> other != node).toList();
    }
}
