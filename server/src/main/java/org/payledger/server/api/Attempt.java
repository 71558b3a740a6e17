package org.payledger.server.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Submitter;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.TransactionId;
import org.payledger.server.http.Json;

/**
 * One keyed order, single or batched, until it has its answer. A retry joins the attempt that it repeats, so a caller who
 * gives up too soon adds no work. A retry that reaches another loop meets the first attempt on the key's shard.
 */
final class Attempt implements Submitter {
    private final String key;
    private final Order order;
    private final Answers answers;
    private final int item;
    private final Traffic traffic;
    /** Where retries find it, if they can. */
    private @Nullable Map<String, Attempt> listedIn;
    /** A chain of the retries that have joined, the latest first. */
    private @Nullable Attempt retries;

    Attempt(String key, Order order, Answers answers, int item, Traffic traffic) {
        this.key = key;
        this.order = order;
        this.answers = answers;
        this.item = item;
        this.traffic = traffic;
    }

    /** @param underWay this loop's attempts, by key */
    void start(Map<String, Attempt> underWay) {
        Attempt first = underWay.get(key);
        if (first != null && first.order.equals(order)) {
            retries = first.retries;
            first.retries = this;
            return;
        }
        answers.request.gateway().submit(key, order, this);
        if (first == null) {
            underWay.put(key, this);
            listedIn = underWay;
        }
    }

    @Override
    public boolean isWaiting() {
        return (retries == null ? this : retries).answers.request.wanted();
    }

    @Override
    public void paid(Order.Payment payment, TransactionId id, long time) {
        Ids ids = ids();
        unlist();
        for (Attempt each = this; each != null; each = each.retries) {
            Json.Body document = each.answers.preference == Preference.MINIMAL
                    ? json -> Documents.minimal(json, ids.format(Ids.PAYMENT, id))
                    : json -> Documents.newPayment(json, ids.format(Ids.PAYMENT, id), time, payment);
            each.answer(new Answer(201, !each.equals(this), document));
        }
    }

    @Override
    public void decided(Outcome<Recorded> outcome) {
        unlist();
        for (Attempt each = this; each != null; each = each.retries) {
            each.answer(Answer.of(each.equals(this) ? outcome : replayed(outcome), each::document));
        }
    }

    @Override
    public void failed(Throwable failure) {
        unlist();
        Answer answer = Answer.of(failure);
        for (Attempt each = this; each != null; each = each.retries) {
            each.answer(answer);
        }
    }

    private Json.Body document(Recorded recorded) {
        return answers.preference == Preference.MINIMAL
                ? json -> Documents.minimal(json, Documents.createdId(ids(), recorded))
                : json -> Documents.created(json, ids(), recorded);
    }

    private Ids ids() {
        return answers.request.gateway().ids();
    }

    private void unlist() {
        if (listedIn != null) listedIn.remove(key);
    }

    private void answer(Answer answer) {
        if (order instanceof Order.Payment || order instanceof Order.Capture) traffic.count(answer);
        answers.set(item, answer);
    }

    private static Outcome<Recorded> replayed(Outcome<Recorded> outcome) {
        return switch (outcome) {
            case Outcome.Applied<Recorded> applied -> new Outcome.Applied<>(applied.value(), true);
            case Outcome.Refused<Recorded> refused -> new Outcome.Refused<>(refused.refusal(),
                    refused.replayed() || refused.refusal().reason() != Refusal.Reason.IDEMPOTENCY_KEY_REUSED);
        };
    }
}
