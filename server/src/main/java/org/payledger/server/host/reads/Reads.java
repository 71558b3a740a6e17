package org.payledger.server.host.reads;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.ledger.shard.ComparedQueries;
import org.payledger.ledger.shard.Reading;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.Caller;
import org.payledger.server.host.log.Caller.Refusal;
import org.payledger.server.host.log.Proposals;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.verification.ReplyVerifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The frames of queries that a leader has taken. Once a quorum round has shown that it still leads, any later state will
 * do. So the loop answers from memory for a few milliseconds in each turn, workers first fetch what is on disk, and one worker
 * answers the bulky frames. The followers confirm each answer before it is given. It belongs to the replica's loop.
 */
public final class Reads {
    private static final int MAX_WAITING_BYTES = 8 << 20;
    /** Of replies that wait for the followers. */
    private static final int MAX_HELD_BYTES = 32 << 20;
    static final int MAX_FETCHING = 4;
    /** A fetch takes at least a turn of the loop, so it serves many frames. */
    private static final int FRAMES_PER_FETCH = 64;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    /** This is well before its gateway gives up, or a long queue would serve only frames that nobody waits for. */
    private static final long STALE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
    private static final Logger LOG = LoggerFactory.getLogger(Reads.class);

    /** @param open the state that the quorum round vouched for. One that replaces it may be older */
    private record Read(byte[] frame, Caller caller, ShardState.Open open, long sinceNanos) {}

    private record Step(Read read, Runnable action) {}

    private record Wanted(Read read, Consumer<StoreReader> rows) {}

    private record Check(ComparedQueries queries, ReplyVerifier.Asking asking) {}

    private final int shard;
    private final Loop loop;
    private final ShardState state;
    private final Replica<?> replica;
    private final ReplyVerifier polls;
    private final Proposals proposals;
    private final ViewReads worker;
    private final ArrayDeque<Step> ready = new ArrayDeque<>();
    private final ArrayDeque<Step> cold = new ArrayDeque<>();
    private final ArrayDeque<Step> bulky = new ArrayDeque<>();
    private final List<Wanted> nextFetch = new ArrayList<>();
    private final List<Bulky> nextJob = new ArrayList<>();
    private final AtomicInteger waitingBytes = new AtomicInteger();
    private int fetching;
    private long heldBytes;
    private boolean sliceStarted;
    private long sliceNanos;

    public Reads(int shard, Loop loop, ShardState state, Replica<?> replica, ReplyVerifier polls, Proposals proposals) {
        this.shard = shard;
        this.loop = loop;
        this.state = state;
        this.replica = replica;
        this.polls = polls;
        this.proposals = proposals;
        worker = new ViewReads(loop, 1, this::resume);
    }

    public void offer(byte[] frame, Caller caller) {
        if (waitingBytes() > MAX_WAITING_BYTES) {
            caller.refuse(Refusal.OVERLOADED);
            return;
        }
        waitingBytes.addAndGet(frame.length);
        replica.read(() -> {
            Read read = new Read(frame, caller, state.get(), loop.nanoTime());
            ready.add(new Step(read, () -> tryFromMemory(read)));
            work();
        }, () -> {
            waitingBytes.addAndGet(-frame.length);
            caller.refuse(Refusal.NOT_LEADER);
        });
    }

    /** Any thread may ask. */
    public int waitingBytes() {
        return waitingBytes.get();
    }

    /** Only the replica may run this, since it knows when the state is whole. */
    private void work() {
        if (!sliceStarted) loop.defer(Loop.Stage.SEND, this::endSlice);
        sliceStarted = true;
        while (!ready.isEmpty() && sliceNanos < SLICE_NANOS) {
            long start = loop.nanoTime();
            take(ready.removeFirst());
            sliceNanos += loop.nanoTime() - start;
        }
        while (!cold.isEmpty() && fetching < MAX_FETCHING) {
            while (!cold.isEmpty() && nextFetch.size() < FRAMES_PER_FETCH)
                take(cold.removeFirst());
            fetch();
        }
        while (!bulky.isEmpty() && worker.views() == 0) {
            while (!bulky.isEmpty() && nextJob.size() < FRAMES_PER_FETCH)
                take(bulky.removeFirst());
            answerOnWorker();
        }
    }

    private void endSlice() {
        sliceStarted = false;
        sliceNanos = 0;
        if (!ready.isEmpty()) loop.execute(this::resume);
    }

    private void resume() {
        if (ready.isEmpty() && cold.isEmpty() && bulky.isEmpty()) return;
        replica.readLocal(this::work, () -> {
            for (ArrayDeque<Step> steps : List.of(ready, cold, bulky)) {
                while (!steps.isEmpty()) {
                    refuse(steps.removeFirst().read, Refusal.NOT_LEADER);
                }
            }
        });
    }

