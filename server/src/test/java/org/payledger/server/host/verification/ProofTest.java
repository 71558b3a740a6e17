package org.payledger.server.host.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.store.Integrity;
import org.payledger.ledger.store.Table;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.log.WrongRows;
import org.payledger.simulator.Simulation;
import org.payledger.storage.Storage;

final class ProofTest {
    private final Simulation simulation = new Simulation(1);
    private final Loop loop = simulation.machine(0).start(1).loops().first();
    private final Replica<?> replica = (Replica<?>) Proxy.newProxyInstance(Replica.class.getClassLoader(),
            new Class<?>[]{Replica.class}, (_, method, given) -> {
                if (method.getName().equals("checkpoint")) return CompletableFuture.completedFuture(null);
                if (method.getName().equals("status"))
                    return new ReplicaStatus(ReplicaStatus.Phase.LEADING, 0, List.of(0, 1), 0, 0, null);
                if (method.getName().equals("readLocal")) loop.schedule(10_000_000, (Runnable) given[0]);
                return false;
            });
    private final ShardState state;
    private final Proof proof;
    private boolean isContested;
    private int begun;
    private Predicate<WrongRows> step = _ -> true;

    ProofTest(@TempDir Path directory) throws IOException {
        state = new ShardState(Storage.create(16 << 20), loop, directory,
                store -> new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store));
        state.restore(null);
        state.get().store().integrity().doubt();
        proof = new Proof(0, loop, state, replica, (_, found) -> {
            begun++;
            return _ -> step.test(found);
        }, () -> isContested);
    }

    @AfterEach
    void close() {
        state.close();
    }

    @Test
    void anAnswerThatWaitedIsWithheldIfTheCheckFindsAWrongRow() {
        step = ProofTest::findOne;
        assertThat(vouch()).isFalse();
    }

    @Test
    void noAnswerIsGivenUntilTheCheckHasEndedHoweverLongItTakes() {
        step = _ -> false;
        assertThat(vouch()).isFalse();
        simulation.scheduler().runFor(Duration.ofMinutes(1));
        assertThat(proof.isAwaited()).isTrue();
        assertThat(vouch()).isFalse();
        step = _ -> true;
        simulation.scheduler().runFor(Duration.ofSeconds(1));
        assertThat(vouch()).isTrue();
    }

    @Test
    void aSecondSourceEndsTheWait() {
        step = _ -> false;
        assertThat(vouch()).isFalse();
        proof.confirmedByAnother();
        assertThat(proof.isAwaited()).isFalse();
    }

    @Test
    void besideAnotherReleaseItChecksWithoutWaiting() {
        step = _ -> false;
        loop.execute(proof::besideAnotherRelease);
        simulation.scheduler().runFor(Duration.ofMillis(100));
        assertThat(proof.isAwaited()).isFalse();
        assertStillChecks();
    }

    @Test
    void aCheckThatFailsIsMadeAgain() {
        step = _ -> {
            throw new IllegalStateException("the view has gone");
        };
        assertThat(vouch()).isFalse();
        assertStillChecks();
    }

    @Test
    void aProvedStoreAnswersWithoutWaitingAndIsStillCheckedInFull() {
        prove();
        step = _ -> false;
        assertThat(vouch()).isTrue();
        assertStillChecks();
        assertThat(state.isProved()).isFalse();
    }

    @Test
    void aRowThatChangedAfterTheProofMakesItWait() {
        prove();
        state.get().store().put(Table.STATES, new byte[1], new byte[1]);
        step = _ -> false;
        assertThat(vouch()).isFalse();
    }

    @Test
    void aProofIsNeitherUsedNorHandedOnWhileItIsContested() {
        prove();
        isContested = true;
        step = _ -> false;
        assertThat(proof.handover()).isEqualTo(Integrity.Handover.NEVER);
        assertThat(vouch()).isFalse();
    }

    @Test
    void aStoreWithNoProofGetsOneInTheBackground() {
        loop.execute(proof::tend);
        simulation.scheduler().runFor(Duration.ofSeconds(1));
        assertThat(state.isProved()).isTrue();
    }

    @Test
    void whatIsFoundInTheBackgroundCountsOnlyOnceItStandsAlone() {
        step = ProofTest::findOne;
        loop.execute(proof::tend);
        simulation.scheduler().runFor(Duration.ofSeconds(1));
        assertThat(proof.wrongRows().isEmpty()).isTrue();
        assertThat(state.isProved()).isFalse();
        step = _ -> false;
        assertThat(vouch()).isFalse();
        assertThat(proof.isAwaited()).isFalse();
        assertThat(proof.wrongRows().isEmpty()).isFalse();
    }

    @Test
    void aCheckFromBeforeAFaultIsBegunAgain() {
        step = _ -> false;
        loop.execute(proof::tend);
        simulation.scheduler().runFor(Duration.ofSeconds(1));
        state.get().store().put(Table.STATES, new byte[1], new byte[1]);
        assertThat(vouch()).isFalse();
        assertThat(begun).isEqualTo(2);
    }

    private void prove() {
        Integrity integrity = state.get().store().integrity();
        integrity.prove(integrity.faults());
    }

    private void assertStillChecks() {
        step = ProofTest::findOne;
        simulation.scheduler().runFor(Duration.ofSeconds(5));
        assertThat(proof.wrongRows().isEmpty()).isFalse();
    }

    private static boolean findOne(WrongRows found) {
        found.add(Table.STATES, WrongRows.only(new byte[1]));
        return true;
    }

    private boolean vouch() {
        return simulation.await(loop, Duration.ofMillis(1_100), () -> {
            var given = new CompletableFuture<Boolean>();
            proof.vouch(given::complete);
            return given;
        });
    }
}
