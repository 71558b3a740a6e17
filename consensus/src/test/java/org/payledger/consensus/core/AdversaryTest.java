package org.payledger.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Drives bare cores by a scheduler that no real network resembles: it splits the group at will, holds messages for any
 * time, repeats them, deactivates any voter, and puts a minority of disks back. Run more with {@code -Dseeds=N -Dseed=FIRST}.
 */
class AdversaryTest {
    private static final int STEPS = 150;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void noScheduleBreaksAnInvariant(int voters) {
        playSeeds(voters, _ -> {});
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void norDoesOneAtALaterClusterVersion(int voters) {
        playSeeds(voters, adversary -> adversary.group.clusterVersion = 8);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void norDoesOneInWhichVotersAreReplaced(int voters) {
        playSeeds(voters, adversary -> {
            adversary.group.clusterVersion = Membership.VERSION_OF_JOINT;
            adversary.replaces = true;
        });
    }

    private static void playSeeds(int voters, Consumer<Adversary> setUp) {
        long first = Long.getLong("seed", 0);
        int seeds = Integer.getInteger("seeds", 500);
        long commits = 0;
        for (long seed = first; seed < first + seeds; seed++) {
            try {
                var adversary = new Adversary(seed, voters);
                setUp.accept(adversary);
                adversary.group.busy = seed % 4 == 0;
                commits += adversary.play();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + " of " + voters + " voters: " + e.getMessage(), e);
            }
        }
        assertThat(commits).as("entries committed").isGreaterThan(5L * seeds);
    }

    private static final class Adversary {
        private final SplittableRandom random;
        private final ScriptedGroup group;
        private final int voters;
        private final int nodes;
        private final boolean changesMembers;
        private final boolean deactivates;
        private final List<ScriptedGroup.Letter> held = new ArrayList<>();
        private final Map<Integer, List<ScriptedGroup.Image>> copies = new TreeMap<>();
        private final Set<Integer> forgetful = new TreeSet<>();
        private boolean replaces;

        Adversary(long seed, int voters) {
            this.voters = voters;
            random = new SplittableRandom(seed);
            changesMembers = random.nextInt(3) == 0;
            nodes = changesMembers ? voters + 1 : voters;
            group = new ScriptedGroup(seed, voters, nodes, random.nextBoolean());
            deactivates = random.nextBoolean();
            // Such leaders neither bring a voter back unasked, nor let followers commit.
            if (random.nextInt(3) == 0) group.clusterVersion = Membership.VERSION_OF_STANDING - 1;
        }

        long play() {
            for (int step = 0; step < STEPS; step++) {
                int node = random.nextInt(nodes);
                List<ScriptedGroup.Image> own = copies.computeIfAbsent(node, _ -> new ArrayList<>());
                own.add(group.disk(node));
                switch (random.nextInt(12)) {
                    case 0, 1 -> stand(node);
                    case 2, 3, 4, 5 -> lead();
                    case 6 -> group.tick(node, random.nextInt(1, 8));
                    case 7 -> group.start(node, group.disk(node),
                            group.raft(node).trust() == Trust.SURE && random.nextInt(3) > 0);
                    case 8 -> forget(node, own);
                    case 9 -> replay();
                    default -> exchange(node);
                }
                forgetful.removeIf(other -> group.raft(other).trust() == Trust.SURE);
            }
            return group.invariants.committed();
        }

        private void stand(int node) {
            if (group.raft(node).log.members().voters().isEmpty()) return;
            IntStream.range(0, nodes).forEach(group::losePatience);
            group.canvass(node);
            exchange(node);
        }

        /** Leaders that have been deposed without knowing it act too. */
        private void lead() {
            int[] leaders = IntStream.range(0, nodes).filter(group::leads).toArray();
            if (leaders.length == 0) {
                stand(random.nextInt(nodes));
                return;
            }
            int node = leaders[random.nextInt(leaders.length)];
            int other = random.nextInt(nodes);
            if (replaces && changesMembers && group.serves(node) && random.nextBoolean()) {
                group.act(node, leader -> replace(leader, node, other));
                exchange(node);
                return;
            }
            switch (group.serves(node) ? random.nextInt(deactivates ? 12 : 6) : 0) {
                case 0 -> group.tick(node, 1);
                case 1, 2 -> propose(node);
                case 3 -> group.read(node);
                case 4 -> group.act(node, leader -> change(leader, node, other));
                case 5 -> group.act(node, leader -> leader.handOver(other));
                default -> group.act(node, leader -> move(leader, node, other));
            }
            exchange(node);
        }

        /** A follower that is hastened commits by itself where it can. */
        private void propose(int node) {
            group.propose(node);
            group.act(node, leader -> some(0.6).forEach(leader::hasten));
        }

        private void change(Leader leader, int self, int other) {
            Membership members = group.raft(self).log.members();
            Membership next = random.nextBoolean() ? members.adding(other) : members.removing(other);
            if (changesMembers && other != self && leader.mayChangeMembers() && next.voters().size() >= voters - 1
                    && next.hasActiveMajority()) {
                leader.changeMembers(next);
            }
        }

        /** Takes the next step of a replacement, which ends with the removal of either of its two voters. */
        private void replace(Leader leader, int self, int other) {
            Membership members = group.raft(self).log.members();
            Membership.Joint joint = members.joint();
            int spare = IntStream.range(0, nodes).filter(node -> !members.voters().contains(node)).findFirst()
                    .orElse(other);
            Membership next = joint == null
                    ? leader.promoting(spare, other)
                    : members.removing(random.nextInt(4) == 0 ? joint.heir() : joint.leaving());
            if (leader.mayChangeMembers() && next.voters().contains(self) && next.hasActiveMajority())
                leader.changeMembers(next);
        }

        private void move(Leader leader, int self, int other) {
            Membership members = group.raft(self).log.members();
            int voter = members.deactivated().isEmpty() || random.nextInt(3) == 0
                    ? other
                    : members.deactivated().getFirst();
            Membership next = members.moving(voter, random.nextInt(3) == 0 ? Standing.ACTIVE : Standing.AWAY);
            if (voter != self && leader.mayChangeMembers() && next.hasActiveMajority()) leader.changeMembers(next);
        }

        private void forget(int node, List<ScriptedGroup.Image> own) {
            if (!forgetful.contains(node) && forgetful.size() >= voters / 2) return;
            forgetful.add(node);
            group.start(node, random.nextInt(4) == 0 ? ScriptedGroup.EMPTY : own.get(random.nextInt(own.size())),
                    false);
        }

        private void replay() {
            for (int count = random.nextInt(12); count > 0 && !held.isEmpty(); count--)
                group.deliver(
                        held.get(held.size() - 1 - random.nextInt(Math.min(held.size(), 1 << random.nextInt(9)))));
        }

        private Set<Integer> some(double share) {
            return IntStream.range(0, nodes).filter(_ -> random.nextDouble() < share).boxed()
                    .collect(Collectors.toCollection(TreeSet::new));
        }

        /** Lets a node and some others talk for a while, during which some disks stand still. */
        private void exchange(int node) {
            Set<Integer> reach = some(random.nextInt(4) == 0 ? 1 : 0.6);
            reach.add(node);
            Set<Integer> stalled = some(0.12);
            for (int round = random.nextInt(1, 10); round > 0; round--) {
                for (int other = 0; other < nodes; other++) {
                    if (!stalled.contains(other)) group.sync(other);
                }
                for (ScriptedGroup.Letter letter : group.take(_ -> true)) {
                    held.add(letter);
                    if (reach.contains(letter.from()) && reach.contains(letter.to())) group.deliver(letter);
                }
            }
        }
    }
}
