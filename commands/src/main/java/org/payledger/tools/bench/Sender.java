package org.payledger.tools.bench;

import java.time.Duration;
import java.util.function.Consumer;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;

/** Sends one loop's requests, again and again until each has a final answer, and calls back on that loop. */
interface Sender {
    Duration PATIENCE = Duration.ofSeconds(60);

    /** A callback that can fetch what it will need from memory. Those of one batch then wait for memory together. */
    interface Fetching extends Consumer<Answer> {
        void fetch();
    }

    void open(NewAccount account, Consumer<Answer> done);

    void pay(String key, NewPayment payment, Consumer<Answer> done);

    void transfer(String key, NewTransfer transfer, Consumer<Answer> done);

    void announce(Notification notification, Consumer<Answer> done);

    void readAccount(String id, Consumer<Answer> done);

    void readPayment(String id, Consumer<Answer> done);

    void readPaymentByKey(String key, Consumer<Answer> done);

    /** Begins a read when it can leave, so that its check counts all that is acknowledged by then. */
    void withNextBatch(Runnable read);

    /** How many times a request is known to have been sent again because its outcome was unknown. */
    long resends();
}
