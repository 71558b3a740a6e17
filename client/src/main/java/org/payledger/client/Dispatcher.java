package org.payledger.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Problem;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Turns writes, notifications and look-ups into {@linkplain Errand errands}. Each travels on a stream if one is open, and
 * otherwise in a batch or, for a look-up, in a request of its own.
 */
final class Dispatcher {
    /** Less than a node takes in one line, even when a signed body has been escaped. */
    private static final int MOST_LINE_BYTES = 48 * 1024;
    private static final int MOST_SINGLE_READS = 256;
    private static final byte[] MINIMAL = "\"headers\":{\"prefer\":\"return=minimal\"},".getBytes(US_ASCII);

    /** A write as a batch or a stream has it. */
    record Write(String path, @Nullable String key, Object body) {}

    private final Transport transport;
    private final Map<String, String> bearer;
    private final @Nullable WebhookSigner signer;
    private final int maxPending;
    private final Streams streams;
    private final Batcher writes;
    private final Batcher notifications;
    private final AtomicInteger pendingWrites = new AtomicInteger();
    private final AtomicInteger pendingNotifications = new AtomicInteger();
    private final Deque<LookUp> waitingReads = new ArrayDeque<>();
    private int singleReads;

    Dispatcher(Transport transport, String authorization, @Nullable WebhookSigner signer, int connections,
            int maxPending) {
        this.transport = transport;
        this.signer = signer;
        this.maxPending = maxPending;
        bearer = Map.of("Authorization", authorization);
        streams = new Streams(transport, transport.nodes().urls(), authorization);
        writes = new Batcher(transport, "/v1/batch", "requests", body -> Map.of("Authorization", authorization),
                connections, maxPending);
        notifications = new Batcher(transport, "/v1/notifications/batch", "notifications", body -> sign(signer, body),
                connections, maxPending);
        streams.whenOpen(writes::handOver);
        streams.whenOpen(notifications::handOver);
    }

    Map<String, String> bearer() {
        return bearer;
    }

    <T> CompletableFuture<Outcome<T>> write(Write write, int target, Duration timeout,
            Shape<T> shape, Runnable whenResent) {
        byte[] json = Json.MAPPER.writeValueAsBytes(write);
        return admit(pendingWrites, timeout, shape, call -> new Batched(call, target, whenResent, writes, json) {
            @Override
            void writeFields(ByteArrayOutputStream line) {
                if (shape.equals(Shape.ID)) line.writeBytes(MINIMAL);
                line.write(json, 1, json.length - 1);
            }
        });
    }

    <T> CompletableFuture<Outcome<T>> report(Notification notification, Duration timeout,
            Shape<T> shape) {
        if (signer == null) throw new IllegalStateException("build the client with a webhook secret");
        byte[] json = Json.MAPPER.writeValueAsBytes(notification);
        String key = notification.paymentKey();
        int target = key == null ? Targets.id(notification.payment()) : Targets.key(key);
        return admit(pendingNotifications, timeout, shape,
                call -> new Batched(call, target, () -> {}, notifications, json) {
                    @Override
                    void writeFields(ByteArrayOutputStream line) {
                        writeSigned(json, line);
                    }
                });
    }

    /** Reads one thing that has an id. The path is escaped as for a URL, and so needs no escaping in JSON. */
    <T> Call<T> lookUp(String path, int target, Duration timeout, Shape<T> shape) {
        Call<T> call = new Call<>(transport, timeout, shape, () -> {});
        new LookUp(call, target, path).send();
        return call;
    }

    private <T> CompletableFuture<Outcome<T>> admit(AtomicInteger pending, Duration timeout,
            Shape<T> shape, Function<Call<T>, Errand> errand) {
        if (pending.incrementAndGet() > maxPending) {
            pending.decrementAndGet();
            return CompletableFuture.completedFuture(new Outcome.Unknown<>(
                    new Problem(0, "overloaded", "this client already has " + maxPending + " writes pending")));
        }
        Call<T> call = new Call<>(transport, timeout, shape, pending::decrementAndGet);
        errand.apply(call).send();
        return call.outcome();
    }

    private static Map<String, String> sign(@Nullable WebhookSigner signer, byte[] body) {
        return Objects.requireNonNull(signer).headers(
                "msg_" + Long.toHexString(ThreadLocalRandom.current().nextLong()), Instant.now().getEpochSecond(),
                body);
    }

    /** It is signed as it leaves, since a signature grows old. The headers' values need no escaping. */
    private void writeSigned(byte[] notification, ByteArrayOutputStream line) {
        StringBuilder text = new StringBuilder(256 + 2 * notification.length);
        text.append("\"path\":\"/v1/notifications\",\"headers\":{");
        sign(signer, notification)
                .forEach((name, value) -> text.append('"').append(name).append("\":\"").append(value).append("\","));
        text.setCharAt(text.length() - 1, '}');
        JsonStringEncoder.getInstance().quoteAsString(new String(notification, UTF_8), text.append(",\"body\":\""));
        line.writeBytes(text.append("\"}").toString().getBytes(UTF_8));
    }

    /** Each read without a stream needs a connection, so only so many are made at once. */
    private void sendWaitingReads() {
        for (LookUp read = takeRead(); read != null; read = takeRead()) {
            if (read.call.outcome().isDone() || read.joinStream()) endRead();
            else
                read.attempt();
        }
    }

    private synchronized @Nullable LookUp takeRead() {
        if (singleReads == MOST_SINGLE_READS || waitingReads.isEmpty()) return null;
        singleReads++;
        return waitingReads.remove();
    }

    private synchronized void endRead() {
        singleReads--;
    }

    private abstract class Batched extends Errand {
        private final Batcher batcher;
        private final byte[] item;

        Batched(Call<?> call, int target, Runnable whenResent, Batcher batcher, byte[] item) {
            super(streams, call, target, whenResent);
            this.batcher = batcher;
            this.item = item;
        }

        @Override
        boolean fitsInLine() {
            return item.length <= MOST_LINE_BYTES;
        }

        @Override
        void sendWithoutStream() {
            batcher.add(item, this);
        }
    }

    private final class LookUp extends Errand {
        private final String path;

        LookUp(Call<?> call, int target, String path) {
            super(streams, call, target, () -> {});
            this.path = path;
        }

        @Override
        void writeFields(ByteArrayOutputStream line) {
            line.writeBytes(("\"method\":\"GET\",\"path\":\"" + path + "\"}").getBytes(US_ASCII));
        }

        @Override
        boolean isRefusal(Reply reply) {
            return reply.rejectedByLedger();
        }

        @Override
        boolean fitsInLine() {
            return path.length() <= MOST_LINE_BYTES;
        }

        @Override
        void sendWithoutStream() {
            synchronized (Dispatcher.this) {
                waitingReads.add(this);
            }
            sendWaitingReads();
        }

        void attempt() {
            Request request = Request.of("GET", path, bearer, new byte[0], answer -> answer.has("id"), true);
            transport.attempt(request, call.unsettledAttempts(), call.rejectedBy()).thenAcceptAsync(reply -> {
                endRead();
                sendWaitingReads();
                settle(reply, isRefusal(reply));
            }, transport::execute);
        }
    }
}
