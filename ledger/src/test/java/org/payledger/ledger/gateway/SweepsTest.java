package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.accounts.SharedSweeps;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Query;

/** What reads may share in a sweep, and what they may not. */
final class SweepsTest extends LedgerScript {
    private final HoldingPort port = new HoldingPort(world.newPort());
    private final String shop = merchant(0);
    private final String two = customer(2, 1000);
    private final String three = customer(3, 1000);

    @BeforeEach
    void delegateEveryRead() {
        world.sweepWith(new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4)));
    }

    @Test
    void aReadDoesNotShareASweepThatHasBegun() {
        applied(payment(three, shop, 100, 0));
        assertThat(readAfterAPaymentWhileHolding(port.holdReply(3, Query.SharesOf.class::isInstance), three))
                .isEqualTo(101);
    }

    @Test
    void aReadDoesNotShareAReadOfTheHomeThatHasBegun() {
        makeWide();
        assertThat(readAfterAPaymentWhileHolding(port.holdReply(0, Query.OutlineOf.class::isInstance), customer(0, 1)))
                .isEqualTo(101);
    }

    @Test
    void aWideAccountsHomeAndPartsAreAskedAtOnce() {
        makeWide();
        CompletableFuture<Runnable> home = port.hold(0, Query.OutlineOf.class::isInstance);
        CompletableFuture<Long> read = read(shop);
        Runnable release = world.await(home);
        world.setReachable(2, false);
        world.setReachable(3, false);
        release.run();
        assertThat(world.await(read)).isEqualTo(100);
    }

    @Test
    void aWideAccountDoesNotNeedAShardOnWhichItHasNoPart() {
        makeWide();
        world.setReachable(1, false);
        CompletableFuture<Long> read = read(shop);
        world.pass(30_000);
        assertThat(read).isCompletedWithValue(100L);
    }

    @Test
    void aHomeThatIsReadLateDoesNotBringAPayoutWithoutTheCreditThatPaidForIt() {
        makeWide();
        CompletableFuture<Runnable> home = port.hold(0, Query.OutlineOf.class::isInstance);
        CompletableFuture<Long> read = read(shop);
        Runnable release = world.await(home);
        applied(payment(two, shop, 150, 0));
        applied(transfer(shop, "funding:USD", 250));
        release.run();
        assertThat(world.await(read)).isZero();
    }

    @Test
    void aSweptReadDoesNotHoldADebitWithoutTheCreditThatPaidForIt() {
        Recorded paid = applied(payment(three, shop, 100, 0));
        applied(transfer(shop, "funding:USD", 100));
        CompletableFuture<Runnable> part = port.hold(3, Query.SharesOf.class::isInstance);
        CompletableFuture<Long> read = read(shop);
        Runnable release = world.await(part);
        applied(transfer("funding:USD", shop, 100));
        notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", 100);
        release.run();
        assertThat(world.await(read)).isZero();
        assertThat(port.frames[3]).as("only the home is read again").isEqualTo(1);
    }

    @Test
    void aHomeThatIsReadAgainDoesNotBringAPayoutWithoutTheCreditThatPaidForIt() {
        Recorded paid = applied(payment(three, shop, 100, 0));
        applied(payment(two, shop, 1, 0));
        applied(transfer(shop, "funding:USD", 101));
        CompletableFuture<Runnable> part = port.hold(3, Query.SharesOf.class::isInstance);
        CompletableFuture<Long> read = read(shop);
        Runnable release = world.await(part);
        applied(payment(two, shop, 150, 0));
        notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", 100);
        applied(transfer(shop, "funding:USD", 50));
        release.run();
        assertThat(world.await(read)).isZero();
    }

    @Test
    void aShardThatRefusesItsPartIsAskedAgainAlone() {
        makeWide();
        port.refuse(3, Query.SharesOf.class::isInstance);
        Arrays.fill(port.frames, 0);
        assertThat(world.await(read(shop))).isEqualTo(100);
        assertThat(port.frames).containsExactly(1, 1, 1, 2);
    }

    @Test
    void whileAShardIsSilentTheRetriesOfItsAccountsAskTheOthersOnlyOneAtATime() {
        Gateway alone = sweepingAlone();
        makeWide();
        String cafe = merchant(1);
        applied(payment(two, cafe, 7, 0));
        port.silent = 3;
        assertThatThrownBy(() -> world.await(read(alone, shop))).hasMessageContaining("shard 3");
        port.swept = 0;
        List<CompletableFuture<Long>> retries = Stream.generate(() -> read(alone, shop)).limit(50).toList();
        assertThat(world.await(read(alone, cafe))).isEqualTo(7);
        world.pass(100_000);
        assertThat(retries).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(port.swept).as("one retry, and the other account").isEqualTo(2);
        port.silent = -1;
        assertThat(world.await(read(alone, shop))).isEqualTo(100);
    }

    @Test
    void readsThatWaitShareATurnThatSeesAllThatWasPaidBeforeTheLastOfThem() {
        Gateway alone = sweepingAlone();
        applied(payment(three, shop, 100, 0));
        CompletableFuture<Runnable> part = port.hold(3, Query.SharesOf.class::isInstance);
        List<CompletableFuture<Long>> first = Stream.generate(() -> read(alone, shop)).limit(300).toList();
        Runnable release = world.await(part);
        applied(payment(customer(0, 20), shop, 20, 0));
        applied(payment(two, shop, 3, 0));
        CompletableFuture<Long> last = read(alone, shop);
        world.pass(50_000);
        assertThat(last).as("it waits for a place").isNotDone();
        release.run();
        assertThat(world.await(last)).isEqualTo(123);
        assertThat(first).allMatch(read -> world.await(read) >= 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsThatWaitForOneShardHoldUpNoAccountThatIsNotOnIt(boolean sweepsAlone) {
        Gateway through = sweepsAlone ? sweepingAlone() : gateway;
        String cafe = create(on(0, "cafe"), AccountKind.MERCHANT, "USD", 0, 0);
        for (String payer : List.of(customer(1, 1000), two)) {
            applied(payment(payer, shop, 1, 0));
            applied(payment(payer, cafe, 2, 0));
        }
        applied(payment(three, shop, 1, 0));
        List.of(shop, cafe).forEach(id -> world.await(read(through, id)));
        world.setReachable(3, false);
        List<CompletableFuture<Long>> stuck = Stream.generate(() -> read(through, shop)).limit(300).toList();
        world.pass(30_000);
        CompletableFuture<Long> unrelated = read(through, cafe);
        world.pass(30_000);
        assertThat(unrelated).isCompletedWithValue(4L);
        assertThat(stuck).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void aFullGatewayRefusesReadsAtOnceUntilItHasAnsweredSome() {
        applied(payment(three, shop, 100, 0));
        var gateway = new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4));
        world.await(gateway.account(shop));
        List<CompletableFuture<byte[]>> reads = Stream.generate(() -> gateway.sweep(port.delegated))
                .limit(SharedSweeps.MAX_SWEPT_PARTS / 4).toList();
        assertThat(reads).noneMatch(CompletableFuture::isDone);
        assertThatThrownBy(() -> gateway.sweep(port.delegated).getNow(port.delegated))
                .isInstanceOfSatisfying(Unavailable.class, refusal -> assertThat(refusal.overloaded()).isTrue());
        world.await(reads.getFirst());
        assertThat(world.await(gateway.sweep(port.delegated))).isNotEmpty();
    }

    /** With 50 reads in each sweep, the later sweeps' reads find no places, and are not sent. */
    @ParameterizedTest
    @CsvSource({"15, 4, 6", "50, 3, 3"})
    void aDownShardGetsFewFramesAndDelaysOnlyItsOwnAccounts(int reads, int fewestFrames, int mostFrames) {
        String cafe = merchant(1);
        applied(payment(three, shop, 100, 0));
        applied(payment(two, cafe, 7, 0));
        world.setReachable(3, false);
        CompletableFuture<Long> stuck = read(shop);
        for (int sweep = 0; sweep < 4; sweep++) {
            for (int i = 0; i < reads; i++)
                read(shop);
            world.pass(10_000);
        }
        CompletableFuture<Long> unrelated = read(cafe);
        world.pass(25_000);
        assertThat(unrelated).isCompletedWithValue(7L);
        assertThat(port.frames[3]).as("one for each sweep").isBetween(fewestFrames, mostFrames);
        assertThatThrownBy(() -> world.await(stuck)).isInstanceOf(Unavailable.class);
        world.setReachable(3, true);
        assertThat(balance(shop)).isEqualTo(100);
    }

    @Test
    void aBurstOfReadsSharesTheFramesToTheHomeAndToEachPart() {
        makeWide();
        List<CompletableFuture<Long>> reads = Stream.generate(() -> read(shop)).limit(500).toList();
        assertThat(reads).allMatch(read -> world.await(read) == 100);
        assertThat(port.frames[0]).isBetween(1, 10);
        assertThat(port.frames[3]).isBetween(2, 3);
    }

    @Test
    void anAccountThatHasGoneQuietIsNoLongerSwept() {
        makeWide();
        sweepAfter(LedgerRules.defaults(1).idleMicros());
        world.setReachable(3, false);
        assertThat(List.of(balance(shop), balance(shop))).containsOnly(100L);
        assertThat(port.frames[0]).isEqualTo(1);
    }

    /** Puts 100 on two more shards, and has the gateway see that. */
    private void makeWide() {
        applied(payment(two, shop, 40, 0));
        applied(payment(three, shop, 60, 0));
        balance(shop);
        world.pass(20_000);
    }

    private long readAfterAPaymentWhileHolding(CompletableFuture<Runnable> held, String payer) {
        read(shop);
        Runnable release = world.await(held);
        applied(payment(payer, shop, 1, 0));
        CompletableFuture<Long> read = read(shop);
        world.pass(10_000);
        release.run();
        return world.await(read);
    }

    private Gateway sweepingAlone() {
        port.sweepsAlone = true;
        return new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4));
    }

    private CompletableFuture<Long> read(String id) {
        return read(gateway, id);
    }

    private static CompletableFuture<Long> read(Gateway through, String id) {
        return through.account(id).thenApply(view -> view.orElseThrow().balance().longValueExact());
    }
}
