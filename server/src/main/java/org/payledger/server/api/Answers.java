package org.payledger.server.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;

/** The response to a request that writes, which is made once each of its items has an answer. It belongs to one loop. */
abstract class Answers extends CompletableFuture<Response> {
    final Request request;
    final Preference preference;
    /** Whether the request's latency counts as that of a payment. */
    boolean hasPayments;

    Answers(Request request, Preference preference) {
        this.request = request;
        this.preference = preference;
    }

    /** The answers of a request that is its own only item. */
    static Answers single(Request request, Preference preference) {
        return new Answers(request, preference) {
            @Override
            void set(int item, Answer answer) {
                respond(answer::response);
            }
        };
    }

    abstract void set(int item, Answer answer);

    void setLater(int item, CompletableFuture<Answer> later) {
        later.whenComplete((answer, failure) -> set(item, failure == null ? answer : Answer.of(failure)));
    }

    /** This is reached while a frame of replies is read, so a failure must not get out and harm the frame's other calls. */
    final void respond(Supplier<Response> response) {
        try {
            complete(preference.mark(response.get()));
        } catch (RuntimeException failure) {
            completeExceptionally(failure);
        }
    }
}
