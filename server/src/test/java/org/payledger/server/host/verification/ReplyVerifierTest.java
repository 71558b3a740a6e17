package org.payledger.server.host.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.Origin;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.runtime.Loop;
import org.payledger.simulator.Simulation;

/** Node 0 leads two followers that agree with it, and take 60 ms to say so. */
final class ReplyVerifierTest {
    private final class Followers implements DigestPeers {
        @Override
        public int replicas() {
            return 3;
        }

        @Override
        public int self() {
            return 0;
        }

        @Override
        public CompletableFuture<byte[]> exchange(int node, byte[] report) {
            asked.add(node);
            if (node == silent) return new CompletableFuture<>();
            var answer = new CrossCheck.Report(0, 0, new byte[0], Origin.own(node), null, opinion, null, null);
            return loop.after(Duration.ofMillis(60).toNanos()).thenApply(_ -> CrossCheck.Report.CODEC.encode(answer));
        }
    }

    private final Simulation simulation = new Simulation(1);
    private final Loop loop = simulation.machine(0).start(1).loops().first();
    private List<Integer> prompt = List.of(1, 2);
    private final Replica<?> leader = (Replica<?>) Proxy.newProxyInstance(Replica.class.getClassLoader(),
            new Class<?>[]{Replica.class}, (_, method, _) -> switch (method.getName()) {
                case "status" -> new ReplicaStatus(ReplicaStatus.Phase.LEADING, 0, List.of(0, 1, 2), 1, 0, null);
                case "origin" -> Origin.own(0);
                case "promptFollowers" -> prompt;
                default -> true;
            });
    private final ReplyVerifier polls = new ReplyVerifier(0, 0, loop, leader,
            new CrossCheck(0, loop, new Followers(), leader, () -> false, () -> true, _ -> {}),
            then -> then.accept(false));
    private final List<Integer> asked = new ArrayList<>();
    private int silent = -1;
    private Opinion opinion = Opinion.ofEntry(1, 2, 3);

    @Test
    void whileAllAreSlowOnlyOneIsAskedUntilItFallsSilent() {
        for (int i = 0; i < 40; i++)
            confirm();
        assertThat(confirm()).containsExactly(1);
        silent = 1;
        assertThat(confirm()).containsExactly(1, 2);
        assertThat(confirm()).containsExactly(2);
    }

    /** A follower of 0.4.0 always abstains. */
    @Test
    void oneThatIsKnownToBeSilentIsNotWaitedForWhenTheOtherAbstains() {
        opinion = Opinion.ABSTAINS;
        silent = 2;
        for (int i = 0; i < 40; i++)
            confirm();
        long start = loop.nanoTime();
        confirm();
        assertThat(Duration.ofNanos(loop.nanoTime() - start)).as("simulated time").isLessThan(Duration.ofMillis(100));
    }

    @Test
    void aSpareThatHasOvertakenTheFollowerWhichWasAskedIsAskedAsSoonAsTheEntryIsApplied() {
        silent = 1;
        simulation.await(loop, Duration.ofSeconds(1), () -> {
            polls.logged(1);
            polls.logged(2);
            polls.about(1);
            assertThat(asked).containsExactly(1, 1);
            prompt = List.of(2, 1);
            return CompletableFuture.completedFuture(polls.about(2));
        });
        assertThat(asked).containsExactly(1, 1, 2);
    }

    @Test
    void followersThatCannotReadLeaveTheAnswerToTheLeadersCheck() {
        opinion = Opinion.UNABLE;
        assertThat(poll()).isNotEqualTo(Poll.Verdict.CONFIRMED);
    }

    /** Returns who was asked. */
    private List<Integer> confirm() {
        asked.clear();
        assertThat(poll()).isEqualTo(Poll.Verdict.CONFIRMED);
        return List.copyOf(asked);
    }

    private Poll.Verdict poll() {
        return simulation.await(loop, Duration.ofSeconds(1), () -> {
            var decided = new CompletableFuture<Poll.Verdict>();
            polls.about(1).compare(Opinion.ofEntry(1, 2, 3), decided::complete);
            return decided;
        });
    }
}
