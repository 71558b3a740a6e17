package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Integrity;
import org.payledger.ledger.store.RowHash;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Table;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.testkit.KnownIssue;

/** Requests that need a wrong row arrive just as its replica begins to serve as the sole source. */
final class UntriedRowsTest extends DivergenceScript {
    private final List<Integer> followers = List.of((leader + 1) % 3, (leader + 2) % 3);

    @Test
    void aWrongBalanceIsNotSpentAsAMendingEnds() {
        keepBobsSpentBalance();
        assertThat(answersThroughAMending(number -> bobPays("again-" + number, 400)))
                .as("the payments from an empty account").noneMatch(Outcome.Applied.class::isInstance);
    }

    @Test
    void aWrongBalanceIsNotSpentAsTheSecondSourceDies() {
        keepBobsSpentBalance();
        copyFromTheLeader(followers.getFirst());
        cluster.machine(followers.getLast()).kill();
        assertThat(answersOf(List.of(start(bobPays("again", 400))))).as("the payments from an empty account")
                .noneMatch(Outcome.Applied.class::isInstance);
    }

    @Test
    void whatSuchAWriteMadeIsNotShownAfterARestart() {
        keepBobsSpentBalance();
        copyFromTheLeader(followers.getFirst());
        cluster.machine(followers.getLast()).kill();
        assertUnanswered(bobPays("again", 400));
        for (int node : List.of(leader, followers.getFirst())) {
            cluster.demand("a checkpoint", host(node).replica().checkpoint()::isDone);
            cluster.machine(node).kill();
            cluster.start(node);
            cluster.scheduler.runFor(Duration.ofSeconds(10));
        }
        assertUnanswered(bobPays("again", 400));
        assertUnanswered(gateway -> gateway.account("ann"));
        assertThat(host(cluster.leadersOf(0).getFirst()).fitness().problem()).contains("refuses all requests");
    }

    @Test
    void whatSuchAWriteMadeIsNotShownAfterACheckpointAndARestartThatFollowAtOnce() {
        keepBobsSpentBalance();
        copyFromTheLeader(followers.getFirst());
        cluster.machine(followers.getLast()).kill();
        start(bobPays("again", 400));
        cluster.scheduler.runFor(Duration.ofMillis(30));
        List<Integer> twins = List.of(leader, followers.getFirst());
        twins.forEach(node -> cluster.demand("a checkpoint", host(node).replica().checkpoint()::isDone));
        twins.forEach(node -> cluster.machine(node).kill());
        twins.forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        var shown = answersOf(List.of(start(gateway -> gateway.account("ann")))).stream()
                .map(account -> account.orElseThrow().available().longValueExact()).toList();
        assertThat(shown).as("the payee's balance").isSubsetOf(1_000L);
    }

    /** A leader with no majority can log nothing, so the checkpoint may come at any time in the outage. */
    @Test
    void norIsItAcknowledgedByASurvivorThatRestartsBeforeItIsForced() {
        keepBobsSpentBalance();
        start(bobPays("again", 400));
        cluster.scheduler.runFor(Duration.ofMillis(5));
        followers.forEach(id -> cluster.machine(id).kill());
        cluster.lostWrites = true;
        cluster.scheduler.runFor(Duration.ofSeconds(30));
        cluster.demand("a checkpoint", host(leader).replica().checkpoint()::isDone);
        cluster.machine(leader).kill();
        cluster.start(leader);
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        cluster.requestForce(leader, 0, followers);
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(answersOf(List.of(start(bobPays("again", 400))))).as("the payments from an empty account")
                .noneMatch(Outcome.Applied.class::isInstance);
    }

    @Test
    void aSurvivorThatIsRestartedBeforeItIsForcedDoesNotShowWhatSuchAWriteMade() {
        keepBobsSpentBalance();
        var applied = start(bobPays("again", 400));
        long last = host(leader).replica().lastIndex();
        stepUntil(() -> host(leader).replica().status().appliedIndex() > last);
        followers.forEach(id -> cluster.machine(id).kill());
        cluster.lostWrites = true;
        assertThat(answersOf(List.of(applied))).noneMatch(Outcome.Applied.class::isInstance);
        restartFromCheckpoints(List.of(leader), 10);
        cluster.requestForce(leader, 0, followers);
        cluster.demand("the forcing", () -> host(leader).replica().status().forcedQuorums() > 0);
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertUnanswered(bobPays("again", 400));
        assertUnanswered(gateway -> gateway.account("ann"));
        assertThat(host(leader).fitness().problem()).contains("refuses all requests");
    }

