package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Evictor;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Table;

/** Keys are tagged with Ann's id, so that thousands share her slot, which starts on shard 0. */
@Tag("slow")
final class PackedUsesTest extends CardScript {
    private static final Fact REFUND = new Fact(Fact.Type.REFUND_SUCCEEDED, "re", 1);

    private final HeapArchive archive = new HeapArchive(world);
    private final String ann = customer(0, 1_000_000);
    private int fillers;

    PackedUsesTest() {
        gateway.calls.readHistoryFrom(archive);
    }

    @Test
    void twoBytesOfAUseStayAndEveryKeyIsStillToldExactly() {
        List<String> old = pay(keys("old", 10_000));
        packAndEvict();

        assertThat(bytesOf(Table.USE_LISTS)).isZero();
        assertThat(bytesOf(Table.KEY_USES)).as("the rows of the later keys").isEqualTo(12L * fillers);
        assertThat(bytesOf(Table.USE_FILTERS)).isBetween(1L, 2L * old.size());
        world.restart(0);
        assertThat(answers(old)).containsOnly("used");
        archive.reads = 0;
        assertThat(answers(keys("new", 20_000))).containsOnly("new");
        assertThat(archive.reads).as("about one key in 4,096").isBetween(1, 12);
    }

    @Test
    void whileTheArchiveIsDownANoticeThatTheFiltersCannotClearIsRefusedAndLeavesNothing() {
        String reused = pay(keys("old", 100)).getFirst();
        packAndEvict();
        String fresh = falseHit();
        archive.isDown = true;
        pay(List.of(reused, fresh));
        long before = balance(ann);

        for (String key : List.of(reused, fresh))
            assertThatThrownBy(() -> refund(key)).isInstanceOf(Unavailable.class);
        assertThat(balance(ann)).isEqualTo(before);
        archive.isDown = false;
        for (int round = 0; round < 2; round++, archive.isDown = true) {
            assertThat(refund(reused)).isEqualTo(Delivery.UNKNOWN_PAYMENT);
            assertThat(refund(fresh)).isEqualTo(Delivery.APPLIED);
        }
        assertThat(balance(ann)).isEqualTo(before + 1);
    }

    @Test
    void aPaymentTakesItsEarlyNoticeWithoutTheArchiveThoughItsKeyHitsAFilterAndHasMoved() {
        pay(keys("old", 100));
        packAndEvict();
        String fresh = falseHit();
        assertThat(refund(fresh)).isEqualTo(Delivery.PARKED);
        archive.isDown = true;
        move(ann, 1);
        long before = balance(ann);

        pay(List.of(fresh));
        assertThat(balance(ann)).isEqualTo(before - 9);
    }

    @Test
    void filtersFollowTheirSlotAndRowsThatReturnToAPackedPeriodAreKept() {
        String bob = customer(2, 1000);
        value(submit("{" + bob + "}old", payment(bob, shop, 1, 0)));
        List<String> old = pay(keys("old", 2000));
        packAndEvict();
        move(ann, 1);
        move(ann, 3);
        move(bob, 0);
        world.restart(0);

        assertThat(answers(old)).containsOnly("used");
        assertThat(answers(List.of("{" + bob + "}old", "{" + bob + "}new"))).containsExactly("used", "new");
    }

    @Test
    void aRowThatArrivesBehindTheCursorOfAPackingIsKept() {
        String bob = customer(2, 1_000_000);
        List<String> old = pay(keys("old", 1));
        List<String> bobs = IntStream.range(0, 9000).mapToObj(number -> "{" + bob + "}" + number).toList();
        world.await(Futures.all(bobs.subList(0, 6000), key -> gateway.submit(key, transfer(bob, BANK, 1))));
        makeDue(2);
        world.await(Futures.all(bobs.subList(6000, 9000), key -> gateway.submit(key, transfer(bob, BANK, 1))));

        assertThat(world.send(2, new Command.PackUses())).isInstanceOf(Reply.More.class);
        move(ann, 2);
        evict(2);
        assertThat(answers(old)).containsOnly("used");
    }

    private List<String> keys(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(number -> "{" + ann + "}" + prefix + number).toList();
    }

    private List<String> pay(List<String> keys) {
        world.await(Futures.all(keys, key -> gateway.submit(key, payment(ann, shop, 10, 0))
                .thenCompose(paid -> gateway.notify(value(paid).id(), Fact.SUCCEEDED))));
        return keys;
    }

    private Delivery refund(String key) {
        return world.await(gateway.notifyByKey(key, REFUND));
    }

    private List<String> answers(List<String> keys) {
        return world.await(Futures.all(keys, this::answer));
    }

    private CompletableFuture<String> answer(String key) {
        return gateway.hasEndedUse(key).handle((used, failure) -> failure != null ? "refused" : used ? "used" : "new");
    }

    /** A key that was never used, and that only a list can clear. */
    private String falseHit() {
        List<String> keys = keys("new", 20_000);
        archive.isDown = true;
        String hit = keys.get(answers(keys).indexOf("refused"));
        archive.isDown = false;
        return hit;
    }

    /** The lists need later records to go with. */
    private void packAndEvict() {
        makeDue(0);
        fillers = 3000;
        world.await(Futures.all(keys("later", fillers), key -> gateway.submit(key, transfer(ann, shop, 1))));
        evict(0);
        sweepAfter(33 * DAY);
        evict(0);
    }

    private void makeDue(int shard) {
        sweepAfter(40 * DAY);
        evict(shard);
        sweepAfter(40 * DAY);
    }

    private void evict(int shard) {
        sweepAfter(0);
        world.await(new Evictor(gateway.calls, shard).run(new Query.Evictable(0, false),
                era -> completedFuture(archive.write(shard, era))));
    }

    private long bytesOf(Table table) {
        long[] bytes = {0};
        world.store(0).scan(table, new byte[0], (key, value) -> {
            bytes[0] += key.length + value.length;
            return true;
        });
        return bytes[0];
    }
}
