package org.payledger.tools.chaos.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.payledger.tools.chaos.history.Views.JSON;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Write;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.load.Request;
import org.payledger.tools.load.Response;
import tools.jackson.databind.JsonNode;

/**
 * Sends operations to random nodes, records every attempt, and retries until there is a final answer. It keeps calling
 * nodes that fail, since those are the ones that might answer wrongly. Call it on its loop.
 */
final class HttpCaller implements Caller {
    private static final long REST_NANOS = 100_000_000;
    private static final int MAX_BACKOFF_MILLIS = 500;
    private static final Reply NEVER_ARRIVED = Reply.none("never arrived");
    private static final Reply REPLY_LOST = Reply.none("the reply was lost");
    private static final Reply DELIVERED_LATE = Reply.none("delivered late");
    private static final byte[] NOT_KEPT = {};

    private record Call(Operation operation, long due, int attempt, Consumer<Reply> done) {}

    private final LoadClient client;
    private final Requests requests;
    private final Recorder recorder;
    private final RandomGenerator random;
    private final int perNodeLimit;
    private final int[] inFlight;
    private final long[] restsUntil;
    private final Queue<IntConsumer> waiting = new ArrayDeque<>();
    private final AtomicLong unfinished = new AtomicLong();
    private @Nullable List<Runnable> afterOutage;
    private volatile List<Integer> readsOnly = List.of();

    HttpCaller(EventLoop loop, LoadSettings settings, Requests requests, Recorder recorder, RandomGenerator random) {
        client = new LoadClient(loop, settings);
        this.requests = requests;
        this.recorder = recorder;
        this.random = random;
        perNodeLimit = settings.connections() * settings.pipeline();
        inFlight = new int[settings.urls().size()];
        restsUntil = new long[inFlight.length];
    }

    /** For a client whose requests bring their own keys. */
    static LoadSettings withoutKey(LoadSettings settings) {
        return new LoadSettings(settings.urls(), null, settings.connections(), settings.pipeline(), settings.timeout(),
                settings.trusted(), settings.http2());
    }

    EventLoop loop() {
        return client.loop();
    }

    /** Operations and delayed steps that are not over. Any thread may ask. */
    long unfinished() {
        return unfinished.get();
    }

    /** Any thread may call it, and the result completes away from the loop, so that reading a long page holds up nobody. */
    CompletableFuture<Reply> call(Operation operation) {
        var reply = new CompletableFuture<Reply>();
        loop().execute(() -> send(operation, answer -> reply.completeAsync(() -> answer, Thread::startVirtualThread)));
        return reply;
    }

    @Override
    public void send(Operation operation, Consumer<Reply> done) {
        unfinished.incrementAndGet();
        attempt(new Call(operation, recorder.now(), 1, done));
    }

    /** One attempt, whatever comes of it. */
    void sendOnce(Operation operation) {
        unfinished.incrementAndGet();
        whenRoom(mayWrite(operation), node -> {
            long sent = recorder.now();
            transmit(node, requests.of(operation), response -> {
                recorder.exchanges().add(new Exchange(operation, node, sent, sent, recorder.now(), reply(response)));
                unfinished.decrementAndGet();
            });
        });
    }

    @Override
    public void sendBatch(List<? extends Write> writes, Consumer<Reply> eachDone) {
        long due = recorder.now();
        unfinished.addAndGet(writes.size());
        whenRoom(true, node -> {
            long sent = recorder.now();
            transmit(node, Requests.batch(writes), response -> {
                JsonNode results = response.status() == 200 ? JSON.readTree(response.body()).get("results") : null;
                for (int i = 0; i < writes.size(); i++) {
                    Reply reply = results == null ? reply(response) : reply(results.get(i));
                    answered(new Call(writes.get(i), due, 1, eachDone), node, sent, reply);
                }
            });
        });
    }

    /** Any thread may call. */
    void keepWritesFrom(List<Integer> nodes) {
        readsOnly = nodes;
    }

    @Override
    public void later(long millis, Runnable step) {
        unfinished.incrementAndGet();
        loop().schedule(() -> {
            step.run();
            unfinished.decrementAndGet();
        }, millis, MILLISECONDS);
    }

    /**
     * Cuts this client off. Of the writes that it sends meanwhile, a third never arrive, a third arrive but lose their
     * reply, and a third are delivered when the outage ends, racing their retries.
     */
    void beginOutage() {
        afterOutage = new ArrayList<>();
    }

