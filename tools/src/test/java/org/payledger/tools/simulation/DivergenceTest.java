package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.NewRow;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;

/** The other replicas outvote one with a wrong row. */
final class DivergenceTest extends DivergenceScript {
    @Test
    void aLeaderThatDiffersStopsWithinAnEntryAndIsRebuilt() {
        forget(leader);
        reverse("second");
        call(Gateway::snapshot);
        assertThat(cluster.await(() -> !host(leader).leads(), Duration.ofMillis(200))).isTrue();
        assertRepaired();
    }

    @Test
    void aLeaderThatDiffersAcknowledgesNothingThatTheMajorityRefuses() {
        forget(leader);
        assertThat(reverse("second")).isNotInstanceOf(Outcome.Applied.class);
    }

    @Test
    void aLeaderShowsNoRowThatTheMajorityLacks() {
        forget(leader);
        assertThat(call(gateway -> gateway.find(transfer.id())).orElseThrow().sequel()).isNotNull();
    }

    @Test
    void aLeaderWhoseAnswerIsOutvotedSaysSoAndHandsOver() {
        forget(leader);
        call(gateway -> gateway.find(transfer.id()));
        assertThat(host(leader).fitness().problem()).contains("a majority has another answer");
        assertThat(cluster.await(() -> host(leader).leads(), Duration.ofSeconds(20))).isFalse();
    }

    @Test
    void aLeaderListsNoBalanceThatTheMajorityLacks() {
        List<Balance> right = call(gateway -> gateway.balances(null, null, 100)).data();
        alter(leader, store -> store.delete(Table.ACCOUNTS, RowKeys.account("bob")));
        assertThat(call(gateway -> gateway.balances(null, null, 100)).data()).isEqualTo(right);
    }

