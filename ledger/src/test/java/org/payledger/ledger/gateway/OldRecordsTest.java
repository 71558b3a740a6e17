package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Evictor;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.testkit.KnownIssue;

/** The walk over the records from before cluster version 7. */
final class OldRecordsTest extends LedgerScript {
    @Test
    @KnownIssue(symptom = "the search is answered")
    void aNewRefundIsFoundThoughHistoryFromBeforeTheUpgradeIsLost() {
        world.follow(RuleVersion.V0_6);
        var archive = new HeapArchive(world);
        gateway.calls.readHistoryFrom(archive);
        Operation payment = payment(customer(0, 1000), merchant(0), 100, 0);
        applied(payment);
        sweepAfter(40 * DAY);
        world.await(new Evictor(gateway.calls, 0).run(new Query.Evictable(0, true),
                era -> completedFuture(archive.write(0, era))));
        archive.isDown = true;
        world.follow(RuleVersion.LATEST);
        applied(new Operation.Refund(applied(payment).id(), "new", 30, Metadata.NONE));
        sweepAfter(0);
        boolean isAnswered = world.await(gateway.searches().payments(SearchBy.REFUND, "new", null, 10)
                .handle((_, failure) -> failure == null));
        assertThat(isAnswered).as("the search is answered").isTrue();
    }

    @Test
    void historyThatCannotBeReadKeepsNothingElseOutOfTheIndexAfterAnUpgrade() {
        world.follow(RuleVersion.V0_6);
        var archive = new HeapArchive(world);
        gateway.calls.readHistoryFrom(archive);
        String ann = customer(0, 1000);
        String shop = merchant(0);
        Recorded paid = applied(payment(ann, shop, 100, 0));
        applied(new Operation.Refund(paid.id(), "old", 30, Metadata.NONE));
        sweepAfter(40 * DAY);
        world.await(new Evictor(gateway.calls, 0).run(new Query.Evictable(0, true),
                era -> completedFuture(archive.write(0, era))));
        applied(new Operation.Release(
                applied(new Operation.Hold(ann, shop, 50, USD, 60, new Metadata(List.of(), "order"), null)).id()));
        archive.isDown = true;
        world.follow(RuleVersion.LATEST);
        sweepAfter(0);
        assertThat(world.await(gateway.searches().transactions("order", null, 10)).data()).hasSize(2);
        assertThatThrownBy(() -> world.await(gateway.searches().payments(SearchBy.REFUND, "old", null, 10)))
                .isInstanceOf(Unavailable.class);

        archive.isDown = false;
        sweepAfter(0);
        assertThat(world.await(gateway.searches().payments(SearchBy.REFUND, "old", null, 10)).page().data()).hasSize(1);
    }
}