    @Test
    void norIsItAcknowledgedByASurvivorThatFetchesItFromTheArchive() throws IOException {
        keepBobsSpentBalance();
        copyFromTheLeader(followers.getFirst());
        archiveTheWrongRow();
        int survivor = followers.getLast();
        cluster.machine(survivor).kill();
        assertUnanswered(bobPays("again", 400));
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        List<Integer> twins = List.of(leader, followers.getFirst());
        twins.forEach(node -> cluster.machine(node).kill());
        cluster.lostWrites = true;
        cluster.start(survivor);
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        ClusterMap map = cluster.map();
        cluster.diary.rebuiltFromArchive.add(0);
        cluster.invariants.excuse(survivor, Invariants.Excuse.ROTTEN);
        new CopyRequest(NodeProcess.directoryOn(cluster.machine(survivor).disk()), 0).make(map,
                Cluster.naming(map, null));
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        cluster.requestForce(survivor, 0, twins, map, Cluster.naming(map, null));
        cluster.demand("the forcing", () -> host(survivor).replica().status().forcedQuorums() > 0);
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(answersOf(List.of(start(survivor, bobPays("again", 400))))).as("the payments from an empty account")
                .noneMatch(Outcome.Applied.class::isInstance);
        assertThat(host(survivor).fitness().problem()).contains("refuses all requests");
    }

    @Test
    void aRestoreDoesNotBringBackSuchAWrite() throws IOException {
        keepBobsSpentBalance();
        copyFromTheLeader(followers.getFirst());
        archiveTheWrongRow();
        cluster.machine(followers.getLast()).kill();
        assertUnanswered(bobPays("again", 400));
        cluster.scheduler.runFor(Duration.ofSeconds(10));

        RestorePoint newest = cluster.bucket.planner(cluster.map()).orElseThrow().newest().point();

        assertThat(ArchiveScript.balanceAt(cluster.bucket.store, newest, _ -> {})).as("the payee's restored balance")
                .isEqualTo(1_000);
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(cluster.running().stream().flatMap(node -> node.report().problems().stream())).as("%s", cluster)
                .anyMatch(problem -> problem.matches("The archive is [0-9]+ s behind.*has not been confirmed"));
    }

    @Test
    @KnownIssue(symptom = "the payee's balances")
    void aShardGoesOnAfterAWriteHasUsedAWrongRowAsItsLastSoundReplicaDied() {
        keepBobsSpentBalance();
        copyFromTheLeader(followers.getFirst());
        cluster.machine(followers.getLast()).kill();
        assertUnanswered(bobPays("again", 400));
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(answersOf(List.of(start(gateway -> gateway.account("ann")))).stream()
                .map(account -> account.orElseThrow().available().longValueExact())).as("the payee's balances")
                .containsExactly(1_000L);
    }

    @Test
    @KnownIssue(symptom = "the payee's restored balance.*but was: 500")
    void theArchiveHoldsNoRowThatOnlyItsUploaderHasThoughItsSumsAddUp() throws IOException {
        byte[] key = RowKeys.account("ann");
        var before = host(leader).locally((_, store) -> requireNonNull(store.get(Table.ACCOUNTS, key)));
        call(bobPays("all", 500));
        copyFromTheLeader(followers.getFirst());
        byte[] row = before.join();
        alter(leader, store -> store.write(Table.ACCOUNTS, key, key.length, row, 0, row.length,
                RowHash.of(key, 0, key.length, row, 0, row.length), Slice.NOWHERE));
        assertArchivesTheRightBalance(
                requireNonNull(cluster.up(leader)).change(map -> map.withArchive(Bucket.SETTINGS)));
    }

