package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.RowHash;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Table;
import org.payledger.testkit.KnownIssue;

/** No replica can outvote a wrong row, since all others are its copies or are gone. */
final class SoleSourceTest extends DivergenceScript {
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

    /** The read is taken while no wrong row is known, and the check has ended by the time that the last follower answers. */
    @Test
    void aReadIsRefusedIfAWrongRowIsFoundWhileItWaitsForTheCopies() {
        copyToBothFollowers();
        cluster.ids().forEach(this::forget);
        requireNonNull(cluster.machine((leader + 1) % 3).process()).starve(Duration.ofMillis(400));
        var found = start(gateway -> gateway.find(transfer.id()));
        cluster.scheduler.runFor(Duration.ofMillis(20));
        host(leader).fitness().whenProved(() -> {});
        cluster.demand("an outcome", found::isDone);
        assertThat(found).isCompletedExceptionally();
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
    void aSoleSourceDoesNotActOnARowThatGoesWrongAfterItsCheck() {
        force();
        forget(leader);
        assertReversesNoMore();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 500, 1_000, 2_000})
    void norOnOneThatGoesWrongWhileTheRequestIsOnItsWay(int micros) {
        force();
        var second = start(reversal("second"));
        cluster.scheduler.runFor(Duration.ofNanos(micros * 1_000L));
        forget(leader);
        cluster.demand("an outcome", second::isDone);
        assertThat(second.exceptionally(_ -> null).join() instanceof Outcome.Applied).isFalse();
        assertReversesNoMore();
    }

    @Test
    void aLeaderOfCopiesShowsNoRowThatGoesWrongAfterItsCheck() {
        copyToBothFollowers();
        balanceOfBob();
        cluster.ids().forEach(this::forget);
        var found = start(gateway -> gateway.find(transfer.id()));
        cluster.demand("an outcome", found::isDone);
        if (!found.isCompletedExceptionally()) assertThat(found.join().orElseThrow().sequel()).isNotNull();
    }

    /** So it is if the shard's own objects are wrong, since a row gets its checksum only as it is written. */
    @Test
    @KnownIssue(symptom = "\\[a second reversal\\].* but was true")
    void aSoleSourceDoesNotActOnARowThatWentWrongBeforeItGotItsChecksum() {
        force();
        byte[] key = RowKeys.position(transfer.position());
        alter(leader, store -> store.write(Table.STATES, key, key.length, key, 0, RowHash.DELETED,
                RowHash.of(key, 0, key.length, key, 0, RowHash.DELETED), Slice.NOWHERE));
        assertReversesNoMore();
    }

    @Test
    void aShardServesIfOnlyItsLeaderHasCorrectedARow() {
        int copy = (leader + 1) % 3;
        copyFromTheLeader(copy);
        forget(copy);
        cluster.machine((leader + 2) % 3).kill();
        assertUnanswered(gateway -> gateway.find(transfer.id()));
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertThatCode(this::balanceOfBob).as("a sound account's balance").doesNotThrowAnyException();
        assertThat(call(payment("later", "bob", 1))).isInstanceOf(Outcome.Applied.class);
        assertUnanswered(gateway -> gateway.find(transfer.id()));
    }

    @Test
    void aForcedSurvivorShowsNoWrongRow() {
        forget(leader);
        force();
        assertRefusesOnlyTheTransfer();
    }

    @Test
    void aRowThatHasLongBeenProvedIsRefusedIfItGoesWrongJustBeforeASecondDeath() {
        copyFromTheLeader((leader + 1) % 3);
        assertThat(cluster.ids()).allMatch(id -> host(id).isProved());
        List.of(leader, (leader + 1) % 3).forEach(this::forget);
        cluster.machine((leader + 2) % 3).kill();
        assertRefusesOnlyTheTransfer();
    }

    /** The full check reads an unchanged row from its file, so only the check of memory sees that the resident one differs. */
    @Test
    void aFaultInMemoryThatNoFileSharesHasTheStoreOpenedAgain() {
        copyFromTheLeader((leader + 1) % 3);
        var faulty = host(leader).locally((_, store) -> store.integrity());
        alterBob(row -> row);
        cluster.machine((leader + 2) % 3).kill();
        start(gateway -> gateway.account("bob"));
        cluster.scheduler.runFor(Duration.ofSeconds(8));
        assertThat(faulty.join().isProved()).isFalse();
        assertThat(balanceOfBob()).isEqualTo(500);
        assertThat(host(leader).isProved()).isTrue();
    }

    @Test
    void aForcedSurvivorKeepsTheRowsThatItHasLoaded() {
        var loaded = host(leader).locally((_, store) -> store.integrity());
        forceWithoutACheckpoint();
        assertThat(balanceOfBob()).isEqualTo(500);
        var present = host(leader).locally((_, store) -> store.integrity());
        cluster.demand("the store", present::isDone);
        assertThat(present.join()).isSameAs(loaded.join());
    }

    @Test
    void aForcedSurvivorLoadsItsRowsAgainIfOneIsWrongInMemory() {
        cluster.demand("a checkpoint", host(leader).replica().checkpoint()::isDone);
        alterBob(row -> withHome(row, home -> new Home(home.created(), 500, 1_000, Exact.ZERO, Exact.ZERO)));
        forceWithoutACheckpoint();
        assertThat(host(leader).isProved()).isTrue();
        assertThatCode(() -> call(payment("too much", "bob", 501))).hasMessageContaining("insufficient_funds");
        assertThat(balanceOfBob()).isEqualTo(500);
    }

