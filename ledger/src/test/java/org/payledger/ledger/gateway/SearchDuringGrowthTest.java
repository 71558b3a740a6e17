package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.simulation.World;

/** A search has every transaction up to its time, even of a shard that got its first slots while the search began. */
final class SearchDuringGrowthTest {
    private final LedgerRules rules = LedgerRules.defaults(1);
    private final World world = new World(1, rules, 4, 1);
    private final Gateway gateway = world.newGateway();

    @Test
    void aShardThatGetsItsFirstSlotsBetweenTwoShardsAnswersIsSearched() {
        world.await(gateway.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, "USD", 0, 0)));
        var released = new CompletableFuture<Void>();
        var search = new Gateway(holdingBack(1, released), rules, () -> SlotMap.even(4)).searches()
                .transactions("order", null, 10);
        world.pass(20_000);

        world.await(gateway.moveSlots(0, SlotMap.SLOTS / 4, 4));
        world.adoptMove(0, SlotMap.SLOTS / 4, 4);
        List<Recorded> sales = List.of(sale(LedgerScript.keyOn(0)), sale(LedgerScript.keyOn(1)));
        assertThat(sales).extracting(Recorded::shard).containsExactly(4, 1);

        released.complete(null);
        assertThat(world.await(search).data()).extracting(Recorded::id)
                .containsExactly(sales.getFirst().id(), sales.getLast().id());
    }

    private Recorded sale(String key) {
        return LedgerScript.value(world.await(gateway.submit(key, new Operation.Sale(List.of(new Split("shop", 100, 0)),
                false, "acme", null, "USD", new Metadata(List.of(), "order")))));
    }

    private ShardPort holdingBack(int slow, CompletableFuture<Void> released) {
        return new ForwardingPort(world.newPort()) {
            @Override
            public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
                return shard == slow
                        ? released.thenCompose(_ -> next.send(shard, access, frame))
                        : next.send(shard, access, frame);
            }
        };
    }
}
