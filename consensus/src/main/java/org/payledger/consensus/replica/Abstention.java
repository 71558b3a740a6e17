package org.payledger.consensus.replica;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Arbiter;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Raft;

/**
 * Keeps a replica out of every majority while its {@link Arbiter} knows that its lineage has been replaced, or its node that the
 * group has moved on, so that it helps no peer which cannot know that. A replica that has been away abstains until the arbiter has
 * tried to read its record again. One that is stopped while its group serves disputes the fence.
 */
final class Abstention {
    /** An ordinary election is over long before this, and no other history can begin to serve within it. */
    static final long ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(4);
    /** Longer than a node goes between two readings of the fences, and shorter than the silence that a fence's writer waits for. */
    private static final long SERVING_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Site site;
    private final Raft raft;
    private final Arbiter.History history;
    private final Executor run;
    private @Nullable String objection;
    /** The freshness marker's when the replica last had a leader, or came back. Another one may mean that the machine was paused. */
    private int generation = -1;
    private long ledAt;
    private boolean reading;
    private boolean wantsEnd;
    private long commit;
    /** By the loop's clock, which unlike the replica's counts a pause. */
    private long servingUntilNanos;

    Abstention(Site site, Raft raft, Arbiter.History history, Executor run) {
        this.site = site;
        this.raft = raft;
        this.history = history;
        this.run = run;
        commit = raft.log().commit();
        servingUntilNanos = site.loop().nanoTime();
    }

    @Nullable
    String objection() {
        return objection;
    }

    void tend(long now) {
        if (raft.leader() != Raft.NOBODY) {
            generation = site.freshnessMarker().generation();
            ledAt = now;
            wantsEnd = false;
        } else if (generation != site.freshnessMarker().generation()) {
            comeBack();
        }
        decide();
    }

    /** Call it before the protocol sees the message. */
    void hear(int from, Message message, long now) {
        if (raft.leader() != Raft.NOBODY) return;
        if (generation != site.freshnessMarker().generation() || (now - ledAt > ABSENCE_NANOS && !raft.hears(from)))
            comeBack();
        if (wantsEnd && !reading && message instanceof Message.VoteRequest) {
            wantsEnd = false;
            await(site.roster().arbiter().endOf(site.group(), history),
                    end -> raft.wasCommitted(LogReader.positionOf(end)));
        }
        decide();
    }

    /** Call it after the protocol has had any input. */
    void noteCommit() {
        if (raft.log().commit() == commit) return;
        commit = raft.log().commit();
        servingUntilNanos = site.loop().nanoTime() + SERVING_NANOS;
    }

    private void comeBack() {
        if (reading) return;
        generation = site.freshnessMarker().generation();
        wantsEnd = true;
        await(site.roster().arbiter().refresh(), _ -> {});
    }

    private <T> void await(CompletableFuture<T> answer, Consumer<T> then) {
        if (answer.isDone()) {
            then.accept(answer.join());
            return;
        }
        reading = true;
        answer.thenAcceptAsync(result -> run.execute(() -> {
            reading = false;
            then.accept(result);
            decide();
        }), site.loop());
    }

    private void decide() {
        Arbiter arbiter = site.roster().arbiter();
        boolean counted = objection == null;
        objection = arbiter.objectionToCounting(site.group(), history).orElse(null);
        if (counted && objection != null && site.loop().nanoTime() - servingUntilNanos < 0)
            arbiter.dispute(site.group(), history);
        if (objection == null)
            objection = site.roster().objectionToCounting(site.group(), raft.log().members().voters()).orElse(null);
        if (objection != null) raft.suspend();
        raft.abstain(reading || objection != null);
    }
}
