package org.payledger.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.consensus.AppliedLog;
import org.payledger.consensus.Origin;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaFigures;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.StateMachine;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Table;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.Caller;
import org.payledger.server.host.log.Frame;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.time.EntryClock;
import org.payledger.server.host.verification.DigestPeers;
import org.payledger.simulator.Simulation;
import org.payledger.storage.Storage;

/**
 * A malformed frame fails only its caller. Had it reached the log or escaped a read, it would stop the replica. And a leader that is
 * behind still answers the reads that other work depends on.
 */
class ShardHostTest {
    private static final int FIRST_TAG = 1 + Long.BYTES;

    private final Simulation simulation = new Simulation(1);
    private final Loop loop = watched(Loop.class, simulation.machine(0).start(1).loops().first());
    private final Storage storage = Storage.create(16 << 20);
    private final ShardState state;
    private final ShardHost host;
    private int clusterVersion = RuleVersion.LATEST.number();
    private int logged;
    private int jobs;
    private Duration entryTime = Duration.ZERO;
    /** What passes with each reading of the clock, as if the work between two took time. */
    private Duration readingTime = Duration.ZERO;
    private long aheadNanos;

    ShardHostTest(@TempDir Path directory) throws IOException {
        state = new ShardState(storage, loop, directory,
                store -> new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store));
        state.restore(null);
        host = new ShardHost(0, loop, false, state, (_, _, _, _) -> Optional.of(new EntryClock.EntryDate(1, 0)),
                () -> clusterVersion,
                new SimpleMeterRegistry().summary("entries"), new NoPeers(),
                _ -> fail("no force request was given"), (_, _) -> _ -> true,
                LoneLeader::new);
    }

    @AfterEach
    void close() {
        state.close();
    }

    @Test
    void aCommandWithAnUnknownTagIsNotLogged() {
        byte[] tick = frame(Frames.COMMANDS, new Command.Tick());
        assertThat(submit(Access.FINISH, withUnknownTag(tick))).isInstanceOf(Caller.Refusal.class);
        assertThat(logged).isZero();
        assertThat(submit(Access.FINISH, tick)).isInstanceOf(Reply.Status.class);
    }

    /** A sender that is told this tries again by itself, so its callers see nothing of an upgrade being finalized. */
    @Test
    void aLeaderThatHasYetToHearOfAFramesVersionAnswersAsIfItDidNotLead() {
        byte[] early = frame(Frames.COMMANDS, new Command.Log(Act.by(1, "backup.take", "now")));
        clusterVersion = 7;
        assertThat(submit(Access.FINISH, early)).isEqualTo(Caller.Refusal.NOT_LEADER);
        assertThat(logged).isZero();
        clusterVersion = 8;
        assertThat(submit(Access.FINISH, early)).isEqualTo(Reply.OK);
    }

    /** A row that cannot be decoded stands for any mistake in the rules. */
    @Test
    void aCommandWhoseRehearsalThrowsIsNotLoggedAndFailsAlone() {
        Digest digest = new Digest(1, 1);
        byte[] tick = frame(Frames.COMMANDS, new Command.Tick());
        byte[] fatal = frame(Frames.COMMANDS, new Command.CloseCase(digest, "seen"));
        List<Object> answers = simulation.await(loop, Duration.ofSeconds(5), () -> {
            state.get().store().put(Table.EXCEPTIONS, RowKeys.raised(digest), new byte[]{-1});
            return start(host, Access.FINISH, tick).thenCompose(
                    _ -> Futures.all(List.of(tick, fatal, tick), frame -> start(host, Access.FINISH, frame)));
        });
        assertThat(answers).hasExactlyElementsOfTypes(Reply.Status.class, Caller.Refusal.class, Reply.Status.class);
        assertThat(submit(Access.FINISH, fatal)).isEqualTo(Caller.Refusal.OVERLOADED);
        assertThat(submit(Access.FINISH, tick)).isInstanceOf(Reply.Status.class);
        assertThat(logged).isEqualTo(3);
    }

    @Test
    void aReadThatThrowsFailsOnlyItsCaller() {
        byte[] status = frame(Frames.QUERIES, new Query.Status());
        assertThat(submit(Access.READ, withUnknownTag(status))).isInstanceOf(Caller.Refusal.class);
        assertThat(submit(Access.READ, frame(Frames.QUERIES, new Query.IdleParts(new byte[1]))))
                .isInstanceOf(Reply.Failed.class);
        assertThat(submit(Access.READ, status)).isInstanceOf(Reply.Status.class);
    }

    @Test
    void tinyPagesShareTheWorkersJobsAndOneThatThrowsFailsAlone() {
        byte[] page = frame(Frames.QUERIES, new Query.Records(0, 0, 1));
        byte[] broken = ByteBuffer.allocate(page.length + 1).put(page).put((byte) 255).array();
        jobs = 0;
        List<Object> answers = simulation.await(loop, Duration.ofSeconds(5), () -> {
            var all = IntStream.range(0, 200).mapToObj(i -> start(host, Access.READ, i == 100 ? broken : page))
                    .toList();
            return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new))
                    .thenApply(_ -> all.stream().map(CompletableFuture::join).toList());
        });
        assertThat(answers).filteredOn(Reply.Transactions.class::isInstance).hasSize(199);
        assertThat(jobs).isBetween(1, 10);
    }

    @Test
    void aReadOfARegisterGoesBeforeTheReadsThatWait() {
        byte[] status = frame(Frames.QUERIES, new Query.Status());
        var before = simulation.await(loop, Duration.ofSeconds(1), () -> {
            var waiting = IntStream.range(0, 1000).mapToObj(_ -> start(host, Access.READ, status)).toList();
            return start(host, Access.READ, frame(Frames.QUERIES, new Query.GetRegister("revoked_api_keys")))
                    .thenApply(_ -> waiting.stream().filter(CompletableFuture::isDone).count());
        });
        assertThat(before).isZero();
    }

    /** Only two rounds of 256 frames have a place behind the first entry. */
    @Test
    void aReadThatHasItsPlaceAndASweepAreAnsweredThoughOthersThatWaitedAsLongAreDropped() {
        List<byte[]> reads = new ArrayList<>(Collections.nCopies(1000, frame(Frames.QUERIES, new Query.Status())));
        reads.add(frame(Frames.QUERIES, new Query.SharesOf(List.of("shop"))));
        List<Object> answers = readBesideWrites(Duration.ofMillis(1800), 1, reads);
        assertThat(answers.getFirst()).isInstanceOf(Reply.Status.class);
        assertThat(answers.get(999)).isEqualTo(Caller.Refusal.OVERLOADED);
        assertThat(answers.getLast()).isInstanceOf(Reply.Shares.class);
    }

    @Test
    void soIsTheReadingOfADebitThatGathers() {
        List<byte[]> reads = new ArrayList<>(Collections.nCopies(1000, frame(Frames.QUERIES, new Query.Status())));
        reads.add(frame(Frames.QUERIES, new Query.HomeAndSales("shop")));
        assertThat(readBesideWrites(Duration.ofMillis(1800), 1, reads).getLast()).isInstanceOf(Reply.class);
    }

    @Test
    void readsKeepTheirShareOfALeaderWhoseEntriesTakeLong() {
        readingTime = Duration.ofNanos(250_000);
        List<byte[]> reads = Collections.nCopies(200, frame(Frames.QUERIES, new Query.Status()));
        assertThat(readBesideWrites(Duration.ofMillis(400), 30, reads)).hasOnlyElementsOfType(Reply.Status.class);
    }

    /** Sends reads just after the first of some writes, which are 100 ms apart. */
    private List<Object> readBesideWrites(Duration eachEntry, int writes, List<byte[]> reads) {
        byte[] tick = frame(Frames.COMMANDS, new Command.Tick());
        submit(Access.FINISH, tick);
        entryTime = eachEntry;
        for (int millis = 0; millis < 100 * writes; millis += 100)
            loop.schedule(Duration.ofMillis(millis).toNanos(), () -> start(host, Access.FINISH, tick));
        simulation.scheduler().runFor(Duration.ofMillis(50));
        return simulation.await(loop, Duration.ofSeconds(5),
                () -> Futures.all(reads, frame -> start(host, Access.READ, frame)));
    }

    /** Counts the jobs that go to workers. */
    private <T> T watched(Class<T> type, T real) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[]{type}, (_, method, given) -> {
            if (method.getName().equals("offload")) jobs++;
            if (method.getName().equals("nanoTime")) {
                aheadNanos += readingTime.toNanos();
                return (Long) method.invoke(real, given) + aheadNanos;
            }
            return method.invoke(real, given);
        }));
    }

    private Object submit(Access access, byte[] frame) {
        return simulation.await(loop, Duration.ofSeconds(1), () -> start(host, access, frame));
    }

    /** The first reply, or the refusal. */
    static CompletableFuture<Object> start(ShardHost host, Access access, byte[] frame) {
        var answer = new CompletableFuture<Object>();
        host.submit(access, new Frame(0, frame), new Caller() {
            @Override
            public void reply(byte[] replies) {
                Decoder in = new Decoder(replies);
                Frames.open(in);
                answer.complete(Frames.REPLIES.read(in));
            }

            @Override
            public void refuse(Refusal why) {
                answer.complete(why);
            }
        });
        return answer;
    }

    static <T> byte[] frame(Codec<T> codec, T message) {
        Encoder out = new Encoder(32);
        Frames.start(out);
        codec.write(out, message);
        return Frames.finish(out, 0);
    }

    private static byte[] withUnknownTag(byte[] frame) {
        return ByteBuffer.wrap(frame.clone()).put(FIRST_TAG, (byte) 255).array();
    }

    private record NoPeers() implements DigestPeers {
        @Override
        public int replicas() {
            return 3;
        }

        @Override
        public int self() {
            return 0;
        }

        @Override
        public CompletableFuture<byte[]> exchange(int node, byte[] report) {
            throw new AssertionError("a lone replica has nobody to differ from");
        }
    }

    /** Commits and applies each entry at once, or after {@link #entryTime}. */
    private final class LoneLeader implements Replica<List<Caller>> {
        private final StateMachine<List<Caller>> machine;

        LoneLeader(StateMachine<List<Caller>> machine) {
            this.machine = machine;
        }

        @Override
        public boolean append(byte[] entry, List<Caller> callers) {
            int index = ++logged;
            Runnable apply = () -> {
                machine.apply(index, ByteBuffer.wrap(entry), callers);
                machine.reached(index);
            };
            if (entryTime.isZero()) apply.run();
            else
                loop.schedule(entryTime.toNanos(), apply);
            return true;
        }

        @Override
        public void read(Runnable task, Runnable refused) {
            task.run();
        }

        @Override
        public void readLocal(Runnable task, Runnable refused) {
            task.run();
        }

        @Override
        public long lastIndex() {
            return logged;
        }

        @Override
        public long roundTripNanos() {
            return 0;
        }

        @Override
        public List<Integer> promptFollowers() {
            return List.of();
        }

        @Override
        public AppliedLog appliedLog() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void hasten(int node) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<?> whenEveryVoterHasAll(Duration longestWait) {
            return CompletableFuture.completedFuture(true);
        }

        @Override
        public long forcedAtMicros() {
            return 0;
        }

        @Override
        public Origin origin() {
            return Origin.own(0);
        }

        @Override
        public void compared(Origin copy) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long writeNanos() {
            return 0;
        }

        @Override
        public ReplicaFigures figures() {
            return ReplicaFigures.NONE;
        }

        @Override
        public ReplicaStatus status() {
            return new ReplicaStatus(ReplicaStatus.Phase.LEADING, 0, List.of(0), logged, 0, null);
        }

        @Override
        public CompletableFuture<Void> transferLeadership(int node) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Optional<String>> checkFiles() {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> addSuccessor(int node, int predecessor) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> addMember(int node) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> removeMember(int node) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> checkpoint() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void rebuild(String reason) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void giveUpState(String reason) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void reportDamage(String reason) {
            throw new AssertionError(reason);
        }

        @Override
        public boolean reportFault(Throwable failure) {
            return false;
        }

        @Override
        public boolean holdsNothing() {
            return false;
        }

        @Override
        public boolean isDamaged() {
            return false;
        }

        @Override
        public CompletableFuture<Void> close() {
            throw new UnsupportedOperationException();
        }
    }
}
