package org.payledger.ledger.gateway.accounts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.simulation.World;

/** With 128 shards, each has 16 places. A read ends only when the test says so. */
final class SweepQueueTest {
    private static final int PLACES = 16;

    private final World world = new World(1, LedgerRules.defaults(1), 1, 0);
    private final SequencedMap<String, CompletableFuture<Optional<AccountView>>> underWay = new LinkedHashMap<>();
    private final List<String> begun = new ArrayList<>();
    private final SweepQueue queue = new SweepQueue(new Calls(world.newPort(), () -> SlotMap.even(128)),
            (account, _) -> begin(account));

    @Test
    void aBacklogGoesOldestFirstAndNoFasterThanItIsAnswered() {
        List<String> accounts = names("a", 500);
        List<CompletableFuture<Optional<AccountView>>> reads = accounts.stream().map(id -> read(id, 0, 1)).toList();
        world.pass(1_000);
        assertThat(underWay).hasSize(PLACES);
        for (int answered = 1; !underWay.isEmpty(); answered++) {
            end(underWay.firstEntry().getKey());
            assertThat(underWay.size()).isLessThanOrEqualTo(PLACES + answered);
        }
        assertThat(begun).isEqualTo(accounts);
        assertThat(reads).allMatch(read -> read.state() == CompletableFuture.State.SUCCESS);
    }

    @Test
    void theWaitingReadsOfAnAccountShareOneTurn() {
        names("a", PLACES).forEach(id -> read(id, 0));
        List<CompletableFuture<Optional<AccountView>>> reads = IntStream.range(0, 100).mapToObj(_ -> read("shop", 0))
                .toList();
        end("a0");
        assertThat(queue.share("shop")).as("once it has begun").isNull();
        end("shop");
        assertThat(begun).containsOnlyOnce("shop");
        assertThat(reads).allMatch(read -> read.state() == CompletableFuture.State.SUCCESS);
    }

    @Test
    void aStalledShardDelaysOnlyItsOwnReadsWhichAreRefusedWithoutHavingBegun() {
        List<CompletableFuture<Optional<AccountView>>> reads = names("a", 1000).stream().map(id -> read(id, 0, 1))
                .toList();
        read("b", 2);
        assertThat(begun).hasSize(PLACES + 1).endsWith("b");
        world.pass(1_000_000);
        assertThat(reads).noneMatch(CompletableFuture::isDone);
        assertThat(read("one too many", 0)).matches(SweepQueueTest::wasRefused);
        world.pass(1_100_000);
        assertThat(reads.subList(PLACES, 1000)).allMatch(SweepQueueTest::wasRefused);
        assertThat(begun).hasSize(PLACES + 1);
    }

    @Test
    void youngerReadsOfOneShardEachDoNotPassAReadOfBothForEver() {
        names("a", PLACES).forEach(id -> read(id, 0));
        names("b", PLACES).forEach(id -> read(id, 1));
        read("wide", 0, 1);
        names("c", 50).forEach(id -> read(id, 0));
        names("d", 50).forEach(id -> read(id, 1));
        end("a0");
        end("b0");
        assertThat(begun).contains("wide");
    }

    private static boolean wasRefused(CompletableFuture<?> read) {
        return read.handle((_, failure) -> failure instanceof Unavailable why && why.overloaded()).getNow(false);
    }

    private static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
    }

    private CompletableFuture<Optional<AccountView>> read(String account, int... shards) {
        BitSet needed = new BitSet();
        IntStream.of(shards).forEach(needed::set);
        return queue.read(account, needed, _ -> begin(account));
    }

    private CompletableFuture<Optional<AccountView>> begin(String account) {
        begun.add(account);
        return underWay.computeIfAbsent(account, _ -> new CompletableFuture<>());
    }

    private void end(String account) {
        Objects.requireNonNull(underWay.remove(account)).complete(Optional.empty());
        world.pass(100);
    }
}
