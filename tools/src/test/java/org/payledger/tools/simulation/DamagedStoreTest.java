package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.GuardedStore;
import org.payledger.ledger.store.Table;
import org.payledger.server.host.ShardHost;
import org.payledger.simulator.Simulation;
import org.payledger.storage.files.Disk;
import org.payledger.tools.chaos.load.Population;

/** The block of the journal that holds an old transfer is rotten, or cannot be read. These nodes have no audit. */
final class DamagedStoreTest {
    private final Simulation simulation = new Simulation(1);
    private final Diary diary = new Diary(simulation.scheduler(), _ -> {});
    private final Cluster cluster = new Cluster(simulation, new Plan(3, 3, 1, 0, 1, false, 1 << 20, 1 << 20,
            Duration.ofMinutes(10), Duration.ofMinutes(10), false, new Population(3, 2, 1, 1, 2), Set.of(), 0, 0,
            Integer.MAX_VALUE, false), diary);
    private final List<Path> earlierFiles = new ArrayList<>();
    private final Recorded old;
    private final int leader;
    private int keys;

    DamagedStoreTest() throws IOException {
        cluster.ids().forEach(cluster::start);
        cluster.demand("a cluster that is well", cluster::isWell);
        for (String id : List.of("ann", "bob"))
            call(gateway -> gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, "USD", 5000, 0)));
        // The janitor keeps the journal's first block in memory.
        fillAFileOfTheJournal();
        for (int id : cluster.ids())
            earlierFiles.addAll(journalOf(id));
        old = transfer();
        fillAFileOfTheJournal();
        for (int id : cluster.ids()) {
            cluster.machine(id).kill();
            cluster.start(id);
            cluster.demand("a cluster that is well", cluster::isWell);
        }
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        leader = cluster.leadersOf(0).getFirst();
    }

    @AfterEach
    void close() {
        diary.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatCannotReadHandsOverAndIsRebuilt(boolean unreadable) throws IOException {
        spoil(leader, unreadable);
        var found = start(gateway -> gateway.find(old.id()));
        cluster.demand("a report", () -> String.valueOf(host(leader).fitness().problem()).contains("journal-"));
        cluster.demand("an outcome", found::isDone);
        assertThat(call(gateway -> gateway.find(old.id())).isPresent()).isTrue();
        cluster.demand("a rebuild", () -> cluster.isWell() && host(leader).fitness().problem() == null);
        cluster.demand("its lead", () -> host(leader).leads());
        assertThat(call(gateway -> gateway.find(old.id())).isPresent()).isTrue();
        assertThat(host(leader).fitness().problem()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageOnEveryReplicaStopsOnlyTheReadsThatTouchIt(boolean unreadable) throws IOException {
        for (int id : cluster.ids())
            spoil(id, unreadable);
        for (int i = 0; i < 4; i++) {
            var found = start(gateway -> gateway.find(old.id()));
            cluster.demand("an outcome", found::isDone);
            assertThat(found).isCompletedExceptionally();
            transfer();
        }
        assertThat(cluster.ids()).allMatch(id -> host(id).replica().status().caughtUp());
        assertThat(host(leader).fitness().problem()).contains("journal-");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatTouchesDamageBesideADeadNodeIsLeftToTheSoundReplica(boolean unreadable) throws IOException {
        int dead = (leader + 1) % 3;
        cluster.machine(dead).kill();
        spoil(leader, unreadable);
        var reversal = new Operation.Reversal(old.id(), Metadata.NONE);
        Outcome<Recorded> reversed = call(gateway -> gateway.submit("back", reversal));
        assertThat(reversed).isInstanceOf(Outcome.Applied.class);
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        var later = start(
                gateway -> gateway.submit("later", new Operation.Transfer("bob", "ann", 1, "USD", Metadata.NONE)));
        assertThat(cluster.await(later::isDone, Duration.ofSeconds(1))).isTrue();
        assertThat(later.join()).isInstanceOf(Outcome.Applied.class);
        assertThat(host(leader).fitness().problem()).contains("journal-");

        cluster.start(dead);
        cluster.demand("a rebuild", () -> cluster.isWell() && host(leader).fitness().problem() == null);
        assertThat(call(gateway -> gateway.account("bob")).orElseThrow().available().longValueExact()).isEqualTo(5139);
        cluster.invariants.compareAll();
        cluster.scheduler.runFor(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatTouchesKnownDamageOnEveryReplicaStopsNoOtherWrite(boolean unreadable) throws IOException {
        for (int id : cluster.ids()) {
            spoil(id, unreadable);
            cluster.demand("a read", host(id).locally((_, store) -> store.read(old.position()))::isDone);
        }
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThatAFailedReversalStopsNoOtherWrite();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatIsTheFirstToTouchDamageOnEveryReplicaStopsNoOtherWrite(boolean unreadable) throws IOException {
        for (int id : cluster.ids())
            spoil(id, unreadable);
        assertThatAFailedReversalStopsNoOtherWrite();
    }

    private void assertThatAFailedReversalStopsNoOtherWrite() {
        var reversal = start(gateway -> gateway.submit("back", new Operation.Reversal(old.id(), Metadata.NONE)));
        cluster.demand("an outcome", reversal::isDone);
        assertThat(reversal).isCompletedExceptionally();
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        var later = start(
                gateway -> gateway.submit("later", new Operation.Transfer("bob", "ann", 1, "USD", Metadata.NONE)));
        cluster.demand("an outcome", later::isDone);
        assertThat(later).isCompleted();
    }

    @Test
    void aFollowerThatCannotReadWhatIsReplayedGoesOnApplying() throws IOException {
        int follower = (leader + 1) % 3;
        cluster.machine((leader + 2) % 3).kill();
        spoil(follower, false);
        var again = new Operation.Transfer("ann", "bob", 1, "USD", Metadata.NONE);
        Outcome<Recorded> replay = call(gateway -> gateway.submit("key-70", again));
        assertThat(replay).isEqualTo(new Outcome.Applied<>(old, true));
        transfer();
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(host(follower).fitness().problem()).contains("journal-");
        assertThat(host(follower).replica().status().caughtUp()).isTrue();
    }

    @Test
    void aLookUpThatIsRepeatedNeedsNoFollowersDisk() throws IOException {
        cluster.machine((leader + 2) % 3).kill();
        call(gateway -> gateway.find(old.id()));
        spoil((leader + 1) % 3, true);
        assertThat(call(gateway -> gateway.find(old.id())).isPresent()).isTrue();
        cluster.scheduler.runFor(Duration.ofMillis(200));
        assertThat(host((leader + 1) % 3).replica().isDamaged()).isFalse();
    }

    @Test
    void aFullDiskBesideRotDoesNotStopAReplicaForGood() throws IOException {
        cluster.machine((leader + 1) % 3).kill();
        spoil(leader, false);
        cluster.machine(leader).disk().failWrites(_ -> true);
        cluster.demand("a halt", () -> String.valueOf(host(leader).fitness().problem()).contains("disk failed"));
        cluster.machine(leader).disk().failWrites(_ -> false);
        transfer();
    }

    @Test
    void aLeaderThatHasNoRoomToMergeSaysSoAndHandsOver() {
        var disk = cluster.machine(leader).disk();
        cluster.invariants.excuse(leader, Invariants.Excuse.DISK_ERRORS);
        disk.failWrites(file -> file.toString().contains("/marks-") && sizeOf(file) > 8 << 10);
        byte[] row = new byte[2 << 10];
        for (int i = 0; i < 200 && host(leader).fitness().problem() == null; i++) {
            cluster.scheduler.random().nextBytes(row);
            byte[] key = {(byte) 255, (byte) i};
            Path target = disk.root().resolve("export-" + i);
            cluster.demand("one more run", host(leader).locally((_, store) -> {
                new GuardedStore(store).put(Table.MARKS, key, row);
                return store.export(target);
            }).thenCompose(exported -> exported)::isDone);
        }
        cluster.demand("a report", () -> String.valueOf(host(leader).fitness().problem()).contains("cannot merge"));
        cluster.demand("another leader", () -> !host(leader).leads());
        transfer();

        disk.failWrites(_ -> false);
        cluster.demand("its merges",
                () -> host(leader).fitness().problem() == null && host(leader).fitness().isTrusted());
    }

    private static long sizeOf(Path file) {
        try {
            return Files.exists(file) ? Files.size(file) : 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void spoil(int node, boolean unreadable) throws IOException {
        cluster.invariants.excuse(node, Invariants.Excuse.ROTTEN);
        var disk = cluster.machine(node).disk();
        List<Path> journal = journalOf(node).stream().filter(file -> !earlierFiles.contains(file)).toList();
        assertThat(journal).hasSize(1);
        if (unreadable) {
            disk.breakSector(journal.getFirst(), 10);
        } else {
            byte[] bytes = Files.readAllBytes(journal.getFirst());
            bytes[10] ^= 1;
            Files.write(journal.getFirst(), bytes);
        }
    }

    private List<Path> journalOf(int node) throws IOException {
        return Disk.list(NodeProcess.directoryOn(cluster.machine(node).disk()).store(0)).stream()
                .filter(file -> String.valueOf(file.getFileName()).startsWith("journal-")).toList();
    }

    private void fillAFileOfTheJournal() {
        for (int i = 0; i < 70; i++)
            transfer();
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        for (int id : cluster.ids())
            cluster.demand("a checkpoint", host(id).replica().checkpoint()::isDone);
    }

    private Recorded transfer() {
        String key = "key-" + keys++;
        return ((Outcome.Applied<Recorded>) call(
                gateway -> gateway.submit(key, new Operation.Transfer("ann", "bob", 1, "USD", Metadata.NONE)))).value();
    }

    private ShardHost host(int node) {
        return requireNonNull(cluster.up(node)).hosts().iterator().next();
    }

    /** Repeats a call until it is answered. */
    private <T> T call(Function<Gateway, CompletableFuture<T>> call) {
        for (int attempt = 1;; attempt++) {
            CompletableFuture<T> answer = start(call);
            cluster.demand("an outcome", answer::isDone);
            if (!answer.isCompletedExceptionally() || attempt == 10) return answer.join();
        }
    }

    private <T> CompletableFuture<T> start(Function<Gateway, CompletableFuture<T>> call) {
        var gateway = new CompletableFuture<Gateway>();
        CompletableFuture<T> answer = gateway.thenCompose(call);
        cluster.running().getFirst().enter(cluster.scheduler.random(), gateway::complete);
        return answer;
    }
}
