package org.payledger.tools.chaos.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Write;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views.Created;

/** A client of a real or a simulated cluster. It records every attempt, and retries until there is a final answer. */
public interface Caller {
    void send(Operation operation, Consumer<Reply> done);

    default void send(Operation operation) {
        send(operation, _ -> {});
    }

    /** The future completes on the caller's own thread. */
    default CompletableFuture<Reply> ask(Operation operation) {
        var reply = new CompletableFuture<Reply>();
        send(operation, reply::complete);
        return reply;
    }

    /** Passes on the id of what a write has made, unless it is refused. */
    default void whenApplied(Operation write, Consumer<String> then) {
        send(write, reply -> {
            if (reply.succeeded()) then.accept(reply.as(Created.class).id());
        });
    }

    /** Sends the writes in one batch. Those left unknown are retried one by one. */
    void sendBatch(List<? extends Write> writes, Consumer<Reply> eachDone);

    void later(long millis, Runnable step);

    /** Takes a step at once, or within a round trip, or well after it. */
    default void soon(RandomGenerator random, Runnable step) {
        later(random.nextInt(new int[]{1, 10, 300}[random.nextInt(3)]), step);
    }
}
