package org.payledger.tools.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Bodies;
import org.payledger.client.JsonText;
import org.payledger.client.WebhookSigner;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.Request;
import org.payledger.tools.load.Response;

/**
 * Sends one loop's requests, singly or in batches. When a batch is full
 * or has lingered, all that waits leaves for one node: the writes, the notifications and the reads.
 */
final class HttpSender implements Sender {
    private static final long RESEND_MILLIS = 20;
    private static final int FETCHED_TOGETHER = 64;

    private final LoadClient client;
    private final WebhookSigner signer;
    private final int batchSize;
    private final long lingerMillis;
    private final boolean minimal;
    private final Batcher requests;
    private final Batcher notifications;
    private final List<Runnable> reads = new ArrayList<>();
    private final JsonText text = new JsonText(1024);
    private @Nullable Future<?> departure;
    private long resends;

    HttpSender(LoadClient client, WebhookSigner signer, int batchSize, Duration linger, boolean minimal) {
        this.minimal = minimal;
        this.client = client;
        this.signer = signer;
        this.batchSize = batchSize;
        lingerMillis = linger.toMillis();
        requests = new Batcher("requests", body -> write(Request.post("/v1/batch", body)));
        notifications = new Batcher("notifications", body -> signed("/v1/notifications/batch", body));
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
        single(Request.get("/v1/payments?key=" + (key.startsWith("{") ? URLEncoder.encode(key, ISO_8859_1) : key)),
                done);
    }

    @Override
    public void open(NewAccount account, Consumer<Answer> done) {
        post("/v1/accounts", null, account, done);
    }

    @Override
    public void pay(String key, NewPayment payment, Consumer<Answer> done) {
        post("/v1/payments", key, payment, done);
    }

    @Override
    public void transfer(String key, NewTransfer transfer, Consumer<Answer> done) {
        post("/v1/transfers", key, transfer, done);
    }

    private void post(String path, @Nullable String key, Object body, Consumer<Answer> done) {
        if (batchSize > 1) {
            Bodies.item(requests.text, path, key, body);
            requests.added(done);
        } else {
            byte[] json = Bodies.write(text.clear(), body).toBytes();
            single(write(key == null ? Request.post(path, json) : Request.keyed(path, key, json)), done);
        }
    }

    @Override
    public void announce(Notification notification, Consumer<Answer> done) {
        if (batchSize > 1) {
            Bodies.write(notifications.text, notification);
            notifications.added(done);
        } else {
            single(signed("/v1/notifications", Bodies.write(text.clear(), notification).toBytes()), done);
        }
    }

    private Request write(Request request) {
        return minimal ? request.withHeader("Prefer", "return=minimal") : request;
    }

    private Request signed(String path, byte[] body) {
        return Request.signed(path, "msg_" + Long.toHexString(ThreadLocalRandom.current().nextLong()), body, signer);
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

    private static void fetch(List<Consumer<Answer>> callbacks, int from) {
        for (int i = from; i < Math.min(callbacks.size(), from + FETCHED_TOGETHER); i++) {
            if (callbacks.get(i) instanceof Fetching callback) callback.fetch();
        }
    }

    /** An item that has been sent before. */
    private record Resent(Consumer<Answer> done, long giveUpNanos) implements Consumer<Answer> {
        @Override
        public void accept(Answer answer) {
            done.accept(answer.asResent());
        }
    }

    /** Each item is written once, straight into its batch's body. One that must go again is cut out of that. */
    private final class Batcher {
        final JsonText text = new JsonText(1024);
        private final String opening;
        private final Function<byte[], Request> request;
        private final int[] ends = new int[batchSize];
        private List<Consumer<Answer>> waiting = new ArrayList<>();

        Batcher(String field, Function<byte[], Request> request) {
            this.request = request;
            opening = "{\"" + field + "\":[";
            text.ascii(opening);
        }

        /** Takes the item that has just been put in {@code text}. */
        void added(Consumer<Answer> done) {
            ends[waiting.size()] = text.length();
            text.ascii(",");
            waiting.add(done);
            if (waiting.size() == batchSize) depart();
            else
                linger();
        }

        void send() {
            List<Consumer<Answer>> items = waiting;
            if (items.isEmpty()) return;
            waiting = new ArrayList<>(items.size());
            int[] itemEnds = Arrays.copyOf(ends, items.size());
            byte[] body = text.ascii("}").toBytes();
            body[body.length - 2] = ']';
            text.clear().ascii(opening);
            long giveUpNanos = System.nanoTime() + PATIENCE.toNanos();
            client.sendRetrying(request.apply(body), PATIENCE,
                    response -> answer(items, body, itemEnds, giveUpNanos, response));
        }

        private void answer(List<Consumer<Answer>> items, byte[] body, int[] itemEnds, long giveUpNanos,
                Response response) {
            resends += (long) items.size() * (response.attempts() - 1);
            List<Answer> results = Answer.ofBatch(response, items.size());
            List<Runnable> again = new ArrayList<>();
            for (int i = 0; i < items.size(); i++) {
                if (i % FETCHED_TOGETHER == 0) fetch(items, i);
                Consumer<Answer> done = items.get(i);
                Answer result = results.get(i);
                Resent resent = !Response.retryable(result.status())
                        ? null
                        : done instanceof Resent earlier ? earlier : new Resent(done, giveUpNanos);
                if (resent == null || System.nanoTime() - resent.giveUpNanos() >= 0) {
                    done.accept(result);
                    continue;
                }
                byte[] item = Arrays.copyOfRange(body, i == 0 ? opening.length() : itemEnds[i - 1] + 1, itemEnds[i]);
                again.add(() -> {
                    text.add(item);
                    added(resent);
                });
            }
            resends += again.size();
            if (!again.isEmpty())
                client.loop().schedule(() -> again.forEach(Runnable::run), RESEND_MILLIS, MILLISECONDS);
        }
    }
}
