package org.payledger.server.host.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.server.host.log.Caller.Refusal;

class ProposalsTest {
    private static final boolean START = true;
    private static final boolean FINISH = false;

    private final List<List<Integer>> entries = new ArrayList<>();
    private final Map<Integer, Refusal> refusals = new TreeMap<>();
    private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
    private boolean leading = true;
    private long nanos;
    private long roundTripNanos;
    private long scarcePacketNanos;
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private Proposals proposals = newProposals(false);

    private Proposals newProposals(boolean overlaps) {
        return new Proposals(
                (frames, _) -> leading && entries.add(frames.stream().map(frame -> (int) frame.id()).toList()),
                () -> nanos,
                new Cadence(() -> nanos, () -> roundTripNanos, () -> scarcePacketNanos, (task, _) -> timers.add(task)),
                deferred::add, overlaps);
    }

    @Test
    void wherePacketsAreScarceOnlyAFullEntryFollowsTheLastAtOnce() {
        offer(1, 10, START);
        settle();
        scarcePacketNanos = 500_000;
        offer(2, 10, START);
        offer(3, 10, START);
        assertThat(entries).containsExactly(List.of(1));
        nanos += Cadence.PACKETS_APART * scarcePacketNanos;
        timers.remove().run();
        deferred.remove().run();
        settle();
        offer(4, Proposals.ENTRY_BYTES, START);
        assertThat(entries).containsExactly(List.of(1), List.of(2, 3), List.of(4));
    }

    @Test
    void aLeaderWithItsOwnLoopOverlapsTwoLargeEntriesButNoSmallOrThirdOne() {
        proposals = newProposals(true);
        offer(1, 10, START);
        offer(2, 10, START);
        offer(3, Proposals.OVERLAP_BYTES, START);
        offer(4, Proposals.OVERLAP_BYTES, START);
        assertThat(entries).containsExactly(List.of(1), List.of(2, 3));
        settle();
        assertThat(entries).last().isEqualTo(List.of(4));
    }

    @Test
    void aLeaderThatSharesItsLoopWaitsWithAnEntryThatIsNotFull() {
        offer(1, 10, START);
        offer(2, Proposals.OVERLAP_BYTES, START);
        assertThat(entries).containsExactly(List.of(1));
    }

    @Test
    void makesOneEntryOfAllThatArrivesInATurn() {
        submit(1, 10, START);
        submit(2, 10, START);
        assertThat(entries).isEmpty();
        endTurns();
        assertThat(entries).containsExactly(List.of(1, 2));
    }

    @Test
    void proposesAtOnceWhenIdleAndGathersWhileBusyWithFinishingWorkFirst() {
        offer(1, 10, START);
        offer(2, 10, START);
        offer(3, 10, FINISH);
        assertThat(entries).containsExactly(List.of(1));
        settle();
        assertThat(entries).containsExactly(List.of(1), List.of(3, 2));
    }

    @Test
    void logsNothingWhileAnAnswerHasWaitedLongToBeConfirmed() {
        offer(1, 10, START);
        settle();
        Runnable decided = proposals.confirming();
        offer(2, 10, START);
        settle();
        proposals.confirming().run();
        nanos += Proposals.UNCONFIRMED_NANOS + 1;
        offer(3, 10, START);
        offer(4, 10, START);
        assertThat(entries).containsExactly(List.of(1), List.of(2));

        decided.run();
        endTurns();
        assertThat(entries).last().isEqualTo(List.of(3, 4));
    }

    @Test
    void sendsToFarFollowersSixteenTimesInARoundTripAndToNearOnesOnce() {
        offer(1, 10, START);
        nanos += 5_000_000;
        roundTripNanos = 1_000_000;
        offer(2, 10, START);
        assertThat(entries).hasSize(1);
        roundTripNanos = 80_000_000;
        offer(3, 10, START);
        offer(4, 10, START);
        assertThat(entries).containsExactly(List.of(1), List.of(2, 3));
        nanos += 5_000_000;
        timers.remove().run();
        endTurns();
        assertThat(entries).hasSize(3);
    }

    @Test
    void refusesNewWorkButNotFinishingWorkWhenABacklogLasts() {
        for (int frame = 0; frame < Proposals.MAX_IN_FLIGHT + 2; frame++)
            offer(frame, Proposals.ENTRY_BYTES, START);
        assertThat(entries).hasSize(Proposals.MAX_IN_FLIGHT);
        nanos += Proposals.BACKLOG_NANOS + 1;
        offer(50, 10, START);
        offer(51, 10, FINISH);
        offer(52, Proposals.MAX_WAITING_BYTES, FINISH);
        assertThat(refusals).isEqualTo(Map.of(50, Refusal.OVERLOADED, 52, Refusal.OVERLOADED));
    }

    @Test
    void refusesNothingWhenALightlyLoadedLogStalls() {
        offer(1, 10, START);
        offer(2, 10, START);
        nanos += 5 * Proposals.BACKLOG_NANOS;
        offer(3, 10, START);
        assertThat(refusals).isEmpty();
    }

    @Test
    void dropsFramesWhoseGatewayHasGivenUp() {
        offer(1, 10, START);
        offer(2, 10, START);
        nanos += Proposals.STALE_NANOS + 1;
        offer(3, 10, START);
        settle();
        assertThat(entries).containsExactly(List.of(1), List.of(3));
        assertThat(refusals).containsOnlyKeys(2);
    }

    @Test
    void turnsEveryoneAwayWhenLeadershipIsLostAndWorksWhenItReturns() {
        offer(1, 10, START);
        offer(2, 10, FINISH);
        leading = false;
        settle();
        assertThat(refusals).isEqualTo(Map.of(2, Refusal.NOT_LEADER));
        leading = true;
        offer(3, 10, START);
        assertThat(entries).containsExactly(List.of(1), List.of(3));
        assertThat(proposals.waitingBytes()).isZero();
    }

    @Test
    void readsItsOwnEntriesAndRefusesAnUnknownFormat() {
        var batch = new Batch(RuleVersion.LATEST, 42, 5, new Stopwatch(-7, 8), new Stopwatch(2, 6), 3, 41, -9, 40,
                List.of(Batch.Part.of(new Frame(-1, new byte[]{1, 2})), Batch.Part.of(new Frame(5, new byte[0]))));
        byte[] entry = batch.encode();
        Batch decoded = Batch.decode(ByteBuffer.wrap(entry));
        assertThat(decoded).usingRecursiveComparison().ignoringFields("frames.bytes", "frames.from").isEqualTo(batch);
        assertThat(decoded.encode()).isEqualTo(entry);
        entry[0] = 9;
        assertThatThrownBy(() -> Batch.decode(ByteBuffer.wrap(entry))).hasMessageContaining("format 9");
    }

    private void settle() {
        proposals.settled();
        endTurns();
    }

    private void endTurns() {
        while (!deferred.isEmpty())
            deferred.remove().run();
    }

    private void offer(int name, int size, boolean starts) {
        submit(name, size, starts);
        endTurns();
    }

    private void submit(int name, int size, boolean starts) {
        proposals.offer(new Frame(name, new byte[size]), starts, new Caller() {
            @Override
            public void reply(byte[] replies) {
                throw new AssertionError("only the state machine replies");
            }

            @Override
            public void refuse(Refusal why) {
                refusals.put(name, why);
            }
        });
    }
}
