package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.client.FakeNode.applied;
import static org.payledger.client.FakeNode.failed;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Problem;

/** Streams over TLS, to more nodes than a quiet client has streams for. */
@Timeout(60)
class ManyNodesTest {
    private static final NewTransfer TRANSFER = new NewTransfer("a", "b", 1, "USD");

    private final List<StreamingNode> nodes = new ArrayList<>();

    private List<URI> start(int count) throws IOException {
        while (nodes.size() < count)
            nodes.add(new StreamingNode(Certificate.LOCALHOST.server()));
        return nodes.stream().map(StreamingNode::url).toList();
    }

    @AfterEach
    void closeNodes() {
        nodes.forEach(StreamingNode::close);
    }

    private static ClientBuilder builder(List<URI> urls) {
        return LedgerClient.builder(urls, "secret").trust(Certificate.LOCALHOST.pem());
    }

    private LedgerClient streaming(List<URI> urls) {
        LedgerClient client = builder(urls).attemptTimeout(Duration.ofSeconds(20)).build();
        while (nodes.stream().filter(node -> !node.lines.isEmpty()).count() < 3)
            client.transfer("opening", TRANSFER).join().orThrow();
        return client;
    }

    private int streamsOpened() {
        return nodes.stream().mapToInt(node -> node.streams.get()).sum();
    }

    @Test
    void aRejectionAfterALostAnswerIsNoRefusal() throws IOException {
        LedgerClient client = streaming(start(6));
        var attempts = new AtomicInteger();
        nodes.forEach(node -> node.script = line -> {
            if (attempts.getAndIncrement() > 0) return failed(401, "unauthorized");
            node.close();
            return null;
        });
        nodes.forEach(node -> node.batches = key -> failed(401, "unauthorized"));
        assertThat(client.transfer("k", TRANSFER).join())
                .isEqualTo(new Outcome.Unknown<>(new Problem(401, "unauthorized", "")));
    }

    @Test
    void callsPassEveryStreamThatFallsSilent() throws IOException {
        LedgerClient client = streaming(start(6));
        nodes.stream().filter(node -> !node.lines.isEmpty()).forEach(node -> node.script = line -> null);
        var outcomes = IntStream.range(0, 60)
                .mapToObj(i -> client.withTimeout(Duration.ofSeconds(15)).transfer("k" + i, TRANSFER)).toList();
        for (int i = 0; i < outcomes.size(); i++)
            assertThat(outcomes.get(i).join().orThrow().id()).isEqualTo("k" + i);
    }

    @Test
    void nodesThatAreDownDoNotCostTheOthersTheirStreams() throws IOException, InterruptedException {
        List<URI> urls = start(24);
        nodes.subList(3, 24).forEach(StreamingNode::close);
        LedgerClient client = streaming(urls);
        int opened = streamsOpened();
        for (int i = 0; i < 30; i++) {
            client.transfer("k", TRANSFER).join().orThrow();
            Thread.sleep(50);
        }
        assertThat(streamsOpened()).isEqualTo(opened);
    }

    @Test
    void aNodeWhoseCertificateIsForAnotherHostGetsNoStream() throws IOException {
        URI url = URI.create(start(1).get(0).toString().replace("localhost", "127.0.0.1"));
        nodes.get(0).script = line -> applied("k");
        LedgerClient client = builder(List.of(url)).timeout(Duration.ofSeconds(1)).build();
        var outcomes = IntStream.range(0, 20).mapToObj(i -> client.transfer("k" + i, TRANSFER)).toList();
        assertThat(outcomes).allMatch(outcome -> outcome.join() instanceof Outcome.Unknown);
        assertThat(streamsOpened()).isZero();
    }
}
