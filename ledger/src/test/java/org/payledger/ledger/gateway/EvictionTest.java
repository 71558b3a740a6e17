package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.history.Range;
import org.payledger.ledger.gateway.history.TrialBalance;
import org.payledger.ledger.gateway.janitor.Evictor;
import org.payledger.ledger.gateway.notices.ChargeStore;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.store.Table;

/** The stores here throw on any read of a record that has been evicted, and drop its rows at once. */
final class EvictionTest extends CardScript {
    private static final Query.Evictable ONCE_KEYS_EXPIRE = new Query.Evictable(0, true);

    private final HeapArchive archive = new HeapArchive(world);
    private final String ann = customer(0, 1_000_000);

    EvictionTest() {
        gateway.calls.readHistoryFrom(archive);
    }

    @Test
    void everyReadOfThePastIsTheSameOnceItHasLeftAndThawsNothing() {
        List<Recorded> made = new ArrayList<>();
        for (int i = 0; i < 150; i++) {
            made.add(applied(new Operation.Sale(List.of(new Split(shop, 100 + i, 1)), false, null, ann, USD,
                    new Metadata(List.of(), "order-" + i % 3))));
            made.add(applied(payment(ann, shop, 10, 1)));
            if (i % 2 == 0) confirm(made.get(i + 1));
            if (i % 9 == 0) applied(refund(made.getFirst(), "re-" + i, 1, null, null));
            if (i % 50 == 0) made.add(confirmedOn(i / 50, 70));
            if (i == 70) sweepAfter(20 * DAY);
        }
        long middle = made.get(99).time();
        long end = made.getLast().time();
        Supplier<List<Object>> reads = () -> List.of(
                made.stream().map(each -> world.await(gateway.find(each.id()))).toList(),
                all(cursor -> gateway.timeline(made.getFirst().id(), cursor, 5).thenApply(Optional::orElseThrow)),
                statement(shop, new Range(null, end, false), 70), statement(ann, new Range(middle, end, true), 70),
                all(cursor -> gateway.payments(shop, null, end, cursor, 40)
                        .thenApply(list -> list.orElseThrow().page())),
                all(cursor -> gateway.balances(middle, cursor, 2)), world.await(gateway.balanceAt(ann, middle)),
                all(cursor -> gateway.searches().transactions("order-1", cursor, 20)),
                world.await(gateway.trialBalance(middle, end)), world.await(gateway.feed(0, null, null, 200)),
                world.await(gateway.feed(0, middle, null, 100)));
        List<Object> before = reads.get();

        for (int era = 0; era < 2; era++) {
            long floor = floor();
            ageAndEvict(20 * DAY);
            assertThat(floor()).isGreaterThan(floor);
            assertThat(reads.get()).isEqualTo(before);
        }
        assertThat(floor()).isGreaterThanOrEqualTo(made.getLast().position());
        assertThat(thawedRows()).isZero();
    }

