package org.payledger.server.host.reads;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.ledger.shard.ComparedQueries;
import org.payledger.ledger.shard.Reading.Answered;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.verification.Opinion;

/**
 * A follower's side of its leader's {@code ReplyVerifier}. A question waits until the replica has applied the entry that it names,
 * and is answered before the next. It belongs to the replica's loop.
 */
public final class ReplyAttester {
    private static final int MAX_WAITING_BYTES = 16 << 20;
    private static final int KEPT_ENTRIES = 512;
    /** With more workers than its leader has, it is not the one that falls behind. */
    private static final int BULKY_WORKERS = 2;
    /** This is before the leader's call times out. */
    private static final long STALE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_700);
    private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Asked(Opinion.Question question, Consumer<Opinion> answer, long sinceNanos) {}

    private record Applied(long index, Opinion opinion) {}

    private final Loop loop;
    private final ShardState state;
    private final Replica<?> replica;
    private final Answerer answerer;
    private final PriorityQueue<Asked> waiting = new PriorityQueue<>(
            Comparator.comparingLong(asked -> asked.question.index()));
    /** The latest entries, each at the remainder of its index. */
    private final @Nullable Applied[] entries = new Applied[KEPT_ENTRIES];
    private long appliedIndex;
    private int waitingBytes;
    private boolean sweeping;

    public ReplyAttester(Loop loop, ShardState state, Replica<?> replica) {
        this.loop = loop;
        this.state = state;
        this.replica = replica;
        answerer = new Answerer(loop, state, BULKY_WORKERS);
    }

    /** Forgets the state that the replica has left, for one as of an index. */
    public void restart(long index) {
        Arrays.fill(entries, null);
        appliedIndex = index;
    }

    /** Gives exactly one opinion. */
    public void ask(Opinion.Question question, Consumer<Opinion> answer) {
        if (question.release() != ClusterVersions.THIS_RELEASE.newest()) {
            answer.accept(Opinion.ABSTAINS);
        } else if (isStoppedByDamage()) {
            answer.accept(Opinion.UNABLE);
        } else if (question.isOfEntry() && question.index() <= appliedIndex) {
            answer.accept(ofEntry(question.index()));
        } else if (waitingBytes > MAX_WAITING_BYTES) {
            answer.accept(Opinion.NONE);
        } else {
            waiting.add(new Asked(question, answer, loop.nanoTime()));
            waitingBytes += question.queries().length;
            if (!sweeping) loop.schedule(SWEEP_NANOS, this::sweep);
            sweeping = true;
            if (question.index() <= appliedIndex) serveSoon();
        }
    }

    /** Takes the end of an entry, and returns what this replica has made of it. */
    public Opinion applied(long index, Shard shard) {
        long hash = Opinion.NO_HASH;
        try {
            hash = shard.takeReplyHash() | 1;
        } catch (RuntimeException e) {
            if (!replica.reportFault(e)) throw e;
        }
        Opinion opinion = Opinion.ofEntry(shard.clock(), shard.digest(), hash);
        entries[Math.floorMod(index, KEPT_ENTRIES)] = new Applied(index, opinion);
        return opinion;
    }

    /** Answers the questions that are due once an entry is applied. Only the replica may run this, since it knows when the state is whole. */
    public void reached(long index) {
        appliedIndex = index;
        while (!waiting.isEmpty() && waiting.element().question.index() <= index) {
            Asked asked = waiting.remove();
            waitingBytes -= asked.question.queries().length;
            if (asked.question.isOfEntry()) asked.answer.accept(ofEntry(asked.question.index()));
            else
                new Hashing(asked).begin();
        }
        answerer.offload();
    }

    private void serveSoon() {
        replica.readLocal(() -> reached(appliedIndex), () -> {});
    }

    private Opinion ofEntry(long index) {
        Applied applied = entries[Math.floorMod(index, KEPT_ENTRIES)];
        if (applied == null || applied.index != index) return Opinion.NONE;
        return applied.opinion.replies() == Opinion.NO_HASH ? Opinion.UNABLE : applied.opinion;
    }

    private boolean isStoppedByDamage() {
        return replica.isDamaged() && !replica.status().caughtUp();
    }

    /** What to say in place of an opinion that is no longer worth forming, or null if it still is. */
    private @Nullable Opinion excuseFor(Asked asked) {
        if (isStoppedByDamage()) return Opinion.UNABLE;
        return loop.nanoTime() - asked.sinceNanos > STALE_NANOS ? Opinion.NONE : null;
    }

    private void sweep() {
        waiting.removeIf(asked -> {
            Opinion excuse = excuseFor(asked);
            if (excuse != null) asked.answer.accept(excuse);
            return excuse != null;
        });
        waitingBytes = waiting.stream().mapToInt(asked -> asked.question.queries().length).sum();
        sweeping = !waiting.isEmpty();
        if (!sweeping) return;
        loop.schedule(SWEEP_NANOS, this::sweep);
        serveSoon();
    }

    /** A question about queries, to be answered as of the moment when this is made. */
    private final class Hashing {
        private final Asked asked;
        private final List<byte[]> frames;
        private final List<Long> hashes;
        private final long time = state.get().shard().clock();
        private int left;

        Hashing(Asked asked) {
            this.asked = asked;
            frames = asked.question.frames();
            hashes = new ArrayList<>(Collections.nCopies(frames.size(), Opinion.NO_HASH));
            left = frames.size();
        }

        void begin() {
            for (int place = 0; place < frames.size(); place++)
                answerer.answer(new Part(place));
        }

        private void give(Opinion opinion) {
            if (left > 0) asked.answer.accept(opinion);
            left = 0;
        }

        private final class Part implements Answerer.Task {
            private final int place;

            Part(int place) {
                this.place = place;
            }

            @Override
            public byte[] frame() {
                return frames.get(place);
            }

            @Override
            public boolean isWanted() {
                Opinion excuse = excuseFor(asked);
                if (excuse != null) give(excuse);
                return left > 0;
            }

            @Override
            public boolean mayBeBulky() {
                return frames.size() == 1;
            }

            @Override
            public void answered(Answered answer) {
                end(Reads.hashOf(ComparedQueries.all(frame()), answer));
            }

            @Override
            public void putOff(@Nullable Consumer<StoreReader> rows) {
                end(Opinion.NO_HASH);
            }

            @Override
            public void overloaded() {
                give(Opinion.NONE);
            }

            @Override
            public void failed(Throwable failure) {
                if (replica.reportFault(failure)) end(Opinion.NO_HASH);
                else
                    give(Opinion.NONE);
            }

            /** The leader asks again, a frame at a time, if one of several is left out. */
            private void end(long hash) {
                hashes.set(place, hash);
                if (left > 1) left--;
                else
                    give(hash == Opinion.NO_HASH && frames.size() == 1
                            ? Opinion.UNABLE
                            : Opinion.ofFrames(time, hashes));
            }
        }
    }
}
