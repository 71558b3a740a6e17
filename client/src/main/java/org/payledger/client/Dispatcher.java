package org.payledger.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Problem;

/**
 * Turns writes, notifications and look-ups into {@linkplain Errand errands}. Each travels on a stream if one is open, and
 * otherwise in a batch or, for a look-up, in a request of its own.
 */
final class Dispatcher {
    private static final int MOST_SINGLE_READS = 256;
    private static final int USUAL_WRITE_BYTES = 192;
    private static final int USUAL_NOTIFICATION_BYTES = 128;
    private static final int SIGNATURE_BYTES = 192;

    private final Transport transport;
    private final Map<String, String> bearer;
    private final @Nullable WebhookSigner signer;
    private final int maxPending;
    private final Streams streams;
    private final Batcher writes;
    private final Batcher notifications;
    private final AtomicInteger pendingWrites = new AtomicInteger();
    private final AtomicInteger pendingNotifications = new AtomicInteger();
    private final AtomicInteger pendingLookUps = new AtomicInteger();
    private final Runnable endLookUp = pendingLookUps::decrementAndGet;
    private final Runnable endWrite = pendingWrites::decrementAndGet;
    private final Runnable endNotification = pendingNotifications::decrementAndGet;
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
        notifications = new Batcher(transport, "/v1/notifications/batch", "notifications",
                body -> Objects.requireNonNull(signer).headers(newMessageId(), epochSeconds(), body),
                connections, maxPending);
        streams.whenOpen(writes::handOver);
        streams.whenOpen(notifications::handOver);
    }

    Map<String, String> bearer() {
        return bearer;
    }

    /** @param key null for a new account, whose id serves */
    <T> CompletableFuture<Outcome<T>> write(String path, @Nullable String key, Object body, IntSupplier target,
            Duration timeout, Shape<T> shape, Runnable whenResent) {
        JsonText item = Bodies.item(new JsonText(USUAL_WRITE_BYTES), path, key, body);
        if (!admit(pendingWrites)) return overloaded("writes");
        Call<T> call = new Call<>(transport, timeout, shape, endWrite);
        new Write(call, target, whenResent, item, shape.equals(Shape.ID)).send();
        return call.outcome();
    }

    <T> CompletableFuture<Outcome<T>> report(Notification notification, Duration timeout, Shape<T> shape) {
        if (signer == null) throw new IllegalStateException("build the client with a webhook secret");
        JsonText item = Bodies.write(new JsonText(USUAL_NOTIFICATION_BYTES), notification);
        if (!admit(pendingNotifications)) return overloaded("notifications");
        Call<T> call = new Call<>(transport, timeout, shape, endNotification);
        new Report(call, notification, item).send();
        return call.outcome();
    }

    /** Reads one thing that has an id. The path is escaped as for a URL, and so needs no escaping in JSON. */
    <T> Call<T> lookUp(String path, IntSupplier target, Duration timeout, Shape<T> shape) {
        boolean admitted = admit(pendingLookUps);
        Call<T> call = new Call<>(transport, timeout, shape, admitted ? endLookUp : () -> {});
        if (admitted) new LookUp(call, target, path).send();
        else
            call.giveUp(tooMany("look-ups"));
        return call;
    }

    private boolean admit(AtomicInteger pending) {
        if (pending.incrementAndGet() <= maxPending) return true;
        pending.decrementAndGet();
        return false;
    }

    private <T> CompletableFuture<Outcome<T>> overloaded(String calls) {
        return CompletableFuture.completedFuture(new Outcome.Unknown<>(tooMany(calls)));
    }

    private Problem tooMany(String calls) {
        return new Problem(0, "overloaded", "this client already has " + maxPending + " " + calls + " pending");
    }

    private static String newMessageId() {
        return "msg_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    }

    private static long epochSeconds() {
        return System.currentTimeMillis() / 1000;
    }

    /** Each read without a stream needs a connection, so only so many are made at once. */
    private void sendWaitingReads() {
        for (LookUp read = takeRead(); read != null; read = takeRead()) {
            if (read.call.hasEnded() || read.joinStream()) endRead();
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

    private final class Write extends Errand {
        private final IntSupplier target;
        private final JsonText item;
        private final boolean minimal;

        Write(Call<?> call, IntSupplier target, Runnable whenResent, JsonText item, boolean minimal) {
            super(streams, call, item.length(), whenResent);
            this.target = target;
            this.item = item;
            this.minimal = minimal;
        }

        @Override
        void writeFields(JsonText line) {
            if (minimal) line.ascii("\"headers\":{\"prefer\":\"return=minimal\"},");
            line.add(item.bytes(), 1, item.length());
        }

        @Override
        int target() {
            return target.getAsInt();
        }

        @Override
        void sendWithoutStream() {
            writes.add(item.toBytes(), this);
        }
    }

    private final class Report extends Errand {
        private final Notification notification;
        private final JsonText item;

        Report(Call<?> call, Notification notification, JsonText item) {
            super(streams, call, SIGNATURE_BYTES + item.length(), () -> {});
            this.notification = notification;
            this.item = item;
        }

        /** It is signed as it leaves, since a signature grows old. */
        @Override
        void writeFields(JsonText line) {
            String id = newMessageId();
            long seconds = epochSeconds();
            line.ascii("\"path\":\"/v1/notifications\",\"headers\":{\"webhook-id\":\"").ascii(id)
                    .ascii("\",\"webhook-timestamp\":\"").number(seconds).ascii("\",\"webhook-signature\":\"")
                    .ascii(Objects.requireNonNull(signer).signature(id, seconds, item.bytes(), item.length()))
                    .ascii("\"},\"body\":").quoted(item).ascii("}");
        }

        @Override
        int target() {
            String key = notification.paymentKey();
            return key == null ? Targets.id(notification.payment()) : Targets.key(key);
        }

        @Override
        void sendWithoutStream() {
            notifications.add(item.toBytes(), this);
        }
    }

    private final class LookUp extends Errand {
        private final IntSupplier target;
        private final String path;

        LookUp(Call<?> call, IntSupplier target, String path) {
            super(streams, call, path.length(), () -> {});
            this.target = target;
            this.path = path;
        }

        @Override
        void writeFields(JsonText line) {
            line.ascii("\"method\":\"GET\",\"path\":\"").ascii(path).ascii("\"}");
        }

        @Override
        boolean isRefusal(Reply reply) {
            return reply.rejectedByLedger();
        }

        @Override
        int target() {
            return target.getAsInt();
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
