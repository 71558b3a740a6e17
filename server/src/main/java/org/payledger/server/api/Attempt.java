package org.payledger.server.api;

import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.operations.Receipt;
import org.payledger.ledger.gateway.operations.Submitter;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;

/** One keyed operation, single or batched, until it has its answer. */
class Attempt implements Submitter {
    private final Answers answers;
    private final int item;
    private final @Nullable Traffic traffic;

    /** @param traffic where it is counted, if it makes a payment */
    Attempt(Answers answers, int item, @Nullable Traffic traffic) {
        this.answers = answers;
        this.item = item;
        this.traffic = traffic;
    }

    @Override
    public boolean isWaiting() {
        return answers.request.wanted();
    }

    @Override
    public long actor() {
        return answers.request.actor();
    }

    @Override
    public void keyReserved() {
        answers.keyReserved();
    }

    @Override
    public void paid(Receipt receipt) {
        Ids ids = ids();
        answer(new Answer(201, false, answers.preference == Preference.MINIMAL
                ? json -> Documents.minimal(json, ids, receipt)
                : json -> Documents.payment(json, ids, receipt)));
    }

    @Override
    public void decided(Outcome<Recorded> outcome) {
        answer(Answer.ofKeyed(outcome, recorded -> answers.preference == Preference.MINIMAL
                ? json -> Documents.minimal(json, ids(), recorded)
                : json -> Documents.created(json, ids(), recorded)));
    }

    @Override
    public void failed(Throwable failure) {
        answers.noteFailure(failure);
        answer(Answer.of(failure));
    }

    private Ids ids() {
        return answers.request.gateway().ids();
    }

    private void answer(Answer answer) {
        if (traffic != null) traffic.count(answer);
        answers.set(item, answer);
    }
}
