package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.keys.ClaimRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.server.host.ShardHost;
import org.payledger.simulator.Simulation;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.chaos.load.Population;

/** One replica forgets that a transfer was reversed. These nodes have no audit, so only their digests and answers can tell. */
final class DivergenceTest {
    private final Simulation simulation = new Simulation(1);
    private final Diary diary = new Diary(simulation.scheduler(), _ -> {});
    private final Cluster cluster = new Cluster(simulation, new Plan(3, 3, 1, 0, 1, false, 1 << 20, 1 << 20,
            Duration.ofMinutes(10), Duration.ofMinutes(10), false, new Population(3, 2, 1, 1, 2), Set.of(), 0, 0,
            Integer.MAX_VALUE, false), diary);
    private final Recorded transfer;
    private final int leader;

    DivergenceTest() {
        cluster.ids().forEach(cluster::start);
        cluster.demand("a cluster that is well", cluster::isWell);
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        leader = cluster.leadersOf(0).getFirst();
        for (String id : List.of("ann", "bob"))
            call(gateway -> gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, "USD", 500, 0)));
        transfer = ((Outcome.Applied<Recorded>) call(
                gateway -> gateway.submit("t", new Order.Transfer("ann", "bob", 100, "USD", Metadata.NONE)))).value();
        assertThat(reverse("first")).isInstanceOf(Outcome.Applied.class);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
    }

    @AfterEach
    void close() {
        diary.close();
    }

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

    /** A replay writes nothing, so the digests stay alike. */
    @Test
    void aLeaderReplaysNoResultThatTheMajorityLacks() {
        alter(leader, store -> {
            for (byte[] key : claimsIn(store)) {
                ClaimRow row = ClaimRow.CODEC.decode(requireNonNull(store.get(Table.CLAIMS, key)));
                store.put(Table.CLAIMS, key, ClaimRow.CODEC.encode(new ClaimRow(row.claim(), transfer.position())));
            }
        });
        assertThat(((Outcome.Applied<Recorded>) reverse("first")).value().id()).isNotEqualTo(transfer.id());
    }

    @Test
    void aMoveOfSlotsTakesAlongTheClaimsThatOnlyItsLeaderLacks() {
        var order = new Order.Transfer("funding:USD", "bob", 1, "USD", Metadata.NONE);
        List<String> keys = IntStream.range(0, 16).mapToObj(i -> "key-" + i).toList();
        keys.forEach(key -> call(gateway -> gateway.submit(key, order)));
        alter(leader, store -> claimsIn(store).forEach(key -> store.delete(Table.CLAIMS, key)));
        cluster.demand("the order", requireNonNull(cluster.up(leader)).change(map -> map.withShards(2))::isDone);
        cluster.demand("the move", () -> cluster.map().slots().shards() == 2 && cluster.map().areSlotsEven());
        for (String key : keys)
            assertThat(call(gateway -> gateway.submit(key, order)).replayed()).as(key).isTrue();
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
        assertUnanswered(reversal("second"));
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(cluster.ids()).allMatch(id -> String.valueOf(host(id).fitness().problem()).contains("no majority"));
        var right = host(sound).locally((shard, _) -> shard.status().lastPosition());
        var wrong = host(leader).locally((shard, _) -> shard.status().lastPosition());
        cluster.demand("their journals", () -> right.isDone() && wrong.isDone());
        assertThat(right.join()).as("the sound journal lacks the second reversal").isLessThan(wrong.join());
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
        host(leader).fitness().suspect(true);
        assertThat(cluster.await(() -> !host(leader).leads(), Duration.ofMillis(500))).isTrue();
        assertThat(cluster.await(() -> host(leader).leads(), Duration.ofSeconds(20))).isFalse();
        cluster.ids().forEach(id -> host(id).fitness().suspect(true));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(balanceOfBob()).isEqualTo(500);
    }

    @Test
    void replicasThatAreAllCopiesOfOneShowNoWrongRow() {
        forget(leader);
        copyToBothFollowers();
        assertRefusesOnlyTheTransfer();
    }

    @Test
    void replicasThatAreAllCopiesOfOneNeitherShowNorSpendAWrongBalance() {
        byte[] key = RowKeys.account("bob");
        var before = host(leader).locally((_, store) -> requireNonNull(store.get(Table.ACCOUNTS, key)));
        call(payment("all", "bob", 500));
        alter(leader, store -> store.put(Table.ACCOUNTS, key, before.join()));
        copyToBothFollowers();
        assertUnanswered(gateway -> gateway.account("bob"));
        assertUnanswered(payment("again", "bob", 500));
        assertThat(call(payment("another's", "ann", 1))).isInstanceOf(Outcome.Applied.class);
    }

    @Test
    void replicasThatAreAllCopiesOfOneListNoBalancesWithoutOneThatIsMissing() {
        alter(leader, store -> store.delete(Table.ACCOUNTS, RowKeys.account("bob")));
        copyToBothFollowers();
        assertUnanswered(gateway -> gateway.balances(null, null, 100));
    }

    @Test
    void copiesThatShareAWrongRowDoNotComeToConfirmEachOther() {
        forget(leader);
        copyToBothFollowers();
        matchAll();
        assertRefusesOnlyTheTransfer();
    }

    @Test
    void soundCopiesOfOneCountInTheirOwnRightOnceAllHaveMatched() {
        copyToBothFollowers();
        matchAll();
        assertThat(cluster.ids()).noneMatch(id -> host(id).replica().origin().isCopy());
    }

    @Test
    void aRowThatGoesWrongOnASoleSourceIsRefusedOnceTheAuditHasAFinding() {
        copyToBothFollowers();
        balanceOfBob();
        cluster.ids().forEach(this::forget);
        cluster.ids().forEach(id -> host(id).fitness().suspect(true));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertUnanswered(gateway -> gateway.find(transfer.id()));
        assertThat(balanceOfBob()).isEqualTo(500);
    }

    @Test
    @KnownIssue(symptom = "the second reversal")
    void aSoleSourceDoesNotActOnARowThatGoesWrongAfterItsCheck() {
        force();
        forget(leader);
        CompletableFuture<Outcome<Recorded>> second = start(reversal("second"));
        cluster.demand("an outcome", second::isDone);
        assertThat(second.exceptionally(_ -> null).join() instanceof Outcome.Applied).as("the second reversal")
                .isFalse();
    }

    @Test
    void aForcedSurvivorShowsNoWrongRow() {
        forget(leader);
        force();
        assertRefusesOnlyTheTransfer();
    }

    private void force() {
        cluster.demand("a checkpoint", host(leader).replica().checkpoint()::isDone);
        List<Integer> gone = List.of((leader + 1) % 3, (leader + 2) % 3);
        gone.forEach(id -> cluster.machine(id).kill());
        cluster.lostWrites = true;
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        cluster.order(leader, 0, gone);
        cluster.demand("the mending", () -> host(leader).replica().status().forcedQuorums() > 0 && cluster.isMended());
    }

    @Test
    void replicasThatAreAllCopiesOfOnePayNoKeyAgainWhoseClaimIsLost() {
        call(payment("once", "bob", 1));
        alter(leader, store -> claimsIn(store).forEach(key -> store.delete(Table.CLAIMS, key)));
        copyToBothFollowers();
        assertRefusesOnlyTheKey();
    }

    @Test
    void aForcedSurvivorPaysNoKeyAgainWhoseClaimIsUnderAnotherKey() {
        call(payment("once", "bob", 1));
        alter(leader, store -> {
            byte[] key = RowKeys.key(KeyHash.of(Hashes.sha256(), "once"));
            byte[] row = requireNonNull(store.get(Table.CLAIMS, key));
            store.put(Table.CLAIMS, key, ClaimRow.CODEC.encode(ClaimRow.VOID));
            key[3] ^= 1;
            store.put(Table.CLAIMS, key, row);
        });
        force();
        assertRefusesOnlyTheKey();
    }

    /** A refusal is in no journal. */
    @Test
    void aSoleSourceDoesNotPayARefusedKeyWhoseClaimIsLost() {
        assertThat(call(payment("once", "bob", 501))).isInstanceOf(Outcome.Refused.class);
        call(payment("other", "bob", 1));
        alter(leader, store -> store.put(Table.CLAIMS, RowKeys.key(KeyHash.of(Hashes.sha256(), "once")),
                ClaimRow.CODEC.encode(ClaimRow.VOID)));
        force();
        assertRefusesOnlyTheKey();
    }

    @Test
    void aSoleSourceAllowsNoOverdraftByAWrongCreditLimit() {
        alterBob(row -> withHome(row, home -> new Home(home.created(), 500, 1_000, Exact.ZERO, Exact.ZERO)));
        assertBobCannotSpend(501);
    }

    @Test
    void aSoleSourceAllowsNoOverdraftByRightsThatNobodyGave() {
        alterBob(row -> new AccountRow(row.kind(), row.currency(), row.role(), row.sums(),
                row.counters().receive(Exact.valueOf(1_000)), row.lastPosition(), row.lastTime(), row.unmarked()));
        assertBobCannotSpend(501);
    }

    @Test
    void aSoleSourceSpendsNothingOfAnAccountWhoseBlockIsLost() {
        call(gateway -> gateway.submit("block", new Order.Update("bob", AccountStatus.DEBITS_BLOCKED, Metadata.NONE)));
        alterBob(row -> withHome(row, home -> home.with(AccountStatus.ACTIVE)));
        assertBobCannotSpend(1);
    }

    @Test
    void aSoleSourceShowsNoDebtThatWasNeverMade() {
        alterBob(row -> withHome(row, home -> home.borrow(7)));
        force();
        assertUnanswered(gateway -> gateway.account("bob"));
    }

    @Test
    void aShardServesWithoutANodeWhileAnotherIsAnUncomparedCopy() {
        copyFromTheLeader((leader + 1) % 3);
        cluster.machine((leader + 2) % 3).kill();
        assertThatCode(this::balanceOfBob).as("the balance").doesNotThrowAnyException();
    }

    @Test
    void itAlsoServesIfThatNodeIsSilent() {
        copyFromTheLeader((leader + 1) % 3);
        cluster.machine((leader + 2) % 3).losePower();
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(call(payment("later", "bob", 1))).isInstanceOf(Outcome.Applied.class);
    }

    private void assertRefusesOnlyTheKey() {
        assertUnanswered(payment("once", "bob", 1));
        assertThat(balanceOfBob()).isEqualTo(499);
        assertThat(call(payment("later", "bob", 1))).isInstanceOf(Outcome.Applied.class);
        assertThat(host(leader).fitness().problem()).contains("contradict its journal");
    }

    private void assertBobCannotSpend(long amount) {
        force();
        assertUnanswered(payment("too much", "bob", amount));
        assertThat(host(leader).fitness().problem()).contains("contradict its journal");
        assertThat(call(payment("another's", "ann", 1))).isInstanceOf(Outcome.Applied.class);
    }

    private void alterBob(UnaryOperator<AccountRow> change) {
        Codec<AccountRow> rows = Codec.of(AccountRow.class);
        byte[] key = RowKeys.account("bob");
        alter(leader, store -> store.put(Table.ACCOUNTS, key,
                rows.encode(change.apply(rows.decode(requireNonNull(store.get(Table.ACCOUNTS, key)))))));
    }

    private static AccountRow withHome(AccountRow row, UnaryOperator<Home> change) {
        return new AccountRow(row.kind(), row.currency(),
                new AccountRow.AtHome(change.apply(((AccountRow.AtHome) row.role()).home()), 0, 0), row.sums(),
                row.counters(), row.lastPosition(), row.lastTime(), row.unmarked());
    }

    private void assertRefusesOnlyTheTransfer() {
        assertUnanswered(gateway -> gateway.find(transfer.id()));
        assertUnanswered(reversal("second"));
        assertThat(balanceOfBob()).isEqualTo(500);
        assertThat(call(payment("later", "bob", 1))).isInstanceOf(Outcome.Applied.class);
        assertThat(host(leader).fitness().problem()).contains("contradict its journal");
    }

    private static Function<Gateway, CompletableFuture<Outcome<Recorded>>> payment(String key, String from,
            long amount) {
        return gateway -> gateway.submit(key, new Order.Transfer(from, "funding:USD", amount, "USD", Metadata.NONE));
    }

    private void copyToBothFollowers() {
        copyFromTheLeader((leader + 1) % 3);
        copyFromTheLeader((leader + 2) % 3);
    }

    /** Does what the audit would. */
    private void matchAll() {
        for (int copy : List.of((leader + 1) % 3, (leader + 2) % 3))
            requireNonNull(cluster.up(copy)).auditSite().matchedAll(0, host(copy).replica().origin());
        cluster.scheduler.runFor(Duration.ofSeconds(1));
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

    private void forget(int node) {
        alter(node, store -> store.delete(Table.STATES, RowKeys.position(transfer.position())));
    }

    private static List<byte[]> claimsIn(Store store) {
        List<byte[]> keys = new ArrayList<>();
        store.scan(Table.CLAIMS, new byte[0], (key, _) -> keys.add(key.clone()));
        return keys;
    }

    private void copyFromTheLeader(int node) {
        cluster.machine(node).kill();
        cluster.demand("the benching", () -> host(leader).replica().status().benched().contains(node));
        for (int i = 0; i < 3; i++) {
            cluster.scheduler.runFor(Duration.ofSeconds(3));
            // A leader that finds a wrong row of its own meanwhile hands over to its copy.
            for (int source : List.of(leader, 3 - leader - node))
                cluster.demand("a checkpoint", host(source).replica().checkpoint()::isDone);
        }
        cluster.start(node);
        cluster.demand("a cluster that is well", cluster::isWell);
        assertThat(host(node).replica().origin()).matches(origin -> origin.isCopy() && origin.node() == leader);
    }

    private <T> void assertUnanswered(Function<Gateway, CompletableFuture<T>> call) {
        CompletableFuture<T> answer = start(call);
        cluster.demand("an outcome", answer::isDone);
        assertThat(answer).isCompletedExceptionally();
    }

    private void alter(int node, Consumer<Store> change) {
        cluster.invariants.excuse(node, Invariants.Excuse.ROTTEN);
        cluster.invariants.hasWrongRows = true;
        CompletableFuture<?> done = host(node).locally((_, store) -> {
            change.accept(store);
            return true;
        });
        cluster.demand("the damage", done::isDone);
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

    private long balanceOfBob() {
        return call(gateway -> gateway.account("bob")).orElseThrow().available().longValueExact();
    }

    private Outcome<Recorded> reverse(String key) {
        return call(reversal(key));
    }

    private Function<Gateway, CompletableFuture<Outcome<Recorded>>> reversal(String key) {
        return gateway -> gateway.submit(key, new Order.Reversal(transfer.id(), Metadata.NONE));
    }

    private ShardHost host(int node) {
        return requireNonNull(cluster.up(node)).hosts().iterator().next();
    }

    private <T> T call(Function<Gateway, CompletableFuture<T>> call) {
        CompletableFuture<T> answer = start(call);
        cluster.demand("an answer", answer::isDone);
        return answer.join();
    }

    private <T> CompletableFuture<T> start(Function<Gateway, CompletableFuture<T>> call) {
        var gateway = new CompletableFuture<Gateway>();
        CompletableFuture<T> answer = gateway.thenCompose(call);
        requireNonNull(cluster.up(leader)).enter(cluster.scheduler.random(), gateway::complete);
        return answer;
    }
}
