package org.payledger.tools.bench;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.payledger.client.LedgerClient;
import org.payledger.client.LedgerException;
import org.payledger.client.Outcome;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Problem;
import org.payledger.tools.load.Response;

/**
 * Makes one call of the Java client for each request. The client counts its resends but does not say of which call, so
 * a write counts as resent if the count rose while it was pending.
 *
 * @param minimal asks for only the id of each payment
 * @param reportsResends true for one of the senders that share a client
 */
record ClientSender(LedgerClient client, Executor loop, boolean minimal, boolean reportsResends) implements Sender {
    @Override
    public void open(NewAccount account, Consumer<Answer> done) {
        write(() -> client.createAccountForId(account, () -> {}), 201, Body::ofId, done);
    }

    @Override
    public void pay(String key, NewPayment payment, Consumer<Answer> done) {
        if (minimal) write(() -> client.payForId(key, payment), 201, Body::ofId, done);
        else
            write(() -> client.pay(key, payment), 201, Body::of, done);
    }

    @Override
    public void transfer(String key, NewTransfer transfer, Consumer<Answer> done) {
        write(() -> client.transfer(key, transfer), 201, Body::of, done);
    }

    @Override
    public void announce(Notification notification, Consumer<Answer> done) {
        write(() -> client.report(notification), 200, _ -> Body.NONE, done);
    }

    @Override
    public void readAccount(String id, Consumer<Answer> done) {
        read(client.accountAsync(id), Body::of, done);
    }

    @Override
    public void readPayment(String id, Consumer<Answer> done) {
        read(client.paymentAsync(id), Body::of, done);
    }

    @Override
    public void readPaymentByKey(String key, Consumer<Answer> done) {
        read(client.paymentByKeyAsync(key), Body::of, done);
    }

    @Override
    public void withNextBatch(Runnable read) {
        read.run();
    }

    @Override
    public long resends() {
        return reportsResends ? client.resends() : 0;
    }

    private <T> void write(Supplier<CompletableFuture<Outcome<T>>> call, int success, Function<T, Body> body,
            Consumer<Answer> done) {
        long resendsBefore = client.resends();
        call.get().thenAccept(outcome -> hand(done, switch (outcome) {
            case Outcome.Applied<T>(T value, boolean replayed) ->
                new Answer(success, replayed, replayed && client.resends() > resendsBefore, 0, body.apply(value));
            case Outcome.Refused<T>(Problem problem) -> failed(problem);
            case Outcome.Unknown<T>(Problem problem) -> failed(problem);
        }));
    }

    private <T> void read(CompletableFuture<Optional<T>> call, Function<T, Body> body, Consumer<Answer> done) {
        call.whenComplete((found, failure) -> {
            if (failure == null) {
                hand(done,
                        new Answer(found.isPresent() ? 200 : 404, false, true, 0, found.map(body).orElse(Body.NONE)));
            } else {
                hand(done, failed(failure.getCause() instanceof LedgerException refusal
                        ? refusal.problem()
                        : new Problem(Answer.UNREADABLE, "unreadable_answer", failure.toString())));
            }
        });
    }

    private void hand(Consumer<Answer> done, Answer answer) {
        loop.execute(() -> done.accept(answer));
    }

    private static Answer failed(Problem problem) {
        Body body = new Body();
        body.detail = problem.toString();
        return new Answer(problem.status() == 0 ? Response.NO_ANSWER : problem.status(), false, true, 0, body);
    }
}
