package org.payledger.server.host.reads;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.payledger.consensus.Replica;
import org.payledger.ledger.shard.ComparedQueries;
import org.payledger.ledger.shard.Reading;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.verification.CrossCheck;
import org.payledger.server.host.verification.Digests;
import org.payledger.server.host.verification.Opinion;
import org.payledger.storage.StoreView;

/**
 * A follower's side of its leader's {@code ReplyVerifier}. A question waits until the replica has applied the entry that it names,
 * and is answered before the next. It belongs to the replica's loop.
 */
public final class ReplyAttester {
    private static final int MAX_WAITING_BYTES = 16 << 20;
    /** In place of the hash of replies that damage has hidden. Every other is odd. */
    private static final long UNREAD = 0;
    private static final int MAX_VIEWS = 256;
    private static final int COLD_FRAMES_PER_VIEW = 8;
    /** This is before the leader's call times out. */
    private static final long STALE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_700);
    private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Asked(Opinion.Question question, Consumer<Opinion> answer, long sinceNanos) {}

    private final Loop loop;
    private final ShardState state;
    private final Replica<?> replica;
    private final CrossCheck crossCheck;
    private final PriorityQueue<Asked> waiting = new PriorityQueue<>(
            Comparator.comparingLong(asked -> asked.question.time()));
    /** Apart, so that a look-up waits behind no long page. */
    private final ViewReads cold;
    private final ViewReads bulky;
    private Digests replyHashes = new Digests();
    private int waitingBytes;
    private boolean sweeping;

    public ReplyAttester(Loop loop, ShardState state, Replica<?> replica, CrossCheck crossCheck) {
        this.loop = loop;
        this.state = state;
        this.replica = replica;
        this.crossCheck = crossCheck;
        // With more workers than its leader has, it is not the one that falls behind.
        cold = new ViewReads(loop, 2 * Reads.MAX_FETCHING, () -> {});
        bulky = new ViewReads(loop, 2, () -> {});
    }

    /** Forgets the state that the replica has left. */
    public void restart() {
        replyHashes = new Digests();
    }

    /** Gives exactly one opinion. */
    public void ask(Opinion.Question question, Consumer<Opinion> answer) {
        if (question.release() != ClusterVersions.THIS_RELEASE.newest() || isStoppedByDamage()) {
            answer.accept(Opinion.ABSTAINS);
        } else if (question.isOfEntry() && replyHashes.size() > 0 && replyHashes.time(0) >= question.time()) {
            answer.accept(ofEntry(question.time()));
        } else if (waitingBytes > MAX_WAITING_BYTES) {
            answer.accept(Opinion.NONE);
        } else {
            waiting.add(new Asked(question, answer, loop.nanoTime()));
            waitingBytes += question.queries().length;
            if (!sweeping) loop.schedule(SWEEP_NANOS, this::sweep);
            sweeping = true;
            replica.readLocal(this::serve, () -> {});
        }
    }

    /** Takes the end of an entry, and returns the hash of its replies. */
    public long applied(Shard shard) {
        long hash = UNREAD;
        try {
            hash = shard.takeReplyHash() | 1;
        } catch (RuntimeException e) {
            if (!replica.reportFault(e)) throw e;
        }
        replyHashes.add(shard.clock(), hash);
        serve();
        return hash;
    }

    /** Answers the questions that are due. Only the replica may run this, since it knows when the state is whole. */
    public void serve() {
        if (waiting.isEmpty()) return;
        ShardState.Open open = state.get();
        List<OnView> coldTasks = new ArrayList<>();
        List<OnView> bulkyTasks = new ArrayList<>();
        while (!waiting.isEmpty() && waiting.element().question.time() <= open.shard().clock()) {
            Asked asked = waiting.remove();
            waitingBytes -= asked.question.queries().length;
            if (asked.question.isOfEntry()) {
                asked.answer.accept(ofEntry(asked.question.time()));
                continue;
            }
            OnView task = new OnView(asked, open);
            try {
                long before = open.store().journalWork();
                switch (open.shard().prefetcher().tryRead(asked.question.queries())) {
                    case Reading.Answered(byte[] replies) ->
                        task.answered(replies, open.store().journalWork() - before);
                    case Reading.Cold _ -> coldTasks.add(task);
                    case Reading.Bulky _ -> bulkyTasks.add(task);
                }
            } catch (RuntimeException e) {
                task.failed(e);
            }
        }
        for (int from = 0; from < coldTasks.size(); from += COLD_FRAMES_PER_VIEW) {
            offload(cold, coldTasks.subList(from, Math.min(coldTasks.size(), from + COLD_FRAMES_PER_VIEW)),
                    open.store()::cachingView);
        }
        offload(bulky, bulkyTasks, open.store()::view);
    }

    private static void offload(ViewReads worker, List<OnView> tasks, Supplier<StoreView> views) {
        if (worker.views() >= MAX_VIEWS) tasks.forEach(task -> task.asked.answer.accept(Opinion.NONE));
        else if (!tasks.isEmpty()) worker.add(views.get(), tasks);
    }

    private Opinion ofEntry(long time) {
        OptionalLong digest = crossCheck.digestAt(time);
        OptionalLong replies = replyHashes.at(time);
        if (digest.isEmpty() || replies.isEmpty()) return Opinion.NONE;
        return replies.getAsLong() == UNREAD
                ? Opinion.ABSTAINS
                : Opinion.given(time, digest.getAsLong(), replies.getAsLong());
    }

    private boolean isStoppedByDamage() {
        return replica.isDamaged() && !replica.status().caughtUp();
    }

    private boolean dropIfStale(Asked asked) {
        boolean stale = isStoppedByDamage() || loop.nanoTime() - asked.sinceNanos > STALE_NANOS;
        if (stale) asked.answer.accept(isStoppedByDamage() ? Opinion.ABSTAINS : Opinion.NONE);
        return stale;
    }

    private void sweep() {
        waiting.removeIf(this::dropIfStale);
        waitingBytes = waiting.stream().mapToInt(asked -> asked.question.queries().length).sum();
        sweeping = !waiting.isEmpty();
        if (!sweeping) return;
        loop.schedule(SWEEP_NANOS, this::sweep);
        replica.readLocal(this::serve, () -> {});
    }

    /** A question about queries, to be answered as of the moment when this is made. */
    private final class OnView implements ViewReads.Task {
        private final Asked asked;
        private final ComparedQueries queries;
        private final Function<StoreReader, byte[]> answer;
        private final long time;

        OnView(Asked asked, ShardState.Open open) {
            this.asked = asked;
            queries = ComparedQueries.all(asked.question.queries());
            answer = queries.onViewOf(open.shard());
            time = open.shard().clock();
        }

        @Override
        public boolean isWanted() {
            return !dropIfStale(asked);
        }

        @Override
        public Function<StoreReader, byte[]> answer() {
            return answer;
        }

        @Override
        public void answered(byte[] replies, long journalWork) {
            OptionalLong hash = queries.hash(replies, journalWork);
            asked.answer.accept(hash.isPresent() ? Opinion.given(time, 0, hash.getAsLong()) : Opinion.ABSTAINS);
        }

        @Override
        public void failed(Throwable failure) {
            asked.answer.accept(replica.reportFault(failure) ? Opinion.ABSTAINS : Opinion.NONE);
        }
    }
}