    @Test
    void norOneThatItsShardHasMadeWrongly() throws IOException {
        byte[] key = RowKeys.account("ann");
        var before = host(leader).locally((_, store) -> requireNonNull(store.get(Table.ACCOUNTS, key)));
        call(bobPays("all", 500));
        copyFromTheLeader(followers.getFirst());
        var changed = requireNonNull(cluster.up(leader)).change(map -> map.withArchive(Bucket.SETTINGS));
        for (int step = 0; step < 1_000_000 && cluster.bucket.store.namesWith("/log/").isEmpty(); step++)
            cluster.scheduler.runFor(Duration.ofNanos(100_000));
        miswrite(leader, store -> store.put(Table.ACCOUNTS, key, before.join()));
        assertArchivesTheRightBalance(changed);
    }

    @Test
    void norOneThatItHasHadSinceBeforeARestart() throws IOException {
        copyFromTheLeader(followers.getFirst());
        forget(leader);
        restartFromCheckpoints(List.of(leader), 1);
        cluster.demand("its lead", () -> cluster.leadersOf(0).contains(leader));
        var changed = requireNonNull(cluster.up(leader)).change(map -> map.withArchive(Bucket.SETTINGS));
        ArchiveScript.balanceAt(cluster.bucket.store, firstArchivedPoint(changed), restored -> {
            restored.demand("a cluster that is well", restored::isWell);
            var isReversed = requireNonNull(restored.up(0)).hosts().iterator().next()
                    .locally((_, store) -> store.get(Table.STATES, RowKeys.position(transfer.position())) != null);
            restored.demand("its row", isReversed::isDone);
            assertThat(isReversed.join()).as("the restored transfer has been reversed").isTrue();
        });
    }

    private void assertArchivesTheRightBalance(CompletableFuture<?> changed) throws IOException {
        assertThat(ArchiveScript.balanceAt(cluster.bucket.store, firstArchivedPoint(changed), _ -> {}))
                .as("the payee's restored balance").isEqualTo(1_000);
    }

    /** The leader's copy uploads it, since the sound replica has no proof meanwhile, as after an upgrade. */
    private void archiveTheWrongRow() {
        var sound = host(followers.getLast()).locally((_, store) -> store.integrity());
        var changed = requireNonNull(cluster.up(leader)).change(map -> map.withArchive(Bucket.SETTINGS));
        cluster.demand("an archived checkpoint", () -> {
            sound.thenAccept(Integrity::doubt);
            return !cluster.bucket.store.namesWith(".manifest").isEmpty();
        });
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(changed).isCompleted();
    }

    private RestorePoint firstArchivedPoint(CompletableFuture<?> changed) throws IOException {
        cluster.demand("an archived checkpoint", () -> !cluster.bucket.store.namesWith(".manifest").isEmpty());
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(changed).isCompleted();
        return cluster.bucket.planner(cluster.map()).orElseThrow().newest().point();
    }

    @Test
    void aCheckpointOfAWriteThatIsConfirmedLaterStopsNoShard() {
        keepBobsSpentBalance();
        copyFromTheLeader(followers.getFirst());
        call(gateway -> gateway.submit("sound", new Operation.Transfer("ann", "funding:USD", 1, "USD", Metadata.NONE)));
        List<Integer> twins = List.of(leader, followers.getFirst());
        twins.forEach(node -> cluster.demand("a checkpoint", host(node).replica().checkpoint()::isDone));
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        cluster.ids().forEach(node -> cluster.machine(node).kill());
        twins.forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        assertUnanswered(bobPays("again", 400));
        assertThat(call(gateway -> gateway.account("ann")).orElseThrow().available().longValueExact()).isEqualTo(999);
    }

    @Test
    void bothGiveWayOnceTheSoundReplicaIsBack() {
        keepBobsSpentBalance();
        copyFromTheLeader(followers.getFirst());
        cluster.machine(followers.getLast()).kill();
        assertUnanswered(bobPays("again", 400));
        cluster.invariants.excuse(followers.getFirst(), Invariants.Excuse.COPIED_A_WRONG_ROW);
        cluster.start(followers.getLast());
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(cluster.ids()).allMatch(id -> host(id).replica().origin().node() == followers.getLast());
        assertThat(call(bobPays("again", 400))).isInstanceOf(Outcome.Refused.class);
        assertThat(balanceOfBob()).isZero();
        assertThat(call(gateway -> gateway.account("ann")).orElseThrow().available().longValueExact()).isEqualTo(1_000);
    }

