package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.recovery.LostReservations;

/** A reader has the first page of a listing when the ledger loses its latest transactions. */
final class LostCursorsTest {
    private static final String USD = "USD";
    private static final List<String> CUSTOMERS = IntStream.range(0, 9).mapToObj(n -> "c" + n).toList();

    enum Listing {
        STATEMENT, PAYMENTS, BALANCES
    }

    private record Untraced(long asOf, int slot, String id, int endSlot) {}

    private final World world = new World(1, LedgerRules.defaults(1), 3, 1);
    private Gateway gateway = world.newGateway();
    private int keys;

    @BeforeEach
    void open() {
        CUSTOMERS.forEach(
                id -> world
                        .await(gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, USD, 9000, 0))));
        world.await(gateway.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, USD, 0, 0)));
        payAll();
    }

    @ParameterizedTest
    @EnumSource
    void aCursorIsRefusedAfterARestore(Listing listing) {
        List<Integer> backup = backUp();
        payAll();
        String cursor = page(listing, null).nextCursor();
        restore(backup);
        assertRefused(listing, cursor);
    }

    @ParameterizedTest
    @EnumSource
    void aCursorIsRefusedThoughWhatWasLostSumsToNothing(Listing listing) {
        List<Integer> backup = backUp();
        submit(new Operation.Payment("c0", "shop", 100, 0, USD, Metadata.NONE));
        submit(new Operation.Transfer("shop", "c0", 100, USD, Metadata.NONE));
        String cursor = page(listing, null).nextCursor();
        restore(backup);
        assertRefused(listing, cursor);
    }

    @ParameterizedTest
    @EnumSource
    void aCursorIsRefusedThoughTheLostRequestsAreMadeAgainWithinItsRange(Listing listing) {
        List<Integer> backup = backUp();
        IntStream.range(0, 3).forEach(shard -> world.setDate(shard, TimeUnit.MINUTES.toMicros(10)));
        payAll();
        String cursor = page(listing, null).nextCursor();
        IntStream.range(0, 3).forEach(shard -> world.setDate(shard, 0));
        restore(backup);
        payAll();
        world.pass(TimeUnit.MINUTES.toMicros(20));
        assertRefused(listing, cursor);
    }

    @ParameterizedTest
    @EnumSource
    void aCursorIsRefusedAfterAForcedQuorumOfAnotherShardThanTheHome(Listing listing) {
        int other = (world.map.shardOf(SlotMap.slotOf("shop")) + 1) % 3;
        int kept = world.shards.get(other).entries();
        payAll();
        String cursor = page(listing, null).nextCursor();
        force(other, kept);
        assertRefused(listing, cursor);
    }

    @ParameterizedTest
    @EnumSource
    void aCursorOutlivesARestoreAndAGrowthThatTakeNothingFromItsListing(Listing listing) {
        // Enough for the end of the range to lie between marks.
        IntStream.range(0, 12).forEach(_ -> payAll());
        Page<?> first = page(listing, null);
        List<Object> rest = rest(listing, first.nextCursor());
        IntStream.range(0, 12).forEach(_ -> payAll());
        List<Integer> backup = backUp();
        payAll();
        restore(backup);
        Gateway withOldMap = gateway;
        world.await(gateway.moveSlots(0, SlotMap.SLOTS, 3));
        world.adoptMove(0, SlotMap.SLOTS, 3);
        gateway = world.newGateway();
        payAll();
        assertThat(rest(listing, first.nextCursor())).isNotEmpty().isEqualTo(rest);

        String later = page(listing, null).nextCursor();
        rest = rest(listing, later);
        gateway = withOldMap;
        assertThat(rest(listing, later)).isEqualTo(rest);
    }

    @Test
    void aCursorOfBalancesFromTheReleaseBeforeIsRefusedIfItIsLaterThanTheBackup() {
        String earlier = cursorOfReleaseBefore();
        List<Object> rest = rest(Listing.BALANCES, earlier);
        List<Integer> backup = backUp();
        long time = world.await(gateway.snapshot()).asOf();
        payAll();
        String later = cursorOfReleaseBefore();
        restore(backup);
        IntStream.range(0, 3).forEach(shard -> LostReservations.noteRestore(world.store(shard), time));
        assertRefused(Listing.BALANCES, later);
        assertThat(rest(Listing.BALANCES, earlier)).isEqualTo(rest);
    }

    @Test
    void aCursorOfBalancesFromTheReleaseBeforeIsRefusedIfItIsEarlierThanAForcedQuorum() {
        int kept = world.shards.get(1).entries();
        payAll();
        String cursor = cursorOfReleaseBefore();
        force(1, kept);
        assertRefused(Listing.BALANCES, cursor);
        assertThat(rest(Listing.BALANCES, cursorOfReleaseBefore())).isNotEmpty();
    }

    private String cursorOfReleaseBefore() {
        Encoder out = new Encoder(32);
        out.writeByte(1);
        Codec.of(Untraced.class).write(out, new Untraced(world.await(gateway.snapshot()).asOf(), 0, "", SlotMap.SLOTS));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.take());
    }

    private void force(int shard, int kept) {
        world.shards.get(shard).loseAllBut(kept);
        // A listing of balances may have to wait for the mending first.
        Janitor janitor = new Janitor(gateway, shard);
        for (int round = 0; round < 10; round++) {
            world.shards.get(shard).inform(janitor);
            janitor.run();
            world.pass(TimeUnit.SECONDS.toMicros(1));
        }
    }

    private void assertRefused(Listing listing, @Nullable String cursor) {
        assertThat(cursor).isNotNull();
        assertThatThrownBy(() -> page(listing, cursor)).isInstanceOf(Invalid.class)
                .hasMessageContaining("start again");
    }

    private List<Object> rest(Listing listing, @Nullable String from) {
        List<Object> rows = new ArrayList<>();
        for (String cursor = from; cursor != null;) {
            Page<?> page = page(listing, cursor);
            rows.addAll(page.data());
            cursor = page.nextCursor();
        }
        return rows;
    }

    private Page<?> page(Listing listing, @Nullable String cursor) {
        return switch (listing) {
            case STATEMENT -> world.await(gateway.statement("shop", null, null, cursor, 4)).orElseThrow().page();
            case PAYMENTS -> world.await(gateway.payments("shop", null, null, cursor, 4)).orElseThrow().page();
            case BALANCES -> world.await(gateway.balances(null, 0, 1, cursor, 4));
        };
    }

    private void payAll() {
        CUSTOMERS.forEach(id -> submit(new Operation.Payment(id, "shop", 100, 0, USD, Metadata.NONE)));
    }

    private void submit(Operation operation) {
        assertThat(world.await(gateway.submit("key-" + keys++, operation))).isInstanceOf(Outcome.Applied.class);
    }

    private List<Integer> backUp() {
        return world.shards.stream().map(SimulatedShard::entries).toList();
    }

    private void restore(List<Integer> backup) {
        for (int shard = 0; shard < backup.size(); shard++) {
            world.shards.get(shard).goBackTo(backup.get(shard));
        }
        world.pass(TimeUnit.MINUTES.toMicros(1));
        gateway = world.newGateway();
    }
}
