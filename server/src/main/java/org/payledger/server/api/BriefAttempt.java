package org.payledger.server.api;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.operations.Submitter;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;

/**
 * One of a batch's {@link Echoes} that starts at once, since its shard omits a large record. It then fetches that with a replay, when
 * the batch has room.
 */
final class BriefAttempt extends Attempt implements Submitter.Brief {
    private final Batch batch;
    private final int item;
    private final @Nullable Traffic traffic;
    private final Consumer<Submitter> submit;

    private BriefAttempt(Batch batch, int item, @Nullable Traffic traffic, Consumer<Submitter> submit) {
        super(batch, item, traffic);
        this.batch = batch;
        this.item = item;
        this.traffic = traffic;
        this.submit = submit;
    }

    /** @param submit submits the item's operation */
    static void start(Batch batch, int item, @Nullable Traffic traffic, Consumer<Submitter> submit) {
        batch.noteBrief(item);
        submit.accept(new BriefAttempt(batch, item, traffic, submit));
    }

    @Override
    public void omitted(int bytes, boolean replayed) {
        batch.fetchOmitted(item, bytes, () -> submit.accept(new Attempt(batch, item, traffic) {
            @Override
            public boolean isAdmitted() {
                return true;
            }

            @Override
            public void failed(Throwable failure) {
                // A 429 would say that nothing has been done.
                super.failed(failure instanceof Unavailable refusal && refusal.overloaded()
                        ? new Unavailable("the item has been applied, but its answer could not be fetched", false)
                        : failure);
            }

            @Override
            public void decided(Outcome<Recorded> outcome) {
                super.decided(!replayed && outcome instanceof Outcome.Applied<Recorded> applied
                        ? new Outcome.Applied<>(applied.value(), false)
                        : outcome);
            }
        }));
    }
}
