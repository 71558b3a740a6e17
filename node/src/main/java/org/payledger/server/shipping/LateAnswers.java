package org.payledger.server.shipping;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Carries each shard's question to a slow archive from one impatient try to the next. It is not asked again while it is open, and
 * an answer that no try has had is kept for a while. Otherwise work that takes longer than one try would never count.
 */
final class LateAnswers<Q, A> {
    private final class Asked {
        final Q question;
        final CompletableFuture<A> answer;
        volatile long answeredNanos;
        volatile boolean isTaken;

        Asked(Q question, CompletableFuture<A> work) {
            this.question = question;
            answer = work.whenComplete((_, _) -> answeredNanos = clock.getAsLong());
        }

        boolean counts() {
            return !answer.isDone() || (!isTaken && !answer.isCompletedExceptionally()
                    && clock.getAsLong() - answeredNanos < keepNanos);
        }
    }

    private final Map<Integer, Asked> byShard = new HashMap<>();
    private final LongSupplier clock;
    private final long keepNanos;

    LateAnswers(LongSupplier clock, long keepNanos) {
        this.clock = clock;
        this.keepNanos = keepNanos;
    }

    /**
     * One try. Only one thread may call it.
     *
     * @param limit gives a copy of a future, which fails if that takes too long
     */
    CompletableFuture<A> await(int shard, Q question, Supplier<CompletableFuture<A>> ask,
            UnaryOperator<CompletableFuture<A>> limit) {
        Asked last = byShard.get(shard);
        Asked asked = last != null && last.question.equals(question) && last.counts()
                ? last
                : new Asked(question, ask.get());
        byShard.put(shard, asked);
        return limit.apply(asked.answer).thenApply(answer -> {
            asked.isTaken = true;
            return answer;
        });
    }
}