    @ParameterizedTest
    @CsvSource({"false,0", "true,0", "false,1", "false,2"})
    void aSoundReplicaThatReturnsLateIsNotOverwrittenByTheWrongRow(boolean hasArchive, int startingWithIt) {
        int sound = stopTheShardFarAheadOfItsSoundReplica(hasArchive);
        List<Integer> twins = List.of(leader, followers.getFirst());
        if (startingWithIt > 0) {
            twins.forEach(node -> cluster.machine(node).kill());
            twins.subList(0, startingWithIt).forEach(cluster::start);
        }
        cluster.start(sound);
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(host(sound).replica().origin().isCopy()).as("the sound replica has become a copy").isFalse();
        if (startingWithIt == 0)
            assertThat(host(cluster.leadersOf(0).getFirst()).fitness().problem()).contains("force a quorum");
        assertForcingItMendsTheShard(sound, () -> {});
    }

    /** The copy has checked nothing, and cannot serve until the sound replica has its log. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norByACopyThatHasNeverLedAndWhichItAloneElects(boolean restartsMeanwhile) {
        int sound = followers.getLast();
        int copy = leaveACopyFarAheadOfTheThird(true);
        if (restartsMeanwhile) {
            cluster.demand("the election",
                    () -> cluster.status(sound, 0).filter(own -> own.leader() == copy).isPresent());
            cluster.scheduler.runFor(Duration.ofMillis(100));
            cluster.machine(copy).kill();
            cluster.start(copy);
        }
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(host(sound).replica().origin().isCopy()).as("the sound replica has become a copy").isFalse();
        assertThat(host(copy).fitness().problem()).contains("force a quorum");
        assertForcingItMendsTheShard(sound, () -> {});
    }

    @Test
    void aSoundCopyThatHasNeverLedIsCopiedOnceItHasCheckedItsRows() {
        int third = followers.getLast();
        leaveACopyFarAheadOfTheThird(false);
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(host(third).replica().origin().isCopy()).isTrue();
        var bob = start(third, gateway -> gateway.account("bob"));
        assertThat(answersOf(List.of(bob)).getFirst().orElseThrow().available().longValueExact()).isZero();
    }

    /**
     * A leader dies just as a follower of its origin, which has no proof, has applied a write. Returns that follower. The third replica has
     * been cut off until then, and needs log that the follower has dropped.
     */
    private int leaveACopyFarAheadOfTheThird(boolean hasWrongRow) {
        byte[] key = RowKeys.account("bob");
        var unspent = host(leader).locally((_, store) -> requireNonNull(store.get(Table.ACCOUNTS, key)));
        assertThat(call(bobPays("all", 500))).isInstanceOf(Outcome.Applied.class);
        copyFromTheLeader(followers.getFirst());
        cluster.isolate(followers.getLast());
        List<Integer> twins = List.of(leader, followers.getFirst());
        for (int round = 0; round < 3; round++) {
            call(bobPays("refused-" + round, 1));
            twins.forEach(node -> cluster.demand("a checkpoint", host(node).replica().checkpoint()::isDone));
            cluster.scheduler.runFor(Duration.ofMillis(200));
            restartFromCheckpoints(twins, 2);
        }
        int last = cluster.leadersOf(0).getFirst();
        int copy = twins.get(1 - twins.indexOf(last));
        alter(copy, store -> store.put(Table.ACCOUNTS, key,
                hasWrongRow ? unspent.join() : requireNonNull(store.get(Table.ACCOUNTS, key))));
        start(last, bobPays("again", 400));
        stepUntil(() -> host(copy).vouchedBeforeMicros() != Long.MAX_VALUE);
        cluster.machine(last).kill();
        restartFromCheckpoints(List.of(copy), 1);
        cluster.simulation.network().heal();
        return copy;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeptCopyOfThatReplicaCanBeForced(boolean hasArchive) {
        int sound = stopTheShardFarAheadOfItsSoundReplica(hasArchive);
        var kept = cluster.machine(sound).disk().snapshot();
        cluster.start(sound);
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertForcingItMendsTheShard(sound, () -> cluster.machine(sound).disk().restore(kept));
    }

    private void assertForcingItMendsTheShard(int sound, Runnable whileStopped) {
        cluster.ids().stream().filter(node -> cluster.up(node) != null).forEach(node -> cluster.machine(node).kill());
        whileStopped.run();
        cluster.invariants.excuseLoss(sound);
        cluster.lostWrites = true;
        cluster.start(sound);
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        List<Integer> twins = List.of(leader, followers.getFirst());
        cluster.requestForce(sound, 0, twins, cluster.map(), ArchiveTerms.WITHOUT);
        cluster.demand("the forcing", () -> host(sound).replica().status().forcedQuorums() > 0);
        twins.forEach(cluster::start);
        cluster.demand("a cluster that is well", cluster::isWell);
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(balanceOfBob()).isZero();
        assertThat(call(gateway -> gateway.account("ann")).orElseThrow().available().longValueExact()).isEqualTo(1_000);
    }

    @Test
    void anUnconfirmedWriteIsAnsweredOnceTheRowsAreFoundSound() {
        copyFromTheLeader(followers.getFirst());
        cluster.machine(followers.getLast()).kill();
        assertThat(call(bobPays("once", 400))).isInstanceOf(Outcome.Applied.class);
        assertThat(balanceOfBob()).isEqualTo(100);
    }

    /** Returns that replica, which is down. The other two share a wrong row, and have dropped the log that it needs. */
    private int stopTheShardFarAheadOfItsSoundReplica(boolean hasArchive) {
        keepBobsSpentBalance();
        copyFromTheLeader(followers.getFirst());
        if (hasArchive) archiveTheWrongRow();
        cluster.machine(followers.getLast()).kill();
        assertUnanswered(bobPays("again", 400));
        for (int round = 0; round < 3; round++)
            restartFromCheckpoints(List.of(leader, followers.getFirst()), 10);
        assertThat(host(cluster.leadersOf(0).getFirst()).fitness().problem()).contains("refuses all requests");
        return followers.getLast();
    }

    private void restartFromCheckpoints(List<Integer> nodes, int secondsToRun) {
        nodes.forEach(node -> cluster.demand("a checkpoint", host(node).replica().checkpoint()::isDone));
        nodes.forEach(node -> cluster.machine(node).kill());
        nodes.forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(secondsToRun));
    }