    /** Each past balance is read from another page of the journal, so the leader cuts the list's pages short. */
    @Test
    void aLeaderListsNoWrongBalanceOnAPageThatIsCostlyToRead() {
        List<String> ids = IntStream.range(0, 400).mapToObj(i -> "payee-" + i).toList();
        for (String id : ids)
            call(gateway -> gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, "USD", 0, 0)));
        Metadata large = new Metadata(
                IntStream.range(0, 20).mapToObj(i -> new Metadata.Label("label" + i, "x".repeat(500))).toList());
        Function<String, Outcome<Recorded>> pay = id -> call(
                gateway -> gateway.submit(id, new Operation.Transfer("funding:USD", id, 1, "USD", large)));
        long before = ((Outcome.Applied<Recorded>) pay.apply("ann")).value().time();
        assertThat(ids.stream().map(pay).toList()).allMatch(Outcome.Applied.class::isInstance);
        for (int node : cluster.ids())
            cluster.demand("a checkpoint", host(node).replica().checkpoint()::isDone);
        List<Balance> right = call(gateway -> gateway.balances(before, null, 1000)).data();
        assertThat(right).map(Balance::id).containsAll(ids);
        alter(leader, store -> store.delete(Table.ACCOUNTS, RowKeys.account(right.getFirst().id())));
        assertThat(call(gateway -> gateway.balances(before, null, 1000)).data()).isEqualTo(right);
    }

    /** A replay writes nothing, so the digests stay alike. */
    @Test
    void aLeaderReplaysNoResultThatTheMajorityLacks() {
        alter(leader, store -> {
            for (byte[] key : reservationsIn(store)) {
                ReservationRow row = ReservationRow.CODEC.decode(requireNonNull(store.get(Table.CLAIMS, key)));
                store.put(Table.CLAIMS, key,
                        ReservationRow.CODEC.encode(new ReservationRow(row.reservation(), transfer.position())));
            }
        });
        assertThat(((Outcome.Applied<Recorded>) reverse("first")).value().id()).isNotEqualTo(transfer.id());
    }

    @Test
    void aMoveOfSlotsTakesAlongTheReservationsThatOnlyItsLeaderLacks() {
        var operation = new Operation.Transfer("funding:USD", "bob", 1, "USD", Metadata.NONE);
        List<String> keys = IntStream.range(0, 16).mapToObj(i -> "key-" + i).toList();
        keys.forEach(key -> call(gateway -> gateway.submit(key, operation)));
        alter(leader, store -> reservationsIn(store).forEach(key -> store.delete(Table.CLAIMS, key)));
        cluster.demand("the force request",
                requireNonNull(cluster.up(leader)).change(map -> map.withShards(2))::isDone);
        cluster.demand("the move", () -> cluster.map().slots().shards() == 2 && cluster.map().areSlotsEven());
        for (String key : keys)
            assertThat(call(gateway -> gateway.submit(key, operation)).replayed()).as(key).isTrue();
    }

    @Test
    void backgroundWorkIsNotToldOfARowThatOnlyTheLeaderHas() {
        var rival = new Query.RivalRows(List.of(new NewRow(0, "eve", AccountKind.MERCHANT, "EUR", true)));
        alter(leader, store -> store.put(Table.ACCOUNTS, RowKeys.account("eve"),
                requireNonNull(store.get(Table.ACCOUNTS, RowKeys.account("bob")))));
        assertThat(((Reply.Names) call(gateway -> gateway.calls.read(0, rival))).names()).isEmpty();
    }

    @Test
    void aWrongRowOnAFollowerFailsNoRead() {
        for (int follower : List.of((leader + 1) % 3, (leader + 2) % 3)) {
            byte[] key = RowKeys.position(transfer.position());
            var row = host(follower).locally((_, store) -> requireNonNull(store.get(Table.STATES, key)));
            forget(follower);
            assertThat(call(gateway -> gateway.find(transfer.id())).orElseThrow().sequel()).isNotNull();
            assertThat(cluster.leadersOf(0)).containsExactly(leader);
            alter(follower, store -> store.put(Table.STATES, key, row.join()));
        }
    }

    @Test
    void aCopyOfAWrongLeaderDoesNotOutvoteTheSoundReplica() {
        int copy = (leader + 1) % 3;
        int sound = (leader + 2) % 3;
        forget(leader);
        copyFromTheLeader(copy);
        cluster.machine(copy).kill();
        cluster.start(copy);
        cluster.demand("a cluster that is well", cluster::isWell);

        assertUnanswered(gateway -> gateway.find(transfer.id()));
        cluster.invariants.excuse(copy, Invariants.Excuse.COPIED_A_WRONG_ROW);
        var second = start(reversal("second"));
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(second.exceptionally(_ -> null).join() instanceof Outcome.Applied).isFalse();
        assertThat(cluster.ids()).allMatch(id -> host(id).replica().origin().node() == sound);
        assertThat(reverse("second")).isInstanceOf(Outcome.Refused.class);
        assertRepaired();
    }

    @Test
    void aReplicaWithAFindingOfItsOwnGivesWayToACopyAndItsSource() {
        int wrong = (leader + 2) % 3;
        copyFromTheLeader((leader + 1) % 3);
        forget(wrong);
        cluster.demand("a checkpoint", host(wrong).replica().checkpoint()::isDone);
        host(wrong).fitness().suspect(true);
        cluster.scheduler.runFor(Duration.ofSeconds(15));

        CompletableFuture<?> second = start(reversal("second"));
        cluster.demand("an outcome", second::isDone);
        cluster.scheduler.runFor(Duration.ofSeconds(100));

        assertThat(host(leader).fitness().problem()).as("the leader's problem").isNull();
        assertThat(balanceOfBob()).isEqualTo(500);
    }

    @Test
    void aCopyAndItsSourceAgreeWithTheThirdWhenItReturns() {
        int third = (leader + 2) % 3;
        copyFromTheLeader((leader + 1) % 3);
        assertServesWithout(third);
        cluster.start(third);
        assertRepaired();
        assertThat(host(leader).fitness().problem()).isNull();
    }

    /** So it is after a forced quorum. */
    @Test
    void aCopyAndItsSourceServeIfTheThirdWasACopyToo() {
        copyFromTheLeader((leader + 1) % 3);
        copyFromTheLeader((leader + 2) % 3);
        balanceOfBob();
        assertServesWithout((leader + 2) % 3);
    }

    @Test
    void aCopyThatHasBeenComparedAndItsSourceServeWhileTheThirdIsAway() {
        copyFromTheLeader((leader + 1) % 3);
        compare((leader + 1) % 3);
        assertServesWithout((leader + 2) % 3);
    }

    @Test
    void aCopyAndItsSourceShowNoWrongRowWhileTheThirdIsAway() {
        forget(leader);
        copyFromTheLeader((leader + 1) % 3);
        cluster.machine((leader + 2) % 3).kill();
        assertUnanswered(gateway -> gateway.find(transfer.id()));
    }

    @Test
    void aCopyAndItsSourceShowNoWrongRowOnceTheThirdHasHadAnotherAnswer() {
        forget(leader);
        copyFromTheLeader((leader + 1) % 3);
        assertUnanswered(gateway -> gateway.find(transfer.id()));
        cluster.machine((leader + 2) % 3).kill();
        assertUnanswered(gateway -> gateway.find(transfer.id()));
        cluster.scheduler.runFor(Duration.ofMinutes(11));
        assertUnanswered(gateway -> gateway.find(transfer.id()));
        assertThat(host(leader).fitness().problem()).contains("another replica has another answer");
        cluster.start((leader + 2) % 3);
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(balanceOfBob()).isEqualTo(500);
    }

    @Test
    void aCopyThatHasMatchedTheOthersCountsInItsOwnRight() {
        int copy = (leader + 1) % 3;
        copyFromTheLeader(copy);
        compare(copy);
        cluster.machine(copy).kill();
        cluster.start(copy);
        cluster.demand("a cluster that is well", cluster::isWell);
        forget((leader + 2) % 3);
        assertThat(reverse("second")).isNotInstanceOf(Outcome.Applied.class);
        cluster.demand("a stopped follower", () -> !host((leader + 2) % 3).replica().status().caughtUp());
        assertRepaired();
    }

    @Test
    void aFollowerThatDiffersIsRebuiltAndTheLeaderGoesOn() {
        int follower = (leader + 1) % 3;
        forget(follower);
        assertThat(reverse("second")).isNotInstanceOf(Outcome.Applied.class);
        cluster.demand("a stopped follower", () -> !host(follower).replica().status().caughtUp());
        assertThat(cluster.leadersOf(0)).containsExactly(leader);
        assertRepaired();
    }

    @Test
    void twoThatDifferAnswerNothingUntilTheThirdIsBack() {
        int third = (leader + 1) % 3;
        cluster.machine(third).kill();
        forget(leader);
        assertUnanswered(reversal("second"));
        assertUnanswered(gateway -> gateway.account("bob"));
        assertThat(host(leader).fitness().problem()).contains("no majority");
        cluster.start(third);
        cluster.demand("a stopped leader", () -> !host(leader).replica().status().caughtUp());
        assertRepaired();
    }

    @Test
    void aReplicaWithAFindingLeadsOnlyIfAllHaveOne() {
        cluster.invariants.hasFalseFindings = true;
        host(leader).fitness().suspect(true);
        assertThat(cluster.await(() -> !host(leader).leads(), Duration.ofMillis(500))).isTrue();
        assertThat(cluster.await(() -> host(leader).leads(), Duration.ofSeconds(20))).isFalse();
        cluster.ids().forEach(id -> host(id).fitness().suspect(true));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(balanceOfBob()).isEqualTo(500);
    }

    private void assertServesWithout(int node) {
        cluster.machine(node).kill();
        assertThat(reverse("second")).isNotInstanceOf(Outcome.Applied.class);
        assertThat(balanceOfBob()).isEqualTo(500);
    }

    /** Does what the audit would. */
    private void compare(int copy) {
        host(copy).replica().compared(host(copy).replica().origin());
        cluster.scheduler.runFor(Duration.ofSeconds(1));
    }

    private void assertRepaired() {
        cluster.demand("a cluster that is well", cluster::isWell);
        assertThat(balanceOfBob()).isEqualTo(500);
        assertThat(reverse("third")).isNotInstanceOf(Outcome.Applied.class);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(cluster.ids()).allMatch(id -> host(id).fitness().isTrusted());
        cluster.invariants.compareAll();
        cluster.scheduler.runFor(Duration.ofSeconds(1));
    }
}