    private void take(Step step) {
        try {
            if (!refuseIfUseless(step.read)) step.action.run();
        } catch (RuntimeException e) {
            fail(step.read, e);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean refuseIfUseless(Read read) {
        boolean replaced = read.open != state.ifOpen();
        boolean useless = replaced || loop.nanoTime() - read.sinceNanos > STALE_NANOS || heldBytes > MAX_HELD_BYTES;
        if (useless) refuse(read, replaced ? Refusal.NOT_LEADER : Refusal.OVERLOADED);
        return useless;
    }

    private void tryFromMemory(Read read) {
        long before = read.open.store().journalWork();
        switch (read.open.shard().prefetcher().tryRead(read.frame)) {
            case Reading.Answered(byte[] replies) ->
                confirm(read, check(read), replies, read.open.store().journalWork() - before);
            case Reading.Cold(var reads) -> cold.add(new Step(read, () -> nextFetch.add(new Wanted(read, reads))));
            case Reading.Bulky(var answer) -> bulky.add(new Step(read, () -> nextJob.add(new Bulky(read, answer))));
        }
    }

    private void answerFetched(Read read) {
        long before = read.open.store().journalWork();
        byte[] replies = read.open.shard().read(read.frame);
        confirm(read, check(read), replies, read.open.store().journalWork() - before);
    }

    private void fetch() {
        if (nextFetch.isEmpty()) return;
        List<Wanted> frames = List.copyOf(nextFetch);
        nextFetch.clear();
        state.get().store().fetch(store -> frames.forEach(wanted -> wanted.rows.accept(store)), () -> {
            fetching--;
            for (Wanted wanted : frames) {
                Read read = wanted.read;
                ready.add(new Step(read, () -> answerFetched(read)));
            }
            resume();
        });
        fetching++;
    }

    private void answerOnWorker() {
        if (nextJob.isEmpty()) return;
        List<Bulky> frames = List.copyOf(nextJob);
        nextJob.clear();
        worker.add(state.get().store().view(), frames);
    }

    /** Asks the followers for their answer as of the present state. Null if there is nothing for them to confirm. */
    private @Nullable Check check(Read read) {
        ComparedQueries queries = polls.hasFollowers() ? ComparedQueries.in(read.frame) : null;
        return queries == null ? null : new Check(queries, polls.ask(read.open.shard().clock(), queries.frame()));
    }

    private void confirm(Read read, @Nullable Check check, byte[] replies, long journalWork) {
        OptionalLong hash = check == null ? OptionalLong.empty() : check.queries.hash(replies, journalWork);
        if (check == null || hash.isEmpty()) {
            reply(read, replies);
            return;
        }
        heldBytes += replies.length;
        check.asking.compare(0, hash.getAsLong(), verdict -> {
            heldBytes -= replies.length;
            switch (verdict) {
                case CONFIRMED -> reply(read, replies);
                case OVERTAKEN -> proposals.atALull(() -> retry(read));
                case OUTVOTED, CONTRADICTED, ONLY_COPIES, UNHEARD -> refuse(read, Refusal.NOT_LEADER);
            }
        });
    }

    /** It comes when this replica has applied its whole log, so that no follower is ahead, however slowly it applies. */
    private void retry(Read read) {
        ready.add(new Step(read, () -> tryFromMemory(read)));
        resume();
    }

    /** A read that meets damage has changed nothing, so the replica goes on, and sees to its repair. */
    @SuppressWarnings("ReferenceEquality")
    private void fail(Read read, Throwable failure) {
        boolean anotherMayAnswer = read.open != state.ifOpen() || replica.reportFault(failure);
        if (!anotherMayAnswer) LOG.error("A read of shard {} failed", shard, failure);
        refuse(read, anotherMayAnswer ? Refusal.NOT_LEADER : Refusal.OVERLOADED);
    }

    private void reply(Read read, byte[] replies) {
        waitingBytes.addAndGet(-read.frame.length);
        read.caller.reply(replies);
    }

    private void refuse(Read read, Refusal why) {
        waitingBytes.addAndGet(-read.frame.length);
        read.caller.refuse(why);
    }

    /** A frame that a worker answers from a view of the state as it is when this is made. */
    private final class Bulky implements ViewReads.Task {
        private final Read read;
        private final Function<StoreReader, byte[]> answer;
        private final @Nullable Check check;

        Bulky(Read read, Function<StoreReader, byte[]> answer) {
            this.read = read;
            this.answer = answer;
            check = check(read);
        }

        @Override
        public boolean isWanted() {
            return !refuseIfUseless(read);
        }

        @Override
        public Function<StoreReader, byte[]> answer() {
            return answer;
        }

        @Override
        public void answered(byte[] replies, long journalWork) {
            try {
                confirm(read, check, replies, journalWork);
            } catch (RuntimeException e) {
                fail(read, e);
            }
        }

        @Override
        public void failed(Throwable failure) {
            fail(read, failure);
        }
    }
}