    private void stepUntil(BooleanSupplier condition) {
        for (int step = 0; step < 100_000 && !condition.getAsBoolean(); step++)
            cluster.scheduler.runFor(Duration.ofNanos(10_000));
        assertThat(condition.getAsBoolean()).isTrue();
    }

    private void keepBobsSpentBalance() {
        byte[] key = RowKeys.account("bob");
        var before = host(leader).locally((_, store) -> requireNonNull(store.get(Table.ACCOUNTS, key)));
        assertThat(call(bobPays("all", 500))).isInstanceOf(Outcome.Applied.class);
        alter(leader, store -> store.put(Table.ACCOUNTS, key, before.join()));
    }

    /** Forces the leader, and makes a call every few milliseconds until it is mended. */
    private <T> List<T> answersThroughAMending(IntFunction<Function<Gateway, CompletableFuture<T>>> call) {
        cluster.demand("a checkpoint", host(leader).replica().checkpoint()::isDone);
        followers.forEach(id -> cluster.machine(id).kill());
        cluster.lostWrites = true;
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        cluster.requestForce(leader, 0, followers);
        cluster.demand("the forcing", () -> host(leader).replica().status().forcedQuorums() > 0);
        List<CompletableFuture<T>> calls = new ArrayList<>();
        while (!cluster.isMended() && calls.size() < 5_000) {
            calls.add(start(call.apply(calls.size())));
            cluster.scheduler.runFor(Duration.ofMillis(2));
        }
        assertThat(cluster.isMended()).as("the mending has ended").isTrue();
        return answersOf(calls);
    }

    private <T> List<T> answersOf(List<CompletableFuture<T>> calls) {
        cluster.demand("their outcomes", () -> calls.stream().allMatch(CompletableFuture::isDone));
        return calls.stream().filter(call -> !call.isCompletedExceptionally()).map(CompletableFuture::join).toList();
    }

    private static Function<Gateway, CompletableFuture<Outcome<Recorded>>> bobPays(String key, long amount) {
        return gateway -> gateway.submit(key, new Operation.Transfer("bob", "ann", amount, "USD", Metadata.NONE));
    }
}