    @Test
    void aSecondSpellAsSoleSourceChecksTheMemoryAgain() {
        int third = (leader + 2) % 3;
        copyFromTheLeader((leader + 1) % 3);
        cluster.machine(third).kill();
        balanceOfBob();
        cluster.start(third);
        cluster.demand("a cluster that is well", cluster::isWell);
        balanceOfBob();
        cluster.scheduler.runFor(Duration.ofSeconds(15));
        List.of(leader, (leader + 1) % 3).forEach(this::forget);
        cluster.machine(third).kill();
        assertRefusesOnlyTheTransfer();
    }

    @Test
    void aCheckpointWithAWrongRowProvesNothingAfterARestart() {
        forget(leader);
        cluster.demand("a checkpoint", host(leader).replica().checkpoint()::isDone);
        cluster.machine(leader).kill();
        cluster.start(leader);
        cluster.demand("a cluster that is well", cluster::isWell);
        assertThat(host(leader).isProved()).isFalse();
        force();
        assertRefusesOnlyTheTransfer();
    }

    @Test
    void aStoreThatHasLostItsProofGetsAnotherInTheBackgroundAndKeepsIt() {
        int follower = (leader + 1) % 3;
        alter(follower, store -> store.put(Table.STATES, RowKeys.position(transfer.position()),
                requireNonNull(store.get(Table.STATES, RowKeys.position(transfer.position())))));
        cluster.demand("a checkpoint", host(follower).replica().checkpoint()::isDone);
        assertThat(host(follower).isProved()).isFalse();
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        cluster.machine(follower).kill();
        cluster.start(follower);
        cluster.demand("an open store", () -> cluster.up(follower) != null
                && requireNonNull(cluster.up(follower)).hosts().stream().anyMatch(any -> any.usage().diskBytes() > 0));
        assertThat(host(follower).isProved()).isTrue();
    }

    @Test
    void replicasThatAreAllCopiesOfOnePayNoKeyAgainWhoseReservationIsLost() {
        call(payment("once", "bob", 1));
        alter(leader, store -> reservationsIn(store).forEach(key -> store.delete(Table.CLAIMS, key)));
        copyToBothFollowers();
        assertRefusesOnlyTheKey();
    }

    @Test
    void aForcedSurvivorPaysNoKeyAgainWhoseReservationIsUnderAnotherKey() {
        call(payment("once", "bob", 1));
        alter(leader, store -> {
            byte[] key = RowKeys.key(KeyHash.of(Hashes.sha256(), "once"));
            byte[] row = requireNonNull(store.get(Table.CLAIMS, key));
            store.put(Table.CLAIMS, key, ReservationRow.CODEC.encode(ReservationRow.VOID));
            key[3] ^= 1;
            store.put(Table.CLAIMS, key, row);
        });
        force();
        assertRefusesOnlyTheKey();
    }

    /** A refusal is in no journal. */
    @Test
    void aSoleSourceDoesNotPayARefusedKeyWhoseReservationIsLost() {
        assertThat(call(payment("once", "bob", 501))).isInstanceOf(Outcome.Refused.class);
        call(payment("other", "bob", 1));
        alter(leader, store -> store.put(Table.CLAIMS, RowKeys.key(KeyHash.of(Hashes.sha256(), "once")),
                ReservationRow.CODEC.encode(ReservationRow.VOID)));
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
        call(gateway -> gateway.submit("block",
                new Operation.Update("bob", AccountStatus.DEBITS_BLOCKED, Metadata.NONE)));
        alterBob(row -> withHome(row, home -> home.with(AccountStatus.ACTIVE)));
        assertBobCannotSpend(1);
    }

    @Test
    void aSoleSourceActsOnNoTermsThatWereNeverSet() {
        alterBob(row -> withHome(row, home -> home.with(new PayoutTerms(1, 0, 0))));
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

    /** The replica has loaded its rows again from its files and its log. */
    private void assertReversesNoMore() {
        var second = start(reversal("second"));
        cluster.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(second.exceptionally(_ -> null).join() instanceof Outcome.Applied).as("a second reversal").isFalse();
        assertThat(reverse("second")).isInstanceOf(Outcome.Refused.class);
        assertThat(balanceOfBob()).isEqualTo(500);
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
        return gateway -> gateway.submit(key,
                new Operation.Transfer(from, "funding:USD", amount, "USD", Metadata.NONE));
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

    private void force() {
        cluster.demand("a checkpoint", host(leader).replica().checkpoint()::isDone);
        forceWithoutACheckpoint();
    }

    private void forceWithoutACheckpoint() {
        List<Integer> gone = List.of((leader + 1) % 3, (leader + 2) % 3);
        gone.forEach(id -> cluster.machine(id).kill());
        cluster.lostWrites = true;
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        cluster.requestForce(leader, 0, gone);
        cluster.demand("the mending", () -> host(leader).replica().status().forcedQuorums() > 0 && cluster.isMended());
    }
}
