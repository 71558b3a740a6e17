package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Reply;

/** Slots arrive at shard 1 while requests are under way there. Only those that concern the slots' accounts must start again. */
final class ArrivalsTest extends LedgerScript {
    private final String ann = customer(1, 1000);
    private final String shop = merchant(2);
    private final HoldingPort port = new HoldingPort(world.newPort());
    private final Gateway held = new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4));

    @Test
    void aPaymentKeepsWhatItHasFetchedForOtherAccounts() {
        CompletableFuture<Runnable> joined = port.holdReply(2, Command.Join.class::isInstance);
        var paid = held.submit(keyOn(1), payment(ann, shop, 100, 0));
        Runnable release = world.await(joined);
        bring(0);
        CompletableFuture<Runnable> again = port.hold(2, Command.Join.class::isInstance);
        release.run();
        world.pass(1_000_000);
        assertThat(again).isNotDone();
        assertThat(paid).isCompleted();
        assertThat(balance(shop)).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUpdateIsReservedAgainOnlyIfItsOwnAccountHasArrived(boolean isItsOwn) {
        CompletableFuture<Runnable> executing = port.hold(1, Command.Execute.class::isInstance);
        var updated = held.submit(keyOn(3), new Operation.Update(ann, AccountStatus.DEBITS_BLOCKED, Metadata.NONE));
        Runnable release = world.await(executing);
        int slot = isItsOwn ? SlotMap.slotOf(ann) : 0;
        if (isItsOwn) world.await(gateway.moveSlots(slot, slot + 1, 0));
        bring(slot);
        CompletableFuture<Runnable> again = port.hold(3, Command.Redirect.class::isInstance);
        release.run();
        world.pass(1_000_000);
        assertThat(again.isDone()).isEqualTo(isItsOwn);
        assertThat(updated.isDone()).isEqualTo(!isItsOwn);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 31, 32, 70})
    void whatWasLearnedOfAnAccountThatHasArrivedStaysOutdated(int laterArrivals) {
        long since = world.shard(1).clock();
        bring(SlotMap.slotOf(shop));
        for (int slot = 0; slot < laterArrivals; slot++)
            bring(slot);
        Evidence dated = new Evidence.Dated(since);
        assertThat(List.of(new Command.Repay(shop, List.of(dated)),
                new Command.Repay(ann, List.of(dated, new Evidence.Exhausted(shop))),
                new Command.Dated(since, new Command.Gather(shop, Counters.ZERO, Exact.ZERO, null)),
                new Command.Dated(since, new Command.Rest(shop, 0))))
                .allMatch(command -> world.send(1, command) instanceof Reply.Outdated);
    }

    private void bring(int slot) {
        world.await(gateway.moveSlots(slot, slot + 1, 1));
    }
}
