package org.payledger.tools.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.Request;
import org.payledger.tools.load.Response;
import org.payledger.tools.processor.Notifications;
import org.payledger.tools.processor.model.Event;

/**
 * Sends one loop's requests, singly or in batches. When a batch is full
 * or has lingered, all that waits leaves for one node: the writes, the notifications and the reads. Bodies are ASCII JSON.
 */
final class HttpSender implements Sender {
    private static final long RESEND_MILLIS = 20;

    private record Item<T>(T content, Consumer<Answer> done, long giveUpNanos, boolean resent) {}

    private record Write(String path, @Nullable String key, String json) {}

    private final LoadClient client;
    private final Notifications signer;
    private final int batchSize;
    private final long lingerMillis;
    private final boolean minimal;
    private final Batcher<Write> requests;
    private final Batcher<Event> notifications;
    private final List<Runnable> reads = new ArrayList<>();
    private final StringBuilder text = new StringBuilder();
    private @Nullable Future<?> departure;
    private long resends;

    HttpSender(LoadClient client, Notifications signer, int batchSize, Duration linger, boolean minimal) {
        this.minimal = minimal;
        this.client = client;
        this.signer = signer;
        this.batchSize = batchSize;
        lingerMillis = linger.toMillis();
        requests = new Batcher<>(items -> write(Request.post("/v1/batch", envelope(items))));
        notifications = new Batcher<>(signer::batch);
    }

    @Override
    public long resends() {
        return resends;
    }

    @Override
    public void withNextBatch(Runnable read) {
        if (batchSize == 1) {
            read.run();
        } else {
            reads.add(read);
            linger();
        }
    }

    @Override
    public void readAccount(String id, Consumer<Answer> done) {
        single(Request.get("/v1/accounts/" + id), done);
    }

    @Override
    public void readPayment(String id, Consumer<Answer> done) {
        single(Request.get("/v1/payments/" + id), done);
    }

    @Override
    public void readPaymentByKey(String key, Consumer<Answer> done) {
        single(Request.get("/v1/payments?key=" + URLEncoder.encode(key, ISO_8859_1)), done);
    }

    @Override
    public void open(NewAccount account, Consumer<Answer> done) {
        post("/v1/accounts", null, "{\"id\":\"" + account.id() + "\",\"kind\":\""
                + (account.kind() == NewAccount.Kind.CUSTOMER ? "customer" : "merchant") + "\",\"currency\":\""
                + account.currency() + "\",\"opening_balance\":" + account.openingBalance() + "}", done);
    }

    @Override
    public void pay(String key, NewPayment payment, Consumer<Answer> done) {
        post("/v1/payments", key, "{\"customer\":\"" + payment.customer() + "\",\"merchant\":\"" + payment.merchant()
                + "\",\"amount\":" + payment.amount() + ",\"fee\":" + payment.fee() + ",\"currency\":\""
                + payment.currency() + "\"}", done);
    }

    @Override
    public void transfer(String key, NewTransfer transfer, Consumer<Answer> done) {
        post("/v1/transfers", key, "{\"from\":\"" + transfer.from() + "\",\"to\":\"" + transfer.to() + "\",\"amount\":"
                + transfer.amount() + ",\"currency\":\"" + transfer.currency() + "\"}", done);
    }

    private void post(String path, @Nullable String key, String json, Consumer<Answer> done) {
        if (batchSize > 1) {
            requests.add(new Write(path, key, json), done);
        } else {
            byte[] body = json.getBytes(ISO_8859_1);
            single(write(key == null ? Request.post(path, body) : Request.keyed(path, key, body)), done);
        }
    }

    @Override
    public void announce(Event event, Consumer<Answer> done) {
        if (batchSize > 1) notifications.add(event, done);
        else
            single(signer.single(event), done);
    }

    private Request write(Request request) {
        return minimal ? request.withHeader("Prefer", "return=minimal") : request;
    }

    private byte[] envelope(List<Write> writes) {
        text.setLength(0);
        text.append("{\"requests\":[");
        for (Write write : writes) {
            text.append("{\"path\":\"").append(write.path());
            if (write.key() != null) text.append("\",\"key\":\"").append(write.key());
            text.append("\",\"body\":").append(write.json()).append("},");
        }
        text.setCharAt(text.length() - 1, ']');
        return text.append('}').toString().getBytes(ISO_8859_1);
    }

    private void single(Request request, Consumer<Answer> done) {
        client.sendRetrying(request, PATIENCE, response -> {
            resends += response.attempts() - 1;
            done.accept(Answer.of(response));
        });
    }

    private void linger() {
        if (departure == null) departure = client.loop().schedule(this::depart, lingerMillis, MILLISECONDS);
    }

    private void depart() {
        if (departure != null) departure.cancel(false);
        departure = null;
        client.toOneNode(() -> {
            requests.send();
            notifications.send();
            reads.forEach(Runnable::run);
            reads.clear();
        });
    }

    private final class Batcher<T> {
        private final Function<List<T>, Request> envelope;
        private List<Item<T>> items = new ArrayList<>();
        private long giveUpNanos;

        Batcher(Function<List<T>, Request> envelope) {
            this.envelope = envelope;
        }

        void add(T content, Consumer<Answer> done) {
            if (items.isEmpty()) giveUpNanos = System.nanoTime() + PATIENCE.toNanos();
            add(new Item<>(content, done, giveUpNanos, false));
        }

        private void add(Item<T> item) {
            items.add(item);
            if (items.size() == batchSize) depart();
            else
                linger();
        }

        void send() {
            List<Item<T>> batch = items;
            if (batch.isEmpty()) return;
            items = new ArrayList<>(batch.size());
            client.sendRetrying(envelope.apply(batch.stream().map(Item::content).toList()), PATIENCE,
                    response -> answer(batch, response));
        }

        private void answer(List<Item<T>> batch, Response response) {
            resends += (long) batch.size() * (response.attempts() - 1);
            List<Answer> results = Answer.ofBatch(response, batch.size());
            List<Item<T>> again = new ArrayList<>();
            for (int i = 0; i < batch.size(); i++) {
                Item<T> item = batch.get(i);
                Answer result = results.get(i);
                if (Response.retryable(result.status()) && System.nanoTime() - item.giveUpNanos() < 0) {
                    again.add(new Item<>(item.content(), item.done(), item.giveUpNanos(), true));
                } else {
                    item.done().accept(item.resent() ? result.asResent() : result);
                }
            }
            resends += again.size();
            if (!again.isEmpty()) client.loop().schedule(() -> again.forEach(this::add), RESEND_MILLIS, MILLISECONDS);
        }
    }
}
