package org.payledger.tools.chaos.load;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.load.Request;

/** A client for scripts: it sends an operation to the node that it is told to, waits, and records it. Thread-safe. */
public final class Teller implements AutoCloseable {
    private final EventLoopGroup loops = LoadClient.newLoops(1);
    private final LoadClient client;
    private final LoadClient keyless;
    private final Requests requests;
    private final Recorder recorder;

    public Teller(LoadSettings settings, String webhookSecret, Recorder recorder) {
        client = new LoadClient(loops.next(), settings);
        keyless = new LoadClient(loops.next(), HttpCaller.withoutKey(settings));
        requests = new Requests(webhookSecret);
        this.recorder = recorder;
    }

    /** One attempt, whose outcome may be unknown. */
    public Reply attempt(int node, Operation operation) {
        long sent = recorder.now();
        Reply reply = send(operation instanceof Operation.UseApiKey ? keyless : client, node, requests.of(operation));
        recorder.exchanges().add(new Exchange(operation, node, sent, sent, recorder.now(), reply));
        return reply;
    }

    /** Tries these nodes until one gives a final answer. */
    public Reply insist(List<Integer> nodes, Operation operation, Duration patience)
            throws InterruptedException, TimeoutException {
        long deadline = recorder.now() + patience.toNanos();
        while (true) {
            Reply reply = attempt(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())), operation);
            if (!reply.unknown()) return reply;
            if (recorder.now() > deadline)
                throw new TimeoutException("the nodes " + nodes + " do not answer " + operation + ": " + reply);
            Thread.sleep(100);
        }
    }

    /** For requests that are no part of the history, such as those for a node's status. */
    public Reply unrecorded(int node, Request request) {
        return send(client, node, request);
    }

    /** The same, with another API key than the settings have. */
    public Reply unrecorded(int node, Request request, String apiKey) {
        return send(keyless, node, request.withHeader("Authorization", "Bearer " + apiKey));
    }

    private static Reply send(LoadClient through, int node, Request request) {
        var reply = new CompletableFuture<Reply>();
        through.sendTo(node, request, response -> reply.complete(HttpCaller.reply(response)));
        return reply.join();
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
