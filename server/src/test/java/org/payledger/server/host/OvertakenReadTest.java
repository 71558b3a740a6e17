package org.payledger.server.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.codec.Encoder;
import org.payledger.consensus.Origin;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.StateMachine;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.Caller;
import org.payledger.server.host.log.Proposals;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.time.EntryClock;
import org.payledger.server.host.verification.CrossCheck;
import org.payledger.server.host.verification.DigestPeers;
import org.payledger.simulator.Simulation;
import org.payledger.storage.Storage;

/** Node 1 applies each entry within a millisecond. Its leader takes twenty, and always has more entries waiting. */
final class OvertakenReadTest {
    private final Simulation simulation = new Simulation(1);
    private final Loop loop = simulation.machine(0).start(1).loops().first();
    private final List<ShardState> states = new ArrayList<>();
    private final List<StateMachine<List<Caller>>> machines = new ArrayList<>();
    private final List<ShardHost> hosts = new ArrayList<>();
    private final ArrayDeque<Runnable> uncommitted = new ArrayDeque<>();
    private final ArrayDeque<Runnable> unapplied = new ArrayDeque<>();
    private long logged;
    private int sent;

    OvertakenReadTest(@TempDir Path directory) throws IOException {
        for (int node = 0; node < 2; node++)
            open(node, Files.createDirectory(directory.resolve("node" + node)));
    }

    @AfterEach
    void close() {
        states.forEach(ShardState::close);
    }

    @Test
    void aRowThatEveryEntryChangesIsReadAndTheWritesGoOn() {
        loop.execute(() -> {
            applySlowly();
            for (int writer = 0; writer < 2 * Proposals.MAX_IN_FLIGHT; writer++)
                keepWriting();
        });
        for (int round = 0; round < 3; round++) {
            long before = logged;
            simulation.scheduler().runFor(Duration.ofMillis(200));
            assertThat(logged).isGreaterThan(before + Proposals.MAX_IN_FLIGHT);
            byte[] query = ShardHostTest.frame(Frames.QUERIES, new Query.GetRegister("hot"));
            Object answer = simulation.await(loop, Duration.ofSeconds(5),
                    () -> ShardHostTest.start(hosts.getFirst(), Access.READ, query));
            assertThat(answer).isInstanceOfSatisfying(Reply.Value.class,
                    value -> assertThat(value.register().version()).isGreaterThan(before));
        }
    }

    /** Each frame fills an entry. It repeats the earlier changes, since frames may be logged in any order. */
    private void keepWriting() {
        var out = new Encoder(32);
        Frames.start(out);
        for (int version = 0; version <= sent; version++)
            Frames.COMMANDS.write(out, new Command.SetRegister("hot", version, new byte[0]));
        Frames.COMMANDS.write(out, new Command.SetRegister("padding", 1, new byte[Proposals.ENTRY_BYTES]));
        sent++;
        ShardHostTest.start(hosts.getFirst(), Access.FINISH, Frames.finish(out, 0)).thenRun(this::keepWriting);
    }

    private void applySlowly() {
        if (!unapplied.isEmpty()) unapplied.remove().run();
        loop.schedule(MILLISECONDS.toNanos(20), this::applySlowly);
    }

    private boolean append(byte[] entry, List<Caller> callers) {
        long index = ++logged;
        uncommitted.add(() -> {
            machines.getLast().apply(index, ByteBuffer.wrap(entry), null);
            machines.getLast().reached(index);
            unapplied.add(() -> {
                machines.getFirst().apply(index, ByteBuffer.wrap(entry), callers);
                machines.getFirst().reached(index);
            });
        });
        loop.schedule(MILLISECONDS.toNanos(1), () -> uncommitted.remove().run());
        return true;
    }

    private void open(int node, Path directory) throws IOException {
        var state = new ShardState(Storage.create(256 << 20), loop, directory,
                store -> new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store));
        state.restore(null);
        states.add(state);
        hosts.add(new ShardHost(0, loop, false, state, (_, _, _, _) -> Optional.of(new EntryClock.EntryDate(1, 0)),
                RuleVersion.LATEST::number, new SimpleMeterRegistry().summary("entries"), new Peers(node),
                _ -> fail("no force request was given"), (_, _) -> _ -> true, machine -> {
                    machines.add(machine);
                    return replica(node);
                }));
    }

    @SuppressWarnings("unchecked")
    private Replica<List<Caller>> replica(int node) {
        var phase = node == 0 ? ReplicaStatus.Phase.LEADING : ReplicaStatus.Phase.FOLLOWING;
        return (Replica<List<Caller>>) Proxy.newProxyInstance(Replica.class.getClassLoader(),
                new Class<?>[]{Replica.class}, (_, method, given) -> switch (method.getName()) {
                    case "status" -> new ReplicaStatus(phase, 0, List.of(0, 1), logged, 0, null);
                    case "lastIndex" -> logged;
                    case "roundTripNanos", "scarcePacketNanos" -> 0L;
                    case "origin" -> Origin.own(node);
                    case "promptFollowers" -> List.of(1);
                    case "append" -> append((byte[]) given[0], (List<Caller>) given[1]);
                    case "read", "readLocal" -> {
                        loop.execute((Runnable) given[0]);
                        yield true;
                    }
                    default -> false;
                });
    }

    private final class Peers implements DigestPeers {
        @Override
        public int replicas() {
            return 3;
        }

        private final int self;

        Peers(int self) {
            this.self = self;
        }

        @Override
        public int self() {
            return self;
        }

        @Override
        public CompletableFuture<byte[]> exchange(int node, byte[] report) {
            var answer = new CompletableFuture<byte[]>();
            hosts.get(node).exchange(self, CrossCheck.Report.CODEC.decode(report), answer::complete);
            return loop.after(MILLISECONDS.toNanos(1)).thenCompose(_ -> answer);
        }
    }
}