    @Test
    void anOldPaymentIsRefundedOnceAndNeverBeyondItsEarlierRefunds() {
        Recorded paid = applied(payment(ann, shop, 100, 0));
        applied(refund(paid, "first", 60, null, null));
        ageAndEvict(730 * DAY);

        assertThat(reason(submit(refund(paid, "", 41, null, null)))).isEqualTo(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(reason(submit(refund(paid, "first", 1, null, null)))).isEqualTo(Refusal.Reason.REFUND_EXISTS);
        for (int tries = 0; tries < 2; tries++)
            value(submit("again", refund(paid, "", 40, null, null)));
        assertThat(balance(ann)).isEqualTo(1_000_000);
        assertThat(archive.reads).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRefundThatFindsTheArchiveDownLeavesNoResultUnderItsKey(int keyShard) {
        Recorded paid = applied(payment(ann, shop, 100, 0));
        ageAndEvict(40 * DAY);
        Operation operation = refund(paid, "", 30, null, null);

        archive.isDown = true;
        assertThatThrownBy(() -> submit(keyOn(keyShard), operation)).isInstanceOf(Unavailable.class);
        assertThatThrownBy(() -> confirm(paid)).isInstanceOf(Unavailable.class);
        assertThatThrownBy(() -> world.await(gateway.find(paid.id()))).isInstanceOf(Unavailable.class);

        archive.isDown = false;
        assertThat(submit(keyOn(keyShard), operation)).isInstanceOfSatisfying(Outcome.Applied.class,
                first -> assertThat(first.replayed()).isFalse());
        confirm(paid);
        assertThat(balance(shop)).isEqualTo(70);
    }

    @Test
    void aChargesFileLeavesWithItsPaymentAndIsNeverTakenForLost() {
        TransactionId paid = applied(payment(ann, shop, 100, 0)).id();
        ChargeStore charges = gateway.charges();
        world.await(charges.save(paid, "/ch_1", 0, new byte[]{7}, List.of(Notice.of(Fact.SUCCEEDED))));
        ageAndEvict(40 * DAY);

        archive.isDown = true;
        assertThatThrownBy(() -> world.await(charges.file(paid, "/ch_1"))).isInstanceOf(Unavailable.class);
        assertThat(world.await(charges.indexRow(0, "/ch_new")).row().version()).isZero();
        archive.isDown = false;
        assertThat(world.await(charges.file(paid, "/ch_1")).orElseThrow().row().value()).containsExactly(7);
        List<Notice> refund = List.of(Notice.of(new Fact(Fact.Type.REFUND_SUCCEEDED, "re", 30)));
        assertThat(world.await(charges.save(paid, "/ch_1", 0, new byte[]{8}, refund)))
                .isEqualTo(ChargeStore.Saving.OVERTAKEN);
        assertThat(balance(shop)).isEqualTo(100);
        assertThat(world.await(charges.save(paid, "/ch_1", 1, new byte[]{8}, refund)))
                .isEqualTo(ChargeStore.Saving.APPLIED);
        assertThat(balance(shop)).isEqualTo(70);
        assertThat(world.await(charges.file(paid, "/ch_1")).orElseThrow().row().value()).containsExactly(8);
    }

    @Test
    void nothingRecentNeedsTheArchive() {
        String idle = customer(1, 500);
        for (int i = 0; i < 40; i++)
            applied(payment(i == 0 ? idle : ann, shop, 10, 1));
        ageAndEvict(40 * DAY);
        archive.isDown = true;

        long from = world.await(gateway.snapshot()).asOf();
        Recorded paid = applied(payment(ann, shop, 10, 1));
        confirm(paid);
        for (boolean newestFirst : new boolean[]{false, true}) {
            assertThat(statement(shop, new Range(from, null, newestFirst), 10)).containsExactly(paid);
            assertThat(statement(idle, new Range(from, null, newestFirst), 10)).isEmpty();
        }
        assertThat(all(cursor -> gateway.balances(from, cursor, 10)))
                .contains(new Balance(ann, USD, BigInteger.valueOf(999_610)));
        assertThat(world.await(gateway.trialBalance(from, null)).rows()).isNotEmpty();
        assertThat(world.await(gateway.feed(0, from, null, 10)).data()).contains(paid);
        assertThat(all(cursor -> gateway.searches().transactions("none", cursor, 10))).isEmpty();
        move(shop, 2);
        assertThat(archive.reads).isZero();
    }

    @Test
    void holdsAndSlowChargesThatOutliveTheirEraEndWithoutTheArchive() {
        List<Recorded> holds = IntStream.range(0, 300)
                .mapToObj(_ -> applied(new Operation.Hold(ann, shop, 10, USD, 100 * 86_400, Metadata.NONE))).toList();
        Recorded slow = applied(payment(ann, shop, 5, 0));
        sweepAfter(30 * DAY);
        notify(slow, new Notice.Processing(Charge.own("ch_1", 0)));
        ageAndEvict(10 * DAY);
        assertThat(floor()).isGreaterThanOrEqualTo(slow.position());
        archive.isDown = true;

        applied(new Operation.Capture(holds.getLast().id(), 10, 0, Metadata.NONE));
        sweepAfter(70 * DAY);
        assertThat(account(ann).available()).isEqualTo(999_985);
        assertThat(openCases()).containsExactly(Case.Kind.PENDING_TOO_LONG, Case.Kind.PENDING_TOO_LONG);
        assertThat(archive.reads).isZero();
    }

    @Test
    void aRefundBetweenTheWritingOfAVolumeAndItsListingIsKept() {
        Recorded paid = applied(payment(ann, shop, 100, 0));
        applied(refund(paid, "first", 10, null, null));
        sweepAfter(40 * DAY);
        Command.Evict evict = freeze();
        applied(refund(paid, "second", 80, null, null));
        assertThat(world.send(0, evict)).isEqualTo(Reply.OK);
        world.restart(0);

        assertThat(reason(submit(refund(paid, "", 11, null, null)))).isEqualTo(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(refundsOf(paid)).containsExactly("first", "second");
    }

    @Test
    void aThawThatIsLateOrPartialOrOfAnotherVolumeChangesNothing() {
        Recorded paid = applied(payment(ann, shop, 100, 0));
        applied(refund(paid, "first", 10, null, null));
        ageAndEvict(40 * DAY);
        Volume volume = new Catalogue(world.store(0)).volumeOf(paid.position());
        Subject old = archive.read(List.of(volume), at -> List.of(at.apply(paid.position()))).join().getFirst();
        List<Subject.Row> rows = Objects.requireNonNull(old.rows());

        assertThat(world.send(0, new Command.Thaw(new Digest(9, 9), old.position(), 0, List.of(), old.record())))
                .isEqualTo(Reply.OUTDATED);
        assertThat(world.send(0,
                new Command.Thaw(volume.digest(), old.position(), 1, rows.subList(1, rows.size()), old.record())))
                .isEqualTo(Reply.OUTDATED);
        applied(refund(paid, "second", 90, null, null));
        world.send(0, new Command.Thaw(volume.digest(), old.position(), 0, rows, old.record()));

        assertThat(reason(submit(refund(paid, "", 1, null, null)))).isEqualTo(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(refundsOf(paid)).containsExactly("first", "second");
    }

    @Test
    void aPaymentWithThousandsOfRefundsIsThawedInPages() {
        Recorded paid = applied(payment(ann, shop, 10_000, 0));
        for (int i = 0; i < 3000; i++)
            notify(paid, Fact.Type.REFUND_SUCCEEDED, "r".repeat(100) + i, 1);
        ageAndEvict(40 * DAY);

        assertThat(refundsOf(paid)).hasSize(3000);
        assertThat(thawedRows()).isGreaterThan(3000);
        assertThat(reason(submit(refund(paid, "", 7001, null, null)))).isEqualTo(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
    }

    @Test
    void nothingLeavesWhileItsKeyIsRetainedOrUnderTheVolumeOfAnotherEra() {
        applied(payment(ann, shop, 100, 0));
        ageAndEvict(30 * DAY);
        assertThat(new Catalogue(world.store(0)).frozenUpTo()).isZero();

        sweepAfter(10 * DAY);
        Era era = freeze().volume().era();
        var lost = new Era(era.first(), era.last(), era.time(), era.frozenPosition(), era.frozenTime() - 1);
        assertThat(world.send(0, archive.write(0, lost))).isEqualTo(Reply.OUTDATED);
        assertThat(floor()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStatementWalksFromAllItsMarksAtOnce(boolean newestFirst) {
        for (int i = 0; i < 1000; i++)
            confirm(applied(payment(ann, shop, 10, 0)));
        ageAndEvict(40 * DAY);

        assertThat(statement(shop, new Range(null, null, newestFirst), 1000)).hasSize(1000);
        assertThat(archive.reads).as("about one walk for each mark").isBetween(30, 40);
    }

    @Test
    void thePagesOfAStatementShareWhatTheyBringFromTheArchive() {
        for (int i = 0; i < 60; i++)
            applied(payment(ann, shop, 10, 0));
        ageAndEvict(40 * DAY);

        assertThat(statement(shop, new Range(null, null, false), 1)).hasSize(60);
        assertThat(archive.reads).isLessThan(10);
    }

    @Test
    void aLaterPageOfAnOldStatementTakesThreeReadsThoughItsAccountHasGoneOn() {
        for (int i = 0; i < 20; i++)
            applied(payment(ann, shop, 10, 0));
        Range old = new Range(null, applied(payment(ann, shop, 10, 0)).time(), false);
        for (int i = 0; i < 5; i++)
            applied(payment(ann, shop, 10, 0));
        ageAndEvict(40 * DAY);
        var port = new HoldingPort(world.newPort());
        var reader = new Gateway(port, gateway.rules(), world::map);
        reader.calls.readHistoryFrom(archive);
        String cursor = world.await(reader.statement(ann, old, null, 1)).orElseThrow().page().nextCursor();

        int before = port.frames[0];
        assertThat(world.await(reader.statement(ann, old, cursor, 1)).orElseThrow().page().data()).hasSize(1);
        assertThat(port.frames[0] - before).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 20})
    void aPageOfLargeRecordsTakesAFewRoundsAndReadsLittleMoreThanItShows(int labels) {
        Recorded middle = payLarge(1500, labels).get(750);
        List<Supplier<Page<Recorded>>> lists = List.of(
                () -> world.await(gateway.statement(shop, new Range(null, null, false), null, 1000)).orElseThrow()
                        .page(),
                () -> world.await(gateway.statement(shop, new Range(null, null, true), null, 1000)).orElseThrow()
                        .page(),
                () -> world.await(gateway.searches().transactions("large", null, 1000)),
                () -> world.await(gateway.feed(0, middle.time(), null, 1000)));
        List<List<Recorded>> before = lists.stream().map(list -> list.get().data()).toList();
        ageAndEvict(40 * DAY);

        for (int list = 0; list < lists.size(); list++) {
            archive.rounds = 0;
            archive.bytes = 0;
            List<Recorded> page = lists.get(list).get().data();
            int shared = Math.min(page.size(), before.get(list).size());
            assertThat(page.subList(0, shared)).hasSizeGreaterThan(40).isEqualTo(before.get(list).subList(0, shared));
            assertThat(archive.rounds).as("rounds of list %d", list).isLessThan(20);
            assertThat(archive.bytes).as("bytes of list %d", list).isLessThan(16 << 20);
        }
    }

    @Test
    void aTrialBalanceAmongLargeRecordsReadsFewOfThem() {
        long time = payLarge(2100, 20).get(2000).time();
        TrialBalance before = world.await(gateway.trialBalance(null, time));
        ageAndEvict(40 * DAY);

        assertThat(world.await(gateway.trialBalance(null, time))).isEqualTo(before);
        assertThat(archive.bytes).isBetween(1L, 5L << 20);
    }

    /** Each is confirmed a hundred payments later. */
    private List<Recorded> payLarge(int count, int labels) {
        var metadata = new Metadata(IntStream.range(0, labels)
                .mapToObj(label -> new Metadata.Label("label-" + (char) ('a' + label), "x".repeat(500))).toList(),
                "large");
        List<Recorded> paid = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            paid.add(applied(new Operation.Sale(List.of(new Split(shop, 10, 0)), false, null, ann, USD, metadata)));
            if (i >= 100) confirm(paid.get(i - 100));
        }
        return paid;
    }

    private void ageAndEvict(long micros) {
        sweepAfter(micros);
        for (int shard = 0; shard < 4; shard++) {
            int number = shard;
            world.await(new Evictor(gateway.calls, shard).run(ONCE_KEYS_EXPIRE,
                    era -> completedFuture(archive.write(number, era))));
        }
    }

    /** Takes shard 0 as far as the last step, which it returns. */
    private Command.Evict freeze() {
        var written = new CompletableFuture<Command.Evict>();
        new Evictor(gateway.calls, 0).run(ONCE_KEYS_EXPIRE, era -> {
            written.complete(archive.write(0, era));
            return new CompletableFuture<>();
        });
        return world.await(written);
    }

    private List<Recorded> statement(String account, Range range, int limit) {
        return all(cursor -> gateway.statement(account, range, cursor, limit)
                .thenApply(found -> found.orElseThrow().page()));
    }

    private List<String> refundsOf(Recorded payment) {
        return world.await(gateway.find(payment.id())).orElseThrow().view().lines().stream()
                .map(line -> line.fact().id()).toList();
    }

    private long floor() {
        return new Catalogue(world.store(0)).floor();
    }

    private int thawedRows() {
        List<byte[]> keys = new ArrayList<>();
        world.store(0).scan(Table.THAWED, new byte[0], (key, _) -> keys.add(key));
        return keys.size();
    }
}
