package org.payledger.server.api;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;

/** The response to a request that writes, which is made once each of its items has an answer. It belongs to one loop. */
abstract class Answers extends CompletableFuture<Response> {
    final Request request;
    final Preference preference;
    /** Where the request's latency is counted, if it has payments. */
    @Nullable
    Traffic timed;
    /** A failure for each shard that an item has waited for in vain. */
    private List<Unavailable> silences = List.of();

    Answers(Request request, Preference preference) {
        this.request = request;
        this.preference = preference;
    }

    /** The answers of a request that is its own only item. */
    static Answers single(Request request, Preference preference) {
        return new Answers(request, preference) {
            @Override
            void set(int item, Answer answer) {
                respond(answer.response());
            }

            @Override
            void keyReserved() {
                request.noteKeyReserved();
            }

            @Override
            void startEcho(int item, Runnable start) {
                request.expectRecords(1);
                start.run();
            }
        };
    }

    abstract void set(int item, Answer answer);

    /** The steps of a batch's items overlap, so they are not timed. */
    void keyReserved() {}

    /** Starts an item whose answer repeats a stored record, and so may be far larger than it is, once there is room. */
    abstract void startEcho(int item, Runnable start);

    final void noteFailure(Throwable failure) {
        request.noteFailure(failure);
        if (failure instanceof Unavailable met && met.isSilence()
                && silences.stream().noneMatch(known -> Objects.equals(known.getMessage(), met.getMessage())))
            silences = Stream.concat(silences.stream(), Stream.of(met)).toList();
    }

    final boolean hasMetSilence() {
        return !silences.isEmpty();
    }

    /** A later item that needs such a shard is refused too, since it would hold up those behind it for as long again. */
    final void requireNoSilence(IntSupplier shard) {
        for (Unavailable silence : silences) {
            if (silence.isSilenceOf(shard.getAsInt())) throw silence;
        }
    }

    final void respond(Response response) {
        if (timed != null) timed.time(request.startNanos());
        complete(preference.mark(response));
    }
}
