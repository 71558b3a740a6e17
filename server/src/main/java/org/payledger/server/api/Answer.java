package org.payledger.server.api;

import java.util.function.Function;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Refusal;
import org.payledger.server.http.Json;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Response;

/** The answer to one write, which becomes either a response or an item of a batch's response. */
record Answer(int status, boolean replayed, boolean isRecordedRefusal, Json.Body body) {
    Answer(int status, boolean replayed, Json.Body body) {
        this(status, replayed, false, body);
    }

    /** The outcome of a keyed request, whose every refusal is recorded unless the key is another request's. */
    static <T> Answer ofKeyed(Outcome<T> outcome, Function<T, Json.Body> document) {
        Answer answer = of(outcome, document);
        boolean recorded = outcome instanceof Outcome.Refused<T> refused
                && refused.refusal().reason() != Refusal.Reason.IDEMPOTENCY_KEY_REUSED;
        return recorded ? new Answer(answer.status, answer.replayed, true, answer.body) : answer;
    }

    static Answer of(Throwable failure) {
        Problem problem = Problem.of(failure);
        return new Answer(problem.status(), false, problem);
    }

    static <T> Answer of(Outcome<T> outcome, Function<T, Json.Body> document) {
        return switch (outcome) {
            case Outcome.Applied<T>(T value, boolean replayed) -> new Answer(201, replayed, document.apply(value));
            case Outcome.Refused<T> refused -> {
                Problem problem = Refusals.problem(refused.refusal());
                yield new Answer(problem.status(), refused.replayed(), problem);
            }
        };
    }

    Response response() {
        Response response = body instanceof Problem problem ? problem.response() : Response.json(status, body);
        if (isRecordedRefusal) response = response.asRecordedRefusal();
        return replayed ? response.asReplay() : response;
    }
}
