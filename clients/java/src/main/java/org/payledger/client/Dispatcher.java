package org.payledger.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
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
    private final Streams streams;
    private final Batcher writes;
    private final Batcher notifications;
    private final Pending pendingWrites;
    private final Pending pendingNotifications;
    private final Pending pendingLookUps;
    private final Deque<LookUp> waitingReads = new ArrayDeque<>();
    private int singleReads;

    Dispatcher(Transport transport, String authorization, @Nullable WebhookSigner signer, int connections,
            int maxPending) {
        this.transport = transport;
        this.signer = signer;
        pendingWrites = new Pending("writes", maxPending, transport.surroundings()::nanoTime);
        pendingNotifications = new Pending("notifications", maxPending, transport.surroundings()::nanoTime);
        pendingLookUps = new Pending("look-ups", maxPending, transport.surroundings()::nanoTime);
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
        if (!pendingWrites.admit()) return overloaded(pendingWrites);
        Call<T> call = new Call<>(transport, timeout, shape, pendingWrites.end);
        new Write(call, target, whenResent, item, shape.equals(Shape.ID)).send();
        return call.outcome();
    }

    <T> CompletableFuture<Outcome<T>> report(Notification notification, Duration timeout, Shape<T> shape) {
        if (signer == null) throw new IllegalStateException("build the client with a webhook secret");
        JsonText item = Bodies.write(new JsonText(USUAL_NOTIFICATION_BYTES), notification);
        if (!pendingNotifications.admit()) return overloaded(pendingNotifications);
        Call<T> call = new Call<>(transport, timeout, shape, pendingNotifications.end);
        new Report(call, notification, item).send();
        return call.outcome();
    }

    /** Reads one thing that has an id. The path is escaped as for a URL, and so needs no escaping in JSON. */
    <T> Call<T> lookUp(String path, IntSupplier target, Duration timeout, Shape<T> shape) {
        boolean admitted = pendingLookUps.admit();
        Call<T> call = new Call<>(transport, timeout, shape, admitted ? pendingLookUps.end : () -> {},
                /* isLookUp= */ true);
        if (admitted) new LookUp(call, target, path).send();
        else
            call.giveUp(tooMany(pendingLookUps));
        return call;
    }

    private static <T> CompletableFuture<Outcome<T>> overloaded(Pending calls) {
        return CompletableFuture.completedFuture(new Outcome.Unknown<>(tooMany(calls)));
    }

    private static Problem tooMany(Pending calls) {
        return new Problem(0, "overloaded", calls.refusal());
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

    private synchronized boolean beginOrWait(LookUp read) {
        boolean begins = singleReads < MOST_SINGLE_READS && waitingReads.isEmpty();
        if (begins) singleReads++;
        else
            waitingReads.add(read);
        return begins;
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
            // In an outage, offering it to the streams again would only put it back in their backlog.
            if (beginOrWait(this)) attempt();
            else
                sendWaitingReads();
        }

        void attempt() {
            Request request = Request.of("GET", path, bearer, new byte[0], call::canRead, true);
            transport.attempt(request, call.unsettledAttempts(), call.rejectedBy()).thenAcceptAsync(reply -> {
                endRead();
                sendWaitingReads();
                settle(reply, isRefusal(reply));
            }, transport::execute);
        }
    }
}