    void endOutage() {
        List<Runnable> held = afterOutage;
        afterOutage = null;
        if (held != null) held.forEach(Runnable::run);
    }

    private void attempt(Call call) {
        if (afterOutage != null) {
            attemptInOutage(call, afterOutage);
            return;
        }
        whenRoom(mayWrite(call.operation()), node -> {
            long sent = recorder.now();
            transmit(node, requests.of(call.operation()), response -> answered(call, node, sent,
                    call.operation() instanceof Operation.AtCheckout checkout && checkout.batched()
                            && response.status() == 200
                                    ? reply(JSON.readTree(response.body()).at("/results/0"))
                                    : reply(response)));
        });
    }

    private void attemptInOutage(Call call, List<Runnable> held) {
        Operation operation = call.operation();
        Runnable deliver = () -> whenRoom(true, node -> transmit(node, requests.of(operation), _ -> {}));
        Reply fate = operation instanceof Write
                ? List.of(NEVER_ARRIVED, REPLY_LOST, DELIVERED_LATE).get(random.nextInt(3))
                : NEVER_ARRIVED;
        long now = recorder.now();
        recorder.exchanges().add(new Exchange(operation, -1, call.due(), now, now, fate));
        if (fate.equals(REPLY_LOST)) deliver.run();
        if (fate.equals(DELIVERED_LATE)) held.add(deliver);
        held.add(() -> attempt(call));
    }

    private void answered(Call call, int node, long sent, Reply reply) {
        // What a page held is recorded as a listing.
        Reply kept = call.operation() instanceof Operation.ReadPage && reply.succeeded()
                ? new Reply(reply.status(), false, NOT_KEPT)
                : reply;
        recorder.exchanges().add(new Exchange(call.operation(), node, call.due(), sent, recorder.now(), kept));
        if (reply.unknown()) {
            int ceiling = Math.min(MAX_BACKOFF_MILLIS, 10 << Math.min(call.attempt(), 10));
            var retry = new Call(call.operation(), call.due(), call.attempt() + 1, call.done());
            loop().schedule(() -> attempt(retry), random.nextInt(ceiling), MILLISECONDS);
        } else {
            call.done().accept(reply);
            unfinished.decrementAndGet();
        }
    }

    private void transmit(int node, Request request, Consumer<Response> done) {
        inFlight[node]++;
        client.sendTo(node, request, response -> {
            inFlight[node]--;
            if (response.status() == Response.NO_ANSWER) restsUntil[node] = recorder.now() + REST_NANOS;
            done.accept(response);
            drain();
        });
    }

    private void whenRoom(boolean writes, IntConsumer send) {
        waiting.add(node -> {
            if (writes && readsOnly.contains(node)) later(10, () -> whenRoom(true, send));
            else
                send.accept(node);
        });
        drain();
    }

    /** A read as of a time, as in a snapshot or a list, may first move a shard's clock. */
    private static boolean mayWrite(Operation operation) {
        return switch (operation) {
            case Operation.ReadAccount read -> read.asOf() != null;
            case Operation.ReadPayment _,Operation.ReadKey _,Operation.ReadHold _,Operation.ReadPayable _ -> false;
            // Any use of a key but a read should be refused before it reaches a shard.
            case Operation.UseApiKey _ -> false;
            case Write _,Operation.AtCheckout _,Operation.TakeSnapshot _,Operation.CloseException _,Operation.ReadPage _,Operation.CreateApiKey _,Operation.RevokeApiKey _ ->
                true;
        };
    }

    private void drain() {
        while (!waiting.isEmpty()) {
            int node = nodeWithRoom();
            if (node < 0) return;
            waiting.remove().accept(node);
        }
    }

    /** A node that has just failed to answer gets one request at a time. */
    private int nodeWithRoom() {
        long now = recorder.now();
        int first = random.nextInt(inFlight.length);
        for (int i = 0; i < inFlight.length; i++) {
            int node = (first + i) % inFlight.length;
            if (inFlight[node] < (now < restsUntil[node] ? 1 : perNodeLimit)) return node;
        }
        return -1;
    }

    static Reply reply(Response response) {
        return new Reply(response.status(), response.replayed(), response.body());
    }

    private static Reply reply(JsonNode result) {
        return new Reply(result.get("status").asInt(), result.get("replayed").asBoolean(),
                JSON.writeValueAsBytes(result.get("body")));
    }
}
