package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.client.FakeNode.applied;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Problem;
import tools.jackson.databind.JsonNode;

/** Shard 0 has the lower half of the slots, and shard 1, which is slow, the upper. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowShardsTest {
    private static final NewTransfer TRANSFER = transferFrom(false);
    private static final String SLOTS = "[{\"from\":0,\"to\":8192,\"shard\":0},{\"from\":8192,\"to\":16384,\"shard\":1}]";
    private static final String FULL = "{\"code\":\"overloaded\",\"retryable\":true,\"shard\":1}";
    private static final int QUICK_SLOT = 0;
    private static final int SLOW_SLOT = 8192;

    private final StreamingNode node = new StreamingNode();
    private final Transport transport = new Transport(List.of(node.url()),
            new RealSurroundings(false, null, Duration.ofMinutes(1)), Duration.ofMinutes(1));
    private final Streams streams = new Streams(transport, List.of(node.url()), "");
    private final List<Errand> placed = new ArrayList<>();
    private final SlowShards shards = new SlowShards(() -> List.of(Json.MAPPER.readTree("{\"slots\":" + SLOTS + "}")),
            placed::add);
    private final Reply full = Reply.of(node.url(), 429, Json.MAPPER.readTree(FULL), false, body -> false);

    SlowShardsTest() throws IOException {}

    @AfterEach
    void closeNode() {
        node.close();
    }

    private static NewTransfer transferFrom(boolean slowShard) {
        return IntStream.iterate(0, i -> i + 1).mapToObj(i -> new NewTransfer("a" + i, "b", 1, "USD"))
                .filter(transfer -> (Targets.account(transfer.from()) >= SLOW_SLOT) == slowShard).findFirst()
                .orElseThrow();
    }

    private Errand errand(int target, boolean isRead) {
        return new Errand(streams, new Call<>(transport, Duration.ofMinutes(5), Shape.ID, () -> {}), 1, () -> {}) {
            @Override
            void writeFields(JsonText line) {}

            @Override
            int target() {
                return target;
            }

            @Override
            boolean isRead() {
                return isRead;
            }

            @Override
            void sendWithoutStream() {}
        };
    }

    private void tendAt(int seconds) {
        shards.tend(TimeUnit.SECONDS.toNanos(seconds));
    }

    /** Has shard 1 refuse a write, and returns the writes that then take all its places. */
    private List<Errand> fillLine() {
        shards.failed(errand(SLOW_SLOT, false), full, 0);
        List<Errand> holders = IntStream.range(0, Window.LEAST).mapToObj(i -> errand(SLOW_SLOT, false)).toList();
        assertThat(holders).allMatch(shards::admit);
        return holders;
    }

    @Test
    void onlyTheWritesOfAShardThatRefusesWritesWait() {
        fillLine();
        assertThat(shards.admit(errand(SLOW_SLOT, false))).isFalse();
        assertThat(shards.admit(errand(Targets.shard(1), false))).isFalse();
        assertThat(List.of(errand(SLOW_SLOT, true), errand(QUICK_SLOT, false), errand(Targets.ANY, false)))
                .allMatch(shards::admit);
    }

    @Test
    void aRefusedCallKeepsItsPlaceAndTheOldestGetsTheNext() throws InterruptedException {
        Errand oldest = errand(QUICK_SLOT, false);
        Thread.sleep(20);
        List<Errand> holders = fillLine();
        Errand newer = errand(SLOW_SLOT, false);
        assertThat(shards.admit(newer)).isFalse();
        shards.failed(oldest, full, 0);
        assertThat(shards.admit(oldest)).as("it waits for the shard that refused it").isFalse();

        shards.failed(holders.get(0), full, 0);
        assertThat(shards.admit(holders.get(0))).isTrue();
        assertThat(placed).isEmpty();

        // A call that is served frees its place, and earns the window another.
        holders.get(0).call.decide(new Outcome.Refused<>(new Problem(402, "insufficient_funds", "")));
        assertThat(placed).containsExactly(oldest, newer).allMatch(shards::admit);
    }

    @Test
    void aCallThatIsCancelledOrFailsForAnotherReasonFreesOnePlace() {
        List<Errand> holders = fillLine();
        List<Errand> waiting = IntStream.range(0, 4).mapToObj(i -> errand(SLOW_SLOT, false)).toList();
        assertThat(waiting).noneMatch(shards::admit);
        waiting.get(0).call.outcome().cancel(false);

        holders.get(0).call.outcome().cancel(false);
        shards.failed(holders.get(1), Reply.late(node.url()), 0);
        assertThat(placed).hasSize(2).doesNotContain(waiting.get(0));
    }

    @Test
    void aCallThatIsAlwaysRefusedComesToNeedNoPlace() {
        Errand refused = fillLine().get(0);
        Errand next = errand(SLOW_SLOT, false);
        assertThat(shards.admit(next)).isFalse();
        for (int attempt = 0; attempt < SlowShards.MOST_ATTEMPTS; attempt++) {
            assertThat(placed).isEmpty();
            shards.failed(refused, full, 0);
            refused.call.settle(full, false, () -> {});
            assertThat(shards.admit(refused)).isTrue();
        }
        assertThat(placed).containsExactly(next);
    }

    @Test
    void aLineStaysWhileACallWaitsInItAndThenGoes() {
        List<Errand> holders = fillLine();
        assertThat(shards.admit(errand(SLOW_SLOT, false))).isFalse();
        tendAt(10);
        holders.get(0).call.outcome().cancel(false);
        assertThat(placed).hasSize(1);
        tendAt(20);
        assertThat(shards.admit(errand(SLOW_SLOT, false))).isTrue();
    }

    @Test
    void aSlowShardsNewCallsWaitInTheClientAndAnothersPassThem() throws InterruptedException {
        node.slots = SLOTS;
        LedgerClient client = LedgerClient.builder(List.of(node.url()), "secret").attemptTimeout(Duration.ofSeconds(60))
                .timeout(Duration.ofSeconds(80)).build();
        while (node.lines.isEmpty())
            client.transfer("opening", TRANSFER).join().orThrow();
        node.script = line -> isSlow(key(line)) ? "{\"status\":429,\"body\":" + FULL + "}" : applied(key(line));
        long startNanos = System.nanoTime();
        List<String> keys = IntStream.range(0, 30_000).mapToObj(i -> "k" + i).toList();
        var first = client.transfer("first-9", transferFrom(true));
        while (client.resends() == 0)
            Thread.sleep(10);
        NewTransfer fromSlowShard = transferFrom(true);
        var calls = keys.stream().map(key -> client.transfer(key, hasSlowPayer(key) ? fromSlowShard : TRANSFER))
                .toList();
        for (int i = 0; i < keys.size(); i++) {
            if (!isSlow(keys.get(i))) assertThat(calls.get(i).join()).isInstanceOf(Outcome.Applied.class);
        }
        long seconds = 1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
        assertThat(node.lines.stream().map(SlowShardsTest::key).filter(SlowShardsTest::isSlow).distinct().count())
                .isLessThanOrEqualTo(Window.LEAST * (8 + seconds));

        node.script = line -> applied(key(line));
        assertThat(first.join()).isInstanceOf(Outcome.Applied.class);
        assertThat(calls).map(CompletableFuture::join).allMatch(Outcome.Applied.class::isInstance);
    }

    private static boolean isSlow(String key) {
        return Targets.key(key) >= SLOW_SLOT || hasSlowPayer(key);
    }

    private static boolean hasSlowPayer(String key) {
        return key.matches(".*[6-9]");
    }

    private static String key(JsonNode line) {
        return line.path("key").asString();
    }
}
