package org.payledger.tools.chaos.load;

import java.util.List;
import java.util.function.Consumer;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Write;
import org.payledger.tools.chaos.history.Reply;

/** A client of a real or a simulated cluster. It records every attempt, and retries until there is a final answer. */
public interface Caller {
    void send(Operation operation, Consumer<Reply> done);

    default void send(Operation operation) {
        send(operation, _ -> {});
    }

    /** Sends the writes in one batch. Those left unknown are retried one by one. */
    void sendBatch(List<? extends Write> writes, Consumer<Reply> eachDone);

    void later(long millis, Runnable step);
}
